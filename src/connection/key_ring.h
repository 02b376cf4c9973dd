#pragma once

#include <absl/container/flat_hash_map.h>

#include "crypto/handshake.h"
#include "hst/endpoint_config.h"
#include "hst/link_keys.h"
#include "wire/peer_messages.h"

namespace hst::core {

// The key with which a client resumes `ownership` at the server `name`.
PreSharedKey make_resume_key(const ResumeKey& key, const ConnectionEpoch& ownership, const std::string& name);

// A server's pre-shared keys (wire-format.md, "Pre-shared keys"). It gives an issuer a secret, and later
// derives each key of that issuer from its label, so it stores nothing for a key that it accepts. A key that
// it cannot derive only costs a handshake with certificates.
class KeyRing {
 public:
  // `config` must outlive the object.
  explicit KeyRing(const EndpointConfig& config) : config_(config) {}

  // The result holds copies, so any thread can use it.
  Handshake::KeySource make_server_key_source(bool is_peer_link) const;

  // --- Resumes: the issuer is the owner of a log of which this server is a member ---

  ResumeSecretMessage create_resume_secret();
  void set_resume_secret(const std::string& member_name, const ResumeSecretMessage& secret) {
    resume_secrets_[member_name] = secret;
  }
  ResumeKeysFrame issue_resume_keys(const LogGroup& group, const ConnectionEpoch& ownership) const;

  // --- Peer links: see Endpoint ---

  IssuerSecret set_link_key_issuer(const PeerIdentity& issuer);
  bool add_link_keys(ByteView subject, std::span<const Bytes> keys);
  void remove_link_keys() { links_.reset(); }
  void set_wall_time(std::chrono::sys_seconds wall_time) { wall_time_ = wall_time; }
  std::optional<PreSharedKey> find_link_key(const std::string& name) const;

 private:
  struct LinkKeys {
    PeerIdentity issuer;
    Erasing<IssuerSecret> secret;
    Bytes subject;
    // Encoded, which takes a third of the memory.
    absl::flat_hash_map<std::string, Bytes> keys_by_name;
  };

  bool is_trusted(const PeerIdentity& identity) const;

  const EndpointConfig& config_;
  std::optional<Erasing<Secret>> resume_root_secret_;  // Of all that this process has given to owners.
  absl::flat_hash_map<std::string, Erasing<ResumeSecretMessage>> resume_secrets_;
  std::optional<LinkKeys> links_;
  std::chrono::sys_seconds wall_time_;
};

}  // namespace hst::core
