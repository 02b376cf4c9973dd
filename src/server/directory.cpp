#include "hst/directory.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "support/mix_bits.h"

namespace hst {
namespace {

// FNV-1a, then mixed. Unlike std::hash and absl::Hash, it is equal in every process and version.
std::uint64_t hash_text(std::string_view text) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const std::uint8_t byte : to_bytes(text)) hash = (hash ^ byte) * 0x100000001b3;
  return mix_bits(hash);
}

}  // namespace

std::string_view to_string(NodeRole role) { return role == NodeRole::kAdmission ? "admission" : "gateway"; }

bool is_valid_account(std::string_view account) {
  return !account.empty() && account.size() <= kMaxAccountSize &&
         std::ranges::none_of(account, absl::ascii_iscntrl);
}

void DirectoryState::apply_change(const DirectoryChange& change) {
  for (const auto& [name, is_marked] : change.drain_marks) {
    if (is_marked) {
      drain_marks.insert(name);
    } else {
      drain_marks.erase(name);
    }
  }
  for (const auto& [account, gateway] : change.overrides) {
    if (gateway.empty()) {
      overrides.erase(account);
    } else {
      overrides[account] = gateway;
    }
  }
}

Directory::Directory(DirectoryState state) : state_(std::move(state)) {
  for (std::size_t index = 0; index < state_.members.size(); ++index) {
    const ClusterNode& node = state_.members[index];
    member_indexes_.emplace(node.name, index);
    if (is_candidate(node)) candidates_.push_back({hash_text(node.name), 1 / node.weight, index});
  }
}

bool Directory::is_candidate(const ClusterNode& node) const {
  return node.role == NodeRole::kGateway && !has_drain_mark(node.name);
}

const ClusterNode* Directory::find_node(std::string_view name) const {
  const auto entry = member_indexes_.find(name);
  return entry == member_indexes_.end() ? nullptr : &state_.members[entry->second];
}

// Each gateway draws an exponential variable whose rate is its weight, and the smallest wins. That happens
// with a probability proportional to the weight.
const ClusterNode* Directory::find_gateway(std::string_view account, const GatewayFilter& is_eligible) const {
  const auto passes_filter = [&](const ClusterNode& node) { return !is_eligible || is_eligible(node); };
  if (const auto entry = state_.overrides.find(account); entry != state_.overrides.end()) {
    const ClusterNode* node = find_node(entry->second);
    if (node != nullptr && is_candidate(*node) && passes_filter(*node)) return node;
  }

  const std::uint64_t account_hash = hash_text(account);
  const ClusterNode* best_node = nullptr;
  double best_score = std::numeric_limits<double>::infinity();
  for (const Candidate& candidate : candidates_) {
    const double uniform = static_cast<double>(mix_bits(account_hash + candidate.name_hash) >> 11) * 0x1p-53;
    // u <= -log(1 - u), so only about log(n) of n candidates need the logarithm and the filter.
    if (uniform * candidate.inverse_weight >= best_score) continue;
    const double score = -std::log1p(-uniform) * candidate.inverse_weight;
    const ClusterNode& node = state_.members[candidate.member_index];
    if (score >= best_score || !passes_filter(node)) continue;
    best_score = score;
    best_node = &node;
  }
  return best_node;
}

}  // namespace hst
