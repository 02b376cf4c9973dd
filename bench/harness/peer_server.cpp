#include "bench/harness/peer_server.h"

#include <deque>
#include <iostream>
#include <unordered_map>

#include "apps/cluster/cluster_credentials.h"
#include "apps/venue/log_payload.h"
#include "apps/venue/messages.h"
#include "apps/venue/token.h"
#include "bench/transports/sockets.h"
#include "hst/delivery_log.h"

namespace hst::bench {
namespace {

// Without a log, replies are sent once they reach this size, while they are in the cache.
constexpr std::size_t kMaxOutputSize = 128 << 10;

class Session;

struct ServerState {
  std::vector<Secret> token_keys;
  std::optional<DeliveryLog> log;
  Bytes log_payload;
  std::unordered_map<venue::AccountHash, Session*> sessions;
  Bytes output;                                              // The messages that wait for the next commit.
  std::vector<std::pair<Stream*, std::size_t>> output_ends;  // Each stream's end offset in `output`.

  void queue_output(Stream& stream) {
    const std::size_t begin = output_ends.empty() ? 0 : output_ends.back().second;
    if (output.size() > begin) output_ends.emplace_back(&stream, output.size());
  }

  void commit_output() {
    if (log) log->commit();
    std::size_t begin = 0;
    for (const auto& [stream, end] : output_ends) {
      stream->send_data(ByteView{output}.subspan(begin, end - begin));
      begin = end;
    }
    output.clear();
    output_ends.clear();
  }
};

class Session final : public StreamHandler {
 public:
  Session(ServerState& server, ConnectionId id) : server_(server), id_(id) {}

  void handle_connect(Stream& stream) override { stream_ = &stream; }
  void handle_close(std::string_view) override { stream_ = nullptr; }

  std::size_t handle_data(Stream& stream, ByteView data) override {
    if (is_logged_out_) return data.size();
    std::size_t size = 0;
    while (const std::size_t message_size = handle_message(data.subspan(size))) {
      size += message_size;
      if (server_.log || server_.output.size() < kMaxOutputSize) continue;
      server_.queue_output(stream);
      server_.commit_output();
    }
    if (server_.log && size > 0) append_record(data.first(size));
    server_.queue_output(stream);
    return size;
  }

  void send_redirect(bool is_logout) {
    check_condition(stream_ != nullptr, "the redirected account is not connected");
    venue::append_message(server_.output, account_, venue::Report{});
    server_.queue_output(*stream_);
    is_logged_out_ = is_logout;
  }

 private:
  void append_record(ByteView messages) {
    server_.log_payload.clear();
    venue::append_log_payload(server_.log_payload,
                              {account_name_, messages.subspan(std::exchange(unlogged_logon_size_, 0))});
    server_.log->append({id_, Epoch{1}, offset_, offset_ + messages.size(), server_.log_payload});
    offset_ += messages.size();
  }

  std::size_t handle_message(ByteView data) {
    const venue::ParsedMessage parsed = venue::parse_message(data);
    if (const auto* order = std::get_if<venue::Order>(&parsed.message)) {
      check_condition(venue::verify_body(account_, *order, parsed.body), "an order is corrupt");
      // The terminal resumes by sequence number, so servers need not exchange the order count.
      venue::append_message(
          server_.output, account_,
          venue::Reply{order->reply_size, order->sequence, static_cast<std::uint32_t>(order->sequence)});
    } else if (const auto* request = std::get_if<venue::LogonRequest>(&parsed.message)) {
      const auto account =
          venue::verify_token(server_.token_keys, request->token, std::chrono::system_clock::now());
      check_condition(std::holds_alternative<std::string>(account), "a logon token is invalid");
      account_name_ = std::get<std::string>(account);
      account_ = venue::hash_account(account_name_);
      unlogged_logon_size_ = parsed.size;
      server_.sessions[account_] = this;
      venue::append_message(server_.output, venue::LogonReply{});
    } else {
      check_condition(std::holds_alternative<venue::Incomplete>(parsed.message), "a message is malformed");
    }
    return parsed.size;
  }

  ServerState& server_;
  ConnectionId id_;
  Stream* stream_ = nullptr;
  std::string account_name_;
  venue::AccountHash account_;
  std::size_t unlogged_logon_size_ = 0;
  StreamOffset offset_;
  bool is_logged_out_ = false;
};

}  // namespace

void run_peer_server(Implementation implementation, const ClusterConfig& cluster, const ClusterNode& node) {
  ServerState server{load_token_keys(cluster)};
  if (cluster.settings.is_log_enabled) {
    server.log.emplace(node.log_directory,
                       DeliveryLogConfig{.segment_size = cluster.settings.log_segment_size});
  }
  EventLoop loop;
  std::deque<Session> sessions;
  const auto create_session = [&]() -> StreamHandler& {
    return sessions.emplace_back(server, ConnectionId{sessions.size() + 1});
  };
  const auto transport = create_transport(implementation, {loop, cluster, &node, create_session});
  loop.set_batch_callback([&] {
    server.commit_output();
    transport->flush_output();
  });

  const OwnedDescriptor control_socket = create_socket(SOCK_DGRAM);
  set_socket_option(control_socket, SOL_SOCKET, SO_RCVBUF, 4 << 20);
  bind_socket(control_socket, node.control_address);
  std::array<venue::AccountHash, kMaxRedirectCount> accounts;
  loop.watch_descriptor(control_socket.get(), {.is_readable = true}, [&](Readiness) {
    const std::size_t size = recv(control_socket.get(), accounts.data(), sizeof accounts, 0);
    for (const venue::AccountHash account : std::span{accounts}.first(size / sizeof accounts[0]))
      server.sessions.at(account)->send_redirect(implementation == Implementation::kTcpTlsReconnect);
  });
  std::cout << "ready" << std::endl;
  loop.run();
}

}  // namespace hst::bench
