#include "edge/resume_token.h"

#include "crypto/key_schedule.h"
#include "wire/message_buffer.h"

namespace hst::edge {
namespace {

// A token is a random salt and the ciphertext. Each salt gives another key, so no nonce repeats.
constexpr std::size_t kSaltSize = 16;

auto get_token_fields(auto& token) {
  auto& ticket = token.ticket;
  return std::tie(token.account_digest, token.logon_request_size, ticket.connection, ticket.owner_address,
                  ticket.epoch, ticket.last_epoch, ticket.bytes);
}

}  // namespace

Bytes TokenSealer::seal_token(const ResumeToken& token) {
  Bytes plaintext;
  std::apply([&](const auto&... fields) { core::append_values(plaintext, fields...); },
             get_token_fields(token));
  Bytes sealed(kSaltSize + plaintext.size() + kTagSize);
  const MutableByteView salt = MutableByteView(sealed).first(kSaltSize);
  random_source_(salt);
  cipher_.seal({compute_mac(keys_.front(), salt)}, 0, salt, plaintext, sealed.data() + kSaltSize);
  return sealed;
}

std::optional<ResumeToken> TokenSealer::open_token(ByteView sealed) {
  if (sealed.size() <= kSaltSize + kTagSize) return std::nullopt;
  const ByteView salt = sealed.first(kSaltSize);
  Bytes plaintext(sealed.size() - kSaltSize - kTagSize);
  const auto opens_token = [&](const Secret& key) {
    return cipher_.open({compute_mac(key, salt)}, 0, salt, sealed.subspan(kSaltSize), plaintext.data());
  };
  if (std::ranges::none_of(keys_, opens_token)) return std::nullopt;
  ResumeToken token;
  core::Reader reader(plaintext);
  std::apply([&](auto&... fields) { (reader.read(fields), ...); }, get_token_fields(token));
  return reader.is_valid() ? std::optional(std::move(token)) : std::nullopt;
}

}  // namespace hst::edge
