#pragma once

#include <absl/container/btree_set.h>

#include <ranges>

#include "hst/endpoint.h"
#include "server/session_host.h"

namespace hst::server {

// Owns the hosts, whose addresses are stable. Lookup by handle is one array access.
class SessionTable {
 public:
  SessionHost& add_host(ConnectionHandle handle, const ConnectionInfo& info, SessionPhase phase) {
    if (get_index(handle) >= slots_.size()) slots_.resize(get_index(handle) + 1);
    ++host_count_;
    return *(slots_[get_index(handle)] =
                 std::make_unique<SessionHost>(SessionHost{handle, info.id, info.epoch, phase}));
  }
  // The account of `host` must not change afterwards.
  void index_account(SessionHost& host) {
    const SessionHost* first_host = find_first_host(host.state.account);
    host.account_key = first_host != nullptr ? first_host->account_key : AccountKey{host.handle.get_value()};
    accounts_.emplace(host.state.account, host.handle);
  }
  void remove_host(const SessionHost& host) {
    accounts_.erase({host.state.account, host.handle});
    --host_count_;
    slots_[get_index(host.handle)].reset();
  }

  SessionHost* find_host(ConnectionHandle handle) const {
    SessionHost* host = get_index(handle) < slots_.size() ? slots_[get_index(handle)].get() : nullptr;
    return host != nullptr && host->handle == handle ? host : nullptr;
  }
  SessionHost* find_first_host(std::string_view account) const {
    const auto entry = accounts_.lower_bound({account, {}});
    return entry != accounts_.end() && entry->first == account ? find_host(entry->second) : nullptr;
  }
  std::size_t count_hosts(std::string_view account) const {
    return std::distance(accounts_.lower_bound({account, {}}),
                         accounts_.upper_bound({account, ConnectionHandle{UINT64_MAX}}));
  }
  std::vector<SessionHost*> find_hosts(std::string_view account) const {
    std::vector<SessionHost*> hosts;
    for (auto entry = accounts_.lower_bound({account, {}});
         entry != accounts_.end() && entry->first == account; ++entry) {
      hosts.push_back(find_host(entry->second));
    }
    return hosts;
  }

  bool is_empty() const { return host_count_ == 0; }
  std::size_t get_count() const { return host_count_; }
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
  std::vector<std::unique_ptr<SessionHost>> slots_;
  absl::btree_set<std::pair<std::string_view, ConnectionHandle>> accounts_;
  std::size_t host_count_ = 0;
};

}  // namespace hst::server
