// What each side of a handshake tells the other inside TLS (wire-format.md, "Handshake parameters").
#pragma once

#include "wire/frames.h"

namespace hst::core {

// A side sends a frame, packet or message of a capability only to a peer that has announced it.
// Bits 2 and 5 are always set, and unused.
enum class Capability : std::uint32_t {
  kReasonCodes = 1 << 0,        // ReasonFrame.
  kLogGroups = 1 << 1,          // LogGroupFrame and StallFrame.
  kQueueDelay = 1 << 3,         // QueueDelayFrame.
  kFec = 1 << 4,                // FecFrame.
  kLossRate = 1 << 6,           // LossRateFrame.
  kStoreVersion3 = 1 << 7,      // The current peer and ReplicatedStore messages. A peer link requires it.
  kCongestionReports = 1 << 9,  // TrainLossFrame and CongestedFrame.
  kResumeKeys = 1 << 10,        // ResumeKeysFrame.
  kTakeover = 1 << 15,          // Only a client's: ConnectOptions::allows_takeover.
};

struct Capabilities {
  std::uint32_t bits = 0;
  HST_WIRE_FIELDS(bits)

  bool contains(Capability capability) const { return (bits & static_cast<std::uint32_t>(capability)) != 0; }
};
inline constexpr Capabilities kLocalCapabilities{0b110'1111'1111};

// What every owner of a connection knows about its client.
struct ClientProperties {
  Capabilities capabilities;
  std::optional<Secret> resume_secret_hash;  // Set if the client has a failover_timeout.
  HST_WIRE_FIELDS(capabilities, resume_secret_hash)
};

// Where a failed connection continues. Only the ResumeFrame proves the client's right to it.
struct ResumePoint {
  // Within this distance, the server expands the truncated offset of the client's first packets correctly.
  static constexpr std::uint64_t kMaxFinalOffsetDistance = 1 << 14;

  ConnectionId connection;
  Epoch last_epoch;              // The highest that the client knows.
  StreamOffset saved_offset;     // Of the direction from the client. The final offset may not be known yet.
  StreamOffset consumed_offset;  // Of the direction to the client.
  HST_WIRE_FIELDS(connection, last_epoch, saved_offset, consumed_offset)

  bool allows_final_offset(StreamOffset final_offset) const {
    return final_offset >= saved_offset && final_offset - saved_offset < kMaxFinalOffsetDistance;
  }
};

// The ownership that a resume creates. With it, the client can fence the server before it has sent a byte.
struct ResumeOffer {
  Epoch epoch;
  OwnerTicket ticket;
  LogGroup group;
  std::uint32_t window_size = 0;  // From the final offset on.
  HST_WIRE_FIELDS(epoch, ticket, group, window_size)
};

struct ClientParameters {
  ClientProperties properties;
  std::optional<ResumePoint> resume;
  HST_WIRE_FIELDS(properties, resume)
};

struct ServerParameters {
  Capabilities capabilities;
  std::optional<ResumeOffer> resume;
  HST_WIRE_FIELDS(capabilities, resume)
};

Bytes encode_parameters(const WireMessage auto& parameters) {
  Bytes bytes(kBaseDatagramSize);
  Writer writer(bytes);
  writer.write(parameters);
  bytes.resize(writer.get_size());
  return bytes;
}

// Absent or malformed parameters announce nothing. Trailing bytes belong to later releases.
template <WireMessage Parameters>
Parameters decode_parameters(ByteView bytes) {
  Parameters parameters;
  Reader reader(bytes);
  reader.read(parameters);
  return reader.is_valid() ? parameters : Parameters{};
}

}  // namespace hst::core
