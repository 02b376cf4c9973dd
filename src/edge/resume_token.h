#pragma once

#include <optional>

#include "crypto/packet_cipher.h"
#include "hst/endpoint.h"
#include "hst/logon.h"

namespace hst::edge {

// What an edge needs to continue a session. The terminal keeps it, sealed.
struct ResumeToken {
  AccountDigest account_digest{};
  std::uint32_t logon_request_size = 0;
  TakeoverTicket ticket;
};

// Encrypts and authenticates tokens with the keys that all edges share.
class TokenSealer {
 public:
  // The first of `keys` seals, and any opens.
  explicit TokenSealer(std::vector<Secret> keys,
                       std::function<void(MutableByteView)> random_source = fill_random)
      : keys_(std::move(keys)), random_source_(std::move(random_source)) {}

  void set_keys(std::vector<Secret> keys) { keys_ = std::move(keys); }
  Bytes seal_token(const ResumeToken& token);
  std::optional<ResumeToken> open_token(ByteView sealed);

 private:
  std::vector<Secret> keys_;
  std::function<void(MutableByteView)> random_source_;
  PacketCipher cipher_;
};

}  // namespace hst::edge
