#pragma once

#include <memory>

#include "controller/cluster_state.h"
#include "hst/metrics.h"
#include "metadata/metadata_database.h"
#include "metadata/metadata_store.h"
#include "server/timer.h"

namespace hst::controller {

// Creates the store of a cluster that has never run. Has no effect if a store exists. Throws Error.
void create_store(MetadataDatabase& database);

// A controller's use of the store. It waits as a standby, begins a term, loads the state and commits its
// changes. Any failure ends the term and discards the state, so a state never outlives a doubtful commit.
class TermKeeper {
 public:
  struct Config {
    std::size_t controller_index = 0;
    std::size_t controller_count = 1;
    RecordAuthenticator authenticator;
    std::function<std::uint64_t()> generate_id;
    // Of several controllers, only one that reaches a node renews its term or takes over.
    std::function<bool()> has_node_link;
    std::function<void()> term_callback;  // Runs when get_state() appears or disappears.
  };

  TermKeeper(Config config, MetadataStore& store, server::TimerQueue& timers);

  // Null without a term. It includes the staged changes, and those whose commit is in progress.
  const ClusterState* get_state() const { return state_.get(); }
  // Zero without a state.
  std::uint64_t get_term() const { return state_ ? head_.term : 0; }
  // Whether create_store() has made the store, so that its lack of records does not indicate a loss.
  bool is_store_initialized() const { return is_store_initialized_; }
  // Whether there is a state, and all of it has committed.
  bool is_idle() const { return state_ && !is_busy_; }
  void collect_metrics(MetricWriter& writer) const;

  // The next two require is_idle().
  void stage_changes(RecordMap changes);
  // Commits the staged changes or, without any, verifies the term with a linearizable read. `callback` runs
  // later, unless the term ends.
  void commit_changes(std::function<void()> callback);
  // Call it whenever is_idle() and nothing is to be committed.
  void renew_term_if_due();
  // Requires that no commit is in progress.
  void end_term(std::string_view reason);

 private:
  void poll_head();
  void begin_term(const std::optional<MetadataHead>& head);
  void load_state(const StoreResult& result);
  void submit_commit(std::function<void()> callback);
  // The result calls `callback` if the store has `head_`, and otherwise ends the term.
  StoreCallback require_own_head(std::function<void(const StoreResult&)> callback);

  const Config config_;
  MetadataStore& store_;
  server::TimerQueue& timers_;
  MetadataHead head_;  // During a commit, its new head. For a standby, the last one that it has read.
  TimePoint head_time_ = timers_.get_time();  // When `head_` changed.
  std::unique_ptr<ClusterState> state_;
  MetadataChanges staged_changes_;
  bool is_busy_ = false;
  bool is_store_initialized_ = false;
  // Doubles when another controller deposes this one, which may have been too slow to renew its term.
  int takeover_factor_ = 1;
  TimePoint term_time_ = head_time_;  // When the term of `head_` changed.
  std::string last_failure_;
  DurationHistogram commit_duration_;
  server::Timer poll_timer_{timers_, [this] { poll_head(); }};
  server::Timer renewal_timer_{timers_, [] {}};  // Only wakes the caller of renew_term_if_due().
};

}  // namespace hst::controller
