#include "sim/simulator/credentials.h"

#include <algorithm>
#include <optional>

#include "base/check.h"
#include "crypto/handshake.h"
#include "sim/simulator/payload.h"

namespace hst::sim {
namespace {

// A flight is this header, the parameters and a payload derived from both, so any modification is detected.
struct FlightHeader {
  std::uint64_t nonce;
  std::uint64_t transcript_hash;  // Of the earlier flights.
  std::uint64_t key_hash;         // Of the pre-shared key that the sender offers or has accepted, or zero.
  std::uint16_t flight_size;
  std::uint16_t parameters_size;
  std::uint16_t label_size;  // Of the key. The parameters end with the label.
  PeerRole role;
  std::array<char, 25> name;
};
static_assert(std::has_unique_object_representations_v<FlightHeader>);

constexpr std::uint16_t kClientHelloSize = 230;
constexpr std::uint16_t kFinishedSize = 90;
// A certificate flight takes one, two or three datagrams.
constexpr std::uint16_t kMinCertificateSize = 800;
constexpr std::uint16_t kMaxCertificateSize = 2600;
// Of a handshake's CPU time, as measured in journal/pre-shared-keys.md.
constexpr double kPreSharedKeyCostShare = 0.3;

std::uint64_t hash_bytes(ByteView bytes) {
  std::uint64_t hash = 0;
  for (const std::uint8_t byte : bytes) hash = mix_bits(hash + byte + 1);
  return hash;
}

std::uint64_t hash_header(const FlightHeader& header) {
  return hash_bytes(std::bit_cast<std::array<std::uint8_t, sizeof header>>(header));
}

Bytes encode_flight(const FlightHeader& header, ByteView parameters) {
  Bytes flight =
      generate_payload(hash_header(header) + hash_bytes(parameters), 0,
                       std::max<std::size_t>(header.flight_size, kFinishedSize + parameters.size()));
  std::ranges::copy(parameters, flight.begin() + sizeof header);
  std::memcpy(flight.data(), &header, sizeof header);
  return flight;
}

Secret expand_secret(std::uint64_t seed) {
  Secret secret;
  Random(seed).fill_bytes(secret);
  return secret;
}

class SimulatedHandshake final : public Handshake {
 public:
  // `server_name` is empty on the server side.
  SimulatedHandshake(PeerIdentity identity, std::optional<std::string> server_name, std::uint64_t nonce,
                     HandshakeCostCallback cost_callback)
      : identity_(std::move(identity)),
        server_name_(std::move(server_name)),
        nonce_(nonce),
        cost_callback_(std::move(cost_callback)) {}

  Progress advance(ByteView input, Bytes& output) override {
    const bool is_first_flight = transcript_hash_ == 0;
    if (server_name_ && is_first_flight) send_client_hello(output);
    received_.insert(received_.end(), input.begin(), input.end());
    if (received_.size() < sizeof(FlightHeader)) return Incomplete{};
    FlightHeader header;
    std::memcpy(&header, received_.data(), sizeof header);
    if (received_.size() < header.flight_size) return Incomplete{};
    const ByteView body = ByteView(received_).subspan(sizeof header);
    const ByteView parameters = body.first(std::min<std::size_t>(header.parameters_size, body.size()));
    if (header.transcript_hash != transcript_hash_ || received_ != encode_flight(header, parameters)) {
      return Failed{"the handshake transcripts differ"};
    }
    received_.clear();
    transcript_hash_ = hash_header(header);
    const ByteView label = parameters.last(header.label_size);
    peer_parameters_.insert(peer_parameters_.end(), parameters.begin(), parameters.end() - header.label_size);
    if (!server_name_ && is_first_flight) {
      select_key(label, /*is_possible=*/header.key_hash != 0);
    } else if (key_ && header.key_hash == 0) {
      key_.reset();
      cost_callback_(1 - kPreSharedKeyCostShare);
    }
    if (key_ && header.key_hash != get_key_hash()) return Failed{"the pre-shared keys differ"};

    PeerIdentity peer = key_ ? key_->peer : PeerIdentity{header.role, header.name.data()};
    HST_CHECK(peer.role == PeerRole::kAnonymous || peer.name == header.name.data(),
              "{} has the pre-shared key of {}", header.name.data(), peer.name);
    if (server_name_) {
      if (peer.role != PeerRole::kServer || (!server_name_->empty() && peer.name != *server_name_)) {
        return Failed{"the peer '" + peer.name + "' is not the expected server"};
      }
      send_flight(get_authentication_size(), {}, output);
    } else if (is_first_flight) {
      send_flight(get_authentication_size(), peer_parameters_.empty() ? Bytes{} : get_parameters(), output);
      return Incomplete{};
    }
    return Complete{expand_secret(transcript_hash_), std::move(peer), std::move(peer_parameters_),
                    key_.has_value()};
  }

