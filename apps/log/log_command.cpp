#include "apps/log/log_command.h"

#include <fmt/chrono.h>
#include <fmt/compile.h>

#include <cstdio>

#include "apps/venue/log_payload.h"
#include "apps/venue/messages.h"
#include "hst/cluster_file.h"
#include "hst/delivery_log.h"
#include "support/errors.h"
#include "support/logging.h"

namespace hst {
namespace {

struct LogArguments {
  std::filesystem::path cluster_file;
  std::string name;
  std::string account;
  bool is_raw = false;
};

void write_output(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size())
    throw_from_errno("cannot write to stdout");
}

class RecordFormatter {
 public:
  explicit RecordFormatter(ApplicationKind application) : application_(application) {}

  // The result is valid until the next call.
  std::string_view format_record(const ReplayedRecord& record,
                                 const std::optional<venue::LogPayload>& payload) {
    const Duration time = record.commit_time.time_since_epoch();
    // Formatting a date costs more than the rest of the line.
    if (const std::time_t second = time / std::chrono::seconds{1}; std::exchange(second_, second) != second)
      second_text_ = fmt::format("{:%FT%T}", fmt::gmtime(second));
    line_.clear();
    append_text(FMT_COMPILE("{}.{:06}Z connection={:016x} epoch={} begin={} end={}"), second_text_,
                time % std::chrono::seconds{1} / std::chrono::microseconds{1}, record.connection.get_value(),
                record.epoch.get_value(), record.begin_offset.get_value(), record.end_offset.get_value());
    if (payload) {
      fmt::format_to(fmt::appender(line_), " account={:?}", payload->account);
      if (application_ == ApplicationKind::kOrders) append_orders(payload->stream_bytes);
    } else {
      line_.append(std::string_view{" logon"});
    }
    line_.push_back('\n');
    return {line_.data(), line_.size()};
  }

 private:
  void append_text(const auto& format, const auto&... values) {
    fmt::format_to(fmt::appender(line_), format, values...);
  }

  // Appends ` orders=1-3,7` for the sequence numbers of the orders in `stream_bytes`.
  void append_orders(ByteView stream_bytes) {
    ranges_.clear();
    while (true) {
      const venue::ParsedMessage parsed = venue::parse_message(stream_bytes, DeliveryRecord::kMaxPayloadSize);
      const auto* order = std::get_if<venue::Order>(&parsed.message);
      if (order == nullptr) break;
      if (ranges_.empty() || ranges_.back().second + 1 != order->sequence)
        ranges_.emplace_back(order->sequence, 0);
      ranges_.back().second = order->sequence;
      stream_bytes = stream_bytes.subspan(parsed.size);
    }
    std::string_view separator = " orders=";
    for (const auto& [first, last] : ranges_) {
      append_text(FMT_COMPILE("{}{}"), std::exchange(separator, ","), first);
      if (last != first) append_text(FMT_COMPILE("-{}"), last);
    }
  }

  ApplicationKind application_;
  std::optional<std::time_t> second_;
  std::string second_text_;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges_;  // Inclusive.
  fmt::memory_buffer line_;
};

int print_log(const LogArguments& arguments) {
  const ClusterConfig cluster = load_cluster_file(arguments.cluster_file);
  RecordFormatter formatter(cluster.settings.application);
  const auto print_record = [&](const ReplayedRecord& record) {
    const std::optional<venue::LogPayload> payload = venue::parse_log_payload(record.payload);
    if (!arguments.account.empty() && (!payload || payload->account != arguments.account)) return;
    if (!arguments.is_raw) return write_output(formatter.format_record(record, payload));
    if (payload) write_output(to_text(payload->stream_bytes));
  };
  const ReplaySummary summary =
      replay_delivery_log(cluster.get_node(arguments.name).log_directory, print_record);
  if (std::fflush(stdout) != 0) throw_from_errno("cannot write to stdout");
  if (summary.is_prefix_removed) log_warning("retention has removed the oldest records");
  for (const std::string& damage : summary.damage) log_error("the log is damaged", {{"detail", damage}});
  return summary.damage.empty() ? kExitSuccess : kExitFailure;
}

}  // namespace

Command make_log_command() {
  const auto arguments = std::make_shared<LogArguments>();
  return {.name = "log",
          .summary = "Read a node's delivery log",
          .details =
              "Prints one line for each byte range that the node consumed. Run it on the node's machine.\n"
              "The node may be running. If the log is damaged, it prints the intact records and exits with\n"
              "status 1.\n\n"
              "Example:\n  hst log --cluster cluster.toml --name gateway-0 --account alice",
          .options = {{"--cluster", &arguments->cluster_file, "Cluster file", Presence::kRequired},
                      {"--name", &arguments->name, "Node whose log to read", Presence::kRequired},
                      {"--account", &arguments->account, "Only the records of this account"},
                      {"--raw", &arguments->is_raw, "Write only the payload bytes"}},
          .run = [arguments] { return print_log(*arguments); }};
}

}  // namespace hst
