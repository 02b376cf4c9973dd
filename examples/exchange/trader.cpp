// A trader that repeatedly buys a block of units and sells them one at a time. It prints each line that it
// sends or receives. After SIGINT or SIGTERM it sells the rest of its block, and exits when every order is
// filled.
#include <fmt/core.h>
#include <hst/client_driver.h>
#include <hst/credential_files.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <iostream>
#include <sstream>

namespace {

constexpr hst::Duration kOrderInterval = std::chrono::milliseconds{10};
constexpr hst::Duration kFailoverTimeout = std::chrono::milliseconds{500};
constexpr unsigned kBlockQuantity = 10;
// The exchange rejects an account's orders beyond 1,000 open ones, as after 10 s without a book.
constexpr unsigned kMaxOpenQuantity = 1000;
constexpr unsigned kPrice = 100;
// timeout(1) delivers one request twice: to its child and to its process group.
constexpr hst::Duration kMaxDuplicateSignalDelay = std::chrono::milliseconds{250};

std::atomic<hst::TimePoint> stop_request_time{hst::kNever};

// A later signal ends the process at once.
void request_stop(int signal_number) {
  const hst::TimePoint now = hst::read_clock();
  if (stop_request_time.load() == hst::kNever) stop_request_time = now;
  if (now - stop_request_time.load() < kMaxDuplicateSignalDelay) return;
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

class Trader {
 public:
  Trader(hst::EventLoop& loop, hst::Client& client, const hst::LogonOptions& options, std::string symbol)
      : loop_(loop),
        symbol_(std::move(symbol)),
        connector_(client, options, hst::read_clock(), std::bind_front(&Trader::handle_event, this)) {}

  std::optional<int> get_exit_status() const { return exit_status_; }

 private:
  void handle_event(const hst::ConnectorEvent& event) {
    std::visit(hst::Overloaded{[&](const hst::Connected&) { send_next_order(); },
                               [&](const hst::Readable&) { print_replies(); },
                               [&](const hst::Closed& closed) { handle_close(closed); },
                               [&](const hst::FinalOffsetResolved&) {
                                 if (connector_.resume() != hst::Status::kOk) exit_status_ = 1;
                               },
                               [](const hst::Resumed& resumed) {
                                 fmt::print(stderr, "resumed at final_offset={}\n",
                                            resumed.final_offset.get_value());
                               },
                               [](const auto&) {}},  // A handoff requires nothing of the trader.
               event);
  }

  void handle_close(const hst::Closed& closed) {
    print_replies();
    if (closed.cause == hst::CloseCause::kCompleted) {
      exit_status_ = 0;
    } else {
      fmt::print(stderr, "{}: {}\n", hst::to_string(closed.cause), closed.reason);
    }
  }

  void send_next_order() {
    const bool is_block_sold = order_count_ % (1 + kBlockQuantity) == 0;
    if (is_block_sold && stop_request_time.load() != hst::kNever) {
      connector_.finish();
      return;
    }
    const unsigned quantity = is_block_sold ? kBlockQuantity : 1;
    const std::string order = fmt::format("{} {} {} {} {}\n", is_block_sold ? "buy" : "sell",
                                          order_count_ + 1, quantity, kPrice, symbol_);
    // The send capacity is zero during a failover.
    if (open_quantity_ < kMaxOpenQuantity && connector_.get_send_capacity() >= order.size()) {
      std::ignore = connector_.write(hst::to_bytes(order));
      std::cout << order << std::flush;
      ++order_count_;
      open_quantity_ += quantity;
    }
    loop_.add_timer(loop_.get_time() + kOrderInterval, [this] { send_next_order(); });
  }

  void print_replies() {
    const std::string_view input = hst::to_text(connector_.peek());
    const std::string_view lines = input.substr(0, input.rfind('\n') + 1);
    std::cout << lines << std::flush;
    std::istringstream words{std::string{lines}};
    for (std::string word; words >> word;) {
      unsigned quantity = 0;
      if (word == "fill" && words >> word >> quantity) open_quantity_ -= std::min(quantity, open_quantity_);
    }
    connector_.consume(lines.size());
  }

  hst::EventLoop& loop_;
  std::string symbol_;
  hst::Connector connector_;
  std::uint64_t order_count_ = 0;
  unsigned open_quantity_ = 0;
  std::optional<int> exit_status_;
};

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count < 5) {
    std::cerr << "usage: exchange_trader AUTHORITY_FILE TOKEN_FILE SYMBOL ADMISSION_ADDRESS...\n";
    return 2;
  }
  hst::LogonOptions options{.failover_timeout = kFailoverTimeout};
  if (!(std::ifstream{arguments[2]} >> options.token))
    throw std::runtime_error(fmt::format("cannot read a token from {}", arguments[2]));
  for (int index = 4; index < argument_count; ++index)
    options.servers.push_back({.address = hst::resolve_address(arguments[index])});
  std::signal(SIGINT, request_stop);
  std::signal(SIGTERM, request_stop);

  hst::EventLoop loop;
  hst::Endpoint endpoint({.credentials = hst::load_tls_credentials({.authority_file = arguments[1]})},
                         hst::read_clock());
  hst::Client client(endpoint);
  hst::ClientDriver driver(loop, client);
  Trader trader(loop, client, options, arguments[3]);
  while (!trader.get_exit_status() || !endpoint.is_quiescent()) loop.run_once(hst::kNever);
  return *trader.get_exit_status();
} catch (const std::exception& error) {
  std::cerr << "exchange_trader: " << error.what() << '\n';
  return 1;
}
