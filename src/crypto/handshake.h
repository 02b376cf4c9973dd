#pragma once

#include <functional>
#include <optional>
#include <string>
#include <variant>

#include "crypto/erasing.h"
#include "hst/credentials.h"

namespace hst {

// Replaces the certificates and the key exchange of a handshake, if the server finds the same key.
struct PreSharedKey {
  Bytes label;  // Names the key, in cleartext.
  Erasing<Secret> secret;
  PeerIdentity peer;  // Whoever else has `secret`.
};

// One side of an authenticated key exchange over a reliable byte stream. The client speaks first and last.
class Handshake {
 public:
  struct Incomplete {};
  struct Complete {
    Erasing<Secret> secret;
    PeerIdentity peer;
    Bytes peer_parameters;  // Empty if the peer sent none.
    bool has_used_pre_shared_key = false;
  };
  struct Failed {
    std::string reason;
  };
  using Progress = std::variant<Incomplete, Complete, Failed>;

  // Returns this side's parameters, which the handshake authenticates. The client's are not encrypted. A
  // server receives them as the argument, and sends none to a client that sent none.
  using ParameterSource = std::function<Bytes(ByteView client_parameters)>;

  // Returns the key that a client offers, or the one with `label` that a server accepts.
  using KeySource = std::function<std::optional<PreSharedKey>(ByteView label)>;

  virtual ~Handshake() = default;
  // Call these two before advance().
  void set_key_source(KeySource source) { key_source_ = std::move(source); }
  void set_parameter_source(ParameterSource source) { parameter_source_ = std::move(source); }
  // Takes the peer's next bytes, which are empty in a client's first call, and appends the bytes to send to
  // `output`. Must not be called after it has returned Complete or Failed.
  virtual Progress advance(ByteView input, Bytes& output) = 0;

 protected:
  ParameterSource parameter_source_;  // May be empty.
  KeySource key_source_;              // May be empty.
};

}  // namespace hst
