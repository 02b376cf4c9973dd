#include "edge_runtime/websocket.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <boost/asio/io_context.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <utility>

namespace hst::edge {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

constexpr const char* kSubprotocol = "hst.1";
constexpr std::size_t kMaxRequestSize = 16384;  // Browsers send their cookies.

// What the connections of a thread share. Only handle_input() runs the context.
struct Scheduler {
  asio::io_context context{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE};
  asio::executor_work_guard<asio::io_context::executor_type> guard{context.get_executor()};
  // A read passes on what it has written here before handle_input() returns.
  std::array<std::uint8_t, 16384> read_buffer{};
  Bytes write_buffer;
};

Scheduler& get_scheduler() {
  thread_local Scheduler scheduler;
  return scheduler;
}

// Beast's next layer. Writes complete at once, and the one asynchronous read waits for supply_input().
class CallbackStream {
 public:
  using executor_type = asio::io_context::executor_type;  // NOLINT(readability-identifier-naming)

  explicit CallbackStream(std::function<void(ByteView)> send_bytes) : send_bytes_(std::move(send_bytes)) {}

  static executor_type get_executor() { return get_scheduler().context.get_executor(); }

  // Completes the waiting read, and removes its bytes from `input`. Returns false if there is none.
  bool supply_input(ByteView& input) {
    if (!read_handler_) return false;
    const std::size_t size = asio::buffer_copy(read_buffer_, asio::buffer(input.data(), input.size()));
    input = input.subspan(size);
    std::exchange(read_handler_, nullptr)(size);
    return true;
  }

  void async_read_some(const auto& buffers, auto&& handler) {
    read_buffer_ = beast::buffers_front(buffers);
    using Handler = std::decay_t<decltype(handler)>;
    read_handler_ = [shared = std::make_shared<Handler>(std::forward<decltype(handler)>(handler))](
                        std::size_t size) { (*shared)(beast::error_code{}, size); };
  }
  void async_write_some(const auto& buffers, auto&& handler) {
    asio::post(get_executor(), beast::bind_front_handler(std::forward<decltype(handler)>(handler),
                                                         beast::error_code{}, write_some(buffers)));
  }
  std::size_t write_some(const auto& buffers, beast::error_code& error) {
    error = {};
    return write_some(buffers);
  }
  std::size_t write_some(const auto& buffers) {
    Bytes& bytes = get_scheduler().write_buffer;
    bytes.resize(asio::buffer_size(buffers));
    asio::buffer_copy(asio::buffer(bytes), buffers);
    send_bytes_(bytes);
    return bytes.size();
  }
  // Only a close reads synchronously, and it need not wait for the peer's.
  static std::size_t read_some(const auto& /*buffers*/, beast::error_code& error) {
    error = asio::error::eof;
    return 0;
  }
  static std::size_t read_some(const auto& /*buffers*/) { return 0; }

  friend void teardown(beast::role_type, CallbackStream&, beast::error_code& error) { error = {}; }
  friend void async_teardown(beast::role_type, CallbackStream&, auto&& handler) {
    asio::post(get_executor(),
               beast::bind_front_handler(std::forward<decltype(handler)>(handler), beast::error_code{}));
  }
  friend void beast_close_socket(CallbackStream&) {}

 private:
  std::function<void(ByteView)> send_bytes_;
  asio::mutable_buffer read_buffer_;
  std::function<void(std::size_t)> read_handler_;
};

// The part of "SCHEME://HOST:PORT" or "HOST:PORT" without the scheme and the port.
std::string_view get_host_name(std::string_view text) {
  if (const std::size_t index = text.find("://"); index != std::string_view::npos)
    text.remove_prefix(index + 3);
  return text.ends_with(']') ? text : text.substr(0, text.rfind(':'));
}

}  // namespace

class WebSocket::Implementation {
 public:
  Implementation(const std::vector<std::string>& allowed_origins, Callbacks callbacks)
      : allowed_origins_(allowed_origins),
        handle_data_(std::move(callbacks.handle_data)),
        stream_(std::move(callbacks.send_bytes)) {
    request_->parser.header_limit(kMaxRequestSize);
  }

  void handle_input(ByteView input) {
    if (request_) return read_request(input);
    while (!has_ended_ && !input.empty() && stream_.next_layer().supply_input(input))
      get_scheduler().context.poll();
  }

