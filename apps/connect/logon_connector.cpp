#include "apps/connect/logon_connector.h"

#include <fmt/core.h>

#include <utility>

#include "apps/venue/messages.h"

namespace hst {
namespace {

constexpr std::chrono::milliseconds kAttemptInterval{500};

}  // namespace

LogonConnector::LogonConnector(VenueClient& client, std::function<void(const Result&)> callback)
    : client_(client),
      callback_(std::move(callback)),
      logon_request_(client.create_logon_request()),
      remaining_nodes_(client.list_admission_nodes()) {
  start_attempt();
}

LogonConnector::~LogonConnector() { cancel_logon(); }

void LogonConnector::start_attempt() {
  if (remaining_nodes_.empty()) return;
  const ClusterNode& node = remaining_nodes_.back();
  const ConnectionHandle handle = client_.get_endpoint().connect(node.public_address, node.name);
  client_.set_event_handler(handle, [this](Event& event) { handle_event(event); });
  attempts_.emplace(handle, node);
  remaining_nodes_.pop_back();
  client_.get_loop().cancel_timer(attempt_timer_);
  attempt_timer_ = client_.get_loop().add_timer(read_clock() + kAttemptInterval, [this] { start_attempt(); });
}

void LogonConnector::release_attempts_except(ConnectionHandle kept_handle) {
  client_.get_loop().cancel_timer(attempt_timer_);
  auto kept_attempt = attempts_.extract(kept_handle);
  for (const auto& [handle, node] : std::exchange(attempts_, {})) {
    client_.release_connection(handle);
    remaining_nodes_.insert(remaining_nodes_.begin(), node);
  }
  attempts_.insert(std::move(kept_attempt));
}

void LogonConnector::handle_event(const Event& event) {
  if (std::holds_alternative<Connected>(event.details)) {
    release_attempts_except(event.handle);
    // The request fits an empty send buffer, and Closed follows any error.
    std::ignore = client_.get_endpoint().write(event.handle, logon_request_);
  } else if (std::holds_alternative<Readable>(event.details)) {
    read_logon_reply(event.handle);
  } else if (const auto* closed = std::get_if<Closed>(&event.details)) {
    const ClusterNode node = attempts_.extract(event.handle).mapped();
    client_.release_connection(event.handle);
    start_attempt();
    if (attempts_.empty()) {
      report_failure(fmt::format("cannot log on through {} at {}: {}", node.name,
                                 to_string(node.public_address), describe_close(*closed)));
    }
  }
}

void LogonConnector::read_logon_reply(ConnectionHandle handle) {
  Endpoint& endpoint = client_.get_endpoint();
  const venue::ParsedMessage parsed = venue::parse_message(endpoint.peek(handle));
  if (std::holds_alternative<venue::Incomplete>(parsed.message) && !endpoint.is_peer_finished(handle)) return;
  const auto* reply = std::get_if<venue::LogonReply>(&parsed.message);
  if (reply == nullptr) {
    report_failure("the server's first message is not a logon reply");
  } else if (!reply->is_accepted()) {
    report_failure(fmt::format("the logon was rejected: {:?}", reply->rejection_reason));
  } else {
    endpoint.consume(handle, parsed.size);
    attempts_.erase(handle);
    callback_(handle);
  }
}

void LogonConnector::report_failure(const std::string& description) {
  cancel_logon();
  callback_(description);
}

std::string describe_close(const Closed& closed) {
  const std::string cause = fmt::format("the connection failed ({})", to_string(closed.cause));
  return closed.reason.empty() ? cause : fmt::format("{}: {:?}", cause, closed.reason);
}

}  // namespace hst
