#pragma once

#include <deque>

#include "apps/venue/messages.h"
#include "hst/event_loop.h"

namespace hst::node {

// One client connection. It fails the test on a reply or report that is not exactly the next one.
class Terminal {
 public:
  Terminal(EventLoop& loop, const EndpointConfig& config, const SocketAddress& address,
           std::string_view account, const ConnectOptions& options = {});

  void write_bytes(ByteView bytes);
  // Gives `order` the next sequence number and expects its replies. The caller writes the result.
  Bytes prepare_order(venue::Order order = {.size = 100, .reply_size = 100});
  void send_order(venue::Order order = {.size = 100, .reply_size = 100}) {
    write_bytes(prepare_order(order));
  }
  void finish_stream() { endpoint_.finish(handle_); }
  void set_reading(bool is_reading);
  // Stops receiving and sending datagrams.
  void close_socket() { driver_.reset(); }

  ConnectionInfo get_info() const { return endpoint_.get_info(handle_).value_or(ConnectionInfo{}); }
  std::size_t get_unread_size() const { return endpoint_.peek(handle_).size(); }
  bool has_all_replies() const { return is_logged_on && unanswered_orders_.empty(); }

  bool has_probed_target = false;
  bool is_logged_on = false;
  std::string rejection_reason;
  std::uint32_t answered_count = 0;
  int resume_count = 0;  // Attempts. It resumes whenever it can.
  std::uint64_t report_count = 0;
  Bytes order_bytes;  // Of every prepared order.
  std::optional<Closed> closed;
  std::optional<FinalOffsetResolved> resolution;

 private:
  void handle_event(const Event& event);
  void handle_resolution(const FinalOffsetResolved& details);
  void read_messages();
  void check_reply(const venue::Reply& reply, ByteView body);

  venue::AccountHash account_;
  Endpoint endpoint_;
  std::optional<UdpDriver> driver_;
  ConnectionHandle handle_;
  Bytes unwritten_bytes_;
  std::deque<venue::Order> unanswered_orders_;
  std::uint64_t next_sequence_ = 1;
  std::uint32_t next_reply_index_ = 0;
  bool is_reading_ = true;
};

}  // namespace hst::node
