#include "ownership/row_map.h"

#include <algorithm>

#include "base/prefetch.h"

namespace hst::replication {

OwnershipRow& RowMap::get_or_add_row(const OwnershipKey& key) {
  Node*& node = index_[key];
  if (node == nullptr) node = nodes_.emplace_back(std::make_unique<Node>(Node{{}, key, nodes_.size()})).get();
  return node->row;
}

// The last row fills the gap. Scans run from the last row to the first, so none misses it.
void RowMap::erase_row(OwnershipKey key) {
  const std::size_t index = index_.extract(key).mapped()->index;
  nodes_.back()->index = index;
  std::swap(nodes_[index], nodes_.back());
  nodes_.pop_back();
  for (const std::weak_ptr<Scan>& reference : scans_) {
    const std::shared_ptr<Scan> scan = reference.lock();
    if (!scan || index >= scan->remaining_count) continue;
    scan->erased_keys.push_back(key);
    scan->remaining_count = std::min(scan->remaining_count, nodes_.size());
  }
}

std::shared_ptr<RowMap::Scan> RowMap::begin_scan() {
  std::erase_if(scans_, [](const std::weak_ptr<Scan>& scan) { return scan.expired(); });
  auto scan = std::make_shared<Scan>(Scan{nodes_.size(), {}});
  scans_.push_back(scan);
  return scan;
}

// A row is three dependent cache misses deep, so each level is loaded some rows before the next.
void RowMap::prefetch_rows_below(std::size_t index) const {
  constexpr std::size_t kDistance = 4;
  if (index < 3 * kDistance) return;
  core::prefetch_memory(nodes_[index - 3 * kDistance].get(), sizeof(Node));
  const Node& node = *nodes_[index - 2 * kDistance];
  prefetch_key(node.key);
  core::prefetch_memory(node.row.state.get(), sizeof(ResumableState));
  core::prefetch_memory(node.row.session.get(), sizeof(SessionRow));
  if (const auto& state = nodes_[index - kDistance]->row.state) state->prefetch_buffers();
}

// The erased keys come last, because no further ones can be added then.
std::optional<OwnershipKey> RowMap::advance_scan(Scan& scan) const {
  if (scan.remaining_count > 0) {
    prefetch_rows_below(--scan.remaining_count);
    return nodes_[scan.remaining_count]->key;
  }
  if (scan.erased_keys.empty()) return std::nullopt;
  const OwnershipKey key = scan.erased_keys.front();
  scan.erased_keys.pop_front();
  return key;
}

}  // namespace hst::replication
