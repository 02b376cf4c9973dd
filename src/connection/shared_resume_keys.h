#pragma once

#include "connection/key_ring.h"

namespace hst::core {

// The latest resume key for each server among an endpoint's connections. A key only proves that server, so a
// connection that is taken over borrows one, and neither a ticket nor a terminal has to carry it.
class SharedResumeKeys {
 public:
  void add_keys(const ResumeKeysFrame& frame, const LogGroup& group, const ConnectionEpoch& ownership,
                TimePoint now) {
    if (frame.group_version != group.version) return;
    for (const ResumeKey& key : frame.keys) {
      if (key.member_index < group.members.size())
        entries_[group.members[key.member_index].name] = {key, ownership, now};
    }
  }

  std::optional<PreSharedKey> find_key(const std::string& name, TimePoint now) const {
    const auto entry = entries_.find(name);
    if (entry == entries_.end() || now - entry->second.time > kLifetime) return std::nullopt;
    return make_resume_key(entry->second.key, entry->second.ownership, name);
  }

 private:
  // An owner repeats its keys, so those of one that has been revoked expire.
  static constexpr Duration kLifetime = std::chrono::seconds{15};

  struct Entry {
    Erasing<ResumeKey> key;
    ConnectionEpoch ownership;
    TimePoint time;
  };

  absl::flat_hash_map<std::string, Entry> entries_;
};

}  // namespace hst::core
