// A record is its plaintext size in 2 bytes, the ciphertext and the tag.
//
// With resumption, the server's first record is a single-use ticket. The next connection presents the
// ticket's ID in place of a TLS handshake, so that its keys cost neither a round trip nor a key exchange,
// like those of an HST handoff.
#include <absl/container/flat_hash_set.h>

#include <cstring>

#include "bench/transports/sockets.h"
#include "bench/transports/tls_context.h"
#include "crypto/key_schedule.h"
#include "hst/cluster_credentials.h"
#include "support/little_endian.h"

namespace hst::bench {
namespace {

constexpr std::size_t kRecordHeaderSize = sizeof(std::uint16_t);
// As in TLS. The receiver copies an incomplete record, so larger ones gain nothing.
constexpr std::size_t kMaxRecordSize = 16 << 10;
constexpr std::uint8_t kResumptionPrefix = 0;  // Not a TLS record type.

struct Ticket {
  std::uint64_t id = 0;
  Secret secret{};
};

// What the connections of one thread share.
struct ExportedKeyContext {
  Secret derive_ticket_secret(std::uint64_t id) const {
    return derive_next_secret(ticket_key, Epoch{}, Incarnation{id});
  }

  CiphertextBuffers& buffers;
  bool is_resumption_enabled;
  Secret ticket_key;  // The same on every server.
  PacketCipher cipher;
  absl::flat_hash_set<std::uint64_t> used_ticket_ids;
};

class ExportedKeyLayer final : public RecordLayer {
 public:
  // `client_ticket` is null for a server. A connection that resumes does not call `create_handshake`.
  ExportedKeyLayer(ExportedKeyContext& context, std::function<TlsConnection()> create_handshake,
                   std::uint16_t server_port, std::optional<Ticket>* client_ticket)
      : context_(context),
        create_handshake_(std::move(create_handshake)),
        client_ticket_(client_ticket),
        server_port_(server_port) {}

  bool continue_handshake() override {
    if (!handshake_) {
      if (is_client() && client_ticket_->has_value()) return present_ticket();
      if (!is_client() && context_.buffers.input.front() == kResumptionPrefix) return accept_ticket();
      handshake_ = create_handshake_();
    }
    if (check_tls_result(handshake_, SSL_do_handshake(handshake_.get())) == 0) return false;
    constexpr std::string_view kLabel = "EXPERIMENTAL hst bench";
    Secret secret;
    check_condition(SSL_export_keying_material(handshake_.get(), secret.data(), secret.size(), kLabel.data(),
                                               kLabel.size(), nullptr, 0, 0) == 1,
                    "cannot export the TLS keys");
    handshake_.reset();
    set_keys(secret);
    return true;
  }

  std::size_t decrypt_input(MutableByteView plaintext) override {
    ByteView& input = context_.buffers.input;
    std::size_t total_size = 0;
    while (input.size() >= kRecordHeaderSize) {
      const std::size_t size = load_integer<std::uint16_t>(input.data());
      if (input.size() < kRecordHeaderSize + size + kTagSize) break;
      const bool is_ticket = is_client() && context_.is_resumption_enabled && received_count_ == 0;
      check_condition(
          context_.cipher.open(receive_key_, received_count_++, input.first(kRecordHeaderSize),
                               input.subspan(kRecordHeaderSize, size + kTagSize), &plaintext[total_size]),
          "a record failed authentication");
      input = input.subspan(kRecordHeaderSize + size + kTagSize);
      if (is_ticket) {
        std::memcpy(static_cast<void*>(&client_ticket_->emplace()), plaintext.data(), sizeof(Ticket));
      } else {
        total_size += size;
      }
    }
    return total_size;
  }

  void encrypt_output(ByteView plaintext) override {
    if (!is_client() && context_.is_resumption_enabled && sent_count_ == 0) issue_ticket();
    for (std::size_t offset = 0; offset < plaintext.size(); offset += kMaxRecordSize) {
      append_record(plaintext.subspan(offset, std::min(kMaxRecordSize, plaintext.size() - offset)));
    }
  }

 private:
  bool is_client() const { return client_ticket_ != nullptr; }

