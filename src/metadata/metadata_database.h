#pragma once

#include "metadata/metadata_types.h"

namespace hst {

// The blocking form of MetadataStore's operations, for one thread. Failures are results, not exceptions.
class MetadataDatabase {
 public:
  virtual ~MetadataDatabase() = default;

  virtual StoreResult read_head() = 0;
  virtual StoreResult read_records(const RecordQuery& query) = 0;
  virtual StoreResult commit_changes(const MetadataCommit& commit) = 0;
};

}  // namespace hst
