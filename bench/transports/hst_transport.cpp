#include <list>

#include "bench/transports/sockets.h"
#include "bench/transports/transport.h"
#include "hst/client_driver.h"
#include "hst/cluster_credentials.h"

namespace hst::bench {
namespace {

// Further terminals share the sockets, to stay within the descriptor limit.
constexpr std::uint32_t kMaxSocketCount = 10'000;

class HstStream final : public Stream {
 public:
  HstStream(Client& client, ConnectionHandle handle, bool is_resumable, StreamHandler& handler)
      : connector_(client, handle, [this](const ConnectorEvent& event) { handle_event(event); }),
        handler_(handler),
        is_resumable_(is_resumable) {}

  void send_data(ByteView data) override {
    if (backlog_.empty()) data = data.subspan(connector_.write(data).size);
    backlog_.insert(backlog_.end(), data.begin(), data.end());
  }

 private:
  void handle_event(const ConnectorEvent& event) {
    std::visit(Overloaded{[&](const Connected&) { handler_.handle_connect(*this); },
                          [&](const Readable&) {
                            connector_.consume(handler_.handle_data(*this, connector_.peek()));
                          },
                          [&](const Writable&) { send_data(std::exchange(backlog_, {})); },
                          [&](const HandoffFinished& finished) {
                            if (finished.outcome == HandoffOutcome::kCommitted) handler_.handle_handoff();
                          },
                          [&](const Closed& closed) {
                            close_reason_ = fmt::format("{} {}", to_string(closed.cause), closed.reason);
                            if (!is_resumable_) handler_.handle_close(close_reason_);
                          },
                          [&](const FinalOffsetResolved&) {
                            if (connector_.resume() != Status::kOk) handler_.handle_close(close_reason_);
                          },
                          [](const auto&) {}},
               event);
  }

  Connector connector_;
  StreamHandler& handler_;
  bool is_resumable_;
  std::string close_reason_;
  Bytes backlog_;  // Bounded by the load generator's outstanding orders.
};

struct ClientEndpoint {
  ClientEndpoint(EventLoop& loop, const EndpointConfig& config)
      : endpoint(config, read_clock()), driver(loop, client, {parse_address("0.0.0.0:0")}) {}

  Endpoint endpoint;
  Client client{endpoint};
  ClientDriver driver;
  std::list<HstStream> streams;
};

class HstTransport final : public Transport {
 public:
  explicit HstTransport(const TransportConfig& config)
      : loop_(config.loop),
        config_{.credentials = load_terminal_credentials(config.cluster)},
        options_{config.failover_timeout} {}

  void open_stream(std::uint32_t terminal_index, const SocketAddress& address,
                   StreamHandler& handler) override {
    if (terminal_index < kMaxSocketCount)
      clients_.push_back(std::make_unique<ClientEndpoint>(loop_, config_));
    ClientEndpoint& client = *clients_[stream_count_++ % clients_.size()];
    client.streams.emplace_back(client.client, client.endpoint.connect(address, {}, options_),
                                options_.failover_timeout.has_value(), handler);
  }

 private:
  EventLoop& loop_;
  EndpointConfig config_;
  ConnectOptions options_;
  std::vector<std::unique_ptr<ClientEndpoint>> clients_;
  std::size_t stream_count_ = 0;
};

}  // namespace

std::unique_ptr<Transport> create_hst_transport(const TransportConfig& config) {
  return std::make_unique<HstTransport>(config);
}

}  // namespace hst::bench
