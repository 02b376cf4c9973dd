#include "apps/log/feed_printer.h"

#include "apps/log/cursor_file.h"
#include "hst/feed.h"
#include "support/command.h"
#include "support/errors.h"
#include "support/logging.h"
#include "support/signal_watcher.h"
#include "support/utf8.h"

namespace hst {
namespace {

// Saving the cursor costs several syncs.
constexpr Duration kCursorSaveInterval = std::chrono::milliseconds{100};
// A shorter wait is an ordinary handoff or failover.
constexpr Duration kBlockerReportDelay = std::chrono::seconds{5};
constexpr Duration kStatusInterval = std::chrono::milliseconds{250};

class FeedPrinter {
 public:
  FeedPrinter(const FeedArguments& arguments, RecordPrinter& printer)
      : arguments_(arguments),
        printer_(printer),
        cursor_file_(arguments.cursor_file),
        feed_(
            loop_, arguments.cluster_file, make_feed_options(),
            [this](const FeedRecord& record) {
              printer_.print_record(record);
              if (printer_.get_output().is_full()) flush_output();
            },
            [this] {
              if (!printer_.get_output().is_empty()) flush_output();
            }) {}

  int print_records() {
    try {
      run_feed();
      flush_output();
    } catch (const Error&) {
      cursor_file_.save_cursor(written_cursor_, printer_.get_output());
      throw;
    }
    cursor_file_.save_cursor(written_cursor_, printer_.get_output());
    return report_result();
  }

 private:
  FeedOptions make_feed_options() {
    constexpr std::size_t kMaxNameSize = 64;
    FeedOptions options{.cursor = cursor_file_.get_cursor(),
                        .account = arguments_.account,
                        .skip_missing_records = arguments_.skips_missing_records,
                        .name = arguments_.consumer_name};
    if (options.name.empty())
      options.name = remove_invalid_utf8(arguments_.cursor_file.filename().string().substr(0, kMaxNameSize));
    if (arguments_.prints_events) {
      options.event_callback = [this](const SessionEvent& event) {
        printer_.print_event(event);
        if (printer_.get_output().is_full()) flush_output();
      };
    }
    return options;
  }

  void run_feed() {
    TimePoint save_time;
    TimePoint status_time;
    while (!is_interrupted_ && (arguments_.is_following || !feed_.is_caught_up())) {
      loop_.run_once(save_time);
      if (loop_.get_time() < save_time) continue;
      flush_output();
      cursor_file_.save_cursor(written_cursor_, printer_.get_output());
      signal_loop_.run_once(read_clock());
      const TimePoint now = read_clock();
      save_time = now + kCursorSaveInterval;
      if (now < status_time) continue;
      status_time = now + kStatusInterval;
      const FeedStatus status = feed_.get_status();
      report_first_skip(status);
      if (arguments_.is_following) {
        report_new_blockers(status, now);
      } else if (poll_timeout(status, now)) {
        return;
      }
    }
  }

  void flush_output() {
    printer_.get_output().write_buffer([this](Duration wait_duration) {
      signal_loop_.run_once(read_clock());
      if (is_interrupted_ && wait_duration >= arguments_.timeout) {
        throw Error(ErrorKind::kSystem,
                    "interrupted, and stdout has been blocked for longer than --timeout; the output can end "
                    "within a record");
      }
    });
    if (!arguments_.cursor_file.empty()) written_cursor_ = feed_.get_cursor();
  }

  // New records of one log are no progress while another log is blocked.
  bool poll_timeout(const FeedStatus& status, TimePoint now) {
    const std::uint64_t count = status.backlog_progress_count;
    if (std::exchange(backlog_progress_count_, count) != count) progress_time_ = now;
    return now - progress_time_ >= arguments_.timeout;
  }

  void report_new_blockers(const FeedStatus& status, TimePoint now) {
    auto previous_times = std::exchange(blocker_report_times_, {});
    for (const std::string& blocker : status.blockers) {
      const TimePoint time = previous_times.try_emplace(blocker, now + kBlockerReportDelay).first->second;
      if (now >= time) log_warning("the feed is waiting", {{"detail", blocker}});
      blocker_report_times_[blocker] = now >= time ? kNever : time;
    }
  }

  void report_first_skip(const FeedStatus& status) {
    if (status.has_skipped_records && !std::exchange(has_reported_skip_, true))
      log_warning("records that no node holds any more were skipped");
  }

  int report_result() {
    const FeedStatus status = feed_.get_status();
    report_first_skip(status);
    for (const std::string& name : status.unreachable_nodes)
      log_warning("a node is unreachable", {{"node", name}});
    if (status.is_caught_up || arguments_.is_following) return kExitSuccess;
    log_error("the feed is incomplete", {{"detail", fmt::format("{}", fmt::join(status.blockers, "; "))}});
    return kExitFailure;
  }

  const FeedArguments& arguments_;
  RecordPrinter& printer_;
  CursorFile cursor_file_;
  FeedCursor written_cursor_ = cursor_file_.get_cursor();  // It follows the records that stdout has taken.
  bool is_interrupted_ = false;
  EventLoop signal_loop_;  // It also runs while a callback of `loop_` waits for stdout.
  const SignalWatcher signals_{signal_loop_, get_termination_signals(),
                               [this](int) { is_interrupted_ = true; }};
  EventLoop loop_;
  Feed feed_;
  std::uint64_t backlog_progress_count_ = 0;
  TimePoint progress_time_ = read_clock();
  bool has_reported_skip_ = false;
  std::map<std::string, TimePoint> blocker_report_times_;  // kNever once reported.
};

}  // namespace

int print_feed(const FeedArguments& arguments, RecordPrinter& printer) {
  return FeedPrinter(arguments, printer).print_records();
}

}  // namespace hst
