#include "hst/directory.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "support/mix_bits.h"
#include "support/utf8.h"

namespace hst {
namespace {

constexpr char kEscapeCharacter = '\x1b';  // No account name contains it.

// By AddressKind, except kMetrics.
constexpr std::array kAddressFields{&ClusterNode::control_address, &ClusterNode::listen_address,
                                    &ClusterNode::public_address, &ClusterNode::peer_address};

void apply_marks(std::set<std::string, std::less<>>& marks, const std::map<std::string, bool>& changes) {
  for (const auto& [name, is_marked] : changes) {
    if (is_marked) {
      marks.insert(name);
    } else {
      marks.erase(name);
    }
  }
}

}  // namespace

std::string_view to_string(NodeRole role) { return role == NodeRole::kAdmission ? "admission" : "gateway"; }

bool is_valid_account(std::string_view account) {
  return !account.empty() && account.size() <= kMaxAccountSize &&
         std::ranges::none_of(account, absl::ascii_iscntrl);
}

std::string escape_account(std::string_view account) {
  if (std::ranges::all_of(account, absl::ascii_isascii) || remove_invalid_utf8(account) == account)
    return std::string{account};
  std::string text;
  for (const char byte : account) {
    text += absl::ascii_isascii(byte)
                ? std::string{byte}
                : fmt::format("{}{:02x}", kEscapeCharacter, static_cast<std::uint8_t>(byte));
  }
  return text;
}

std::string unescape_account(std::string_view text) {
  std::string account{text};
  for (std::size_t index = 0; index + 2 < account.size(); ++index) {
    if (account[index] == kEscapeCharacter)
      account.replace(index, 3, absl::HexStringToBytes(account.substr(index + 1, 2)));
  }
  return account;
}

SocketAddress ClusterNode::get_address(AddressKind kind) const {
  if (kind == AddressKind::kMetrics) return metrics_address.value_or(SocketAddress{});
  return this->*kAddressFields.at(static_cast<std::size_t>(kind));
}

std::string ClusterNode::format_address(AddressKind kind) const {
  const auto entry = named_addresses.find(kind);
  return entry == named_addresses.end() ? to_string(get_address(kind)) : entry->second.text;
}

std::string ClusterNode::format_host() const {
  const std::string address = format_address(AddressKind::kControl);
  return address.substr(0, address.rfind(':'));
}

void ClusterNode::set_address(AddressKind kind, const SocketAddress& address) {
  if (kind == AddressKind::kMetrics) {
    metrics_address = address;
  } else {
    this->*kAddressFields.at(static_cast<std::size_t>(kind)) = address;
  }
}

void ClusterNode::set_named_address(AddressKind kind, NamedAddress address) {
  set_address(kind, address.addresses.empty() ? SocketAddress{} : address.addresses.front());
  named_addresses[kind] = std::move(address);
}

std::optional<SocketAddress> ClusterNode::find_alternate_address(AddressKind kind) const {
  const auto entry = named_addresses.find(kind);
  if (entry == named_addresses.end()) return std::nullopt;
  for (const SocketAddress& address : entry->second.addresses) {
    if (address.is_ipv4() != get_address(kind).is_ipv4()) return address;
  }
  return std::nullopt;
}

void DirectoryState::apply_change(const DirectoryChange& change) {
  if (change.members) members = *change.members;
  apply_marks(drain_marks, change.drain_marks);
  apply_marks(revocations, change.revocations);
  for (const auto& [account, gateway] : change.overrides) {
    if (gateway.empty()) {
      overrides.erase(account);
    } else {
      overrides[account] = gateway;
    }
  }
}

Directory::Directory(DirectoryState state) : state_(std::move(state)) { index_members(); }

void Directory::apply_change(const DirectoryChange& change) {
  state_.apply_change(change);
  if (change.members || !change.drain_marks.empty()) index_members();
}

void Directory::index_members() {
  member_indexes_.clear();
  candidates_.clear();
  alternate_public_addresses_.clear();
  for (std::size_t index = 0; index < state_.members.size(); ++index) {
    const ClusterNode& node = state_.members[index];
    member_indexes_.emplace(node.name, index);
    if (is_candidate(node)) candidates_.push_back({hash_text(node.name), 1 / node.weight, index});
    if (const auto alternate = node.find_alternate_address(AddressKind::kPublic))
      alternate_public_addresses_.insert(
          {{node.public_address, *alternate}, {*alternate, node.public_address}});
  }
}

SocketAddress Directory::select_public_address(const SocketAddress& public_address,
                                               const SocketAddress& client_address) const {
  if (public_address.is_ipv4() == client_address.is_ipv4()) return public_address;
  const auto entry = alternate_public_addresses_.find(public_address);
  return entry == alternate_public_addresses_.end() ? public_address : entry->second;
}

bool Directory::is_candidate(const ClusterNode& node) const {
  return node.role == NodeRole::kGateway && !has_drain_mark(node.name);
}

const ClusterNode* Directory::find_node(std::string_view name) const {
  const auto entry = member_indexes_.find(name);
  return entry == member_indexes_.end() ? nullptr : &state_.members[entry->second];
}

bool Directory::has_override(std::string_view account, std::string_view gateway_name) const {
  const auto entry = state_.overrides.find(escape_account(account));
  return entry != state_.overrides.end() && entry->second == gateway_name;
}

const ClusterNode* Directory::find_gateway(std::string_view account, const GatewayFilter& is_eligible) const {
  const auto passes_filter = [&](const ClusterNode& node) { return !is_eligible || is_eligible(node); };
  if (const auto entry = state_.overrides.find(escape_account(account)); entry != state_.overrides.end()) {
    const ClusterNode* node = find_node(entry->second);
    if (node != nullptr && is_candidate(*node) && passes_filter(*node)) return node;
  }

  // Nearly all calls end with the first or the second gateway. A filtered scan would test about log(n).
  const ClusterNode* first_node = find_best_gateway(account, {});
  if (first_node == nullptr || passes_filter(*first_node)) return first_node;
  const ClusterNode* second_node =
      find_best_gateway(account, [&](const ClusterNode& node) { return &node != first_node; });
  if (second_node == nullptr || is_eligible(*second_node)) return second_node;
  return find_best_gateway(account, is_eligible);
}

// Each gateway draws an exponential variable whose rate is its weight, and the smallest wins. That happens
// with a probability proportional to the weight.
const ClusterNode* Directory::find_best_gateway(std::string_view account,
                                                const GatewayFilter& is_eligible) const {
  const std::uint64_t account_hash = hash_text(account);
  const ClusterNode* best_node = nullptr;
  double best_score = std::numeric_limits<double>::infinity();
  for (const Candidate& candidate : candidates_) {
    const double uniform = static_cast<double>(mix_bits(account_hash + candidate.name_hash) >> 11) * 0x1p-53;
    // u <= -log(1 - u), so only about log(n) of n candidates need the logarithm and the filter.
    if (uniform * candidate.inverse_weight >= best_score) continue;
    const double score = -std::log1p(-uniform) * candidate.inverse_weight;
    const ClusterNode& node = state_.members[candidate.member_index];
    if (score >= best_score || (is_eligible && !is_eligible(node))) continue;
    best_score = score;
    best_node = &node;
  }
  return best_node;
}

}  // namespace hst
