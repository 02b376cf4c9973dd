// The encryption of a TCP connection, without I/O.
#pragma once

#include <memory>

#include "bench/transports/transport.h"

namespace hst::bench {

// Shared by the connections of one thread, so that any number of records takes one system call.
struct CiphertextBuffers {
  ByteView input;
  Bytes output;
};

// Consumes CiphertextBuffers::input, except an incomplete record, and appends to CiphertextBuffers::output.
// Throws if the input is not authentic.
class RecordLayer {
 public:
  virtual ~RecordLayer() = default;
  // Returns whether the handshake is complete. The other functions require that.
  virtual bool continue_handshake() = 0;
  // Returns the number of bytes written to `plaintext`.
  virtual std::size_t decrypt_input(MutableByteView plaintext) = 0;
  virtual void encrypt_output(ByteView plaintext) = 0;
};

class RecordLayerFactory {
 public:
  virtual ~RecordLayerFactory() = default;
  virtual std::unique_ptr<RecordLayer> create_server_layer() = 0;
  // Resumes the session of the terminal's previous connection, if any.
  virtual std::unique_ptr<RecordLayer> create_client_layer(std::uint32_t terminal_index,
                                                           const SocketAddress& server_address) = 0;

  CiphertextBuffers buffers;
};

// OpenSSL's TLS 1.3.
std::unique_ptr<RecordLayerFactory> create_tls_factory(const TransportConfig& config,
                                                       bool is_resumption_enabled);
// A TLS 1.3 handshake, whose exported keys then protect length-prefixed records with HST's packet cipher.
std::unique_ptr<RecordLayerFactory> create_exported_key_factory(const TransportConfig& config,
                                                                bool is_resumption_enabled);

}  // namespace hst::bench
