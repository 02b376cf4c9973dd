// The rows of a table by key, with scans that continue while rows are added and erased.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "ownership/ownership_row.h"

namespace hst::replication {

// The order of a scan depends only on the order of the calls, and not on the hash's seed.
class RowMap {
 public:
  // Yields each key that had a row when it began, even if that has been erased since. It can repeat a key,
  // and yield later ones.
  struct Scan {
    std::size_t remaining_count = 0;  // The rows at lower indexes have not been visited.
    std::deque<OwnershipKey> erased_keys;

    bool is_finished() const { return remaining_count == 0 && erased_keys.empty(); }
  };

  std::size_t get_size() const { return nodes_.size(); }
  OwnershipRow* find_row(const OwnershipKey& key) const {
    const auto entry = index_.find(key);
    return entry == index_.end() ? nullptr : &entry->second->row;
  }
  void prefetch_key(const OwnershipKey& key) const { index_.prefetch(key); }
  // Adds an empty row if there is none. A row's address is constant.
  OwnershipRow& get_or_add_row(const OwnershipKey& key);
  // Requires a row for `key`.
  void erase_row(OwnershipKey key);
  // Requires a row.
  const OwnershipKey& get_last_key() const { return nodes_.back()->key; }

  // The map updates the scan for as long as that exists.
  std::shared_ptr<Scan> begin_scan();
  // Empty once `scan` has finished.
  std::optional<OwnershipKey> advance_scan(Scan& scan) const;

 private:
  struct Node {
    OwnershipRow row;
    OwnershipKey key;
    std::size_t index = 0;  // In `nodes_`.
  };

  void prefetch_rows_below(std::size_t index) const;

  absl::flat_hash_map<OwnershipKey, Node*> index_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::weak_ptr<Scan>> scans_;
};

}  // namespace hst::replication
