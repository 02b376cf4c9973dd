// A node's view on its disk, which makes the node a witness of the controller's store.
#pragma once

#include <deque>

#include "controller/protocol.h"
#include "metadata/metadata_database.h"
#include "metadata/metadata_store.h"
#include "server/timer.h"

namespace hst::controller {

struct SavedView {
  View view;
  std::vector<std::uint64_t> incarnations;  // For RegisterProcess.
  MetadataHead head;
};

inline constexpr std::string_view kViewFileName = "view.db";  // In a node's log_directory.

// Fills `saved` except for its head, which is the result if a view exists. It changes nothing, blocks, and
// throws Error.
std::optional<MetadataHead> read_saved_view(MetadataDatabase& database, SavedView& saved);
// Reads the view, which may be empty, and syncs `incarnation`. It blocks, and throws Error, whose kind is
// kSystem if the view is intact but the write has failed.
SavedView open_saved_view(MetadataDatabase& database, std::uint64_t incarnation);

// Saves each update, and then lets the node act on it. A disk that fails or hangs must not keep a revocation
// or a drain mark from the node, so an update also applies after a timeout, but is confirmed as unsaved.
class ViewSaver {
 public:
  struct Config {
    MetadataHead head;  // That of the SavedView.
    // Returns whether an override in `changes` concerns an account with sessions on the node.
    std::function<bool(const RecordMap& changes, const Version& version)> apply_callback;
    std::function<void(const ConfirmVersion&)> confirm_callback;
    // Runs for each update once it is on the disk, and after its apply_callback.
    std::function<void(const RecordMap& changes, const Version& version)> save_callback;
  };

  // `store` must run no callback after this object's destruction.
  ViewSaver(Config config, MetadataStore& store, server::TimerQueue& timers)
      : config_(std::move(config)), store_(store), timers_(timers) {}

  void add_update(RecordMap changes, const Version& version, std::uint64_t version_tag);

 private:
  struct Update {
    std::uint64_t sequence = 0;
    RecordMap changes;
    Version version;
  };

  void start_commit();
  void submit_commit();
  void apply_updates(std::uint64_t last_sequence);

  Config config_;
  MetadataStore& store_;
  server::TimerQueue& timers_;
  std::deque<Update> updates_;          // Not applied yet.
  std::deque<Update> unsaved_updates_;  // Applied, but not given to save_callback yet.
  std::uint64_t last_sequence_ = 0;
  std::uint64_t applied_sequence_ = 0;
  std::uint64_t saved_sequence_ = 0;
  std::uint64_t commit_sequence_ = 0;  // The last update in `commit_`.
  MetadataChanges unsubmitted_changes_;
  std::optional<MetadataCommit> commit_;  // Repeated until it succeeds.
  bool has_failed_ = false;
  ConfirmVersion confirmation_;
  server::Timer retry_timer_{timers_, [this] { submit_commit(); }};
  server::Timer apply_timer_{timers_, [this] { apply_updates(last_sequence_); }};
};

}  // namespace hst::controller