 private:
  void select_key(ByteView label, bool is_possible) {
    if (is_possible && key_source_) key_ = key_source_(label);
    cost_callback_(key_ ? kPreSharedKeyCostShare : 1);
  }
  std::uint64_t get_key_hash() const { return key_ ? hash_bytes(key_->secret) : 0; }

  void send_client_hello(Bytes& output) {
    select_key({}, /*is_possible=*/true);
    Bytes parameters = get_parameters();
    if (key_) parameters.insert(parameters.end(), key_->label.begin(), key_->label.end());
    send_flight(kClientHelloSize, parameters, output, key_ ? key_->label.size() : 0);
  }

  std::uint16_t get_authentication_size() const {
    if (key_ || identity_.role == PeerRole::kAnonymous) return kFinishedSize;
    return Random(nonce_).draw_log_uniform(kMinCertificateSize, kMaxCertificateSize);
  }

  Bytes get_parameters() const { return parameter_source_ ? parameter_source_(peer_parameters_) : Bytes{}; }

  void send_flight(std::uint16_t base_size, ByteView parameters, Bytes& output,
                   std::uint16_t label_size = 0) {
    FlightHeader header{nonce_,
                        transcript_hash_,
                        get_key_hash(),
                        static_cast<std::uint16_t>(base_size + parameters.size()),
                        static_cast<std::uint16_t>(parameters.size()),
                        label_size,
                        identity_.role,
                        {}};
    identity_.name.copy(header.name.data(), header.name.size() - 1);
    const Bytes flight = encode_flight(header, parameters);
    output.insert(output.end(), flight.begin(), flight.end());
    transcript_hash_ = hash_header(header);
  }

  PeerIdentity identity_;
  std::optional<std::string> server_name_;
  std::uint64_t nonce_;
  HandshakeCostCallback cost_callback_;
  std::optional<PreSharedKey> key_;
  std::uint64_t transcript_hash_ = 0;
  Bytes received_;
  Bytes peer_parameters_;
};

class SimulatedCredentials final : public Credentials {
 public:
  SimulatedCredentials(PeerIdentity identity, std::uint64_t seed, HandshakeCostCallback accept_callback,
                       HandshakeCostCallback connect_callback)
      : identity_(std::move(identity)),
        accept_callback_(std::move(accept_callback)),
        connect_callback_(std::move(connect_callback)),
        random_(seed) {}

  std::unique_ptr<Handshake> create_client_handshake(const std::string& server_name) const override {
    return std::make_unique<SimulatedHandshake>(identity_, server_name, random_.draw_bits(),
                                                connect_callback_);
  }
  std::unique_ptr<Handshake> create_server_handshake() const override {
    return std::make_unique<SimulatedHandshake>(identity_, std::nullopt, random_.draw_bits(),
                                                accept_callback_);
  }
  PeerIdentity get_identity() const override { return identity_; }
  Secret derive_status_secret() const override { return expand_secret(hash_bytes(to_bytes(identity_.name))); }

 private:
  PeerIdentity identity_;
  HandshakeCostCallback accept_callback_;
  HandshakeCostCallback connect_callback_;
  mutable Random random_;  // A simulation has one thread.
};

}  // namespace

std::shared_ptr<const Credentials> create_simulated_credentials(const PeerIdentity& identity,
                                                                std::uint64_t seed,
                                                                HandshakeCostCallback accept_callback,
                                                                HandshakeCostCallback connect_callback) {
  return std::make_shared<SimulatedCredentials>(identity, seed, std::move(accept_callback),
                                                std::move(connect_callback));
}

std::shared_ptr<const Credentials> issue_tls_credentials(const PeerIdentity& identity) {
  constexpr std::chrono::hours kValidity{24};
  static const CertifiedKey authority = create_authority("simulator", kValidity);
  const CertifiedKey key = identity.role == PeerRole::kAnonymous
                               ? CertifiedKey{}
                               : issue_certificate(authority, identity, kValidity);
  return create_tls_credentials({authority.certificate_pem, key.certificate_pem, key.private_key_pem});
}

}  // namespace hst::sim
