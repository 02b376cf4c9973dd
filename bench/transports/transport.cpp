#include "bench/transports/transport.h"

#include <stdexcept>

#include "bench/transports/record_layer.h"

namespace hst::bench {

std::unique_ptr<Transport> create_transport(Implementation implementation, const TransportConfig& config) {
  using enum Implementation;
  switch (implementation) {
    case kHst:
      return create_hst_transport(config);
    case kRawUdp:
      return create_raw_udp_transport(config);
    case kEnet:
      return create_enet_transport(config);
    case kQuic:
      return create_quic_transport(config);
    case kTcpTls:
    case kTcpTlsReconnect:
    case kTcpTlsMakeBeforeBreak:
      return create_tcp_transport(config, create_tls_factory(config, implementation != kTcpTls));
    case kTcpExportedKeys:
    case kTcpPipelined:
      return create_tcp_transport(config,
                                  create_exported_key_factory(config, implementation == kTcpPipelined));
  }
  throw std::invalid_argument("implementation is not an enumerator");
}

}  // namespace hst::bench
