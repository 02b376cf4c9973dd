#include "loadtest/history/checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <span>
#include <tuple>

#include "loadtest/history/book_checker.h"

namespace hst::history {
namespace {

struct OwnedRange : DeliveredRange {
  const LogCopy* owner;
};
using OwnedRanges = std::span<const OwnedRange>;

// The sequence numbers [begin, end) of one terminal.
struct SequenceRange {
  std::uint32_t terminal_index;
  std::uint64_t begin;
  std::uint64_t end;

  auto operator<=>(const SequenceRange&) const = default;
};

// A prefix of a connection's stream.
struct StreamPrefix {
  StreamOffset end_offset;
  std::uint64_t order_count = 0;
  Digest digest = 0;

  bool operator==(const StreamPrefix&) const = default;
};

// Returns one copy of each generation, and verifies that the copies of the same entries are equal.
std::vector<const LogCopy*> select_longest_copies(const History& history, Violations& violations) {
  std::map<std::pair<Incarnation, std::uint64_t>, std::vector<const LogCopy*>> generations;
  for (const LogCopy& copy : history.log_copies) {
    auto& copies = generations[{copy.incarnation, copy.generation}];
    const auto is_conflicting = [&](const LogCopy* other) {
      return other->index_digest == copy.index_digest &&
             (other->ranges != copy.ranges || other->messages != copy.messages);
    };
    if (std::ranges::any_of(copies, is_conflicting)) {
      violations.add_violation(ViolationKind::kReplicaMismatch,
                               fmt::format("two copies of generation {} of log {:016x} of {} differ",
                                           copy.generation, copy.incarnation.get_value(), copy.node_name));
    }
    copies.push_back(&copy);
  }
  std::vector<const LogCopy*> longest_copies;
  longest_copies.reserve(generations.size());
  for (const auto& [key, copies] : generations) {
    longest_copies.push_back(std::ranges::max(copies, {}, &LogCopy::entry_count));
  }
  return longest_copies;
}

// Sorted by connection, then by offset.
std::vector<OwnedRange> sort_ranges(const std::vector<const LogCopy*>& copies) {
  std::vector<OwnedRange> ranges;
  for (const LogCopy* owner : copies) {
    for (const DeliveredRange& range : owner->ranges) ranges.push_back({range, owner});
  }
  std::ranges::sort(ranges, {}, [](const OwnedRange& range) {
    return std::tuple{range.connection, range.begin_offset, range.epoch};
  });
  return ranges;
}

class ConnectionChecker {
 public:
  ConnectionChecker(const ConnectionHistory& connection, OwnedRanges ranges, std::string account,
                    Violations& violations)
      : connection_(connection), ranges_(ranges), account_(std::move(account)), violations_(violations) {
    for (const OwnedRange& range : ranges) {
      logged_.end_offset = std::max(logged_.end_offset, range.end_offset);
      logged_.order_count += range.order_count;
      logged_.digest += range.digest;
    }
  }

  void check_contiguity() {
    StreamOffset end_offset;
    for (const OwnedRange& range : ranges_) {
      if (range.begin_offset != end_offset) {
        add_violation(range.begin_offset > end_offset ? ViolationKind::kGap : ViolationKind::kOverlap,
                      "{} delivered from offset {} in epoch {}, but earlier deliveries end at offset {}",
                      range.owner->node_name, range.begin_offset.get_value(), range.epoch.get_value(),
                      end_offset.get_value());
      }
      end_offset = std::max(end_offset, range.end_offset);
    }
  }

  void check_ownership() {
    for (std::size_t index = 1; index < ranges_.size(); ++index) {
      const OwnedRange& previous = ranges_[index - 1];
      const OwnedRange& range = ranges_[index];
      if (range.epoch < previous.epoch) {
        add_violation(ViolationKind::kEpochOrder, "{} delivered offset {} in epoch {}, after epoch {} began",
                      range.owner->node_name, range.begin_offset.get_value(), range.epoch.get_value(),
                      previous.epoch.get_value());
      } else if (range.epoch == previous.epoch && range.owner->incarnation != previous.owner->incarnation) {
        add_violation(ViolationKind::kMultipleOwners, "processes of {} and {} both delivered in epoch {}",
                      previous.owner->node_name, range.owner->node_name, range.epoch.get_value());
      }
    }
  }

