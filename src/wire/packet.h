// A protected packet without its protection: the header, the frames and the stream data.
#pragma once

#include "wire/frames.h"

namespace hst::core {

// An authenticated packet. Its views are valid until the next packet is opened.
struct Packet {
  PacketHeader header;
  std::span<const Frame> frames;
  ByteView data;  // Stream bytes, or padding if the header has no segment.

  template <typename FrameType>
  const FrameType* find_frame() const {
    for (const Frame& frame : frames) {
      if (const auto* match = std::get_if<FrameType>(&frame)) return match;
    }
    return nullptr;
  }
};

// A packet under construction.
struct OutgoingPacket {
  static constexpr std::size_t kTrailerSize = 16;

  // GCC clears an aggregate of this size with a slow string instruction.
  explicit OutgoingPacket(MutableByteView frame_buffer) : frames(frame_buffer) {}

  PacketHeader header;
  Writer frames;
  ByteView data;
  std::size_t padding_size = 0;

  // The size of the datagram.
  std::size_t get_size() const {
    const std::size_t frames_size = frames.get_size() == 0 ? 0 : frames.get_size() + sizeof kEndOfFrames;
    return header.get_size() + frames_size + data.size() + padding_size + kTrailerSize;
  }
};

}  // namespace hst::core
