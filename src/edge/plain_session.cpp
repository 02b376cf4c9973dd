#include "edge/plain_session.h"

#include <algorithm>

namespace hst::edge {
namespace {

// For the gateway to answer the last bytes and to finish its direction.
constexpr Duration kPlainDrainTimeout = std::chrono::seconds{5};

}  // namespace

PlainSession::PlainSession(Edge& edge, const SocketAddress& client_address, std::string_view account,
                           WakeupCallback wakeup_callback)
    : Session(edge, client_address, std::move(wakeup_callback)), start_time_(edge.get_time()) {
  connector_.emplace(edge.get_client(),
                     edge.make_logon_options(account, {EdgeLogon::Kind::kAccount, client_address}),
                     start_time_, [this](const ConnectorEvent& event) { handle_event(event); });
}

void PlainSession::handle_input(ByteView input) {
  if (!is_upstream_finished() && !has_ended_) write_upstream(input);
}

bool PlainSession::handle_input_end() {
  finish_upstream();
  return true;
}

void PlainSession::handle_event(const ConnectorEvent& event) {
  std::visit(Overloaded{[&](const Connected&) {
                          is_connected_ = true;
                          ++edge_.get_statistics().logon_count;
                        },
                        [&](const Writable&) { flush_upstream(); },
                        [&](const Resumed&) { ++edge_.get_statistics().automatic_resume_count; },
                        [&](const Closed& closed) {
                          reason_code_ = closed.reason_code;
                          if (!is_connected_) edge_.report_failed_logon(client_address_, closed);
                          is_completed_ = closed.cause == CloseCause::kCompleted;
                          if (is_completed_) end_session("completed");
                        },
                        [&](const FinalOffsetResolved&) {
                          if (connector_->resume() != Status::kOk) end_session(to_string(reason_code_));
                        },
                        [](const auto&) {}},
             event);
  wakeup_callback_();
}

void PlainSession::write_output(Bytes& output) {
  const ByteView data = connector_->peek();
  const std::size_t size = std::min(data.size(), kMaxOutputSize);
  output.insert(output.end(), data.begin(), data.begin() + static_cast<std::ptrdiff_t>(size));
  edge_.get_statistics().gateway_byte_count += size;
  connector_->consume(size);
  if (size < data.size()) return;
  // Few engines expect a half-close, so the gateway's ends both directions.
  if (connector_->is_peer_finished() && !is_upstream_finished()) finish_upstream();
  is_finished_ = has_ended_;
}

void PlainSession::apply_timeouts() {
  const TimePoint now = edge_.get_time();
  if (has_ended_) return;
  if (!is_connected_ && now - start_time_ >= kClusterTimeout)
    connector_->abort({ReasonCode::kTimeout, "the edge does not reach the cluster"});
  if (drain_time_ != kNever && now - drain_time_ >= kPlainDrainTimeout)
    connector_->abort({ReasonCode::kDraining, "the edge drains"});
}

bool PlainSession::try_drain() {
  if (has_ended_ || drain_time_ != kNever) return false;
  drain_time_ = edge_.get_time();
  finish_upstream();
  return true;
}

void PlainSession::end_session(std::string_view code_name) {
  has_ended_ = true;
  ++edge_.get_statistics().closes_by_code[code_name];
}

}  // namespace hst::edge
