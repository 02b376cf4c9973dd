#include "connection/key_ring.h"

#include "crypto/key_schedule.h"

namespace hst::core {
namespace {

// Bounds the encoding of a subject: a certificate chain is at most 16 KiB.
constexpr std::size_t kMaxSubjectSize = 32 << 10;

// The name of a key in ClientHello. TLS would fail with a wrong key, so `check` lets a server decline it.
struct KeyLabel {
  Token issuer_id{};
  ByteView subject;
  Mac check{};
  HST_WIRE_FIELDS(issuer_id, subject, check)
};

// A server's PeerIdentity.
struct LinkSubject {
  std::string name;
  std::vector<std::string> alternative_names;
  std::string key_fingerprint;
  std::vector<std::string> issuer_fingerprints;
  std::uint64_t expiry = 0;
  HST_WIRE_FIELDS(name, alternative_names, key_fingerprint, issuer_fingerprints, expiry)
};

struct LinkKey {
  ByteView acceptor;  // A LinkSubject.
  Token issuer_id{};
  Secret secret{};
  HST_WIRE_FIELDS(acceptor, issuer_id, secret)
};

// `variable_size` bounds the fields that have no fixed size.
Bytes encode_key_message(const WireMessage auto& message, std::size_t variable_size) {
  Bytes bytes(variable_size + 64);
  Writer writer(bytes);
  writer.write(message);
  bytes.resize(writer.get_size());
  return bytes;
}

template <WireMessage Message>
std::optional<Message> decode_key_message(ByteView bytes) {
  Message message;
  Reader reader(bytes);
  reader.read(message);
  return reader.is_valid() && reader.get_remainder().empty() ? std::optional(message) : std::nullopt;
}

std::optional<PeerIdentity> decode_link_subject(ByteView bytes) {
  std::optional<LinkSubject> subject = decode_key_message<LinkSubject>(bytes);
  if (!subject) return std::nullopt;
  return PeerIdentity{PeerRole::kServer,
                      std::move(subject->name),
                      std::move(subject->alternative_names),
                      std::move(subject->key_fingerprint),
                      std::move(subject->issuer_fingerprints),
                      std::chrono::sys_seconds{std::chrono::seconds{subject->expiry}}};
}

Mac compute_key_check(const Secret& key) { return compute_mac(key, to_bytes("hst1 check")); }

PreSharedKey make_client_key(const Token& issuer_id, ByteView subject, const Secret& key,
                             PeerIdentity server) {
  return {encode_key_message(KeyLabel{issuer_id, subject, compute_key_check(key)}, subject.size()), key,
          std::move(server)};
}

std::optional<PreSharedKey> derive_server_key(const Secret& issuer_secret, const KeyLabel& label) {
  const PreSharedKey key{.secret = derive_pre_shared_key(issuer_secret, label.subject)};
  return is_same_mac(label.check, compute_key_check(key.secret)) ? std::optional(key) : std::nullopt;
}

// The client stays anonymous: only the ResumeFrame proves its right to a connection.
std::optional<PreSharedKey> accept_resume_key(const Secret& root_secret, ByteView label_bytes) {
  const std::optional<KeyLabel> label = decode_key_message<KeyLabel>(label_bytes);
  return label ? derive_server_key(derive_pre_shared_key(root_secret, label->issuer_id), *label)
               : std::nullopt;
}

// The revocation of `issuer` then ends the link, like that of an authority.
PeerIdentity add_issuer(PeerIdentity peer, const PeerIdentity& issuer) {
  std::ranges::copy(issuer.list_chain_fingerprints(), std::back_inserter(peer.issuer_fingerprints));
  return peer;
}

std::optional<PreSharedKey> accept_link_key(const IssuerSecret& secret, const PeerIdentity& issuer,
                                            std::chrono::sys_seconds wall_time, ByteView label_bytes) {
  const std::optional<KeyLabel> label = decode_key_message<KeyLabel>(label_bytes);
  std::optional<PreSharedKey> key = label ? derive_server_key(secret.secret, *label) : std::nullopt;
  std::optional<PeerIdentity> opener = key ? decode_link_subject(label->subject) : std::nullopt;
  if (!opener || opener->expiry <= wall_time) return std::nullopt;
  key->peer = add_issuer(*std::move(opener), issuer);
  return key;
}

}  // namespace

PreSharedKey make_resume_key(const ResumeKey& key, const ConnectionEpoch& ownership,
                             const std::string& name) {
  return make_client_key(key.issuer_id, encode_key_message(ownership, 0), key.secret,
                         {PeerRole::kServer, name});
}

Handshake::KeySource KeyRing::make_server_key_source(bool is_peer_link) const {
  if (!is_peer_link)
    return resume_root_secret_ ? std::bind_front(accept_resume_key, *resume_root_secret_)
                               : Handshake::KeySource{};
  if (!links_ || !is_trusted(links_->issuer)) return {};
  return std::bind_front(accept_link_key, links_->secret, links_->issuer, wall_time_);
}

// --- Resumes ---

ResumeSecretMessage KeyRing::create_resume_secret() {
  if (!resume_root_secret_) config_.random_source(resume_root_secret_.emplace());
  ResumeSecretMessage message;
  config_.random_source(message.issuer_id);
  message.secret = derive_pre_shared_key(*resume_root_secret_, message.issuer_id);
  return message;
}

ResumeKeysFrame KeyRing::issue_resume_keys(const LogGroup& group, const ConnectionEpoch& ownership) const {
  const Bytes subject = encode_key_message(ownership, 0);
  ResumeKeysFrame frame{group.version};
  for (std::size_t index = 1; index < group.members.size(); ++index) {
    const auto entry = resume_secrets_.find(group.members[index].name);
    if (entry == resume_secrets_.end()) continue;
    frame.keys.push_back({static_cast<std::uint8_t>(index), entry->second.issuer_id,
                          derive_pre_shared_key(entry->second.secret, subject)});
  }
  return frame;
}

// --- Peer links ---

IssuerSecret KeyRing::set_link_key_issuer(const PeerIdentity& issuer) {
  IssuerSecret& secret = links_.emplace(LinkKeys{issuer}).secret;
  config_.random_source(secret.id);
  config_.random_source(secret.secret);
  return secret;
}

bool KeyRing::add_link_keys(ByteView subject, std::span<const Bytes> keys) {
  const std::optional<PeerIdentity> own_identity = decode_link_subject(subject);
  if (!own_identity) return false;
  // The issuer may have seen an earlier certificate, whose revocation must not affect this server's links.
  if (!links_ || own_identity->key_fingerprint != config_.credentials->get_identity().key_fingerprint)
    return true;
  links_->subject.assign(subject.begin(), subject.end());
  for (const Bytes& bytes : keys) {
    const std::optional<LinkKey> key = decode_key_message<LinkKey>(bytes);
    const std::optional<PeerIdentity> acceptor = key ? decode_link_subject(key->acceptor) : std::nullopt;
    if (!acceptor) return false;
    for (const std::string& name : acceptor->get_names()) links_->keys_by_name[name] = bytes;
  }
  return true;
}

std::optional<PreSharedKey> KeyRing::find_link_key(const std::string& name) const {
  if (!links_ || !is_trusted(links_->issuer)) return std::nullopt;
  const auto entry = links_->keys_by_name.find(name);
  if (entry == links_->keys_by_name.end()) return std::nullopt;
  const LinkKey key = decode_key_message<LinkKey>(entry->second).value();
  PeerIdentity acceptor = decode_link_subject(key.acceptor).value();
  // The server may have a new certificate by now.
  if (!is_trusted(acceptor)) return std::nullopt;
  return make_client_key(key.issuer_id, links_->subject, key.secret,
                         add_issuer(std::move(acceptor), links_->issuer));
}

bool KeyRing::is_trusted(const PeerIdentity& identity) const {
  return wall_time_ < identity.expiry &&
         (!config_.peer_key_filter ||
          std::ranges::all_of(identity.list_chain_fingerprints(), std::cref(config_.peer_key_filter)));
}

}  // namespace hst::core

namespace hst {

LinkKeyParty::LinkKeyParty(const PeerIdentity& identity, const IssuerSecret& secret)
    : subject_(core::encode_key_message(
          core::LinkSubject{identity.name, identity.alternative_names, identity.key_fingerprint,
                            identity.issuer_fingerprints,
                            static_cast<std::uint64_t>(identity.expiry.time_since_epoch().count())},
          core::kMaxSubjectSize)),
      secret_(secret) {
  subject_.shrink_to_fit();
}

Bytes LinkKeyParty::issue_key(const LinkKeyParty& opener) const {
  return core::encode_key_message(
      core::LinkKey{subject_, secret_.id, derive_pre_shared_key(secret_.secret, opener.subject_)},
      subject_.size());
}

}  // namespace hst
