#pragma once

#include <string>
#include <variant>

#include "hst/credentials.h"

namespace hst {

// One side of an authenticated key exchange over a reliable byte stream. The client speaks first and last.
class Handshake {
 public:
  struct Incomplete {};
  struct Complete {
    Secret secret;
    PeerIdentity peer;
  };
  struct Failed {
    std::string reason;
  };
  using Progress = std::variant<Incomplete, Complete, Failed>;

  virtual ~Handshake() = default;
  // Takes the peer's next bytes, which are empty in a client's first call, and appends the bytes to send to
  // `output`. Must not be called after it has returned Complete or Failed.
  virtual Progress advance(ByteView input, Bytes& output) = 0;
};

}  // namespace hst
