// One account's client: sends orders, verifies replies and follows redirects.
#pragma once

#include <atomic>
#include <deque>
#include <random>

#include "apps/venue/messages.h"
#include "bench/harness/load.h"
#include "bench/transports/transport.h"

namespace hst::bench {

std::string get_account_name(std::uint32_t terminal_index);

struct TerminalConfig {
  Implementation implementation = Implementation::kHst;
  std::vector<SocketAddress> logon_addresses;    // Used in rotation.
  std::vector<SocketAddress> gateway_addresses;  // A redirect leads to the next of these, cyclically.
  Secret token_key{};
  bool is_logon_skipped = false;  // The terminal stops after the handshake.
  std::optional<Duration> failover_timeout;
  std::optional<Duration> connect_timeout;
};

// What the terminals of one thread share. Only the atomic members may be read from another thread.
struct TerminalContext {
  TerminalConfig config;
  Transport* transport = nullptr;
  Load load;
  TimePoint load_end_time;
  LoadResult result;
  std::mt19937_64 random;
  Bytes output;
  std::atomic<std::uint64_t> logon_count = 0;
  std::atomic<std::uint64_t> handoff_count = 0;
  std::atomic<std::uint64_t> outstanding_count = 0;
};

class Terminal final : public StreamHandler {
 public:
  // Connects. With a `scheduled_time`, the logon is outstanding and is recorded like an order.
  Terminal(TerminalContext& context, std::uint32_t index, std::optional<TimePoint> scheduled_time = {});

  void submit_order(TimePoint scheduled_time);
  // Records the outstanding orders as unanswered. Their replies are still verified.
  void expire_orders();

  void handle_connect(Stream& stream) override;
  std::size_t handle_data(Stream& stream, ByteView data) override;
  void handle_close(std::string_view reason) override;
  void handle_handoff() override;

 private:
  enum class State : std::uint8_t {
    kLoggingOn,
    kTrading,
    kReconnecting,  // No connection: orders wait.
    kResuming,      // Orders follow the logon on the new connection.
    kPreparing,     // Orders use the old connection while the new one logs on.
    kSwitching,     // Orders wait until the old connection's are answered.
  };

  struct PendingOrder {
    venue::Order order;
    std::optional<TimePoint> scheduled_time;  // Empty once recorded.
  };

  void handle_logon(Stream& stream);
  void handle_reply(const venue::Reply& reply, ByteView body);
  void handle_redirect();
  void switch_stream_if_answered();
  void switch_stream_immediately(Stream& stream);
  void send_unsent_orders();
  void record_order(PendingOrder& pending, TimePoint reply_time);

  TerminalContext& context_;
  std::uint32_t index_;
  venue::AccountHash account_;
  std::optional<TimePoint> scheduled_logon_time_;
  State state_ = State::kLoggingOn;
  Stream* stream_ = nullptr;
  Stream* next_stream_ = nullptr;
  // After an immediate switch, the replies to the first `previous_sent_count_` orders come on this stream.
  Stream* previous_stream_ = nullptr;
  std::size_t previous_sent_count_ = 0;
  std::size_t redirect_count_ = 0;
  std::uint64_t next_sequence_ = 0;
  std::deque<PendingOrder> pending_orders_;
  std::size_t sent_count_ = 0;  // The leading pending orders that were sent.
};

}  // namespace hst::bench
