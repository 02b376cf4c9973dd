// An outside matching engine for one instrument. It is a terminal of the book's account. It builds its state
// from that account's feed, so it has no disk, and a standby has the same state.
#include <fmt/core.h>
#include <hst/client_driver.h>
#include <hst/cluster_credentials.h>
#include <hst/feed.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <iostream>

#include "order_book.h"

namespace exchange {

// A standby logs on once the book has lacked a report for this long. That is safe even if the other engine
// is still running, because the logon ends its session.
constexpr hst::Duration kTakeoverTimeout = std::chrono::seconds{3};

class Engine {
 public:
  Engine(hst::EventLoop& loop, const hst::ClusterConfig& cluster, const std::string& book,
         hst::LogonOptions options, bool is_standby)
      : options_(std::move(options)),
        is_standby_(is_standby),
        endpoint_({.credentials = hst::load_terminal_credentials(cluster)}, hst::read_clock()),
        driver_(loop, client_),
        feed_(loop, cluster.path, {.account = book}, std::bind_front(&Engine::handle_record, this),
              [this] { serve_book(); }) {}

  // Call it periodically.
  void check_takeover() {
    const hst::TimePoint now = hst::read_clock();
    if (!feed_.is_caught_up() || connector_ || (is_standby_ && report_count_ <= confirmed_count_))
      progress_time_ = now;
    if (connector_ || !feed_.is_caught_up() || (is_standby_ && now - progress_time_ < kTakeoverTimeout))
      return;
    if (feed_.get_status().has_skipped_records)
      throw std::runtime_error("retention has removed orders of the book");
    next_report_index_.reset();
    connector_.emplace(client_, options_, now, [this](const hst::ConnectorEvent& event) {
      if (std::holds_alternative<hst::Closed>(event)) return connector_.reset();
      serve_book();
    });
  }

 private:
  // The book's messages are the orders, and its sessions' records are the reports that it has sent.
  void handle_record(const hst::FeedRecord& record) {
    if (!record.message) {
      confirmed_count_ += std::ranges::count(record.data, '\n');
      progress_time_ = hst::read_clock();
    } else if (!record.message->return_reason) {
      apply_order(++feed_order_count_, record.message->sender, hst::to_text(record.data));
    }
    while (!reports_.empty() && report_count_ - reports_.size() < confirmed_count_) reports_.pop_front();
  }

  // Each order arrives from the feed, and usually earlier from the connection.
  void apply_order(std::uint64_t number, std::string_view trader, std::string_view order) {
    if (number <= order_count_) return;
    ++order_count_;
    for (const Report& report : book_.apply_order(trader, parse_order(order).value())) {
      reports_.push_back(report.account + '\t' + report.line);
      ++report_count_;
    }
  }

  void serve_book() {
    if (!connector_) return;
    for (std::string_view line; !(line = get_first_line(connector_->peek())).empty();) {
      const std::size_t size = line.size();
      const std::uint64_t number = std::stoull(std::string{take_field(line, '\t')});
      if (!next_report_index_) {
        next_report_index_ = number;
        std::cout << "active" << std::endl;
      } else if (number > order_count_ + 1) {
        break;  // The feed has the orders from before the logon.
      } else {
        const std::string_view trader = take_field(line, '\t');
        apply_order(number, trader, line);
      }
      connector_->consume(size);
    }
    // If a report that it has not sent is confirmed, another engine has replaced this one.
    while (next_report_index_ && *next_report_index_ >= confirmed_count_ &&
           *next_report_index_ < report_count_) {
      const std::string& report = reports_.at(reports_.size() - (report_count_ - *next_report_index_));
      if (connector_->get_send_capacity() < report.size()) break;
      std::ignore = connector_->write(hst::to_bytes(report));
      ++*next_report_index_;
    }
  }

  const hst::LogonOptions options_;
  const bool is_standby_;
  OrderBook book_;
  std::uint64_t order_count_ = 0;
  std::uint64_t feed_order_count_ = 0;
  std::uint64_t report_count_ = 0;
  std::uint64_t confirmed_count_ = 0;  // Of the reports in the feed.
  std::deque<std::string> reports_;    // The last ones, which the feed lacks.
  std::optional<std::uint64_t> next_report_index_;
  hst::TimePoint progress_time_ = hst::read_clock();
  hst::Endpoint endpoint_;
  hst::Client client_{endpoint_};
  hst::ClientDriver driver_;
  std::optional<hst::Connector> connector_;
  hst::Feed feed_;
};

}  // namespace exchange

int main(int argument_count, char** arguments) try {
  const std::string_view role = argument_count == 5 ? arguments[4] : "";
  if (role != "primary" && role != "standby") {
    std::cerr << "usage: exchange_engine CLUSTER_FILE TOKEN_FILE SYMBOL primary|standby\n";
    return 2;
  }
  const hst::ClusterConfig cluster = hst::load_cluster_file(arguments[1]);
  hst::LogonOptions options{.failover_timeout = std::chrono::milliseconds{500}};
  if (!(std::ifstream{arguments[2]} >> options.token))
    throw std::runtime_error(fmt::format("cannot read a token from {}", arguments[2]));
  for (const hst::ClusterNode& node : cluster.nodes) {
    if (node.role == hst::NodeRole::kAdmission) options.servers.push_back({.address = node.public_address});
  }
  hst::EventLoop loop;
  exchange::Engine engine(loop, cluster, exchange::kBookPrefix + arguments[3], options, role == "standby");
  std::cout << "ready" << std::endl;
  while (true) {
    const hst::TimePoint check_time = hst::read_clock() + std::chrono::milliseconds{100};
    while (hst::read_clock() < check_time) loop.run_once(check_time);
    engine.check_takeover();
  }
} catch (const std::exception& error) {
  std::cerr << "exchange_engine: " << error.what() << '\n';
  return 1;
}
