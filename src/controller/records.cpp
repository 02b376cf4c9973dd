#include "controller/records.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "controller/field_reader.h"

namespace hst::controller {
namespace {

constexpr std::size_t kWarmStateIndex = kMemberStateNames.size() - 1;
// In the order of NodeRole.
constexpr std::array<std::string_view, 2> kRoleNames{"admission", "gateway"};
constexpr std::array kSharedAddressKinds{AddressKind::kControl, AddressKind::kPublic, AddressKind::kPeer};

}  // namespace

std::string encode_record(const Record& record) {
  return fmt::format("{} {} {} {} {}", record.origin.term_id, record.origin.number, record.commit_number,
                     record.tag, record.value);
}

Record decode_record(std::string_view text) {
  FieldReader reader{text};
  const Version origin{reader.read_number(), reader.read_number()};
  const std::uint64_t commit_number = reader.read_number();
  const std::uint64_t tag = reader.read_number();
  return {reader.get_remainder(), origin, commit_number, tag};
}

std::string make_term_key(std::uint64_t term_id) { return make_key(kTermPrefix, std::to_string(term_id)); }

std::string encode_term(const TermRecord& term) {
  return fmt::format("{} {:d} ", term.last_number, term.is_rebuilt);
}

TermRecord decode_term(std::string_view value) {
  FieldReader reader{value};
  return {reader.read_number(), reader.read_number() != 0};
}

std::string_view get_state_name(const NodeRecord& record) {
  const bool is_warm = record.is_warm && record.state == MemberState::kServing;
  return kMemberStateNames.at(is_warm ? kWarmStateIndex : static_cast<std::size_t>(record.state));
}

std::string encode_node(const NodeRecord& record) {
  const ClusterNode& node = record.node;
  std::string text =
      fmt::format("{} {} {} {} ", get_state_name(record), record.index, to_string(node.role), node.weight);
  for (const AddressKind kind : kSharedAddressKinds) text += node.format_address(kind) + ' ';
  return text + node.failure_domain;
}

NodeRecord decode_node(std::string_view name, std::string_view value) {
  FieldReader reader{value};
  const auto state_index = reader.read_choice<std::size_t>(kMemberStateNames);
  const bool is_warm = state_index == kWarmStateIndex;
  NodeRecord record{is_warm ? MemberState::kServing : static_cast<MemberState>(state_index),
                    reader.read_number(),
                    {.name = std::string{name},
                     .role = reader.read_choice<NodeRole>(kRoleNames),
                     .weight = reader.read_number<double>()},
                    is_warm};
  if (!(record.node.weight > 0)) reader.throw_malformed_record();
  for (const AddressKind kind : kSharedAddressKinds) {
    if (const std::string address{reader.read_field()}; has_host_name(address)) {
      record.node.set_named_address(kind, {.text = address});
    } else {
      record.node.set_address(kind, parse_address(address));
    }
  }
  record.node.failure_domain = reader.get_remainder();
  return record;
}

std::string encode_process(const ProcessRecord& record) {
  return fmt::format("{} {} {} {} {}", record.start_count, record.incarnation, record.disk_epoch,
                     record.replaced_incarnation, record.program_version);
}

ProcessRecord decode_process(std::string_view value) {
  FieldReader reader{value};
  return {reader.read_number(), reader.read_number(), reader.read_number(), reader.read_number(),
          reader.get_remainder()};
}

std::string_view View::get_value(std::string_view key) const {
  const auto entry = records.find(key);
  return entry == records.end() ? std::string_view{} : entry->second.value;
}

bool View::includes_version(const Version& other) const {
  if (other == Version{}) return true;
  if (other.term_id == version.term_id) return other.number <= version.number;
  const std::string_view term = get_value(make_term_key(other.term_id));
  return !term.empty() && other.number <= decode_term(term).last_number;
}

bool View::descends_from(const Version& other) const {
  const std::string_view term = get_value(make_term_key(other.term_id));
  return includes_version(other) && (term.empty() || !decode_term(term).is_rebuilt);
}

bool View::is_certificate_revoked(const PeerIdentity& identity) const {
  return std::ranges::any_of(identity.list_chain_fingerprints(), [this](const std::string& fingerprint) {
    return !get_value(make_key(kRevocationPrefix, make_key_revocation(fingerprint))).empty();
  });
}

DirectoryChange DirectoryDecoder::decode_changes(const RecordMap& changes) {
  DirectoryChange change;
  bool have_members_changed = false;
  for (const auto& [key, record] : changes) {
    if (key.starts_with(kOverridePrefix)) change.overrides[key.substr(kOverridePrefix.size())] = record.value;
    if (key.starts_with(kRevocationPrefix))
      change.revocations[key.substr(kRevocationPrefix.size())] = !record.value.empty();
    if (!key.starts_with(kNodePrefix)) continue;
    const std::string name = key.substr(kNodePrefix.size());
    NodeRecord node =
        record.value.empty() ? NodeRecord{MemberState::kRemoved} : decode_node(name, record.value);
    NodeRecord& previous = nodes_.try_emplace(name, NodeRecord{MemberState::kRemoved}).first->second;
    have_members_changed |=
        node.index != previous.index || node.node != previous.node ||
        (node.state == MemberState::kRemoved) != (previous.state == MemberState::kRemoved);
    change.drain_marks[name] = node.state == MemberState::kDraining || keeps_logs(node.state);
    change.drain_marks[make_keep_logs_mark(name)] = keeps_logs(node.state);
    if (node.state == MemberState::kEjected || previous.state == MemberState::kEjected)
      change.drain_marks[make_ejection_mark(name)] = node.state == MemberState::kEjected;
    if (node.is_warm || previous.is_warm) change.drain_marks[make_warm_mark(name)] = node.is_warm;
    previous = std::move(node);
  }
  if (!have_members_changed) return change;
  std::vector<const NodeRecord*> members;
  for (const auto& [name, record] : nodes_) {
    if (record.state != MemberState::kRemoved) members.push_back(&record);
  }
  std::ranges::sort(members, {},
                    [](const NodeRecord* member) { return std::tie(member->index, member->node.name); });
  change.members.emplace();
  for (const NodeRecord* member : members) change.members->push_back(member->node);
  return change;
}

bool DirectoryDecoder::is_removed(std::string_view name) const {
  const auto entry = nodes_.find(name);
  return entry != nodes_.end() && entry->second.state == MemberState::kRemoved;
}

}  // namespace hst::controller
