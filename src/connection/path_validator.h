#pragma once

#include "connection/channel.h"

namespace hst::core {

// Moves a server's channel to a new client address once the client has shown that it receives there
// (protocol.md, "Liveness and addresses"). Each packet from that address permits one small packet to it.
class PathValidator {
 public:
  void handle_new_address(EndpointContext& context, const SocketAddress& address) {
    if (!path_ || path_->address != address)
      path_ = std::make_unique<Path>(Path{address, context.generate_random<Token>()});
    path_->challenges.add_request();
  }

  void handle_response(const Token& token, Channel& channel) {
    if (path_ && path_->token == token) channel.set_peer_address(std::exchange(path_, {})->address);
  }

  // If a challenge is due, adds it to `frames` and returns its destination.
  std::optional<SocketAddress> write_challenge(Writer& frames) {
    if (!path_ || !path_->challenges.poll_due()) return std::nullopt;
    frames.write_tagged(PathChallengeFrame{path_->token});
    return path_->address;
  }

 private:
  struct Path {
    SocketAddress address;
    Token token;
    ReplyCounter challenges{};
  };

  std::unique_ptr<Path> path_;
};

}  // namespace hst::core
