#pragma once

#include <set>
#include <unordered_map>
#include <variant>

#include "controller/record_authenticator.h"
#include "controller/requests.h"

namespace hst::controller {

struct Refusal {
  std::string reason;
};

// All records of a cluster, and the rules for their changes. It performs no I/O and reads no clock.
class ClusterState {
 public:
  // The records by Record::commit_number, and then by key.
  using CommitOrder = std::set<std::pair<std::uint64_t, std::string_view>>;
  using NodeMap = std::map<std::string, NodeRecord, std::less<>>;

  // Throws Error if a record is malformed.
  explicit ClusterState(const View& view = {}, RecordAuthenticator authenticator = RecordAuthenticator{{}});
  ClusterState(const ClusterState&) = delete;
  ClusterState& operator=(const ClusterState&) = delete;

  // The resulting records have only values. `is_verified` is that of the term.
  std::variant<RecordMap, Refusal> apply_request(const Request& request, bool is_verified = true) const;
  // Returns the records of `view` whose commits this state has lost, and the terms that include them. If both
  // have changed a record since they diverged, a revocation wins, and otherwise this state. A private record
  // is merged by its kind. Throws Error if a record is malformed.
  RecordMap recover_records(const View& view) const;
  // Stamps `changes` with `version`, which becomes that of the state, and with their tags, and stores them.
  void apply_changes(RecordMap& changes, const Version& version);

  const View& get_view() const { return view_; }
  // Of the records that every node reads, and of the others.
  const CommitOrder& get_shared_order() const { return shared_order_; }
  const CommitOrder& get_private_order() const { return private_order_; }
  // Of the private records that the node `name` reads, or has read since this state was loaded.
  const CommitOrder& get_reader_order(std::string_view name) const;
  // The nodes with a private record whose commit number is at least `commit_number`. It may repeat names.
  std::vector<std::string_view> list_readers_since(std::uint64_t commit_number) const;
  // Includes the removed nodes.
  const NodeMap& get_nodes() const { return nodes_; }
  // Null for an unknown or removed node.
  const NodeRecord* find_member(std::string_view name) const;
  // Whether that node may report facts of `log`: its record lists the node, or is not from the log's owner,
  // as after an upgrade, where each holder adds itself.
  bool may_report_log(std::string_view name, Incarnation log) const;
  // Whether a controller of this cluster has written that record, or has sent that version.
  bool is_authentic(std::string_view key, const Record& record) const;
  bool is_authentic(const Version& version, std::uint64_t tag) const;
  // Why the cluster still needs that node, or an empty string. Only a verified term can rely on the latter.
  std::string find_duty(std::string_view name) const;
  // Of the last commit that every node receives.
  std::uint64_t get_shared_commit_number() const {
    return shared_order_.empty() ? 0 : shared_order_.rbegin()->first;
  }
  std::size_t get_override_count() const { return override_count_; }
  std::size_t get_revocation_count() const { return revocation_count_; }

 private:
  using Result = std::variant<RecordMap, Refusal>;
  using ReaderMap = std::map<std::string, CommitOrder, std::less<>>;

  Result plan_changes(const ChangeDirectory& request) const;
  Result plan_changes(const PublishNodes& request) const;
  Result plan_changes(const SetEjection& request) const;
  Result plan_changes(const SetWarmMark& request) const;
  Result plan_changes(const RegisterProcess& request) const;
  Result plan_changes(const RecordLog& request) const;
  static Result plan_changes(const RebuildStore&) { return RecordMap{}; }
  std::optional<Refusal> check_removals(const PublishNodes& request, bool is_verified) const;
  std::optional<Refusal> plan_drain_marks(const std::map<std::string, bool>& marks, RecordMap& changes) const;
  void plan_abandoned_logs(std::string_view removed_name, const std::set<std::string_view>& member_names,
                           RecordMap& changes) const;
  // Deletes the overrides to the gateways that pass `is_selected`.
  void plan_override_deletions(const std::function<bool(const std::string&)>& is_selected,
                               RecordMap& changes) const;
  // Has no effect if the record has that value.
  void plan_value(std::string key, std::string value, RecordMap& changes) const;
  void store_record(const std::string& key, const Record& record);
  // For a private record.
  void erase_record(const std::string& key);
  // `key` is that of the stored record, which still has `previous_number`.
  void index_record(std::string_view key, std::uint64_t previous_number, const Record& record);

  RecordAuthenticator authenticator_;
  View view_;
  CommitOrder shared_order_;
  CommitOrder private_order_;
  ReaderMap reader_orders_;
  std::unordered_map<std::string_view, std::vector<ReaderMap::iterator>> readers_;  // By private key.
  NodeMap nodes_;
  std::uint64_t last_log_serial_ = 0;
  std::size_t override_count_ = 0;
  std::size_t revocation_count_ = 0;
};

}  // namespace hst::controller
