// The matching engine. It takes orders and disconnects from the cluster's feed, and serves the fills to the
// gateways.
#include <fmt/core.h>
#include <hst/feed.h>
#include <hst/toml_value.h>

#include <algorithm>
#include <iostream>
#include <unordered_map>
#include <utility>

#include "fill_socket.h"
#include "journal.h"
#include "order_book.h"

namespace exchange {

// Keeps each account's fills, and answers the latest request for them.
class FillPublisher {
 public:
  FillPublisher(hst::EventLoop& loop, const hst::SocketAddress& address)
      : socket_(loop, address, FillSocket::kEngine, std::bind_front(&FillPublisher::handle_request, this)) {}

  void publish_fill(const Execution& execution) {
    FillStream& stream = streams_[execution.account];
    stream.fills.push_back(execution.fill);
    answer_request(stream);
  }

 private:
  struct FillStream {
    std::vector<Fill> fills;
    std::optional<FillMessage> request;
    hst::SocketAddress gateway_address;
  };

  void handle_request(const hst::SocketAddress& source, const FillMessage& request) {
    FillStream& stream = streams_[request.account];
    stream.request = request;
    stream.gateway_address = source;
    answer_request(stream);
  }

  void answer_request(FillStream& stream) {
    if (!stream.request || stream.request->first_index >= stream.fills.size()) return;
    FillMessage reply = *std::exchange(stream.request, std::nullopt);
    const auto fills = std::span(stream.fills).subspan(reply.first_index);
    reply.fills.assign(fills.begin(), fills.begin() + std::min(fills.size(), FillMessage::kMaxFillCount));
    socket_.send_message(stream.gateway_address, reply);
  }

  std::unordered_map<std::string, FillStream> streams_;
  FillSocket socket_;
};

hst::SocketAddress load_engine_address(const std::filesystem::path& cluster_file) {
  const hst::TomlValue settings = hst::TomlValue::load_file(cluster_file).get("application");
  return settings.get("engine_address").parse_with(hst::resolve_address);
}

class Engine {
 public:
  Engine(hst::EventLoop& loop, const std::filesystem::path& cluster_file,
         const std::filesystem::path& journal_file)
      : publisher_(loop, load_engine_address(cluster_file)),
        journal_(journal_file, std::bind_front(&Engine::apply_input, this)),
        feed_(loop, cluster_file,
              {.cursor = journal_.get_recovered_cursor(),
               .event_callback = std::bind_front(&Engine::handle_event, this),
               .name = "engine"},
              std::bind_front(&Engine::handle_record, this), std::bind_front(&Engine::commit_batch, this)) {}

  // The feed waits instead of skipping records, so the operator must learn what it waits for.
  void report_persistent_blockers() {
    const std::vector<std::string> previous_blockers = std::exchange(blockers_, feed_.get_status().blockers);
    for (const std::string& blocker : blockers_) {
      if (std::ranges::count(previous_blockers, blocker) > 0)
        fmt::print(stderr, "the feed is blocked: {}\n", blocker);
    }
  }

  // Otherwise retention could remove entries without orders that a restarted engine would wait for.
  void save_idle_cursor() {
    if (batch_.empty() && std::exchange(has_unsaved_cursor_, false))
      journal_.commit_inputs({}, feed_.get_cursor());
  }

 private:
  void handle_record(const hst::FeedRecord& record) {
    for (std::string_view lines = hst::to_text(record.data); !lines.empty();) {
      const std::optional<Order> order = parse_order(take_field(lines, '\n'));
      if (!order) throw std::runtime_error("the feed has a record that exchange_gateway did not write");
      batch_.emplace_back(AcceptedOrder{std::string{record.account}, record.connection, *order});
    }
  }

  // The end follows the session's last order, also if its gateway has died. A logoff leaves the orders open.
  void handle_event(const hst::SessionEvent& event) {
    const bool is_logoff =
        event.cause == hst::CloseCause::kCompleted || (event.cause == hst::CloseCause::kClosedByPeer &&
                                                       event.reason_code == hst::ReasonCode::kShuttingDown);
    if (event.kind == hst::SessionEvent::Kind::kEnd && !is_logoff)
      batch_.emplace_back(Disconnect{std::string{event.account}, event.connection});
  }

  // No fill leaves before its order's position in the sequence is durable, so a restart repeats the same
  // trades.
  void commit_batch() {
    has_unsaved_cursor_ = batch_.empty();
    if (batch_.empty()) return;
    journal_.commit_inputs(batch_, feed_.get_cursor());
    for (const EngineInput& input : std::exchange(batch_, {})) apply_input(input);
  }

  void apply_input(const EngineInput& input) {
    const auto* order = std::get_if<AcceptedOrder>(&input);
    for (const Execution& execution :
         order ? book_.match_order(*order) : book_.cancel_orders(std::get<Disconnect>(input).connection))
      publisher_.publish_fill(execution);
  }

  OrderBook book_;
  FillPublisher publisher_;
  Journal journal_;
  std::vector<EngineInput> batch_;
  bool has_unsaved_cursor_ = false;
  std::vector<std::string> blockers_;
  hst::Feed feed_;
};

}  // namespace exchange

int main(int argument_count, char** arguments) try {
  if (argument_count != 3) {
    std::cerr << "usage: exchange_engine CLUSTER_FILE JOURNAL_FILE\n";
    return 2;
  }
  hst::EventLoop loop;
  exchange::Engine engine(loop, arguments[1], arguments[2]);
  std::cout << "ready" << std::endl;
  while (true) {
    const hst::TimePoint report_time = hst::read_clock() + std::chrono::seconds{1};
    while (hst::read_clock() < report_time) loop.run_once(report_time);
    engine.save_idle_cursor();
    engine.report_persistent_blockers();
  }
} catch (const std::exception& error) {
  std::cerr << "exchange_engine: " << error.what() << '\n';
  return 1;
}
