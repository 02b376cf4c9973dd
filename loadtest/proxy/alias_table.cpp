#include "loadtest/proxy/alias_table.h"

namespace hst::proxy {
namespace {

constexpr Alias kFirstAlias = 0x7f400000;
constexpr std::uint32_t kAliasCount = 1 << 22;

}  // namespace

bool Mapping::is_open_for(NodeIndex node, const scenario::Link& link, TimePoint now) const {
  if (link.nat == scenario::Nat::kNone) return true;
  const auto entry = last_send_times.find(node);
  return entry != last_send_times.end() && now < entry->second + link.nat_timeout;
}

Mapping* AliasTable::refresh_mapping(const Sender& sender, NodeIndex node, const scenario::Link& link,
                                     TimePoint now) {
  MappingKey key{sender};
  if (link.nat == scenario::Nat::kSymmetric) key.node = node;
  const auto entry = newest_mappings_.find(key);
  const bool is_valid = entry != newest_mappings_.end() && now < entry->second->expiry_time;
  Mapping* mapping = is_valid ? entry->second : create_mapping(key, now);
  if (mapping == nullptr) return nullptr;
  mapping->expiry_time = now + (link.nat == scenario::Nat::kNone ? kIdleTimeout : link.nat_timeout);
  mapping->last_send_times[node] = now;
  return mapping;
}

Mapping* AliasTable::find_mapping(Alias alias, TimePoint now) {
  const auto entry = mappings_.find(alias);
  return entry != mappings_.end() && now < entry->second.expiry_time ? &entry->second : nullptr;
}

Mapping* AliasTable::create_mapping(const MappingKey& key, TimePoint now) {
  remove_expired_mappings(now);
  if (mappings_.size() >= kAliasCount / 2) return nullptr;
  Alias alias = 0;
  do {
    alias = kFirstAlias + ++allocation_count_ % kAliasCount;
  } while (mappings_.contains(alias));
  sweep_order_.push_back(alias);
  return newest_mappings_[key] = &(mappings_[alias] = Mapping{.key = key, .alias = alias});
}

// Examining two mappings for each one created keeps the expired ones a bounded share of the table.
void AliasTable::remove_expired_mappings(TimePoint now) {
  for (int count = 0; count < 2 && !sweep_order_.empty(); ++count) {
    const auto entry = mappings_.find(sweep_order_.front());
    sweep_order_.pop_front();
    const Mapping& mapping = entry->second;
    if (now < mapping.expiry_time) {
      sweep_order_.push_back(mapping.alias);
      continue;
    }
    const auto newest = newest_mappings_.find(mapping.key);
    if (newest != newest_mappings_.end() && newest->second == &mapping) newest_mappings_.erase(newest);
    mappings_.erase(entry);
  }
}

}  // namespace hst::proxy
