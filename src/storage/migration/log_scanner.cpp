#include "storage/migration/log_scanner.h"

#include <fmt/core.h>

namespace hst::storage::segments {
namespace {

// How far a file's change time can follow the last batch's timestamp: through that batch's write, and through
// a further write that a crash interrupted before its first sector.
constexpr Duration kMaxWriteDelay = std::chrono::milliseconds(5);
constexpr Duration kMaxInterruptedWriteDelay = std::chrono::seconds(1);
// A large batch takes several writes, and the last one sets the change time. This allows for 2 MB/s.
constexpr Duration kMaxWriteDelayPerByte = std::chrono::nanoseconds(500);

// The incarnation whose segments are being read.
struct IncarnationScan {
  IncarnationSummary summary;
  bool is_damaged = false;
  bool is_closed = false;
  SystemTime last_write_time;
  bool expects_next_segment = false;
  bool is_last_segment_changed = false;  // By an interrupted write or by a restore.
  bool is_last_segment_restored = false;
};

class LogScanner {
 public:
  explicit LogScanner(const BatchCallback& callback) : callback_(callback) {}

  void add_unreadable_segment(std::uint64_t number) {
    // It cannot be attributed. An incarnation that needs it has a gap or lacks its end.
    add_damage(fmt::format("{} has no valid header", get_segment_name(number)));
    has_segment_ = true;
  }

  void add_segment(const Segment& segment) {
    const SegmentHeader& header = segment.header;
    const bool is_expected =
        is_current(segment) && current_->expects_next_segment && header.number == last_number_ + 1;
    if (segment.batches.empty() && !segment.is_tail_corrupt && !is_expected) {
      if (is_current(segment)) check_spare(segment);
      return;
    }
    if (!is_current(segment)) start_incarnation(segment);
    last_number_ = header.number;
    current_->expects_next_segment = false;
    for (const Batch& batch : segment.batches) {
      add_batch(batch.header);
      callback_(header, batch);
    }

    if (header.is_compacted() && segment.has_gap)
      report_damage(fmt::format("{} has a corrupt batch", get_segment_name(header.number)));
    const bool has_end_marker = current_->expects_next_segment || current_->is_closed;
    if (segment.is_tail_corrupt && !has_end_marker) {
      report_damage(fmt::format("{} is corrupt or truncated after its last valid batch",
                                get_segment_name(header.number)));
    }
    current_->last_write_time = segment.last_write_time.value_or(current_->last_write_time);
    const std::uint32_t last_batch_size =
        segment.batches.empty() ? 0 : segment.batches.back().header.body_size;
    current_->is_last_segment_changed =
        has_late_change(segment, kMaxWriteDelay + last_batch_size * kMaxWriteDelayPerByte);
    current_->is_last_segment_restored =
        segment.status.identity != header.identity || has_late_change(segment, kMaxInterruptedWriteDelay) ||
        (current_->is_last_segment_changed && !segment.status.is_last_change_write);
    has_segment_ = true;
  }

  LogSummary finish_scan() {
    summary_.is_copy = current_ && current_->is_last_segment_restored;
    if (current_) finish_incarnation(!summary_.is_copy);
    return std::move(summary_);
  }

 private:
  bool is_current(const Segment& segment) const {
    return current_ && current_->summary.incarnation == segment.header.incarnation;
  }

  bool has_late_change(const Segment& segment, Duration tolerance) const {
    return segment.status.change_time - tolerance > current_->last_write_time;
  }

  void check_spare(const Segment& spare) {
    // A spare is prepared only when its predecessor comes into use.
    if (spare.header.number != last_number_ + 1) report_missing_segment();
    // An interrupted write changes only one file.
    if (current_->is_last_segment_changed && has_late_change(spare, kMaxWriteDelay))
      current_->is_last_segment_restored = true;
  }

  void start_incarnation(const Segment& segment) {
    const Batch* first_batch = segment.batches.empty() ? nullptr : &segment.batches.front();
    Predecessor predecessor;
    if (first_batch && is_incarnation_start(first_batch->header.kind)) {
      predecessor = load_value<Predecessor>(first_batch->body);
      if (predecessor.incarnation == Incarnation{} && current_ && current_->expects_next_segment) {
        report_missing_segment();
        ++summary_.replaced_disk_damage_count;
      }
    }
    if (current_) apply_verdict(predecessor);
    summary_.history.add_process(segment.header.incarnation);

    // Retention removes only the oldest files, so any other incarnation must start at position 0.
    const bool is_start_of_log =
        !has_segment_ && first_batch && first_batch->offset == segment.header.get_first_batch_offset();
    const std::uint64_t position = is_start_of_log ? first_batch->header.position : 0;
    if (is_start_of_log)
      summary_.is_prefix_removed = position > 0 || predecessor.incarnation != Incarnation{};
    current_ = IncarnationScan{.summary = {segment.header.incarnation, position, position},
                               .last_write_time = segment.status.change_time};
  }

