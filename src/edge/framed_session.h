#pragma once

#include "edge/arrival_times.h"
#include "edge/messages.h"
#include "edge/session.h"

namespace hst::edge {

// The edge's side of docs/reference/edge-protocol.md. The gateway's bytes stay in the Connector until the
// terminal has acknowledged them, so the gateway keeps them for a resume at any edge.
class FramedSession final : public Session {
 public:
  static constexpr Duration kLogonTimeout = std::chrono::seconds{10};

  // `connect_time` is that of the TCP connection.
  FramedSession(Edge& edge, const SocketAddress& client_address, TimePoint connect_time,
                WakeupCallback wakeup_callback);
  // Detaches, so that the terminal can resume.
  ~FramedSession() override;

  void handle_input(ByteView input) override;
  void write_output(Bytes& output) override;
  bool is_finished() const override { return phase_ == Phase::kFinished; }

 private:
  enum class Phase : std::uint8_t {
    kAwaitingLogon,
    kLoggingOn,
    kVerifying,  // An admission node checks the logon token of a resume.
    kTakingOver,
    kDeciding,  // The terminal has the final offset.
    kOpen,      // Includes resumes.
    kClosing,   // The session is aborted, and its final offset is pending.
    kEnding,    // last_message_ follows the bytes that the Connector still has.
    kFinished,
  };

  void apply_timeouts() override;
  bool try_drain() override;

  // Each returns the terminal's violation of the protocol, or null.
  const char* handle_message(const LogonMessage& logon);
  const char* handle_message(const ContinueMessage&);
  const char* handle_message(const DataMessage& message);
  const char* handle_message(const AckMessage& ack);
  const char* handle_message(const PingMessage&);
  const char* handle_message(const FinishMessage&);
  const char* handle_message(const CloseMessage& close);
  const char* handle_message(const auto&) { return "only an edge sends this message type"; }

  void start_logon(const LogonMessage& logon);
  void start_verification(const LogonMessage& logon);
  void start_takeover(const ResumeToken& token, const TokenVerifier::Result& result);
  void refuse_logon(const Closed& closed);

  void handle_event(const ConnectorEvent& event);
  void handle_final_offset(std::optional<StreamOffset> final_offset);
  // A continuation is the resume that answers the terminal's decision. It holds the terminal's bytes back, so
  // that it can be repeated or closed without delivering any.
  bool start_continuation();
  void finish_continuation();
  bool is_continuing() const { return is_upstream_held_; }
  bool is_within_age_limit() const;
  bool may_resume() const;
  void accept_session(Phase phase);
  // Empty if the terminal has an equivalent token, or the Connector has no ticket.
  Bytes renew_token(bool is_forced);
  void advance_saved_offset(StreamOffset offset);
  void consume_acknowledged_bytes();
  // Returns whether the terminal has been sent every byte that the Connector has.
  bool write_data(Bytes& output);
  std::optional<Reason> find_timeout();

  void set_phase(Phase phase);
  void send_message(const Message& message);
  void abort_session(const Reason& reason);
  void send_close(const Reason& reason, bool is_final, bool is_completed = false);
  void send_go_away(const Reason& reason);
  void release_connector();

  MessageReader reader_;
  Phase phase_ = Phase::kAwaitingLogon;
  TimePoint phase_start_time_;
  TimePoint last_input_time_;
  TimePoint outage_start_time_ = kNever;
  TimePoint idle_check_time_;
  std::uint32_t receive_window_ = 0;
  Duration max_resume_age_{};

  // From the terminal: reported_offset_ <= saved_offset_ <= written_offset_.
  StreamOffset reported_offset_;
  StreamOffset saved_offset_;
  StreamOffset written_offset_;
  ArrivalTimes arrival_times_;
  // To the terminal: consumed_offset_ <= acknowledged_offset_ <= forwarded_offset_.
  StreamOffset consumed_offset_;
  StreamOffset acknowledged_offset_;
  StreamOffset forwarded_offset_;

  AccountDigest account_digest_{};
  std::shared_ptr<TokenVerifier::Request> verification_;
  // Of the terminal's token.
  Epoch token_epoch_;
  std::uint64_t token_group_version_ = 0;
  TimePoint token_time_;
  TimePoint token_check_time_;

  Bytes control_messages_;
  std::unique_ptr<Closed> closed_;  // Until FinalOffsetResolved.
  std::unique_ptr<Reason> abort_reason_;
  std::unique_ptr<Message> last_message_;
  bool is_resume_ = false;
  bool is_accepted_ = false;
  bool has_token_ = false;
  bool has_continuation_failed_ = false;  // Whether a resume has failed since CONTINUE.
  bool is_ack_due_ = false;
  bool has_sent_ping_ = false;
  bool has_sent_finish_ = false;
};

}  // namespace hst::edge
