#include "loadtest/terminals/edge_transport.h"

#include "support/errors.h"

namespace hst::terminals {
namespace {

constexpr std::size_t kMaxUnsavedSize = std::size_t{16} << 20;
constexpr Duration kEdgeAckDelay = std::chrono::seconds{1};
// After a failure at every edge.
constexpr Duration kEdgeRetryDelay = std::chrono::milliseconds{200};
// The edge hides each failure of a gateway.
constexpr std::chrono::minutes kMaxResumeAge{10};

}  // namespace

EdgeTransport::EdgeTransport(ShardContext& context, proxy::TerminalProfile profile,
                             const LogonOptions& options, Connector::EventHandler handler)
    : context_(context),
      profile_(profile),
      timeout_(options.failover_timeout.value()),
      handler_(std::move(handler)),
      terminal_(
          {.logon_token = options.token, .parameters = options.parameters, .max_resume_age = kMaxResumeAge}),
      edge_index_(context.random() % context.edges->addresses.size()) {
  connect_to_next_edge();
}

EdgeTransport::~EdgeTransport() {
  for (const TimerId timer : {connect_timer_, silence_timer_, ack_timer_, event_timer_})
    context_.loop.cancel_timer(timer);
}

// --- The terminal's calls ---

std::size_t EdgeTransport::write(ByteView data) {
  const std::size_t unsaved_size = terminal_.get_written_offset() - terminal_.get_saved_offset();
  is_write_blocked_ = has_reported_close_ || unsaved_size >= kMaxUnsavedSize;
  if (is_write_blocked_) return 0;
  if (!awaits_answer()) silence_start_time_ = read_clock();
  terminal_.write(data);
  send_output();
  return data.size();
}

void EdgeTransport::consume(std::size_t size) {
  terminal_.consume(size);
  send_output();
}

void EdgeTransport::finish() {
  if (!awaits_answer()) silence_start_time_ = read_clock();
  is_finished_ = true;
  terminal_.finish();
  send_output();
}

void EdgeTransport::abort(const Reason& reason) {
  if (!awaits_answer()) silence_start_time_ = read_clock();
  is_aborted_ = true;
  terminal_.close(reason);
  report_close(CloseCause::kClosedLocally, reason);
  send_output();
}

bool EdgeTransport::try_resume() {
  if (is_aborted_ || terminal_.get_phase() == edge::Terminal::Phase::kClosed) return false;
  // The connection may have failed again since ACCEPT.
  if (terminal_.get_phase() != edge::Terminal::Phase::kDeciding) return true;
  terminal_.resume();
  has_reported_close_ = false;
  handler_(Resumed{get_logged_offsets().saved_offset});
  handler_(Writable{});
  send_output();
  return true;
}

std::optional<ConnectionInfo> EdgeTransport::get_info() const {
  if (!token_) return std::nullopt;
  return ConnectionInfo{.id = token_->ticket.connection,
                        .epoch = token_->ticket.last_epoch,
                        .peer_address = context_.edges->addresses[edge_index_],
                        .sent_offset = get_logged_offsets().sent_offset,
                        .written_offset = terminal_.get_written_offset() + token_->logon_request_size};
}

LoggedOffsets EdgeTransport::get_logged_offsets() const {
  const std::size_t logon_size = token_ ? token_->logon_request_size : 0;
  return {terminal_.get_saved_offset() + logon_size, terminal_.get_sent_offset() + logon_size,
          final_offset_ ? std::optional(*final_offset_ + logon_size) : std::nullopt};
}

// --- The connection ---

void EdgeTransport::connect_to_next_edge() {
  edge_index_ = (edge_index_ + 1) % context_.edges->addresses.size();
  link_ =
      std::make_unique<EdgeLink>(context_.loop, *context_.edges->tls, context_.edges->addresses[edge_index_],
                                 EdgeLink::Callbacks{std::bind_front(&EdgeTransport::get_arrival_time, this),
                                                     std::bind_front(&EdgeTransport::handle_input, this)});
  // An edge answers nothing until the TLS handshake has had its turn, so each round over the edges waits
  // longer.
  silence_start_time_ =
      read_clock() + timeout_ * static_cast<int>(failure_count_ / context_.edges->addresses.size());
  terminal_.start_connection();
  send_output();
}

TimePoint EdgeTransport::get_arrival_time(bool is_outgoing) const {
  const scenario::Scenario& scenario = context_.scenario;
  const TimePoint now = context_.loop.get_time();
  const Duration time = context_.get_scenario_time(now);
  const scenario::Link& link = scenario::find_link(context_.link_periods[profile_.class_index], time);
  const Duration delay = scenario::get_base_rtt(link, scenario.seed, profile_.rtt_index) / 2;
  Duration cut_delay{};
  for (const scenario::Event& event : scenario.events) {
    const auto* cut = std::get_if<scenario::Cut>(&event.action);
    if (cut == nullptr || time < event.at || time >= event.at + cut->duration) continue;
    const auto matches_path = [&](const scenario::NodesOrClass& terminals,
                                  const std::vector<std::size_t>& services) {
      return terminals == scenario::NodesOrClass{profile_.class_index} &&
             std::ranges::count(services, scenario.controller_count + edge_index_) > 0;
    };
    if (((is_outgoing || !cut->is_one_way) && matches_path(cut->from, cut->to_services)) ||
        ((!is_outgoing || !cut->is_one_way) && matches_path(cut->to, cut->from_services)))
      cut_delay = std::max(cut_delay, event.at + cut->duration - time);
  }
  return (delay > Duration::zero() ? read_clock() : now) + delay + cut_delay;
}

void EdgeTransport::handle_input(const Bytes& data) {
  if (data.empty()) return handle_failure("the TCP connection has ended");
  silence_start_time_ = context_.loop.get_time();
  std::optional<Reason> go_away;
  const auto malformed = terminal_.handle_input(data, [&](const edge::Message& message) {
    if (const auto* last_message = std::get_if<edge::GoAwayMessage>(&message)) go_away = last_message->reason;
    handle_message(message);
  });
  if (malformed)
    context_.history.violations.add_violation(history::ViolationKind::kInvalidReply,
                                              std::string{malformed->reason});
  if (malformed || go_away) {
    const Reason reason = go_away.value_or("the edge has violated the protocol");
    return handle_failure(reason.text, reason.retry_delay);
  }
  if (terminal_.get_phase() == edge::Terminal::Phase::kClosed) link_.reset();
  send_output();
}

void EdgeTransport::handle_message(const edge::Message& message) {
  std::visit(Overloaded{[&](const edge::AcceptMessage& accept) { handle_accept(accept); },
                        [&](const edge::DataMessage&) {
                          if (!is_aborted_) handler_(Readable{});
                        },
                        [&](const edge::AckMessage&) {
                          if (!has_reported_close_ && std::exchange(is_write_blocked_, false))
                            handler_(Writable{});
                        },
                        [&](const edge::CloseMessage& close) { handle_close(close); }, [](const auto&) {}},
             message);
}

void EdgeTransport::handle_accept(const edge::AcceptMessage& accept) {
  const bool is_resume = token_.has_value();
  token_ = context_.edges->sealer.open_token(accept.resume_token);
  if (!token_) throw_invalid_input("the edge has sent no valid resume token");
  failure_count_ = 0;
  if (is_resume) {
    if (!is_aborted_) queue_event(FinalOffsetResolved{});
    return;
  }
  handler_(LogonSent{});
  handler_(Connected{});
  handler_(Writable{});
}

void EdgeTransport::handle_close(const edge::CloseMessage& close) {
  if (close.is_final) final_offset_ = close.saved_offset;
  const bool is_completed = close.is_completed && !is_aborted_;
  report_close(is_completed ? CloseCause::kCompleted : CloseCause::kClosedByPeer, close.reason);
  if (token_ && !is_completed) queue_event(FinalOffsetResolved{});
}

void EdgeTransport::handle_failure(std::string_view reason, Duration retry_delay) {
  link_.reset();
  terminal_.end_connection();
  if (token_) report_close(CloseCause::kOwnerLost, reason);
  if (++failure_count_ % context_.edges->addresses.size() == 0)
    retry_delay = std::max(retry_delay, kEdgeRetryDelay);
  connect_timer_ = context_.loop.add_timer(read_clock() + retry_delay, [this] { connect_to_next_edge(); });
}

void EdgeTransport::report_close(CloseCause cause, const Reason& reason) {
  if (!std::exchange(has_reported_close_, true))
    queue_event(Closed{.cause = cause, .reason = reason.text, .reason_code = reason.code});
}

void EdgeTransport::send_output(bool is_ack_due) {
  if (!link_) return;
  Bytes output;
  terminal_.write_output(output, is_ack_due);
  if (!output.empty()) link_->send_bytes(output);
  EventLoop& loop = context_.loop;
  if (awaits_answer() && silence_timer_ == TimerId{})
    silence_timer_ = loop.add_timer(silence_start_time_ + timeout_ / 2, [this] { check_silence(); });
  if (!terminal_.has_unacknowledged_bytes() || ack_timer_ != TimerId{}) return;
  ack_timer_ = loop.add_timer(loop.get_time() + kEdgeAckDelay, [this] {
    ack_timer_ = {};
    send_output(/*is_ack_due=*/true);
  });
}

bool EdgeTransport::awaits_answer() const {
  return terminal_.get_phase() != edge::Terminal::Phase::kOpen || is_finished_ || is_aborted_ ||
         terminal_.get_saved_offset() < terminal_.get_written_offset();
}

void EdgeTransport::check_silence() {
  silence_timer_ = {};
  if (!link_ || !awaits_answer()) return;
  if (link_->has_due_input()) silence_start_time_ = context_.loop.get_time();
  if (context_.loop.get_time() - silence_start_time_ >= timeout_ / 2) {
    // The edge gets its time to answer even if this process is late.
    if (std::exchange(pinged_silence_time_, silence_start_time_) == silence_start_time_)
      return handle_failure("the edge is silent");
    terminal_.send_ping();
    silence_timer_ = context_.loop.add_timer(read_clock() + timeout_ / 2, [this] { check_silence(); });
  }
  send_output();
}

void EdgeTransport::queue_event(ConnectorEvent event) {
  events_.push_back(std::move(event));
  if (events_.size() == 1)
    event_timer_ = context_.loop.add_timer(context_.loop.get_time(), [this] { emit_next_event(); });
}

void EdgeTransport::emit_next_event() {
  const ConnectorEvent event = std::move(events_.front());
  events_.erase(events_.begin());
  if (!events_.empty())
    event_timer_ = context_.loop.add_timer(context_.loop.get_time(), [this] { emit_next_event(); });
  const Connector::EventHandler handler = handler_;
  handler(event);
}

}  // namespace hst::terminals
