// One bulk connection and one connection of the kernel's TCP in the same queue.
#include <netinet/tcp.h>

#include <future>

#include "bench/cases/measurements.h"
#include "bench/harness/bottleneck.h"
#include "bench/transports/sockets.h"
#include "tests/support/network_namespace.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::array<std::uint8_t, 64 << 10> kChunk{};

struct LinkCase {
  const char* name;
  BottleneckConfig link;
  bool has_tcp = true;
};

constexpr LinkCase kLinkCases[] = {
    {"shallow", {50e6, kClientRtt, kClientRtt / 6}},
    {"medium", {50e6, kClientRtt, kClientRtt}},
    {"deep", {50e6, kClientRtt, 4 * kClientRtt}},
    {"slow_shallow", {10e6, kClientRtt, kClientRtt / 3}},
    {"slow_deep", {10e6, kClientRtt, 8 * kClientRtt}},
    {"alone", {50e6, kClientRtt, kClientRtt / 6}, false},
    {"alone_loss_1", {50e6, kClientRtt, kClientRtt, 0.01}, false},
    {"alone_loss_10", {50e6, kClientRtt, kClientRtt, 0.1}, false},
};

class HstFlow {
 public:
  HstFlow(EventLoop& loop, const Bottleneck& bottleneck)
      : receiver_driver_(loop, receiver_, {bottleneck.get_receiver_address()},
                         [this](Event& event) { read_stream(event.handle); }),
        sender_driver_(loop, sender_, {}, [this](Event& event) { write_stream(event.handle); }) {
    sender_.connect(bottleneck.get_relay_address());
  }

  std::uint64_t take_received_size() { return std::exchange(received_size_, 0); }

 private:
  void read_stream(ConnectionHandle handle) {
    const std::size_t size = receiver_.peek(handle).size();
    received_size_ += size;
    receiver_.consume(handle, size);
  }
  void write_stream(ConnectionHandle handle) {
    while (sender_.write(handle, kChunk).size == kChunk.size()) continue;
  }

  CertifiedKey authority_ = create_authority("bench", 24h);
  CertifiedKey key_ = issue_certificate(authority_, {PeerRole::kServer, "receiver"}, 24h);
  Endpoint receiver_{{.credentials = create_tls_credentials(
                          {authority_.certificate_pem, key_.certificate_pem, key_.private_key_pem})},
                     read_clock()};
  Endpoint sender_{{.credentials = create_tls_credentials({authority_.certificate_pem})}, read_clock()};
  UdpDriver receiver_driver_;
  UdpDriver sender_driver_;
  std::uint64_t received_size_ = 0;
};

class TcpFlow {
 public:
  TcpFlow(EventLoop& loop, const Bottleneck& bottleneck, const std::string& algorithm)
      : listener_(create_listener(bottleneck.get_receiver_address())) {
    if (setsockopt(sender_.get(), SOL_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size()) != 0)
      throw_from_errno("cannot select the TCP congestion controller " + algorithm);
    connect_socket(sender_, bottleneck.get_relay_address());
    loop.watch_descriptor(sender_.get(), {.is_writable = true}, [this](Readiness) {
      send(sender_.get(), kChunk.data(), kChunk.size(), MSG_NOSIGNAL);
    });
    loop.watch_descriptor(listener_.get(), {.is_readable = true}, [this, &loop](Readiness) {
      receiver_ = accept_socket(listener_, SOCK_NONBLOCK);
      loop.watch_descriptor(receiver_.get(), {.is_readable = true}, [this](Readiness) {
        received_size_ += std::max<ssize_t>(0, recv(receiver_.get(), buffer_.data(), buffer_.size(), 0));
      });
    });
  }

  std::uint64_t take_received_size() { return std::exchange(received_size_, 0); }

 private:
  OwnedDescriptor listener_;
  OwnedDescriptor sender_ = create_socket(SOCK_STREAM | SOCK_NONBLOCK);
  OwnedDescriptor receiver_;
  Bytes buffer_ = Bytes(kChunk.size());
  std::uint64_t received_size_ = 0;
};

// In Mbit/s.
struct Throughputs {
  double hst = 0;
  double tcp = 0;
};

Throughputs run_link_case(std::size_t index, const std::string& algorithm, const RunOptions& options) {
  EventLoop loop;
  Bottleneck bottleneck(loop, index, kLinkCases[index].link, options.seed);
  HstFlow hst_flow(loop, bottleneck);
  std::optional<TcpFlow> tcp_flow;
  if (kLinkCases[index].has_tcp) tcp_flow.emplace(loop, bottleneck, algorithm);
  const auto run_for = [&](Duration duration) {
    for (const TimePoint end_time = read_clock() + duration; read_clock() < end_time;)
      loop.run_once(end_time);
    const double scale = 8e-6 / to_seconds(duration);
    return Throughputs{scale * hst_flow.take_received_size(),
                       tcp_flow ? scale * tcp_flow->take_received_size() : 0};
  };
  run_for(options.duration / 6);  // Warm-up.
  return run_for(options.duration);
}

}  // namespace

Measurement measure_tcp_fairness(const std::string& algorithm, const RunOptions& options) {
  if (!enter_network_namespace()) return {};
  std::vector<std::future<Throughputs>> runs;
  runs.reserve(std::size(kLinkCases));
  for (std::size_t index = 0; index < std::size(kLinkCases); ++index)
    runs.push_back(std::async(std::launch::async, run_link_case, index, algorithm, options));
  std::vector<Metric> metrics{{"largest_ratio", 1, "x"}};
  for (std::size_t index = 0; index < runs.size(); ++index) {
    const std::string name = kLinkCases[index].name;
    const Throughputs result = runs[index].get();
    metrics.push_back({name + "_hst", result.hst, "Mbit/s"});
    if (!kLinkCases[index].has_tcp) continue;
    metrics.push_back({name + "_tcp", result.tcp, "Mbit/s"});
    metrics.front().value =
        std::max({metrics.front().value, result.hst / result.tcp, result.tcp / result.hst});
  }
  return {metrics};
}

}  // namespace hst::bench
