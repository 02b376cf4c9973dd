#include "controller/link_key_issuer.h"

#include <absl/strings/escaping.h>

#include "support/errors.h"

namespace hst::controller {
namespace {

// A start of 640 nodes needs 410,000 keys. At this rate they take 4 s, and leave time for its other messages.
constexpr Duration kKeyRoundInterval = std::chrono::milliseconds{5};
constexpr std::size_t kMaxRoundKeyCount = 512;
constexpr std::size_t kMaxPageKeyCount = 256;
// A message costs as much as this many keys.
constexpr std::size_t kPageOverheadKeyCount = 16;

std::string encode_key_bytes(ByteView bytes) { return absl::Base64Escape(std::string{to_text(bytes)}); }

Bytes decode_key_bytes(const std::string& text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) throw_invalid_input("a link key is not Base64");
  return {bytes.begin(), bytes.end()};
}

}  // namespace

void LinkKeyIssuer::add_node(ClientLink& link, const IssuerSecret& secret) {
  remove_link(link);
  numbers_[link.channel.get_handle()] = next_number_;
  nodes_.emplace(next_number_++, Node{&link, {link.identity, secret}});
  timer_.set_timeout(kKeyRoundInterval);
}

void LinkKeyIssuer::remove_link(const ClientLink& link) {
  if (const auto entry = numbers_.extract(link.channel.get_handle())) nodes_.erase(entry.mapped());
}

// The nodes take turns.
void LinkKeyIssuer::send_due_keys() {
  std::size_t key_count = 0;
  auto node = nodes_.upper_bound(last_served_number_);
  for (std::size_t index = 0; index < nodes_.size() && key_count < kMaxRoundKeyCount; ++index, ++node) {
    if (node == nodes_.end()) node = nodes_.begin();
    last_served_number_ = node->first;
    if (node->second.next_number < next_number_) key_count += send_page(node->second) + kPageOverheadKeyCount;
  }
  if (key_count > 0) timer_.set_timeout(kKeyRoundInterval);
}

std::size_t LinkKeyIssuer::send_page(Node& opener) {
  LinkKeyPage page{encode_key_bytes(opener.party.get_subject())};
  auto acceptor = nodes_.lower_bound(opener.next_number);
  for (; acceptor != nodes_.end() && page.keys.size() < kMaxPageKeyCount; ++acceptor) {
    if (&acceptor->second != &opener)
      page.keys.push_back(encode_key_bytes(acceptor->second.party.issue_key(opener.party)));
  }
  opener.next_number = acceptor == nodes_.end() ? next_number_ : acceptor->first;
  const std::size_t key_count = page.keys.size();
  if (key_count > 0) opener.link->channel.send_message(std::move(page));
  return key_count;
}

void apply_link_keys(const LinkKeyPage& page, Endpoint& endpoint) {
  std::vector<Bytes> keys;
  std::ranges::transform(page.keys, std::back_inserter(keys), decode_key_bytes);
  if (endpoint.add_link_keys(decode_key_bytes(page.subject), keys) != Status::kOk)
    throw_invalid_input("a link key is malformed");
}

}  // namespace hst::controller
