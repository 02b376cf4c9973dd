// The interface behind which every implementation carries the same traffic.
#pragma once

#include <memory>

#include "hst/cluster_file.h"
#include "hst/event_loop.h"

namespace hst::bench {

enum class Implementation : std::uint8_t {
  kHst,
  kRawUdp,
  kEnet,
  kTcpTls,
  kTcpTlsReconnect,
  kTcpTlsMakeBeforeBreak,
  kTcpExportedKeys,
  kTcpPipelined,
  kQuic,
};

// Indexed by Implementation.
inline constexpr std::array<std::string_view, 9> kImplementationNames{"hst",
                                                                      "raw_udp",
                                                                      "enet",
                                                                      "tcp_tls",
                                                                      "tcp_tls_reconnect",
                                                                      "tcp_tls_make_before_break",
                                                                      "tcp_exported_keys",
                                                                      "tcp_pipelined",
                                                                      "quic"};

inline std::string to_string(Implementation implementation) {
  return std::string{kImplementationNames[static_cast<std::size_t>(implementation)]};
}

// Whether the terminal switches connections without a round trip, and the servers transfer its state.
inline bool has_pipelined_handoff(Implementation implementation) {
  using enum Implementation;
  return implementation == kTcpPipelined || implementation == kQuic;
}

// Of each log. ENet and raw UDP have no replication.
inline std::size_t count_log_copies(Implementation implementation, const ClusterConfig& cluster) {
  if (implementation == Implementation::kRawUdp || implementation == Implementation::kEnet) return 1;
  return std::min(cluster.settings.replica_count, cluster.nodes.size());
}

// One connection. Its Transport owns it.
class Stream {
 public:
  virtual ~Stream() = default;
  // `data` holds whole messages. Requires handle_connect() to have run.
  virtual void send_data(ByteView data) = 0;
  // Only TCP and QUIC replace connections.
  virtual void close_stream() {}
  // Calls handle_data() with the bytes that it has not consumed.
  virtual void deliver_unread_data() {}
};

class StreamHandler {
 public:
  virtual ~StreamHandler() = default;
  virtual void handle_connect(Stream& stream) = 0;
  // Returns the number of bytes consumed. The next call starts with the rest.
  virtual std::size_t handle_data(Stream& stream, ByteView data) = 0;
  virtual void handle_close(std::string_view reason) = 0;
  // The transport has moved the connection by itself.
  virtual void handle_handoff() {}
};

// Returns the handler of a new connection.
using HandlerFactory = std::function<StreamHandler&()>;

class Transport {
 public:
  virtual ~Transport() = default;
  virtual void open_stream(std::uint32_t terminal_index, const SocketAddress& address,
                           StreamHandler& handler) = 0;
  // Call at the end of each loop iteration.
  virtual void flush_output() {}
};

struct TransportConfig {
  EventLoop& loop;
  const ClusterConfig& cluster;
  // For a server. HST has none here, because its server is `hst node`.
  const ClusterNode* node = nullptr;
  HandlerFactory handler_factory;
  std::optional<Duration> failover_timeout;  // If set, an HST client resumes after losing its owner.
  // If set, a TCP client repeats an unanswered SYN after this time, instead of the kernel's 1 s.
  std::optional<Duration> connect_timeout;
};

class RecordLayerFactory;

std::unique_ptr<Transport> create_transport(Implementation implementation, const TransportConfig& config);
std::unique_ptr<Transport> create_hst_transport(const TransportConfig& config);
std::unique_ptr<Transport> create_raw_udp_transport(const TransportConfig& config);
std::unique_ptr<Transport> create_enet_transport(const TransportConfig& config);
std::unique_ptr<Transport> create_quic_transport(const TransportConfig& config);
std::unique_ptr<Transport> create_tcp_transport(const TransportConfig& config,
                                                std::unique_ptr<RecordLayerFactory> layers);

}  // namespace hst::bench
