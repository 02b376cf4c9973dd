#include "io/link_filter.h"

#include "wire/cleartext_packets.h"
#include "wire/packet_header.h"

namespace hst::io {

std::span<const sock_filter> get_link_filter() {
  constexpr std::uint16_t kLoadByte = BPF_LD | BPF_B | BPF_ABS;
  constexpr std::uint16_t kJumpIfSet = BPF_JMP | BPF_JSET | BPF_K;
  constexpr std::uint16_t kJumpIfEqual = BPF_JMP | BPF_JEQ | BPF_K;
  constexpr std::uint16_t kSetIndex = BPF_LDX | BPF_IMM;
  constexpr std::uint32_t kRouteMask = (core::kLinkRouteStride - 1) << 2;  // Above the epoch tag.
  constexpr std::uint32_t kVarintContinues = 0x80;
  // The type, the token and is_from_client, without the varint client_route.
  constexpr std::uint32_t kLinkFlagOffset = 1 + sizeof(core::Token) + 1;
  // A load beyond the payload returns 0.
  static constexpr sock_filter kProgram[] = {
      BPF_STMT(kLoadByte, 0),
      BPF_JUMP(kJumpIfEqual, core::HandshakePacket::kType, 4, 0),
      BPF_JUMP(kJumpIfSet, 0x80, 16, 0),
      // A protected packet.
      BPF_STMT(kLoadByte, 1),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, kRouteMask),
      BPF_JUMP(kJumpIfEqual, kRouteMask, 12, 13),
      // A handshake, which the first protected packet must not overtake. X becomes the size of client_route.
      BPF_STMT(kSetIndex, 1),
      BPF_STMT(kLoadByte, 1),
      BPF_JUMP(kJumpIfSet, kVarintContinues, 0, 7),
      BPF_STMT(kSetIndex, 2),
      BPF_STMT(kLoadByte, 2),
      BPF_JUMP(kJumpIfSet, kVarintContinues, 0, 4),
      BPF_STMT(kSetIndex, 3),
      BPF_STMT(kLoadByte, 3),
      BPF_JUMP(kJumpIfSet, kVarintContinues, 0, 1),
      BPF_STMT(kSetIndex, 4),
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, kLinkFlagOffset),
      BPF_JUMP(kJumpIfEqual, 1, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
  };
  return kProgram;
}

}  // namespace hst::io
