#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <ranges>
#include <span>

#include "hst/endpoint.h"
#include "server/session_host.h"

namespace hst::server {

// Owns the hosts, whose addresses are stable. Lookup by handle is one array access.
class SessionTable {
 public:
  // A core has about this many cache misses in progress.
  static constexpr std::size_t kPrefetchCount = 16;

  SessionHost& add_host(ConnectionHandle handle, const ConnectionInfo& info, SessionPhase phase) {
    if (get_index(handle) >= slots_.size()) slots_.resize(get_index(handle) + 1);
    ++host_count_;
    SessionHost& host = *(slots_[get_index(handle)] =
                              std::make_unique<SessionHost>(SessionHost{handle, info.id, info.epoch}));
    host.phase = phase;
    host.phase.set_counter(&owned_count_);
    return host;
  }
  // The account of `host` must not change afterwards.
  void index_account(SessionHost& host) {
    const SessionHost* first_host = find_first_host(host.state.account);
    host.account_key = first_host != nullptr ? first_host->account_key : AccountKey{host.handle.get_value()};
    accounts_.emplace(hash_name(host.state.account), host.handle);
  }
  void remove_host(const SessionHost& host) {
    accounts_.erase({hash_name(host.state.account), host.handle});
    --host_count_;
    slots_[get_index(host.handle)]->phase.set_counter(nullptr);
    slots_[get_index(host.handle)].reset();
  }

  SessionHost* find_host(ConnectionHandle handle) const {
    SessionHost* host = get_index(handle) < slots_.size() ? slots_[get_index(handle)].get() : nullptr;
    return host != nullptr && host->handle == handle ? host : nullptr;
  }
  // Loads the hosts and sessions of `handles` into the cache. The misses of each pass overlap.
  void prefetch_sessions(std::ranges::range auto&& handles) const {
    for (const ConnectionHandle handle : handles) {
      if (get_index(handle) < slots_.size()) prefetch_object(slots_[get_index(handle)].get());
    }
    for (const ConnectionHandle handle : handles) {
      const SessionHost* host = find_host(handle);
      if (host == nullptr) continue;
      prefetch_object(host->session.get());
      __builtin_prefetch(host->changes.get(), /*rw=*/1);
    }
    for (const ConnectionHandle handle : handles) {
      if (const SessionHost* host = find_host(handle); host != nullptr && host->changes)
        host->changes->prefetch_buffer();
    }
  }
  // Call it for each event, with its `handle`. It also prefetches for the next events of `endpoint`.
  void prefetch_event_sessions(ConnectionHandle handle, const Endpoint& endpoint) {
    if (prefetched_event_count_ == 0) {
      std::array<ConnectionHandle, kPrefetchCount> handles;
      while (handle != ConnectionHandle{} && prefetched_event_count_ < handles.size()) {
        handles[prefetched_event_count_] = handle;
        handle = endpoint.get_queued_event_handle(prefetched_event_count_++);
      }
      prefetch_sessions(std::span{handles}.first(prefetched_event_count_));
    }
    --prefetched_event_count_;
  }

  SessionHost* find_first_host(std::string_view account) const {
    const std::vector<SessionHost*> hosts = find_hosts(account, /*max_count=*/1);
    return hosts.empty() ? nullptr : hosts.front();
  }
  std::size_t count_hosts(std::string_view account) const { return find_hosts(account).size(); }
  std::vector<SessionHost*> find_hosts(std::string_view account, std::size_t max_count = SIZE_MAX) const {
    std::vector<SessionHost*> hosts;
    const std::size_t hash = hash_name(account);
    for (auto entry = accounts_.lower_bound({hash, {}});
         entry != accounts_.end() && entry->first == hash && hosts.size() < max_count; ++entry) {
      if (SessionHost* host = find_host(entry->second); host->state.account == account) hosts.push_back(host);
    }
    return hosts;
  }

  bool is_empty() const { return host_count_ == 0; }
  std::size_t get_count() const { return host_count_; }
  // Each host keeps its slot. The others are null.
  std::span<const std::unique_ptr<SessionHost>> get_slots() const { return slots_; }
  std::size_t get_owned_count() const { return owned_count_; }
  auto get_hosts() const {
    return slots_ | std::views::filter([](const auto& slot) { return slot != nullptr; }) |
           std::views::transform([](const auto& slot) -> SessionHost& { return *slot; });
  }
  std::vector<SessionHost*> select_hosts(const std::function<bool(const SessionHost&)>& filter) const {
    std::vector<SessionHost*> hosts;
    for (SessionHost& host : get_hosts()) {
      if (filter(host)) hosts.push_back(&host);
    }
    return hosts;
  }

 private:
  static void prefetch_object(const void* object) {
    constexpr std::size_t kCacheLineSize = 64;
    if (object == nullptr) return;
    for (std::size_t offset = 0; offset < sizeof(SessionHost) + kCacheLineSize; offset += kCacheLineSize)
      __builtin_prefetch(static_cast<const char*>(object) + offset);
    asm volatile("");  // GCC would delete a call whose only effects are prefetches.
  }
  static std::size_t hash_name(std::string_view account) { return std::hash<std::string_view>{}(account); }

  std::vector<std::unique_ptr<SessionHost>> slots_;
  // By the hash of the name, because each comparison of names would miss the cache in another host.
  absl::btree_set<std::pair<std::size_t, ConnectionHandle>> accounts_;
  std::size_t host_count_ = 0;
  std::size_t owned_count_ = 0;
  std::size_t prefetched_event_count_ = 0;
};

}  // namespace hst::server
