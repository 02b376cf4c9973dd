#include "controller/view_saver.h"

#include "controller/span_records.h"
#include "support/logging.h"

namespace hst::controller {
namespace {

// Two records that only the node's disk has. The origin and tag of the first are those of the view.
constexpr const char* kVersionKey = "version";
constexpr std::string_view kIncarnationPrefix = "incarnations/";
// After more starts without a controller, the disk counts as old, which is the safe error.
constexpr std::uint64_t kMaxIncarnationCount = 64;

constexpr Duration kSaveTimeout = std::chrono::seconds{1};
constexpr Duration kRetryDelay = std::chrono::seconds{1};

void require_success(const StoreResult& result, ErrorKind error_kind) {
  if (result.status != StoreStatus::kOk)
    throw Error(error_kind, result.error.empty() ? "another process has changed the view" : result.error);
}

}  // namespace

std::optional<MetadataHead> read_saved_view(MetadataDatabase& database, SavedView& saved) {
  std::optional<MetadataHead> head;
  for (RecordQuery query{.max_record_count = 10 * kMaxPageRecordCount};;) {
    const StoreResult page = database.read_records(query);
    if (page.status == StoreStatus::kNotCreated) break;
    require_success(page, ErrorKind::kStorage);
    head = page.head;
    for (const auto& [key, text] : page.records) {
      Record record = decode_record(text);
      if (key == kVersionKey) {
        saved.view.version = record.origin;
        saved.view.version_tag = record.tag;
      } else if (key.starts_with(kIncarnationPrefix)) {
        saved.incarnations.push_back(record.origin.term_id);
      } else {
        saved.view.records.emplace_hint(saved.view.records.end(), key, std::move(record));
      }
    }
    if (!page.next_key) break;
    query.first_key = *page.next_key;
  }
  return head;
}

// The head's term counts the node's starts, and its term ID is the incarnation.
SavedView open_saved_view(MetadataDatabase& database, std::uint64_t incarnation) {
  SavedView saved;
  const std::optional<MetadataHead> head = read_saved_view(database, saved);
  saved.incarnations.push_back(incarnation);
  saved.head = head.value_or(MetadataHead{}).make_next_term(incarnation);
  const std::string key =
      make_key(kIncarnationPrefix, std::to_string(saved.head.term % kMaxIncarnationCount));
  require_success(
      database.commit_changes({head, saved.head, {{key, encode_record({.origin = {incarnation}})}}}),
      ErrorKind::kSystem);
  return saved;
}

void ViewSaver::add_update(RecordMap changes, const Version& version, std::uint64_t version_tag) {
  for (const auto& [key, record] : changes) unsubmitted_changes_[key] = encode_stored_record(key, record);
  unsubmitted_changes_[kVersionKey] = encode_record({.origin = version, .tag = version_tag});
  updates_.push_back({++last_sequence_, std::move(changes), version});
  apply_timer_.set_timeout(has_failed_ ? Duration{} : kSaveTimeout);
  start_commit();
}

void ViewSaver::start_commit() {
  if (commit_ || unsubmitted_changes_.empty()) return;
  commit_ = {config_.head, config_.head.make_next_version(), std::exchange(unsubmitted_changes_, {})};
  commit_sequence_ = last_sequence_;
  submit_commit();
}

void ViewSaver::submit_commit() {
  store_.commit_changes(*commit_, [this](const StoreResult& result) {
    if (result.status != StoreStatus::kOk) {
      if (!std::exchange(has_failed_, true))
        log_error("cannot save the directory; revocations apply, but stay unconfirmed",
                  {{"error", result.error}});
      retry_timer_.set_timeout(kRetryDelay);
      return apply_updates(last_sequence_);
    }
    has_failed_ = false;
    config_.head = std::exchange(commit_, std::nullopt)->new_head;
    saved_sequence_ = commit_sequence_;
    start_commit();
    apply_updates(saved_sequence_);
  });
}

void ViewSaver::apply_updates(std::uint64_t last_sequence) {
  for (; !updates_.empty() && updates_.front().sequence <= last_sequence; updates_.pop_front()) {
    const Update& update = unsaved_updates_.emplace_back(std::move(updates_.front()));
    applied_sequence_ = update.sequence;
    confirmation_.version = update.version;
    if (config_.apply_callback(update.changes, update.version))
      confirmation_.affected_number = update.version.number;
  }
  for (; !unsaved_updates_.empty() && unsaved_updates_.front().sequence <= saved_sequence_;
       unsaved_updates_.pop_front()) {
    config_.save_callback(unsaved_updates_.front().changes, unsaved_updates_.front().version);
  }
  apply_timer_.cancel_deadline();
  if (!updates_.empty()) apply_timer_.set_timeout(kSaveTimeout);
  confirmation_.is_saved = saved_sequence_ >= applied_sequence_;
  config_.confirm_callback(confirmation_);
}

}  // namespace hst::controller