  // The successor's recorded verdict replaces the file metadata, which a later copy does not preserve.
  void apply_verdict(const Predecessor& predecessor) {
    const bool is_adjacent = predecessor.incarnation == current_->summary.incarnation;
    if (!is_adjacent && predecessor.incarnation != Incarnation{}) {
      add_damage(fmt::format("incarnation {:016x}: its segments after {} are missing",
                             predecessor.incarnation.get_value(), get_segment_name(last_number_)));
    }
    if (is_adjacent && predecessor.end_position > current_->summary.end_position) {
      report_gap(predecessor.end_position);
    }
    finish_incarnation(is_adjacent && predecessor.end_position == current_->summary.end_position);
  }

  void finish_incarnation(bool is_end_verified) {
    if (current_->expects_next_segment) report_missing_segment();
    const bool has_ended = is_end_verified || current_->is_closed;
    if (!has_ended && !current_->is_damaged) {
      summary_.staleness_warnings.emplace_back(
          current_->summary.incarnation,
          fmt::format("incarnation {:016x}: {} was copied, restored or changed, and may lack later commits",
                      current_->summary.incarnation.get_value(), get_segment_name(last_number_)));
    }
    current_->summary.is_complete = has_ended && !current_->is_damaged;
    summary_.incarnations.push_back(current_->summary);
    summary_.history.end_process(current_->summary.end_position, current_->summary.is_complete);
  }

  void add_batch(const BatchHeader& header) {
    if (header.kind == BatchKind::kEntries || header.kind == BatchKind::kTable) {
      current_->summary.end_position = header.position;  // They replace all batches up to it.
      return;
    }
    if (header.position != current_->summary.end_position) report_gap(header.position);
    current_->summary.end_position = header.position + (header.kind == BatchKind::kSegmentEnd ? 0 : 1);
    current_->is_closed = header.kind == BatchKind::kIncarnationEnd;
    current_->expects_next_segment = header.kind == BatchKind::kSegmentEnd;
  }

  void report_gap(std::uint64_t end_position) {
    report_damage(fmt::format("batches [{}, {}) near {} are corrupt or missing",
                              current_->summary.end_position, end_position, get_segment_name(last_number_)));
  }

  void report_missing_segment() {
    current_->expects_next_segment = false;
    report_damage(fmt::format("the batches of {} are missing", get_segment_name(last_number_ + 1)));
  }

  void report_damage(std::string_view message) {
    current_->is_damaged = true;
    add_damage(fmt::format("incarnation {:016x}: {}", current_->summary.incarnation.get_value(), message));
  }

  void add_damage(std::string message) {
    summary_.damage.push_back(std::move(message));
    summary_.history.mark_damaged();
  }

  const BatchCallback& callback_;
  LogSummary summary_;
  bool has_segment_ = false;
  std::optional<IncarnationScan> current_;
  std::uint64_t last_number_ = 0;  // Of the latest segment of `current_`.
};

}  // namespace

void sync_last_segments(LogFileSystem& file_system, std::span<const std::uint64_t> numbers) {
  for (const std::uint64_t number : numbers.last(std::min(numbers.size(), kWritableSegmentCount))) {
    if (const auto file = file_system.open_file(get_segment_name(number))) {
      file->sync_data();
      file->drop_cache();
    }
  }
}

LogSummary scan_log(LogFileSystem& file_system, std::span<const std::uint64_t> numbers,
                    const BatchCallback& callback) {
  LogScanner scanner(callback);
  Bytes buffer;
  for (const std::uint64_t number : numbers) {
    const auto file = file_system.open_file(get_segment_name(number));
    if (!file) continue;
    if (const auto segment = read_segment(*file, number, buffer)) {
      scanner.add_segment(*segment);
    } else {
      scanner.add_unreadable_segment(number);
    }
  }
  return scanner.finish_scan();
}

}  // namespace hst::storage::segments