  void check_rejection() {
    if (!connection_.is_rejected) return;
    for (const OwnedRange& range : ranges_) {
      if (range.owner->node_name.starts_with("admission-") && range.order_count == 0) continue;
      add_violation(ViolationKind::kRejectedLogonDelivered,
                    "{} delivered offsets {} to {} of a rejected logon", range.owner->node_name,
                    range.begin_offset.get_value(), range.end_offset.get_value());
    }
  }

  void check_offsets() {
    const auto add_mismatch = [&](ViolationKind kind, std::string_view name, StreamOffset offset) {
      add_violation(kind, "{}={}, but the logs end at offset {}", name, offset.get_value(),
                    logged_.end_offset.get_value());
    };
    if (connection_.saved_offset > logged_.end_offset) {
      add_mismatch(ViolationKind::kSavedNotLogged, "saved_offset", connection_.saved_offset);
    }
    if (lacks_answered_orders()) {
      add_mismatch(ViolationKind::kAnsweredNotLogged, "answered_offset", connection_.answered_offset);
    }
    if (connection_.sent_offset < logged_.end_offset) {
      add_mismatch(ViolationKind::kUnsentLogged, "sent_offset", connection_.sent_offset);
    }
    if (connection_.final_offset && *connection_.final_offset != logged_.end_offset) {
      add_mismatch(ViolationKind::kFinalOffsetMismatch, "final_offset", *connection_.final_offset);
    }
  }

  // A resume divides the stream: earlier epochs delivered the bytes before its final offset, and no others.
  void check_resumes() {
    for (const Resume& resume : connection_.resumes) {
      StreamOffset end_offset;
      for (const OwnedRange& range : ranges_) {
        if (range.epoch < resume.epoch) end_offset = std::max(end_offset, range.end_offset);
      }
      if (end_offset == resume.final_offset) continue;
      add_violation(ViolationKind::kResumeMismatch,
                    "epoch {} resumed at final_offset={}, but the earlier epochs end at offset {}",
                    resume.epoch.get_value(), resume.final_offset.get_value(), end_offset.get_value());
    }
  }

  void check_content() {
    if (ranges_.empty() || lacks_answered_orders()) return;
    const StreamPrefix written = find_written_prefix(logged_.end_offset);
    if (written == logged_) return;
    add_violation(
        ViolationKind::kContentMismatch,
        "the logs have {} orders with digest {:08x} before offset {}, but the terminal wrote {} with "
        "digest {:08x} before offset {}",
        logged_.order_count, logged_.digest, logged_.end_offset.get_value(), written.order_count,
        written.digest, written.end_offset.get_value());
  }

  std::uint64_t count_lost_orders() const {
    const StreamOffset confirmed_offset =
        std::max(connection_.saved_offset, connection_.final_offset.value_or(StreamOffset{}));
    const std::uint64_t confirmed_count = find_written_prefix(confirmed_offset).order_count;
    return confirmed_count - std::min(confirmed_count, logged_.order_count);
  }

 private:
  bool lacks_answered_orders() const {
    return connection_.answered_count > 0 && connection_.answered_offset > logged_.end_offset;
  }

  // The answered orders, and the unanswered ones that end at or before `limit`.
  StreamPrefix find_written_prefix(StreamOffset limit) const {
    const venue::AccountHash account = venue::hash_account(account_);
    StreamPrefix prefix{connection_.answered_offset, connection_.answered_count, connection_.answered_digest};
    for (const venue::Order& order : connection_.unanswered_orders) {
      if (prefix.end_offset + order.size > limit) break;
      prefix.digest += compute_digest(account, prefix.end_offset, order);
      prefix.end_offset += order.size;
      ++prefix.order_count;
    }
    return prefix;
  }

