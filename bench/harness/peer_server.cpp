#include "bench/harness/peer_server.h"

#include <algorithm>
#include <deque>
#include <iostream>
#include <unordered_map>

#include "bench/harness/commit_queue.h"
#include "bench/harness/peer_message.h"
#include "hst/cluster_credentials.h"
#include "hst/log_payload.h"
#include "hst/token.h"

namespace hst::bench {
namespace {

// Without a log, replies are sent once they reach this size, while they are in the cache.
constexpr std::size_t kMaxOutputSize = 128 << 10;

class PeerSession;

struct ServerState {
  Implementation implementation;
  std::vector<Secret> token_keys;
  CommitQueue commits;
  Bytes log_payload;
  std::unordered_map<venue::AccountHash, PeerSession*> sessions;
  std::optional<ServerLink> state_link;  // To the next gateway, for PeerMessage::Type::kState.
};

class PeerSession final : public StreamHandler {
 public:
  PeerSession(ServerState& server, ConnectionId id) : server_(server), id_(id) {}

  void handle_connect(Stream& stream) override { stream_ = &stream; }
  void handle_close(std::string_view) override { stream_ = nullptr; }

  std::size_t handle_data(Stream&, ByteView data) override {
    if (state_ == State::kLoggedOut) return data.size();
    CommitQueue& commits = server_.commits;
    std::size_t size = 0;
    ByteView orders;  // No other message comes between two orders.
    while (state_ == State::kTrading) {
      const venue::ParsedMessage parsed = venue::parse_message(data.subspan(size));
      if (std::holds_alternative<venue::Incomplete>(parsed.message)) break;
      std::visit(
          Overloaded{[&](const venue::Order& order) {
                       handle_order(order, parsed.body);
                       orders = data.subspan(size - orders.size(), orders.size() + parsed.size);
                     },
                     [&](const venue::LogonRequest& request) { handle_logon(request, parsed.size); },
                     [&](const venue::Report&) { handle_peer_message(parse_peer_message(parsed.body)); },
                     [](const auto&) { throw std::runtime_error("a message is malformed"); }},
          parsed.message);
      size += parsed.size;
      if (commits.has_log() || commits.get_output().size() < kMaxOutputSize) continue;
      commits.queue_output(stream_);
      commits.commit_output();
    }
    if (commits.has_log() && !orders.empty()) {
      server_.log_payload.clear();
      append_log_payload(server_.log_payload, {account_name_, orders});
      append_record(orders.size(), server_.log_payload);
    }
    if (state_ == State::kReplicating) return size + commits.append_copies(stream_, data.subspan(size));
    commits.queue_output(stream_);
    if (state_ == State::kLoggedOut) commits.run_after_commit(batch_number_, [this] { send_state(); });
    return size;
  }

  void send_redirect() {
    check_condition(stream_ != nullptr, "the redirected account is not connected");
    // Otherwise the terminal could return before the state, which would then reach the wrong session.
    is_redirect_deferred_ = state_ == State::kAwaitingState;
    if (is_redirect_deferred_) return;
    append_peer_message(server_.commits.get_output(), {PeerMessage::Type::kRedirect});
    server_.commits.queue_output(stream_);
    if (server_.implementation == Implementation::kTcpTlsReconnect) state_ = State::kLoggedOut;
  }

 private:
  enum class State : std::uint8_t { kTrading, kAwaitingState, kLoggedOut, kReplicating };

  void append_record(std::size_t size, ByteView payload) {
    batch_number_ = server_.commits.append_record({id_, Epoch{1}, offset_, offset_ + size, payload});
    offset_ += size;
  }

  void handle_order(const venue::Order& order, ByteView body) {
    check_condition(venue::verify_body(account_, order, body), "an order is corrupt");
    // The other implementations transfer no state, so they trust the terminal's sequence number.
    if (!has_pipelined_handoff(server_.implementation))
      order_count_ = static_cast<std::uint32_t>(order.sequence);
    venue::append_message(server_.commits.get_output(), account_,
                          venue::Reply{order.reply_size, order.sequence, order_count_++});
  }

