#pragma once

#include <random>

#include "hst/server.h"
#include "server/attempt_history.h"
#include "server/server_metrics.h"
#include "server/session_table.h"
#include "server/timer.h"

namespace hst::server {

class AccountKeeper;
class MessageService;
class SessionEndRouter;

// What the components of one Server share. It outlives them.
struct Context {
  TimePoint get_time() const { return timers.get_time(); }
  bool can_commit() const { return replicated_log == nullptr || replicated_log->can_commit(); }
  bool is_log_drained() const { return replicated_log == nullptr || replicated_log->is_drained(); }

  const ClusterNode& self;
  const ServerSettings& settings;
  const EndpointConfig& endpoint_config;  // As the user gave it.
  const Directory& directory;
  Application& application;
  Endpoint& endpoint;
  TimerQueue& timers;
  SessionTable& sessions;
  ServerMetrics& metrics;
  AttemptHistory& attempts;
  std::mt19937_64& random_generator;
  ReplicatedLog* replicated_log;  // May be null.
  AccountKeeper& accounts;
  SessionEndRouter& session_ends;
  const std::unique_ptr<MessageService>& messages;  // Null without a replicated log.
};

}  // namespace hst::server
