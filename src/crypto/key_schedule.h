// One-way derivations. Each has its own label, so no two produce the same output. Thread-safe.
#pragma once

#include "crypto/packet_cipher.h"
#include "hst/delivery_store.h"
#include "hst/types.h"

namespace hst {

// The confidentiality limit of AES-GCM (RFC 9001, section 6.6).
inline constexpr std::uint64_t kPacketsPerKey = 1 << 23;

struct EpochKeys {
  PacketKey client_to_server;
  PacketKey server_to_client;
};

using Mac = std::array<std::uint8_t, 16>;

// Binds the routes, which handshake packets carry unprotected, to the first epoch's secret.
Secret derive_first_secret(const Secret& handshake_secret, std::uint32_t client_route,
                           std::uint32_t server_route);
Secret derive_next_secret(const Secret& secret, Epoch next_epoch, Incarnation target_incarnation);
ConnectionId derive_connection_id(const Secret& first_secret);
// The keys of the packets whose number divided by kPacketsPerKey is `generation`.
EpochKeys derive_epoch_keys(const Secret& secret, std::uint64_t generation = 0);
// `private_key` is the big-endian scalar of a P-256 key.
Secret derive_status_secret(const Secret& private_key);
// Replaces the status secret for a replicated log, whose members all know it.
Secret derive_log_secret(const Secret& status_secret, Incarnation incarnation);
Secret hash_resume_secret(const Secret& resume_secret);
// The key that authenticates status queries and replies about `ownership`.
Secret derive_status_key(const Secret& status_secret, const OwnershipId& ownership);
// `issuer_secret` has no other use, so this needs no label.
Secret derive_pre_shared_key(const Secret& issuer_secret, ByteView subject);
// Encrypts or decrypts the status key of `successor` for a holder of its predecessor's status key.
Secret mask_status_key(const Secret& key, const Secret& predecessor_key, const OwnershipId& successor);

// HMAC-SHA-256, truncated.
Mac compute_mac(const Secret& key, ByteView message);
// Both compare in constant time.
bool is_same_mac(const Mac& left, const Mac& right);
bool verify_mac(const Secret& key, ByteView message, const Mac& mac);

}  // namespace hst
