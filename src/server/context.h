#pragma once

#include <random>

#include "hst/server.h"
#include "server/server_metrics.h"
#include "server/session_table.h"
#include "server/timer.h"

namespace hst::server {

// What the components of one Server share. It outlives them.
struct Context {
  TimePoint get_time() const { return timers.get_time(); }

  const ClusterNode& self;
  const ServerSettings& settings;
  const EndpointConfig& endpoint_config;  // As the user gave it.
  const Directory& directory;
  Application& application;
  Endpoint& endpoint;
  TimerQueue& timers;
  SessionTable& sessions;
  ServerMetrics& metrics;
  std::mt19937_64& random_generator;
};

}  // namespace hst::server
