#include "edge/token_verifier.h"

#include <algorithm>

#include "client/retry_policy.h"
#include "edge/edge.h"

namespace hst::edge {
namespace {

// Enough for 2,500 requests each second to an authenticator that takes 100 ms.
constexpr std::size_t kMaxLinkCount = 256;
constexpr std::ptrdiff_t kMaxOpeningLinkCount = 2;
// Below logon_timeout, and short enough for the drain of an admission node.
constexpr Duration kLinkLifetime = std::chrono::seconds{3};

}  // namespace

void TokenVerifier::add_request(std::weak_ptr<Request> request) {
  waiting_requests_.push_back(std::move(request));
  start_requests();
}

void TokenVerifier::start_requests() {
  const TimePoint now = edge_.get_time();
  links_.remove_if([&](const Link& link) { return !link.is_busy && now - link.open_time >= kLinkLifetime; });
  if (waiting_requests_.empty()) return;
  for (Link& link : links_) {
    if (link.is_busy) continue;
    if (const std::shared_ptr<Request> request = take_request()) send_request(link, request);
  }
  // A link whose admission node is slow or down keeps no other from opening.
  const auto is_opening = [&](const Link& link) {
    return !link.is_connected && now - link.open_time < std::chrono::milliseconds{20};
  };
  if (links_.size() >= kMaxLinkCount || std::ranges::count_if(links_, is_opening) >= kMaxOpeningLinkCount)
    return;
  if (const std::shared_ptr<Request> request = take_request()) open_link(request);
}

std::shared_ptr<TokenVerifier::Request> TokenVerifier::take_request() {
  std::shared_ptr<Request> request;
  for (; !request && !waiting_requests_.empty(); waiting_requests_.pop_front())
    request = waiting_requests_.front().lock();
  return request;
}

void TokenVerifier::open_link(const std::shared_ptr<Request>& request) {
  const auto link = links_.emplace(links_.end());
  link->request = request;
  link->open_time = edge_.get_time();
  LogonOptions options =
      edge_.make_logon_options(request->token, {EdgeLogon::Kind::kVerification, request->client_address});
  options.parameters = request->parameters;
  options.failover_timeout.reset();
  const auto digest = std::make_shared<AccountDigest>();
  options.account_callback = [digest](const AccountDigest& result) { *digest = result; };
  link->connector.emplace(edge_.get_client(), std::move(options), link->open_time,
                          [this, link, digest](const ConnectorEvent& event) {
                            if (std::holds_alternative<Connected>(event))
                              return finish_request(*link, *digest);
                            if (std::holds_alternative<Readable>(event)) return read_reply(link);
                            if (const auto* closed = std::get_if<Closed>(&event)) handle_close(link, *closed);
                          });
}

void TokenVerifier::send_request(Link& link, const std::shared_ptr<Request>& request) {
  link.request = request;
  link.request_time = edge_.get_time();
  link.is_busy = true;
  Bytes message;
  append_logon_request(message, {request->token, request->parameters,
                                 EdgeLogon{EdgeLogon::Kind::kVerification, request->client_address}});
  std::ignore = link.connector->write(message);  // Closed or the timeout follows a failure.
}

// Closed follows a rejection, with its code.
void TokenVerifier::read_reply(LinkIterator link) {
  const ParsedLogon<LogonReply> parsed = parse_logon_reply(link->connector->peek());
  const auto* reply = std::get_if<LogonReply>(&parsed.message);
  if (reply == nullptr) return;
  const std::optional<AccountDigest> digest =
      reply->is_accepted() ? std::optional(reply->account_digest) : std::nullopt;
  link->connector->consume(parsed.size);
  if (digest) finish_request(*link, *digest);
}

void TokenVerifier::finish_request(Link& link, const AccountDigest& digest) {
  link.is_connected = true;
  link.is_busy = false;
  if (const std::shared_ptr<Request> request = std::exchange(link.request, {}).lock())
    request->callback(digest);
  start_requests();
}

void TokenVerifier::handle_close(LinkIterator link, const Closed& closed) {
  const std::shared_ptr<Request> request = link->request.lock();
  // Only a logon has tried the other admission nodes.
  const bool is_retry_due = link->is_connected && core::is_transient_failure(closed);
  links_.erase(link);
  if (request && is_retry_due) {
    open_link(request);
  } else if (request) {
    request->callback(closed);
  }
  start_requests();
}

void TokenVerifier::apply_timeouts() {
  const TimePoint now = edge_.get_time();
  for (auto link = links_.begin(); link != links_.end();) {
    const bool is_overdue = link->is_connected && link->is_busy &&
                            now - link->request_time >= edge_.get_config().failover_timeout;
    const std::shared_ptr<Request> request = link->request.lock();
    if (is_overdue && request) open_link(request);
    link = is_overdue || (!link->is_connected && !request) ? links_.erase(link) : std::next(link);
  }
  start_requests();
}

}  // namespace hst::edge
