// The committed records of a running cluster, for systems such as a matching engine. See docs/guides/feed.md.
//
//   hst::EventLoop loop;
//   hst::Feed feed(loop, "cluster.toml", {.cursor = saved_cursor}, [&](const hst::FeedRecord& record) { ...
//   }); loop.run();
#pragma once

#include <filesystem>
#include <memory>

#include "hst/event_loop.h"
#include "hst/feed_types.h"

namespace hst {

// Delivers each record once, and those of one connection in offset order, across handoffs, resumes and node
// failures. It connects to every node with the operator's or the consumer's credentials, and reconnects by
// itself.
class Feed {
 public:
  // `loop` must outlive the feed, and runs `callback` for each record and `batch_callback` after each run of
  // records. They may call the feed but not destroy it. A record whose callback throws counts as delivered,
  // and the feed continues when the loop runs again. Throws Error if the cluster file, the credentials or
  // `options` are invalid.
  Feed(EventLoop& loop, const std::filesystem::path& cluster_file, const FeedOptions& options,
       FeedCallback callback, std::function<void()> batch_callback = {});
  ~Feed();
  Feed(const Feed&) = delete;
  Feed& operator=(const Feed&) = delete;

  // Follows every record passed to the callback so far, the running call's included. To process each record
  // exactly once, store it atomically with their effects. It has its default value until the starting point
  // is fixed.
  const FeedCursor& get_cursor() const;
  // It visits every node and log.
  FeedStatus get_status() const;
  bool is_caught_up() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace hst