  template <typename... Arguments>
  void add_violation(ViolationKind kind, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    violations_.add_violation(
        kind, fmt::format("account {}, connection {:016x}: {}", account_, connection_.id.get_value(),
                          fmt::format(format, std::forward<Arguments>(arguments)...)));
  }

  const ConnectionHistory& connection_;
  OwnedRanges ranges_;
  std::string account_;
  Violations& violations_;
  StreamPrefix logged_;
};

// An order keeps its sequence number when it is resent, so this covers reconnects too.
void check_duplicates(std::vector<SequenceRange> placed, const CheckOptions& options, CheckResult& result) {
  std::ranges::sort(placed);
  SequenceRange covered{};
  for (const SequenceRange& range : placed) {
    if (range.terminal_index != covered.terminal_index) covered = {range.terminal_index, 0, 0};
    if (range.begin < covered.end) {
      const std::uint64_t order_count = std::min(range.end, covered.end) - range.begin;
      result.duplicated_order_counts[range.terminal_index] += order_count;
      result.violations.add_violation(
          ViolationKind::kDuplicateOrder,
          fmt::format("account {}: {} orders from sequence number {} on were placed again",
                      options.get_account_name(range.terminal_index), order_count, range.begin));
    }
    covered.end = std::max(covered.end, range.end);
  }
}

// Control connections are logged too, but carry no orders.
void check_unknown_connections(const History& history, OwnedRanges ranges, const CheckOptions& options,
                               CheckResult& result) {
  std::vector<ConnectionId> known_ids(history.connections.size());
  std::ranges::transform(history.connections, known_ids.begin(), &ConnectionHistory::id);
  std::ranges::sort(known_ids);
  std::optional<ConnectionId> previous_id;
  for (const OwnedRange& range : ranges) {
    if (range.order_count == 0 || range.connection == previous_id) continue;
    previous_id = range.connection;
    if (std::ranges::binary_search(known_ids, range.connection)) continue;
    ++result.unchecked_connection_count;
    if (!options.has_every_connection) continue;
    result.violations.add_violation(
        ViolationKind::kUnknownConnection,
        fmt::format("{} logged orders of connection {:016x}, which no terminal opened",
                    range.owner->node_name, range.connection.get_value()));
  }
}

}  // namespace

CheckResult check_history(const History& history, const CheckOptions& options) {
  CheckResult result{.connection_count = history.connections.size()};
  const std::vector<const LogCopy*> copies = select_longest_copies(history, result.violations);
  const std::vector<OwnedRange> all_ranges = sort_ranges(copies);
  std::vector<SequenceRange> placed;
  for (const ConnectionHistory& connection : history.connections) {
    const OwnedRanges ranges =
        std::ranges::equal_range(all_ranges, connection.id, {}, &OwnedRange::connection);
    ConnectionChecker checker(connection, ranges, options.get_account_name(connection.terminal_index),
                              result.violations);
    checker.check_contiguity();
    checker.check_ownership();
    checker.check_rejection();
    checker.check_offsets();
    checker.check_resumes();
    checker.check_content();
    if (const std::uint64_t lost_count = checker.count_lost_orders(); lost_count > 0) {
      result.lost_order_counts[connection.terminal_index] += lost_count;
    }
    for (const OwnedRange& range : ranges) {
      if (range.order_count == 0) continue;
      result.logged_order_count += range.order_count;
      placed.push_back(
          {connection.terminal_index, range.first_sequence, range.first_sequence + range.order_count});
    }
  }
  check_duplicates(std::move(placed), options, result);
  check_unknown_connections(history, all_ranges, options, result);
  if (options.book_count > 0)
    check_books(history, copies, std::vector<DeliveredRange>(all_ranges.begin(), all_ranges.end()),
                options.book_count, result);
  return result;
}

}  // namespace hst::history
