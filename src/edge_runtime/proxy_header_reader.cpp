#include "edge_runtime/proxy_header_reader.h"

#include "edge/framed_session.h"
#include "edge/proxy_header.h"
#include "support/logging.h"

namespace hst::edge {

ProxyHeaderReader::ProxyHeaderReader(EventLoop& loop, OwnedDescriptor descriptor,
                                     const SocketAddress& proxy_address, Callback callback)
    : loop_(loop),
      descriptor_(std::move(descriptor)),
      proxy_address_(proxy_address),
      callback_(std::move(callback)),
      timer_(loop.add_timer(loop.get_time() + FramedSession::kLogonTimeout,
                            [this] { report_result(std::nullopt); })) {
  loop_.watch_descriptor(descriptor_.get(), {.is_readable = true}, [this](Readiness) { read_header(); });
}

ProxyHeaderReader::~ProxyHeaderReader() {
  loop_.unwatch_descriptor(descriptor_.get());
  loop_.cancel_timer(timer_);
}

void ProxyHeaderReader::read_header() {
  std::array<std::uint8_t, kMaxProxyHeaderSize> buffer{};
  const std::size_t earlier_size = partial_header_.size();
  const ssize_t size = recv(descriptor_.get(), buffer.data(), buffer.size() - earlier_size, MSG_PEEK);
  if (size < 0 && errno == EAGAIN) return;
  if (size <= 0) return report_result(std::nullopt);
  partial_header_.insert(partial_header_.end(), buffer.begin(), buffer.begin() + size);
  const ParsedLogon<ProxyHeader> parsed = parse_proxy_header(partial_header_);
  if (const auto* malformed = std::get_if<MalformedMessage>(&parsed.message)) {
    log_warning("connection from proxy_addresses refused",
                {{"address", to_string(proxy_address_)}, {"reason", malformed->reason}});
    return report_result(std::nullopt);
  }
  const auto* header = std::get_if<ProxyHeader>(&parsed.message);
  const std::size_t end_size = header != nullptr ? parsed.size : partial_header_.size();
  recv(descriptor_.get(), buffer.data(), end_size - earlier_size, 0);
  if (header != nullptr) report_result(header->client_address.value_or(proxy_address_));
}

void ProxyHeaderReader::report_result(std::optional<SocketAddress> client_address) {
  loop_.unwatch_descriptor(descriptor_.get());
  const Callback callback = std::move(callback_);
  callback(client_address ? std::move(descriptor_) : OwnedDescriptor{-1},
           client_address.value_or(SocketAddress{}));
}

}  // namespace hst::edge
