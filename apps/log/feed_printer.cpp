#include "apps/log/feed_printer.h"

#include <unistd.h>

#include "hst/feed.h"
#include "support/command.h"
#include "support/errors.h"
#include "support/files.h"
#include "support/logging.h"
#include "support/signal_watcher.h"

namespace hst {
namespace {

// Saving the cursor costs several syncs.
constexpr Duration kCursorSaveInterval = std::chrono::milliseconds{100};
// A shorter wait is an ordinary handoff or failover.
constexpr Duration kBlockerReportDelay = std::chrono::seconds{5};

FeedCursor load_cursor(const std::filesystem::path& path) {
  if (path.empty() || !exists(path)) return {};
  const std::string text = read_file(path);
  if (text.empty())
    throw_invalid_input("{}: the cursor file is empty; remove it to read the feed from its start",
                        path.native());
  try {
    return parse_feed_cursor(text);
  } catch (const Error& error) {
    throw Error(error.get_kind(), fmt::format("{}: {}", path.native(), error.what()));
  }
}

FeedOptions make_feed_options(const FeedArguments& arguments, RecordPrinter& printer) {
  constexpr std::size_t kMaxNameSize = 64;
  FeedOptions options{.cursor = load_cursor(arguments.cursor_file),
                      .account = arguments.account,
                      .skip_missing_records = arguments.skips_missing_records,
                      .name = arguments.consumer_name};
  if (options.name.empty()) options.name = arguments.cursor_file.filename().string().substr(0, kMaxNameSize);
  if (arguments.prints_events)
    options.event_callback = std::bind_front(&RecordPrinter::print_event, &printer);
  return options;
}

class FeedPrinter {
 public:
  FeedPrinter(const FeedArguments& arguments, RecordPrinter& printer)
      : arguments_(arguments),
        feed_(
            loop_, arguments.cluster_file, make_feed_options(arguments, printer),
            [&printer](const FeedRecord& record) { printer.print_record(record); },
            [this] {
              RecordPrinter::flush_output();
              progress_time_ = read_clock();
            }) {}

  int print_records() {
    save_cursor();  // An unwritable file fails before anything is printed.
    bool is_interrupted = false;
    const SignalWatcher signals(loop_, {SIGINT, SIGTERM}, [&](int) { is_interrupted = true; });
    for (TimePoint save_time; !is_interrupted && !is_finished();) {
      loop_.run_once(kNever);
      if (loop_.get_time() < save_time) continue;
      save_cursor();
      if (loop_.get_time() - progress_time_ >= kBlockerReportDelay && arguments_.is_following)
        report_new_blockers();
      save_time = read_clock() + kCursorSaveInterval;
    }
    save_cursor();
    return report_result();
  }

 private:
  bool is_finished() const {
    return !arguments_.is_following &&
           (feed_.is_caught_up() || read_clock() - progress_time_ >= arguments_.timeout);
  }

  // The output is durable before the cursor that follows it. The sync fails harmlessly on a pipe.
  void save_cursor() {
    if (arguments_.cursor_file.empty() || saved_cursor_ == feed_.get_cursor()) return;
    if (::fdatasync(STDOUT_FILENO) != 0 && errno != EINVAL && errno != EROFS)
      throw_from_errno("cannot sync stdout");
    write_file_atomically(arguments_.cursor_file, format_feed_cursor(feed_.get_cursor()) + '\n');
    saved_cursor_ = feed_.get_cursor();
  }

  void report_new_blockers() {
    const std::vector<std::string> blockers = feed_.get_status().blockers;
    if (std::exchange(reported_blockers_, blockers) == blockers) return;
    for (const std::string& blocker : blockers) log_warning("the feed is waiting", {{"detail", blocker}});
  }

  int report_result() const {
    const FeedStatus status = feed_.get_status();
    if (status.has_skipped_records) log_warning("records that no node holds any more were skipped");
    for (const std::string& name : status.unreachable_nodes)
      log_warning("a node is unreachable", {{"node", name}});
    if (status.is_caught_up || arguments_.is_following) return kExitSuccess;
    log_error("the feed is incomplete", {{"detail", fmt::format("{}", fmt::join(status.blockers, "; "))}});
    return kExitFailure;
  }

  const FeedArguments& arguments_;
  EventLoop loop_;
  Feed feed_;
  std::optional<FeedCursor> saved_cursor_;
  TimePoint progress_time_ = read_clock();
  std::vector<std::string> reported_blockers_;
};

}  // namespace

int print_feed(const FeedArguments& arguments, RecordPrinter& printer) {
  return FeedPrinter(arguments, printer).print_records();
}

}  // namespace hst
