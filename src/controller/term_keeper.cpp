#include "controller/term_keeper.h"

#include "controller/span_records.h"
#include "support/logging.h"

namespace hst::controller {
namespace {

using namespace std::chrono_literals;

// It is in no view.
constexpr const char* kInitializedKey = "initialized";
constexpr std::size_t kStorePageRecordCount = 10'000;

// These decide only when a standby takes over. Safety depends on the store's compare-and-swap.
constexpr Duration kRenewalInterval = 400ms;
constexpr Duration kPollInterval = 200ms;
constexpr Duration kTakeoverTimeout = 1600ms;  // Each further controller waits one kPollInterval longer.
constexpr int kMaxTakeoverFactor = 64;
// A term that is still renewed after this time has shown that kTakeoverTimeout suffices.
constexpr Duration kStableTermDuration = 10 * kTakeoverTimeout;

Version get_version(const MetadataHead& head) { return {head.term_id, head.version}; }

std::string describe_failure(const StoreResult& result) {
  if (!result.error.empty()) return result.error;
  return result.status == StoreStatus::kNotCreated ? "the store is lost" : "the store has another head";
}

}  // namespace

void create_store(MetadataDatabase& database) {
  const StoreResult result = database.commit_changes({.changes = {{kInitializedKey, ""}}});
  if (result.status != StoreStatus::kOk && result.status != StoreStatus::kConflict)
    throw Error(ErrorKind::kStorage, "cannot create the controller's store: " + result.error);
}

TermKeeper::TermKeeper(Config config, MetadataStore& store, server::TimerQueue& timers)
    : config_(std::move(config)), store_(store), timers_(timers) {
  poll_head();
}

void TermKeeper::poll_head() {
  store_.read_head([this](const StoreResult& result) {
    if (result.status == StoreStatus::kNotCreated) return begin_term(std::nullopt);
    if (result.status != StoreStatus::kOk) return end_term(describe_failure(result));
    const TimePoint now = timers_.get_time();
    if (result.head.term_id != head_.term_id) term_time_ = now;
    if (std::exchange(head_, result.head) != result.head) {
      if (now - head_time_ < kTakeoverTimeout && now - term_time_ > takeover_factor_ * kStableTermDuration)
        takeover_factor_ = 1;
      head_time_ = now;
    }
    const Duration timeout =
        takeover_factor_ * kTakeoverTimeout + static_cast<int>(config_.controller_index) * kPollInterval;
    if (config_.controller_count == 1 || (now - head_time_ >= timeout && config_.has_node_link()))
      return begin_term(head_);
    poll_timer_.set_timeout(kPollInterval);
  });
}

// The commit precedes the load, so that the earlier controller cannot change the store between two pages.
void TermKeeper::begin_term(const std::optional<MetadataHead>& head) {
  const MetadataHead previous_head = head.value_or(MetadataHead{});
  head_ = previous_head.make_next_term(config_.generate_id());
  const std::string key = make_term_key(previous_head.term_id);
  Record term{encode_term({previous_head.version}), get_version(head_), head_.version};
  term.tag = config_.authenticator.compute_tag(key, term);
  store_.commit_changes({head, head_, {{key, encode_record(term)}}},
                        require_own_head([this](const StoreResult&) {
                          read_all_records(store_, {.max_record_count = kStorePageRecordCount},
                                           require_own_head(std::bind_front(&TermKeeper::load_state, this)));
                        }));
}

void TermKeeper::load_state(const StoreResult& result) {
  View view{.version = get_version(head_)};
  for (const auto& [key, text] : result.records) {
    if (key != kInitializedKey) view.records.emplace_hint(view.records.end(), key, decode_record(text));
  }
  is_store_initialized_ = result.records.contains(kInitializedKey);
  state_ = std::make_unique<ClusterState>(view, config_.authenticator);
  last_failure_.clear();
  log_info("term started", {{"term", head_.term}, {"record_count", result.records.size()}});
  config_.term_callback();
}

StoreCallback TermKeeper::require_own_head(std::function<void(const StoreResult&)> callback) {
  return [this, callback = std::move(callback)](const StoreResult& result) {
    is_busy_ = false;
    if (result.status == StoreStatus::kOk && result.head == head_) return callback(result);
    // Without this, controllers whose load or commit takes too long would depose each other forever.
    if (result.head.term > head_.term) takeover_factor_ = std::min(2 * takeover_factor_, kMaxTakeoverFactor);
    end_term(describe_failure(result));
  };
}

void TermKeeper::stage_changes(RecordMap changes) {
  if (changes.empty()) return;
  state_->apply_changes(changes, get_version(head_.make_next_version()));
  for (const auto& [key, record] : changes) staged_changes_[key] = encode_stored_record(key, record);
}

void TermKeeper::commit_changes(std::function<void()> callback) {
  const bool is_renewal_due =
      config_.controller_count > 1 && timers_.get_time() >= head_time_ + kRenewalInterval;
  if (!staged_changes_.empty() || is_renewal_due) return submit_commit(std::move(callback));
  is_busy_ = true;
  store_.read_head(require_own_head([callback = std::move(callback)](const StoreResult&) { callback(); }));
}

void TermKeeper::submit_commit(std::function<void()> callback) {
  is_busy_ = true;
  head_time_ = timers_.get_time();
  const MetadataHead expected_head = std::exchange(head_, head_.make_next_version());
  store_.commit_changes({expected_head, head_, std::exchange(staged_changes_, {})},
                        require_own_head([this, callback = std::move(callback)](const StoreResult&) {
                          commit_duration_.add_sample(timers_.get_time() - head_time_);
                          callback();
                        }));
}

void TermKeeper::collect_metrics(MetricWriter& writer) const {
  writer.write_value("hst_controller_term", "The latest term that this controller has seen in the store.",
                     head_.term);
  writer.write_histogram("hst_controller_commit_duration_seconds", "Time of a commit to the store.",
                         commit_duration_);
}

void TermKeeper::renew_term_if_due() {
  if (config_.controller_count == 1 || !config_.has_node_link()) return;
  if (timers_.get_time() >= head_time_ + kRenewalInterval) return submit_commit([] {});
  renewal_timer_.set_deadline(head_time_ + kRenewalInterval);
}

void TermKeeper::end_term(std::string_view reason) {
  if (std::exchange(last_failure_, reason) != reason) log_warning("not active", {{"reason", reason}});
  staged_changes_.clear();
  head_time_ = timers_.get_time();
  poll_timer_.set_timeout(kPollInterval);
  if (std::exchange(state_, nullptr)) config_.term_callback();
}

}  // namespace hst::controller
