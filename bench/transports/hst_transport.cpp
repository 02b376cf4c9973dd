#include <map>

#include "bench/transports/sockets.h"
#include "bench/transports/transport.h"
#include "hst/cluster_credentials.h"

namespace hst::bench {
namespace {

// Further terminals share the sockets, to stay within the descriptor limit.
constexpr std::uint32_t kMaxSocketCount = 10'000;

class HstStream final : public Stream {
 public:
  HstStream(Endpoint& endpoint, ConnectionHandle handle, StreamHandler& handler)
      : endpoint_(endpoint), handle_(handle), handler_(handler) {}

  void send_data(ByteView data) override {
    check_condition(endpoint_.write(handle_, data).size == data.size(), "the HST connection refused a write");
  }

  void handle_event(const Event& event) {
    std::visit(
        Overloaded{[&](const Connected&) { handler_.handle_connect(*this); },
                   [&](const Readable&) {
                     endpoint_.consume(handle_, handler_.handle_data(*this, endpoint_.peek(handle_)));
                   },
                   [&](const HandoffFinished& finished) {
                     if (finished.outcome == HandoffOutcome::kCommitted) handler_.handle_handoff();
                   },
                   [&](const Closed& closed) {
                     handler_.handle_close(fmt::format("{} {}", to_string(closed.cause), closed.reason));
                   },
                   [](const auto&) {}},
        event.details);
  }

 private:
  Endpoint& endpoint_;
  ConnectionHandle handle_;
  StreamHandler& handler_;
};

struct ClientEndpoint {
  ClientEndpoint(EventLoop& loop, const EndpointConfig& config)
      : endpoint(config, read_clock()),
        driver(loop, endpoint, {parse_address("127.0.0.1:0")},
               [this](const Event& event) { streams.at(event.handle).handle_event(event); }) {}

  Endpoint endpoint;
  UdpDriver driver;
  std::map<ConnectionHandle, HstStream> streams;
};

class HstTransport final : public Transport {
 public:
  explicit HstTransport(const TransportConfig& config)
      : loop_(config.loop), config_{.credentials = load_terminal_credentials(config.cluster)} {}

  void open_stream(std::uint32_t terminal_index, const SocketAddress& address,
                   StreamHandler& handler) override {
    if (terminal_index < kMaxSocketCount)
      clients_.push_back(std::make_unique<ClientEndpoint>(loop_, config_));
    ClientEndpoint& client = *clients_[stream_count_++ % clients_.size()];
    const ConnectionHandle handle = client.endpoint.connect(address);
    client.streams.try_emplace(handle, client.endpoint, handle, handler);
  }

 private:
  EventLoop& loop_;
  EndpointConfig config_;
  std::vector<std::unique_ptr<ClientEndpoint>> clients_;
  std::size_t stream_count_ = 0;
};

}  // namespace

std::unique_ptr<Transport> create_hst_transport(const TransportConfig& config) {
  return std::make_unique<HstTransport>(config);
}

}  // namespace hst::bench
