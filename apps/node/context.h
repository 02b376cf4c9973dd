#pragma once

#include <random>

#include "apps/node/metrics.h"
#include "apps/node/session.h"
#include "cluster/directory_watcher.h"

namespace hst::node {

// What Node lends to its components.
struct Context {
  const ClusterNode& self;
  const NodeSettings& settings;
  EventLoop& loop;
  Endpoint& endpoint;
  DirectoryWatcher& directory;
  SessionTable& sessions;
  Metrics& metrics;
  std::mt19937_64& random_generator;
};

}  // namespace hst::node
