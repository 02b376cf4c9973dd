#include "controller/controller_client.h"

#include <fmt/format.h>

#include <algorithm>

#include "controller/link_key_issuer.h"
#include "controller/record_kinds.h"
#include "controller/span_records.h"
#include "support/errors.h"

namespace hst::controller {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds{20};
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds{500};

}  // namespace

ControllerClient::ControllerClient(ControllerClientConfig config, Endpoint& endpoint,
                                   server::TimerQueue& timers)
    : endpoint_(endpoint),
      timers_(timers),
      request_(std::move(config.subscription)),
      view_(std::move(config.view)),
      released_view_(std::move(config.released_view)),
      update_callback_(std::move(config.update_callback)),
      lookup_callback_(std::move(config.lookup_callback)),
      status_callback_(std::move(config.status_callback)) {
  for (ControllerAddress& target : config.controllers) links_.push_back({std::move(target)});
  for (Link& link : links_) open_link(link);
}

ControllerClient::~ControllerClient() {
  for (Link& link : links_) timers_.cancel_timer(link.retry_timer);
  for (auto& [id, command] : commands_) timers_.cancel_timer(command.timer);
}

void ControllerClient::open_link(Link& link) {
  link.channel.emplace(endpoint_, endpoint_.connect(link.target.address, link.target.name));
}

void ControllerClient::request_link_keys(Endpoint& node_endpoint) {
  node_endpoint_ = &node_endpoint;
  present_link_secret();
}

void ControllerClient::present_link_secret() {
  if (node_endpoint_ == nullptr || !is_subscribed() || std::exchange(subscription_.has_link_secret, true))
    return;
  send_message(PresentLinkSecret{node_endpoint_->set_link_key_issuer(subscription_.link->identity)});
}

void ControllerClient::close_links() {
  for (Link& link : links_) {
    timers_.cancel_timer(link.retry_timer);
    if (link.channel) endpoint_.abort(link.channel->get_handle());
    link = {link.target};
  }
  subscription_ = {};
}

void ControllerClient::handle_event(const Event& event) {
  // An endpoint with a node's certificate also accepts connections.
  if (std::holds_alternative<Accepted>(event.details))
    endpoint_.abort(event.handle, {ReasonCode::kWrongRole, "this port accepts no connection"});
  const auto link = std::ranges::find_if(links_, [&](const Link& other) {
    return other.channel && other.channel->get_handle() == event.handle;
  });
  if (link == links_.end()) return;
  if (const auto* closed = std::get_if<Closed>(&event.details)) return handle_close(*link, *closed);
  if (const auto* connected = std::get_if<Connected>(&event.details)) {
    link->identity = connected->peer;
    abort_link_if_revoked(*link);
  }
  link->channel->exchange_messages([&](Message message) { handle_message(*link, std::move(message)); });
}

