#include "controller/cluster_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "controller/drain_rules.h"
#include "controller/log_records.h"
#include "controller/record_kinds.h"
#include "controller/span_records.h"
#include "metadata/metadata_types.h"

namespace hst::controller {
namespace {

constexpr const char* kRevokedValue = "revoked";

void validate_record(std::string_view key, const Record& record) {
  if (record.value.empty()) return;
  if (key.starts_with(kNodePrefix)) decode_node(key.substr(kNodePrefix.size()), record.value);
}

}  // namespace

ClusterState::ClusterState(const View& view, RecordAuthenticator authenticator)
    : authenticator_(std::move(authenticator)),
      view_{.version = view.version, .version_tag = authenticator_.compute_version_tag(view.version)} {
  for (const auto& [key, record] : view.records) store_record(key, record);
}

const NodeRecord* ClusterState::find_member(std::string_view name) const {
  const auto entry = nodes_.find(name);
  return entry == nodes_.end() || entry->second.state == MemberState::kRemoved ? nullptr : &entry->second;
}

bool ClusterState::may_report_log(std::string_view name, Incarnation log) const {
  const std::string_view value = view_.get_value(make_log_key(log));
  if (value.empty()) return true;
  const LogRecord record = decode_log(value);
  return record.start_time == 0 || std::ranges::count(record.listed_names, name) > 0;
}

// A stored record may have the tag of an earlier secret.
bool ClusterState::is_authentic(std::string_view key, const Record& record) const {
  const auto own = view_.records.find(key);
  return (own != view_.records.end() && own->second.is_same_write(record)) ||
         record.tag == authenticator_.compute_tag(key, record);
}

bool ClusterState::is_authentic(const Version& version, std::uint64_t tag) const {
  return view_.descends_from(version) || tag == authenticator_.compute_version_tag(version);
}

std::variant<RecordMap, Refusal> ClusterState::apply_request(const Request& request, bool is_verified) const {
  Result result = std::visit([this](const auto& body) { return this->plan_changes(body); }, request);
  if (const auto* changes = std::get_if<RecordMap>(&result)) {
    const auto* publication = std::get_if<PublishNodes>(&request);
    if (auto refusal = publication != nullptr ? check_removals(*publication, is_verified) : std::nullopt)
      return *refusal;
    // The store would fail the whole batch.
    for (const auto& [key, record] : *changes) {
      const std::size_t max_size =
          find_private_kind(key) != nullptr ? kMaxRecordValueSize / 2 : kMaxRecordKeySize;
      if (key.size() > kMaxRecordKeySize || key.size() + record.value.size() > max_size)
        return Refusal{fmt::format("the record {:.100?} exceeds {} bytes", key, max_size)};
    }
  }
  return result;
}

void ClusterState::plan_value(std::string key, std::string value, RecordMap& changes) const {
  if (view_.get_value(key) != value) changes[std::move(key)].value = std::move(value);
}

void ClusterState::plan_override_deletions(const std::function<bool(const std::string&)>& is_selected,
                                           RecordMap& changes) const {
  for (auto entry = view_.records.lower_bound(kOverridePrefix);
       entry != view_.records.end() && entry->first.starts_with(kOverridePrefix); ++entry) {
    if (is_selected(entry->second.value)) plan_value(entry->first, {}, changes);
  }
}

std::optional<Refusal> ClusterState::plan_drain_marks(const std::map<std::string, bool>& marks,
                                                      RecordMap& changes) const {
  const std::string keep_logs_prefix = make_keep_logs_mark("");
  const auto get_mark = [&](const std::string& mark, bool is_set) {
    return marks.contains(mark) ? marks.at(mark) : is_set;
  };
  for (const auto& [mark, is_set] : marks) {
    const std::string name = mark.starts_with(keep_logs_prefix) ? mark.substr(keep_logs_prefix.size()) : mark;
    const NodeRecord* member = find_member(name);
    if (member == nullptr && is_set) return Refusal{fmt::format("{:?} is not a member", name)};
    if (member == nullptr) continue;
    const bool is_marked = get_mark(name, member->state != MemberState::kServing);
    const bool is_maintenance =
        get_mark(make_keep_logs_mark(name), member->state == MemberState::kMaintenance);
    NodeRecord record = *member;
    record.is_warm = false;
    record.state = !is_marked       ? MemberState::kServing
                   : is_maintenance ? MemberState::kMaintenance
                                    : MemberState::kDraining;
    plan_value(make_key(kNodePrefix, name), encode_node(record), changes);
  }
  return std::nullopt;
}

// An override or a revocation is written even if it has its value. The nodes then report whether they have
// the account's sessions, and a rebuild sees that the command came after any deletion on another branch.
ClusterState::Result ClusterState::plan_changes(const ChangeDirectory& request) const {
  RecordMap changes;
  if (const auto refusal = plan_drain_marks(request.change.drain_marks, changes)) return *refusal;
  if (request.keeps_valid_groups) {
    if (std::string problem = find_drain_problem(nodes_, changes); !problem.empty()) return Refusal{problem};
  }
  if (request.clears_overrides) plan_override_deletions([](const std::string&) { return true; }, changes);
  for (const auto& [account, gateway] : request.change.overrides) {
    const NodeRecord* member = find_member(gateway);
    if (gateway.empty()) {
      plan_value(make_key(kOverridePrefix, account), {}, changes);
    } else if (member != nullptr && member->node.role == NodeRole::kGateway) {
      changes[make_key(kOverridePrefix, account)].value = gateway;
    } else {
      return Refusal{fmt::format("{:?} is not a gateway", gateway)};
    }
  }
  for (const auto& [entry, is_revoked] : request.change.revocations) {
    if (!entry.starts_with(make_account_revocation("")) && !entry.starts_with(make_key_revocation("")))
      return Refusal{fmt::format(R"(the revocation {:.100?} must start with "account:" or "key:")", entry)};
    if (is_revoked) {
      changes[make_key(kRevocationPrefix, entry)].value = kRevokedValue;
    } else {
      plan_value(make_key(kRevocationPrefix, entry), {}, changes);
    }
  }
  return changes;
}

// A log without rows does not follow its voters' drains, so no holder may be left to finish it.
void ClusterState::plan_abandoned_logs(std::string_view removed_name,
                                       const std::set<std::string_view>& member_names,
                                       RecordMap& changes) const {
  for (const auto& [number, key] : get_reader_order(removed_name)) {
    const std::string_view value = view_.get_value(key);
    if (!key.starts_with(kLogPrefix) || decode_log_state(value) != LogState::kSealed) continue;
    LogRecord record = decode_log(value);
    const auto is_holder = [&](const LogRecordMember& member) {
      return member.is_voter && member_names.contains(member.name);
    };
    if (!record.is_empty || std::ranges::any_of(record.members, is_holder)) continue;
    record.state = LogState::kFinished;
    plan_value(std::string{key}, encode_log(record), changes);
  }
}

std::string ClusterState::find_duty(std::string_view name) const {
  for (const auto& [number, key] : get_reader_order(name)) {
    const std::string_view value = view_.get_value(key);
    if (!key.starts_with(kLogPrefix) || decode_log_state(value) == LogState::kFinished) continue;
    const LogRecord record = decode_log(value);
    if (record.needs_node(name))
      return fmt::format("still votes in log {:016x} of {}", record.log.get_value(), record.get_owner_name());
  }
  return {};
}

std::optional<Refusal> ClusterState::check_removals(const PublishNodes& request, bool is_verified) const {
  std::set<std::string_view> names(request.lost_nodes.begin(), request.lost_nodes.end());
  for (const ClusterNode& node : request.nodes) names.insert(node.name);
  for (const auto& [name, record] : nodes_) {
    if (record.state == MemberState::kRemoved || names.contains(name)) continue;
    if (record.state != MemberState::kDraining) {
      return Refusal{fmt::format(
          "the cluster file omits {0}, which is not drained{1}; list it, drain it first, or add --lost {0}",
          name, record.state == MemberState::kMaintenance ? " without --keep-logs" : "")};
    }
    const std::string duty = is_verified ? find_duty(name) : "may be needed while too many nodes are absent";
    if (!duty.empty()) {
      return Refusal{
          fmt::format("the cluster file omits {0}, which {1}; start it and the absent nodes until \"hst ctl "
                      "status\" shows it "
                      "as drained, or add --lost {0}",
                      name, duty)};
    }
  }
  return std::nullopt;
}

ClusterState::Result ClusterState::plan_changes(const PublishNodes& request) const {
  if (std::ranges::count(request.nodes, NodeRole::kGateway, &ClusterNode::role) == 0)
    return Refusal{"the list has no gateway"};
  RecordMap changes;
  std::set<std::string_view> names;
  for (const ClusterNode& node : request.nodes) {
    const NodeRecord* member = find_member(node.name);
    const NodeRecord record{member != nullptr ? member->state : MemberState::kServing, names.size(), node,
                            member != nullptr && member->is_warm};
    if (!names.insert(node.name).second) return Refusal{fmt::format("duplicate node name {:?}", node.name)};
    plan_value(make_key(kNodePrefix, node.name), encode_node(record), changes);
  }
  std::set<std::string_view> removed_names;
  for (const auto& [name, record] : nodes_) {
    if (record.state == MemberState::kRemoved || names.contains(name)) continue;
    removed_names.insert(name);
    plan_value(make_key(kNodePrefix, name), encode_node({MemberState::kRemoved, 0, record.node}), changes);
  }
  for (const std::string_view name : removed_names) plan_abandoned_logs(name, names, changes);
  if (!removed_names.empty())
    plan_override_deletions([&](const std::string& name) { return removed_names.contains(name); }, changes);
  return changes;
}

// An operator's drain takes precedence, also one that has overtaken this request.
ClusterState::Result ClusterState::plan_changes(const SetEjection& request) const {
  const NodeRecord* member = find_member(request.name);
  if (member == nullptr ||
      member->state != (request.is_ejected ? MemberState::kServing : MemberState::kEjected))
    return RecordMap{};
  NodeRecord record = *member;
  record.state = request.is_ejected ? MemberState::kEjected : MemberState::kServing;
  return RecordMap{{make_key(kNodePrefix, request.name), {encode_node(record)}}};
}

ClusterState::Result ClusterState::plan_changes(const SetWarmMark& request) const {
  RecordMap changes;
  if (const NodeRecord* member = find_member(request.name)) {
    NodeRecord record = *member;
    record.is_warm = request.is_warm;
    plan_value(make_key(kNodePrefix, request.name), encode_node(record), changes);
  }
  return changes;
}

ClusterState::Result ClusterState::plan_changes(const RegisterProcess& request) const {
  if (find_member(request.name) == nullptr) return Refusal{fmt::format("{:?} is not a member", request.name)};
  if (request.incarnations.empty()) return Refusal{"the process has no incarnation"};
  const std::string key = make_key(kProcessPrefix, request.name);
  const std::string_view value = view_.get_value(key);
  ProcessRecord record = value.empty() ? ProcessRecord{} : decode_process(value);
  if (record.incarnation == request.incarnations.back()) return RecordMap{};
  // An empty view proves nothing about the log's files, and the node itself detects that those are missing.
  if (request.incarnations.size() == 1) {
    record.replaced_incarnation = record.incarnation;
  } else if (!value.empty() && std::ranges::count(request.incarnations, record.incarnation) == 0) {
    if (std::ranges::count(request.incarnations, std::exchange(record.replaced_incarnation, 0)) == 0)
      record.disk_epoch = request.incarnations.back();
  }
  ++record.start_count;
  record.incarnation = request.incarnations.back();
  record.program_version = request.program_version;
  return RecordMap{{key, {encode_process(record)}}};
}

// The members are a fact, so only a proposal can be refused.
ClusterState::Result ClusterState::plan_changes(const RecordLog& request) const {
  for (const std::string& name : request.record.proposed_names) {
    const NodeRecord* node = find_member(name);
    if (!request.record.has_voter(name) && (node == nullptr || node->state == MemberState::kDraining))
      return Refusal{fmt::format("{:?} is draining or no member, so it cannot become a voter", name)};
  }
  const std::string key = make_log_key(request.record.log);
  const std::string_view value = view_.get_value(key);
  LogRecord record = value.empty() ? LogRecord{.serial = last_log_serial_ + 1} : decode_log(value);
  if (!record.merge_record(request.record)) return RecordMap{};
  return RecordMap{{key, {encode_log(record)}}};
}

RecordMap ClusterState::recover_records(const View& view) const {
  RecordMap changes;
  const auto extend_term = [&](const std::string& key, std::uint64_t last_number) {
    const std::string_view value = view_.get_value(key);
    if (value.empty() || decode_term(value).last_number < last_number)
      changes[key].value = encode_term({last_number, /*is_rebuilt=*/true});
  };
  extend_term(make_term_key(view.version.term_id), view.version.number);
  for (const auto& [key, record] : view.records) {
    if (key.starts_with(kTermPrefix)) {
      if (!record.value.empty()) extend_term(key, decode_term(record.value).last_number);
      continue;
    }
    if (const RecordKind* kind = find_private_kind(key)) {
      // Another node's view may have put the origin into this state's history, without having the record.
      if (record.value.empty()) continue;
      const std::string_view value = view_.get_value(key);
      plan_value(key, kind->merge_values(value.empty() ? record.value : value, record.value), changes);
      continue;
    }
    if (view_.includes_version(record.origin)) continue;
    validate_record(key, record);
    const auto own = view_.records.find(key);
    if (own == view_.records.end() || view.includes_version(own->second.origin)) {
      changes[key] = record;
    } else if (key.starts_with(kRevocationPrefix) && !record.value.empty()) {
      // It gets a new origin, so that a later view of the lost branch cannot lift this state's revocation.
      changes[key] = own->second.value.empty() ? record : Record{record.value};
    }
  }
  return changes;
}

void ClusterState::apply_changes(RecordMap& changes, const Version& version) {
  view_.version = version;
  view_.version_tag = authenticator_.compute_version_tag(version);
  for (auto& [key, record] : changes) {
    if (record.origin == Version{}) record.origin = version;
    record.commit_number = version.number;
    record.tag = authenticator_.compute_tag(key, record);
    store_record(key, record);
  }
}

void ClusterState::store_record(const std::string& key, const Record& record) {
  if (is_deleted_span(key, record)) return erase_record(key);
  auto& [stored_key, stored] = *view_.records.try_emplace(key).first;
  if (key.starts_with(kOverridePrefix) || key.starts_with(kRevocationPrefix)) {
    std::size_t& count = key.starts_with(kOverridePrefix) ? override_count_ : revocation_count_;
    count = count + (record.value.empty() ? 0 : 1) - (stored.value.empty() ? 0 : 1);
  } else if (key.starts_with(kNodePrefix) && !record.value.empty()) {
    const std::string name = key.substr(kNodePrefix.size());
    nodes_[name] = decode_node(name, record.value);
  } else if (key.starts_with(kLogPrefix) && !record.value.empty()) {
    last_log_serial_ = std::max(last_log_serial_, decode_log_serial(record.value));
  }
  index_record(stored_key, stored.commit_number, record);
  stored = record;
}

void ClusterState::erase_record(const std::string& key) {
  const auto entry = view_.records.find(key);
  if (entry == view_.records.end()) return;
  const std::pair<std::uint64_t, std::string_view> position{entry->second.commit_number, key};
  private_order_.erase(position);
  for (const ReaderMap::iterator reader : readers_.at(key)) reader->second.erase(position);
  readers_.erase(key);
  view_.records.erase(entry);
}

void ClusterState::index_record(std::string_view key, std::uint64_t previous_number, const Record& record) {
  const auto move_key = [&](CommitOrder& order) {
    order.erase({previous_number, key});
    order.emplace(record.commit_number, key);
  };
  const RecordKind* kind = find_private_kind(key);
  if (kind == nullptr) return move_key(shared_order_);
  move_key(private_order_);
  std::vector<ReaderMap::iterator>& readers = readers_[key];
  if (!record.value.empty()) {
    for (std::string& name : kind->list_readers(key, record.value)) {
      const auto reader = reader_orders_.try_emplace(std::move(name)).first;
      if (std::ranges::count(readers, reader) == 0) readers.push_back(reader);
    }
  }
  for (const ReaderMap::iterator reader : readers) move_key(reader->second);
}

const ClusterState::CommitOrder& ClusterState::get_reader_order(std::string_view name) const {
  static const CommitOrder empty_order;
  const auto entry = reader_orders_.find(name);
  return entry == reader_orders_.end() ? empty_order : entry->second;
}

std::vector<std::string_view> ClusterState::list_readers_since(std::uint64_t commit_number) const {
  std::vector<std::string_view> names;
  for (auto entry = private_order_.lower_bound({commit_number, {}}); entry != private_order_.end(); ++entry) {
    for (const ReaderMap::iterator reader : readers_.at(entry->second)) names.push_back(reader->first);
  }
  return names;
}

}  // namespace hst::controller