  void handle_logon(const venue::LogonRequest& request, std::size_t size) {
    const auto account = verify_token(server_.token_keys, request.token, std::chrono::system_clock::now());
    check_condition(std::holds_alternative<std::string>(account), "a logon token is invalid");
    account_name_ = std::get<std::string>(account);
    account_ = venue::hash_account(account_name_);
    server_.sessions[account_] = this;
    if (server_.commits.has_log()) append_record(size, {});
    venue::append_message(server_.commits.get_output(), venue::LogonReply{});
  }

  void handle_peer_message(const PeerMessage& message) {
    switch (message.type) {
      case PeerMessage::Type::kContinue:
        state_ = State::kAwaitingState;
        return;
      case PeerMessage::Type::kEnd:
        state_ = State::kLoggedOut;
        return;
      case PeerMessage::Type::kReplicate:
        state_ = State::kReplicating;
        return;
      case PeerMessage::Type::kState:
        return server_.sessions.at(message.account)->restore_state(message.order_count);
      case PeerMessage::Type::kRedirect:
        throw std::runtime_error("a server received a redirect");
    }
  }

  void send_state() {
    Bytes message;
    append_peer_message(message, {PeerMessage::Type::kState, order_count_, account_});
    server_.state_link.value().send_data(message);
  }

  void restore_state(std::uint32_t order_count) {
    check_condition(state_ == State::kAwaitingState, "a session received its state twice");
    state_ = State::kTrading;
    order_count_ = order_count;
    if (stream_ != nullptr) stream_->deliver_unread_data();
    if (is_redirect_deferred_) send_redirect();
  }

  ServerState& server_;
  ConnectionId id_;
  Stream* stream_ = nullptr;
  std::string account_name_;
  venue::AccountHash account_;
  StreamOffset offset_;
  std::uint64_t batch_number_ = 0;  // Of the last record.
  std::uint32_t order_count_ = 0;
  State state_ = State::kTrading;
  bool is_redirect_deferred_ = false;
};

SocketAddress get_next_gateway_address(const ClusterConfig& cluster, const ClusterNode& node) {
  const std::vector<ClusterNode> gateways = cluster.get_nodes(NodeRole::kGateway);
  const auto index = std::ranges::find(gateways, node.name, &ClusterNode::name) - gateways.begin();
  return gateways[(index + 1) % gateways.size()].peer_address;
}

}  // namespace

void run_peer_server(Implementation implementation, const ClusterConfig& cluster, const ClusterNode& node) {
  EventLoop loop;
  ServerState server{implementation, load_token_keys(cluster),
                     CommitQueue(implementation, loop, cluster, node)};
  std::deque<PeerSession> sessions;
  const auto create_session = [&]() -> StreamHandler& {
    return sessions.emplace_back(server, ConnectionId{sessions.size() + 1});
  };
  const auto transport = create_transport(implementation, {loop, cluster, &node, create_session});
  loop.set_batch_callback([&] {
    server.commits.commit_output();
    if (server.state_link) server.state_link->flush_output();
    transport->flush_output();
  });

  const OwnedDescriptor control_socket = create_socket(SOCK_DGRAM);
  set_socket_option(control_socket, SOL_SOCKET, SO_RCVBUF, 4 << 20);
  bind_socket(control_socket, node.control_address);
  std::array<venue::AccountHash, kMaxRedirectCount> accounts;
  loop.watch_descriptor(control_socket.get(), {.is_readable = true}, [&](Readiness) {
    // By the first request, the next gateway is listening.
    if (has_pipelined_handoff(implementation) && !server.state_link)
      server.state_link
          .emplace(implementation, TransportConfig{loop, cluster}, get_next_gateway_address(cluster, node))
          .send_data({});
    const std::size_t size = recv(control_socket.get(), accounts.data(), sizeof accounts, 0);
    for (const venue::AccountHash account : std::span{accounts}.first(size / sizeof accounts[0]))
      server.sessions.at(account)->send_redirect();
  });
  std::cout << "ready" << std::endl;
  loop.run();
}

}  // namespace hst::bench