void ControllerClient::handle_close(Link& link, const Closed& closed) {
  link.channel.reset();
  link.identity = {};
  link.term = 0;
  link.close_reason = closed.reason.empty() ? to_string(closed.cause) : closed.reason;
  if (closed.reason_code == ReasonCode::kUnauthorized && closed.cause != CloseCause::kClosedLocally)
    rejection_ = closed.reason;
  link.retry_delay = std::clamp(2 * link.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  link.retry_timer =
      timers_.add_timer(timers_.get_time() + link.retry_delay, [this, &link] { open_link(link); });
  update_subscription();
}

void ControllerClient::abort_link_if_revoked(const Link& link) {
  if (link.channel && view_.is_certificate_revoked(link.identity))
    endpoint_.abort(link.channel->get_handle(), "the controller's certificate is revoked");
}

std::string ControllerClient::describe_delay() const {
  if (!subscription_.delay.empty()) return subscription_.delay;
  if (!rejection_.empty()) return "the controller rejects this client: " + rejection_;
  std::vector<std::string> states;
  for (const Link& link : links_) {
    const std::string state = link.term != 0 ? "has not answered"
                              : link.identity.role == PeerRole::kServer
                                  ? "is a standby, or cannot use its store"
                              : link.close_reason.empty() ? "is unreachable"
                                                          : "is unreachable: " + link.close_reason;
    states.push_back(fmt::format("{} at {} {}", link.target.name, to_string(link.target.address), state));
  }
  return fmt::format("no controller is active ({})", fmt::join(states, "; "));
}

void ControllerClient::update_subscription() {
  Link& link = *std::ranges::max_element(links_, {}, &Link::term);
  if (subscription_.link == &link && subscription_.term == link.term) return;
  subscription_ = {};
  if (link.term == 0) return;
  subscription_ = {&link, link.term};
  ++request_.id;
  request_.version = view_.version;
  request_.version_tag = view_.version_tag;
  request_.cluster_id = view_.get_value(kClusterKey);
  request_.released_digest = compute_entries_digest(released_view_);
  link.channel->send_message(request_);
  for (auto& [id, command] : commands_) command.is_sent = false;
  send_commands();
}

void ControllerClient::handle_message(Link& link, Message message) {
  if (const auto* announcement = std::get_if<AnnounceTerm>(&message)) {
    link.term = announcement->term;
    return update_subscription();
  }
  if (subscription_.link != &link) return;
  std::visit(Overloaded{[&](RecordPage& page) {
                          if (page.subscription_id == request_.id) handle_page(std::move(page));
                        },
                        [&](const RequestPage& request) {
                          if (request.subscription_id == request_.id)
                            upload_page(request.omits_shared_records);
                        },
                        [&](const RequestReleasedView& request) {
                          if (request.subscription_id == request_.id)
                            link.channel->send_message(ReleasedView{released_view_});
                        },
                        [&](AnnounceDelay& delay) { subscription_.delay = std::move(delay.reason); },
                        [&](const FoundRecords& answer) {
                          if (lookup_callback_) lookup_callback_(answer.records);
                        },
                        [&](const LinkKeyPage& page) {
                          if (subscription_.has_link_secret) apply_link_keys(page, *node_endpoint_);
                        },
                        [&](const StatusQuery& query) {
                          if (status_source_)
                            link.channel->send_message(StatusAnswer{query, status_source_()});
                        },
                        [&](const StatusAnswer& answer) {
                          if (status_callback_) status_callback_(answer);
                        },
                        [&](const ShedLoad& request) {
                          if (shed_callback_) shed_callback_(request);
                        },
                        [&](SpanStatus& status) { span_status_ = std::move(status); },
                        [&](const CommandResult& result) { deliver_result(result); },
                        [](const auto&) { throw_invalid_input("only a client may send this message"); }},
             message);
}

void ControllerClient::handle_page(RecordPage page) {
  // After a rebuild nearly all records are known, and the last page must not take time for them.
  for (auto& [key, record] : page.records) {
    const auto known = view_.records.find(key);
    if (known != view_.records.end() && known->second.is_same_write(record)) {
      subscription_.received_records.erase(key);
    } else {
      subscription_.received_records.insert_or_assign(key, std::move(record));
    }
  }
  std::ranges::copy(page.passed_logs, std::back_inserter(subscription_.passed_logs));
  if (!page.is_last) return subscription_.link->channel->send_message(RequestPage{request_.id});
  page.records = std::exchange(subscription_.received_records, {});
  add_span_deletions(view_.records, page.records);
  if (request_.process.name.empty()) {
    for (const auto& [key, record] : page.records) {
      if (find_private_kind(key) == nullptr) view_.records.insert_or_assign(key, record);
    }
  } else {
    apply_record_changes(view_.records, page.records);
  }
  request_.cursor = {};  // After a rollback, a new log can have an old serial.
  view_.version = page.version;
  view_.version_tag = page.version_tag;
  released_view_.clear();
  rejection_.clear();
  subscription_.is_fresh = true;
  subscription_.is_verified = page.is_verified;
  request_.was_verified |= page.is_verified;
  subscription_.delay.clear();
  subscription_.link->retry_delay = {};
  for (const Link& link : links_) abort_link_if_revoked(link);
  send_commands();
  present_link_secret();
  // A read that update_callback_ requests needs a later page.
  const auto callbacks = page.is_verified ? std::exchange(read_callbacks_, {}) : decltype(read_callbacks_){};
  update_callback_(std::move(page.records));
  for (const std::function<void()>& callback : callbacks) callback();
}

void ControllerClient::request_verified_read(std::function<void()> callback) {
  read_callbacks_.push_back(std::move(callback));
  subscription_ = {};
  update_subscription();
}

// The view does not change until the controller has all of it.
void ControllerClient::upload_page(bool omits_shared_records) {
  RecordPage page{.subscription_id = request_.id, .version = view_.version};
  auto entry = view_.records.lower_bound(subscription_.next_upload_key);
  for (; entry != view_.records.end() && page.records.size() < kMaxPageRecordCount; ++entry) {
    if (!omits_shared_records || find_private_kind(entry->first) != nullptr)
      page.records.insert(page.records.end(), *entry);
  }
  page.is_last = entry == view_.records.end();
  subscription_.next_upload_key = page.is_last ? "" : entry->first;
  subscription_.link->channel->send_message(page);
}

void ControllerClient::send_message(const Message& message) {
  if (subscription_.is_fresh) subscription_.link->channel->send_message(message);
}

void ControllerClient::send_command(Command command, Duration timeout, ResultCallback callback) {
  const std::uint64_t id = command.id = ++last_command_id_;
  set_command_timeout(commands_[id] = {std::move(command), std::move(callback)}, timeout);
  send_commands();
}

// A controller that waits for nodes gets no other command, which it would apply long after its timeout.
void ControllerClient::send_commands() {
  if (subscription_.link == nullptr) return;
  for (auto& [id, pending] : commands_) {
    const bool may_send =
        subscription_.is_fresh || std::holds_alternative<RebuildStore>(pending.command.request);
    if (may_send && !std::exchange(pending.is_sent, true))
      subscription_.link->channel->send_message(pending.command);
  }
}

void ControllerClient::set_command_timeout(PendingCommand& pending, Duration timeout) {
  timers_.cancel_timer(pending.timer);
  pending.timer = timers_.add_timer(timers_.get_time() + timeout, [this, &pending] {
    const std::string_view outcome = pending.is_sent ? "; the change may still take effect" : "";
    deliver_result({pending.command.id, describe_delay().append(outcome)});
  });
}

void ControllerClient::deliver_result(const CommandResult& result) {
  const auto entry = commands_.find(result.id);
  if (entry == commands_.end()) return;
  const ResultCallback callback = entry->second.callback;
  if (result.is_last) {
    timers_.cancel_timer(entry->second.timer);
    commands_.erase(entry);
  } else {
    // The controller's own timeout ends the wait, unless that controller fails.
    set_command_timeout(entry->second, 2 * entry->second.command.confirmation_timeout + kMaxRetryDelay);
  }
  callback(result);
}

}  // namespace hst::controller
