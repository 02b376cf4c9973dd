#include "cluster/etcd_store.h"

#include <random>

#include "support/logging.h"

namespace hst {
namespace {

constexpr const char* kMembersKey = "members";
constexpr std::string_view kDrainMarkPrefix = "drained/";
constexpr std::string_view kOverridePrefix = "overrides/";
constexpr std::string_view kRevocationPrefix = "revoked/";

// Random, so that the nodes do not all reconnect at once.
Duration choose_retry_delay() { return std::chrono::milliseconds{500 + std::random_device{}() % 1000}; }

}  // namespace

DirectoryState EtcdStore::decode_state(const EtcdSnapshot& snapshot) {
  DirectoryState state{.members = default_members_, .revision = snapshot.revision};
  for (const auto& [key, value] : snapshot.values) {
    if (key == kMembersKey) {
      state.members = default_members_ =
          read_cluster_nodes(TomlValue::parse_text(value, "etcd key members"), {});
      has_published_members_ = true;
    } else if (key.starts_with(kDrainMarkPrefix)) {
      state.drain_marks.insert(key.substr(kDrainMarkPrefix.size()));
    } else if (key.starts_with(kRevocationPrefix)) {
      state.revocations.insert(escape_account(key.substr(kRevocationPrefix.size())));
    } else if (key.starts_with(kOverridePrefix)) {
      state.overrides[escape_account(key.substr(kOverridePrefix.size()))] = value;
    }
  }
  state.has_published_members = has_published_members_;
  return state;
}

DirectoryState EtcdStore::load_state() { return decode_state(client_.read_snapshot()); }

std::int64_t EtcdStore::save_change(const DirectoryChange& change) {
  std::map<std::string, std::string> values;
  for (const auto& [name, is_marked] : change.drain_marks) {
    values[std::string{kDrainMarkPrefix} + name] = is_marked ? "true" : "";
  }
  for (const auto& [account, gateway] : change.overrides)
    values[std::string{kOverridePrefix} + unescape_account(account)] = gateway;
  for (const auto& [entry, is_revoked] : change.revocations)
    values[std::string{kRevocationPrefix} + unescape_account(entry)] = is_revoked ? "true" : "";
  return client_.write_values(values);
}

void EtcdStore::save_members(const std::vector<ClusterNode>& members) {
  client_.write_values({{kMembersKey, format_cluster_nodes(members)}});
}

void EtcdStore::watch_state(const std::stop_token& stop, const StateCallback& callback) {
  bool is_failing = false;
  // The delay counts from the start of the previous attempt, so one that timed out is repeated at once.
  auto wait_for_next_attempt = [&stop, start_time = std::chrono::steady_clock::now()]() mutable {
    const auto elapsed_time = std::chrono::ceil<Duration>(std::chrono::steady_clock::now() - start_time);
    const bool is_stopped = wait_for_stop(stop, choose_retry_delay() - elapsed_time);
    start_time = std::chrono::steady_clock::now();
    return !is_stopped;
  };
  do {
    try {
      EtcdSnapshot snapshot = client_.read_snapshot();
      const auto report_state = [&] { callback(decode_state(snapshot)); };
      report_state();
      if (std::exchange(is_failing, false)) log_info("directory is available again");
      do {
        client_.watch_changes(snapshot, stop, report_state);
      } while (wait_for_next_attempt());
    } catch (const std::exception& error) {
      if (!std::exchange(is_failing, true)) {
        log_warning("directory is unavailable; keeping the last version", {{"error", error.what()}});
      }
    }
  } while (wait_for_next_attempt());
}

}  // namespace hst
