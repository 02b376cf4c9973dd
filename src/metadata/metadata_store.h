#pragma once

#include <functional>

#include "metadata/metadata_types.h"

namespace hst {

using StoreCallback = std::function<void(StoreResult)>;

// The controller's durable records. No method blocks. Operations run and complete in the order of their
// submission. Each callback runs once, on the caller's thread and never within the submitting call, and may
// submit operations. Destruction discards the remaining callbacks.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // Linearizable.
  virtual void read_head(StoreCallback callback) = 0;
  // Returns one page in key order, and the head that it belongs to. Linearizable.
  virtual void read_records(RecordQuery query, StoreCallback callback) = 0;
  // kOk means that the commit is durable.
  virtual void commit_changes(MetadataCommit commit, StoreCallback callback) = 0;
};

// Reads all pages of `query` into one result. Returns kConflict if the head changes between two pages.
void read_all_records(MetadataStore& store, RecordQuery query, StoreCallback callback);

}  // namespace hst
