#pragma once

#include "metadata/metadata_database.h"

namespace hst {

// The simulator's database. Assigning an earlier copy is a rollback, and assigning {} the loss of the store.
class MemoryDatabase final : public MetadataDatabase {
 public:
  StoreResult read_head() override;
  StoreResult read_records(const RecordQuery& query) override;
  StoreResult commit_changes(const MetadataCommit& commit) override;

  const MetadataRecords& get_records() const { return records_; }

 private:
  std::optional<MetadataHead> head_;
  MetadataRecords records_;
};

}  // namespace hst
