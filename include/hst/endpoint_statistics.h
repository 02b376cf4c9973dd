#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace hst {

enum class DropReason : std::uint8_t {
  kMalformed,
  kUnsupportedVersion,
  kUnknownRoute,
  kAuthenticationFailed,
  kDuplicate,
  kStaleEpoch,  // Authentic stream data from or for an owner that has been replaced.
  kBufferLimit,
  kHandshakeLimit,
  kConnectionLimit,
  kOverload,
};
inline constexpr std::size_t kDropReasonCount = 10;

// A snake_case name, suitable as a metric label.
std::string_view to_string(DropReason reason);

struct EndpointStatistics {
  // Counters. They include the traffic of peer links.
  std::uint64_t datagrams_received = 0;
  std::uint64_t datagrams_sent = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t stream_bytes_sent = 0;    // First transmissions.
  std::uint64_t stream_bytes_resent = 0;  // Retransmissions and redundant copies.
  std::uint64_t frames_forwarded = 0;
  std::uint64_t handshakes_completed = 0;
  std::uint64_t handshakes_failed = 0;
  std::uint64_t pre_shared_keys_accepted =
      0;  // Completed handshakes of resumes and links that needed no certificate.
  std::uint64_t retries_sent = 0;
  std::uint64_t status_queries_answered = 0;
  // Cleartext packets and acknowledgements. Unlike repeated data, they show that the peer receives packets.
  std::uint64_t answers_received = 0;
  std::array<std::uint64_t, kDropReasonCount> drops{};  // Indexed by DropReason.

  // Gauges.
  std::uint64_t connection_count = 0;  // Handles that have not had their Closed event.
  std::uint64_t record_count = 0;  // Also handshakes, peer links and closed connections that still answer.
  std::uint64_t peer_link_count = 0;
  std::uint64_t buffered_bytes = 0;
  // The output of resumable connections in the memory of all members. It counts towards max_buffered_bytes.
  std::uint64_t replicated_output_bytes = 0;

  std::uint64_t get_drop_count(DropReason reason) const { return drops[static_cast<std::size_t>(reason)]; }
};

}  // namespace hst