  std::uint8_t* extend_output(std::size_t size) {
    Bytes& output = context_.buffers.output;
    output.resize(output.size() + size);
    return &output[output.size() - size];
  }

  void append_record(ByteView plaintext) {
    std::uint8_t* record = extend_output(kRecordHeaderSize + plaintext.size() + kTagSize);
    store_integer(record, static_cast<std::uint16_t>(plaintext.size()));
    context_.cipher.seal(send_key_, sent_count_++, {record, kRecordHeaderSize}, plaintext,
                         record + kRecordHeaderSize);
  }

  // The port identifies the server, so a ticket that is replayed to another server yields other keys.
  void set_resumed_keys(const Secret& secret) {
    set_keys(derive_next_secret(secret, Epoch{}, Incarnation{server_port_}));
  }

  void set_keys(const Secret& secret) {
    const EpochKeys keys = derive_epoch_keys(secret);
    send_key_ = is_client() ? keys.client_to_server : keys.server_to_client;
    receive_key_ = is_client() ? keys.server_to_client : keys.client_to_server;
  }

  void issue_ticket() {
    Ticket ticket;
    fill_random({reinterpret_cast<std::uint8_t*>(&ticket.id), sizeof ticket.id});
    ticket.secret = context_.derive_ticket_secret(ticket.id);
    append_record({reinterpret_cast<const std::uint8_t*>(&ticket), sizeof ticket});
  }

  bool present_ticket() {
    const Ticket ticket = std::exchange(*client_ticket_, std::nullopt).value();
    std::uint8_t* preface = extend_output(1 + sizeof ticket.id);
    preface[0] = kResumptionPrefix;
    store_integer(preface + 1, ticket.id);
    set_resumed_keys(ticket.secret);
    return true;
  }

  bool accept_ticket() {
    ByteView& input = context_.buffers.input;
    if (input.size() < 1 + sizeof(Ticket::id)) return false;
    const auto id = load_integer<std::uint64_t>(&input[1]);
    input = input.subspan(1 + sizeof id);
    check_condition(context_.used_ticket_ids.insert(id).second, "a ticket was used twice");
    set_resumed_keys(context_.derive_ticket_secret(id));
    return true;
  }

  ExportedKeyContext& context_;
  std::function<TlsConnection()> create_handshake_;
  TlsConnection handshake_{nullptr, nullptr};
  std::optional<Ticket>* client_ticket_;
  PacketKey send_key_;
  PacketKey receive_key_;
  std::uint64_t sent_count_ = 0;
  std::uint64_t received_count_ = 0;
  std::uint16_t server_port_;
};

class ExportedKeyFactory final : public RecordLayerFactory {
 public:
  ExportedKeyFactory(const TransportConfig& config, bool is_resumption_enabled)
      : tls_(config, buffers, /*is_resumption_enabled=*/false),
        context_{buffers, is_resumption_enabled, load_token_keys(config.cluster).front()},
        server_port_(config.node != nullptr ? config.node->public_address.port : 0) {}

  std::unique_ptr<RecordLayer> create_server_layer() override {
    return std::make_unique<ExportedKeyLayer>(
        context_, [this] { return tls_.create_server_connection(); }, server_port_, nullptr);
  }

  std::unique_ptr<RecordLayer> create_client_layer(std::uint32_t terminal_index,
                                                   const SocketAddress& server_address) override {
    return std::make_unique<ExportedKeyLayer>(
        context_, [this, terminal_index] { return tls_.create_client_connection(terminal_index); },
        server_address.port, &tickets_[terminal_index]);
  }

 private:
  TlsContext tls_;
  ExportedKeyContext context_;
  std::uint16_t server_port_;
  std::unordered_map<std::uint32_t, std::optional<Ticket>> tickets_;  // By terminal index.
};

}  // namespace

std::unique_ptr<RecordLayerFactory> create_exported_key_factory(const TransportConfig& config,
                                                                bool is_resumption_enabled) {
  return std::make_unique<ExportedKeyFactory>(config, is_resumption_enabled);
}

}  // namespace hst::bench
