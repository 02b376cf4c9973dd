#include "hst/address_watcher.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <thread>
#include <utility>

#include "support/logging.h"

namespace hst {
namespace {

// A process makes at most 5 lookups per second in a cluster of any size, and one per name in 2 s.
constexpr Duration kMinLookupInterval = std::chrono::milliseconds{200};
constexpr Duration kMinLookupCycleDuration = std::chrono::seconds{2};

// A lookup cannot be cancelled, so the thread is never joined. It inherits a mask that blocks every signal.
bool try_start_detached_thread(std::function<void()> function) try {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore_mask = [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  std::thread(std::move(function)).detach();
  return true;
} catch (const std::system_error& error) {
  log_warning("cannot start the thread for host name lookups", {{"error", error.what()}});
  return false;
}

std::vector<SocketAddress> look_up_addresses(const std::string& text) try {
  return resolve_addresses(text);
} catch (const Error& error) {
  log_debug("keeping the last addresses of a host", {{"error", error.what()}});
  return {};
}

}  // namespace

struct AddressWatcher::State {
  void run_lookups() {
    std::unique_lock lock{mutex};
    for (std::string text; wait_for_next_lookup(lock);) {
      if (addresses.empty()) continue;
      const auto next_entry = addresses.upper_bound(text);
      text = (next_entry == addresses.end() ? addresses.begin() : next_entry)->first;
      lock.unlock();
      std::vector<SocketAddress> result = look_up_addresses(text);
      lock.lock();
      if (!is_stopped && !result.empty()) store_result(text, std::move(result));
    }
  }

  // Returns false once the watcher is destroyed.
  bool wait_for_next_lookup(std::unique_lock<std::mutex>& lock) {
    const Duration interval = kMinLookupCycleDuration / std::max<std::int64_t>(std::ssize(addresses), 1);
    condition.wait_for(lock, std::max(interval, kMinLookupInterval),
                       [this] { return is_stopped || unpaced_count > 0; });
    if (unpaced_count > 0) --unpaced_count;
    return !is_stopped;
  }

  void store_result(const std::string& text, std::vector<SocketAddress> result) {
    const auto entry = addresses.find(text);
    // A DNS server may rotate its records with each answer.
    if (entry == addresses.end() || std::ranges::is_permutation(entry->second, result)) return;
    log_info("a host has a new address", {{"host", text}, {"address", to_string(result.front())}});
    entry->second = std::move(result);
    if (change_callback) change_callback();
  }

  std::mutex mutex;
  std::condition_variable condition;
  std::function<void()> change_callback;
  std::map<std::string, std::vector<SocketAddress>> addresses;  // By NamedAddress::text.
  std::size_t unpaced_count = 0;
  bool is_stopped = false;
};

AddressWatcher::AddressWatcher(std::function<void()> change_callback) : state_(std::make_shared<State>()) {
  state_->change_callback = std::move(change_callback);
}

AddressWatcher::~AddressWatcher() {
  const std::scoped_lock lock{state_->mutex};
  state_->is_stopped = true;
  state_->condition.notify_one();
}

void AddressWatcher::update_nodes(std::vector<ClusterNode>& nodes) {
  const std::scoped_lock lock{state_->mutex};
  auto previous_addresses = std::exchange(state_->addresses, {});
  for (ClusterNode& node : nodes) {
    for (const auto& [kind, named_address] : node.named_addresses) {
      std::vector<SocketAddress>& addresses = previous_addresses[named_address.text];
      if (addresses.empty()) addresses = named_address.addresses;
      state_->addresses[named_address.text] = addresses;
      node.set_named_address(kind, {named_address.text, addresses});
    }
  }
  if (!state_->addresses.empty() && !has_thread_)
    has_thread_ = try_start_detached_thread([state = state_] { state->run_lookups(); });
}

void AddressWatcher::request_refresh() {
  const std::scoped_lock lock{state_->mutex};
  state_->unpaced_count = state_->addresses.size();
  state_->condition.notify_one();
}

std::vector<ServerAddress> list_public_addresses(const std::vector<ClusterNode>& nodes) {
  std::vector<ServerAddress> servers;
  for (const ClusterNode& node : nodes) {
    const auto entry = node.named_addresses.find(AddressKind::kPublic);
    const bool is_numeric = entry == node.named_addresses.end();
    for (const SocketAddress& address :
         is_numeric ? std::vector{node.public_address} : entry->second.addresses)
      servers.push_back({node.name, address});
  }
  return servers;
}

}  // namespace hst