  void send_data(ByteView data) {
    beast::error_code error;
    if (!request_ && !has_ended_) stream_.write(asio::buffer(data.data(), data.size()), error);
  }

  void close(beast::websocket::close_code code) {
    beast::error_code error;
    if (!std::exchange(has_ended_, true) && !request_) stream_.close(code, error);
  }

  bool has_ended() const { return has_ended_; }

 private:
  struct PendingRequest {
    http::request_parser<http::empty_body> parser;
    Bytes unparsed_bytes;
  };

  void read_request(ByteView input) {
    if (has_ended_) return;
    Bytes& bytes = request_->unparsed_bytes;
    bytes.insert(bytes.end(), input.begin(), input.end());
    beast::error_code error;
    const std::size_t size = request_->parser.put(asio::buffer(bytes), error);
    bytes.erase(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(size));
    if (error == http::error::need_more) return;
    if (error == http::error::header_limit)
      return refuse_request(http::status::request_header_fields_too_large, "the request exceeds 16384 bytes");
    if (error) return refuse_request(http::status::bad_request, "the request is malformed");
    const http::request<http::empty_body>& request = request_->parser.get();
    if (!beast::websocket::is_upgrade(request) ||
        !http::token_list(request[http::field::sec_websocket_protocol]).exists(kSubprotocol))
      return refuse_request(http::status::upgrade_required,
                            "this port serves WebSocket with the subprotocol hst.1");
    if (!is_origin_allowed(request))
      return refuse_request(http::status::forbidden, "the edge's allowed_origins lacks the page's origin");
    accept_request();
  }

  bool is_origin_allowed(const http::request<http::empty_body>& request) const {
    if (request.count(http::field::origin) == 0) return true;
    const std::string origin = absl::AsciiStrToLower(std::string(request[http::field::origin]));
    if (allowed_origins_.empty())
      return get_host_name(origin) ==
             get_host_name(absl::AsciiStrToLower(std::string(request[http::field::host])));
    return std::ranges::any_of(allowed_origins_,
                               [&](const auto& allowed) { return allowed == "*" || allowed == origin; });
  }

  void refuse_request(http::status status, std::string text) {
    http::response<http::string_body> response{status, 11, std::move(text) + '\n'};
    response.keep_alive(false);
    response.prepare_payload();
    beast::error_code error;
    http::write(stream_.next_layer(), response, error);
    has_ended_ = true;
  }

  void accept_request() {
    const std::unique_ptr<PendingRequest> request = std::move(request_);
    stream_.set_option(
        beast::websocket::stream_base::decorator([](beast::websocket::response_type& response) {
          response.set(http::field::server, "hst");
          response.set(http::field::sec_websocket_protocol, kSubprotocol);
        }));
    stream_.binary(true);
    stream_.auto_fragment(false);
    stream_.read_message_max(0);  // No message is assembled.
    beast::error_code error;
    stream_.accept(request->parser.get(), error);
    has_ended_ = error.failed();
    if (has_ended_) return;
    start_read();
    handle_input(request->unparsed_bytes);
  }

  void start_read() {
    auto& buffer = get_scheduler().read_buffer;
    stream_.async_read_some(asio::buffer(buffer), [this, &buffer](beast::error_code error, std::size_t size) {
      has_ended_ |= error.failed();
      if (has_ended_) return;
      if (stream_.got_text()) return close(beast::websocket::close_code::unknown_data);
      if (size > 0) handle_data_(ByteView(buffer).first(size));
      start_read();
    });
  }

  const std::vector<std::string>& allowed_origins_;
  std::function<void(ByteView)> handle_data_;
  beast::websocket::stream<CallbackStream, /*deflateSupported=*/false> stream_;
  std::unique_ptr<PendingRequest> request_ = std::make_unique<PendingRequest>();  // Null after the upgrade.
  bool has_ended_ = false;
};

WebSocket::WebSocket(const std::vector<std::string>& allowed_origins, Callbacks callbacks)
    : implementation_(std::make_unique<Implementation>(allowed_origins, std::move(callbacks))) {}
WebSocket::~WebSocket() = default;

void WebSocket::handle_input(ByteView input) { implementation_->handle_input(input); }
void WebSocket::send_data(ByteView data) { implementation_->send_data(data); }
void WebSocket::close() { implementation_->close(beast::websocket::close_code::normal); }
bool WebSocket::has_ended() const { return implementation_->has_ended(); }

}  // namespace hst::edge
