// The node of bench/message_capacity.py. The first gateways have one book each. The others have traders
// without terminals, which send orders to random books, and get a fill for each.
#include <sys/resource.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "hst/runtime.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kOrderSize = 64;
constexpr Duration kLatencyResolution = 100us;

struct Results {
  TimePoint begin_time;  // Of the orders that are measured.
  TimePoint end_time;
  std::uint64_t sent_count = 0;
  std::uint64_t refused_count = 0;
  std::uint64_t error_count = 0;
  std::map<std::int64_t, std::uint64_t> latency_counts;  // In units of kLatencyResolution.
};

class Book final : public IncrementalAccount {
 public:
  explicit Book(Results& results) : results_(results) {}

  Bytes save_state() const override { return encode_state(order_count); }
  void apply_change(ByteView, std::uint32_t) override { ++order_count; }
  void handle_message(std::string_view sender, ByteView order) override {
    ++order_count;
    record_change(order);
    if (send_message(sender, order) != Status::kOk) ++results_.error_count;
  }

  std::uint64_t order_count = 0;

 private:
  Results& results_;
};

class Trader final : public Account {
 public:
  explicit Trader(Results& results) : results_(results) {}

  Bytes save_state() const override { return encode_state(open_order_count); }
  void handle_message(std::string_view, ByteView fill) override {
    if (open_order_count-- == 0) ++results_.error_count;
    const TimePoint due_time{StateReader(fill).read_field<Duration>()};
    if (due_time >= results_.begin_time)
      ++results_.latency_counts[(read_clock() - due_time) / kLatencyResolution];
  }
  void handle_returned_message(std::string_view, ByteView, ReturnReason) override { ++results_.error_count; }

  std::uint64_t open_order_count = 0;

 private:
  Results& results_;
};

class MessageLoad final : public Application {
 public:
  explicit MessageLoad(Runtime& runtime) : runtime_(runtime) {
    const TomlValue& settings = runtime.get_settings();
    const Directory directory{{.members = runtime.get_cluster().nodes}};
    std::set<std::string> book_nodes;
    for (std::uint64_t index = 0; index < settings.get("book_count").as_integer(); ++index)
      book_nodes.insert("gateway-" + std::to_string(index));
    for (std::uint64_t index = 0, count = book_nodes.size(); books_.size() < count; ++index) {
      const std::string name = "book-" + std::to_string(index);
      const std::string& node_name = directory.find_gateway(name)->name;
      if (std::ranges::any_of(
              books_, [&](const auto& book) { return directory.find_gateway(book)->name == node_name; }))
        continue;
      if (book_nodes.contains(node_name)) books_.push_back(name);
    }
    const std::uint64_t trader_count = settings.get("trader_count").as_integer();
    for (std::uint64_t index = 0, count = 0; count < trader_count; ++index) {
      const std::string name = "trader-" + std::to_string(index);
      const std::string& node_name = directory.find_gateway(name)->name;
      if (!book_nodes.contains(node_name)) ++count;
      if (!book_nodes.contains(node_name) && node_name == runtime.get_node().name) traders_.push_back(name);
    }
    order_rate_ = settings.get("order_rate").as_number() * static_cast<double>(traders_.size()) /
                  static_cast<double>(trader_count);
    // The times are those of CLOCK_MONOTONIC, which all nodes of one machine share.
    due_time_ = TimePoint{Duration{settings.get("start_time_ns").as_integer()}};
    results_.begin_time = due_time_ + settings.get("warmup").as_duration();
    results_.end_time = results_.begin_time + settings.get("duration").as_duration();
  }

  ApplicationProtocol get_protocol() const override { return {.name = "message-load", .has_accounts = true}; }
  std::unique_ptr<Session> create_session(const Logon&) override { return nullptr; }
  std::unique_ptr<Session> restore_session(const SavedSession&) override { return nullptr; }
  std::unique_ptr<Account> create_account(const std::string& name) override {
    return restore_account({name, 1, encode_state(std::uint64_t{0})});
  }
  std::unique_ptr<Account> restore_account(const SavedAccount& saved) override {
    if (saved.account.starts_with("book-")) {
      auto book = std::make_unique<Book>(results_);
      decode_state(saved.state, book->order_count);
      return book;
    }
    auto trader = std::make_unique<Trader>(results_);
    decode_state(saved.state, trader->open_order_count);
    return trader;
  }
  std::vector<std::string> list_permanent_accounts() const override { return books_; }

  void handle_start() override {
    EventLoop& loop = runtime_.get_loop();
    create_traders();
    if (order_rate_ > 0) loop.add_timer(due_time_, [this] { send_due_orders(); });
    loop.add_timer(results_.begin_time, [this] { first_usage_ = measure_usage(); });
    loop.add_timer(results_.end_time, [this] { last_usage_ = measure_usage(); });
  }

  void handle_stop() override {
    const nlohmann::json result{
        {"sent_count", results_.sent_count},   {"refused_count", results_.refused_count},
        {"error_count", results_.error_count}, {"latency_counts", results_.latency_counts},
        {"first_usage", first_usage_},         {"last_usage", last_usage_}};
    std::ofstream(runtime_.get_cluster().path.parent_path() / (runtime_.get_node().name + ".json")) << result;
  }

 private:
  nlohmann::json measure_usage() const {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    const auto to_seconds = [](timeval time) {
      return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
    };
    const EndpointStatistics statistics = get_server().get_endpoint().get_statistics();
    return {{"user_s", to_seconds(usage.ru_utime)},
            {"system_s", to_seconds(usage.ru_stime)},
            {"datagrams_received", statistics.datagrams_received},
            {"datagrams_sent", statistics.datagrams_sent}};
  }

  // Only one is created until the registry exists, and then at most kWindowSize at a time.
  void create_traders() {
    constexpr std::size_t kWindowSize = 64;
    while (created_count_ < requested_count_ && get_server().find_account(traders_[created_count_]))
      ++created_count_;
    const std::size_t end_index = created_count_ + std::min(created_count_ + 1, kWindowSize);
    for (; requested_count_ < std::min(end_index, traders_.size()); ++requested_count_)
      get_server().create_account(traders_[requested_count_]);
    if (created_count_ < traders_.size())
      runtime_.get_loop().add_timer(read_clock() + (created_count_ == 0 ? 200ms : 10ms),
                                    [this] { create_traders(); });
  }

  // A Poisson process. A late order's latency counts from its due time. Low indexes are the busier traders.
  void send_due_orders() {
    for (const TimePoint now = std::min(read_clock(), results_.end_time); due_time_ < now;) {
      const double fraction = std::uniform_real_distribution<>{}(random_);
      const auto index = static_cast<std::size_t>(fraction * fraction * static_cast<double>(traders_.size()));
      auto* trader = static_cast<Trader*>(get_server().find_account(traders_[index]));
      Bytes order = encode_state(due_time_.time_since_epoch());
      order.resize(kOrderSize);
      const bool is_sent =
          trader && trader->send_message(books_[random_() % books_.size()], order) == Status::kOk;
      if (is_sent) ++trader->open_order_count;
      if (due_time_ >= results_.begin_time) ++(is_sent ? results_.sent_count : results_.refused_count);
      due_time_ += std::chrono::duration_cast<Duration>(
          std::chrono::duration<double>{std::exponential_distribution<>{order_rate_}(random_)});
    }
    // With this minimum, a busy gateway wakes as often as one that batches its terminals' orders.
    if (due_time_ < results_.end_time)
      runtime_.get_loop().add_timer(std::max(due_time_, read_clock() + 200us), [this] { send_due_orders(); });
  }

  Runtime& runtime_;
  std::vector<std::string> books_;
  std::vector<std::string> traders_;  // Those of this node.
  std::size_t requested_count_ = 0;
  std::size_t created_count_ = 0;
  double order_rate_ = 0;
  TimePoint due_time_;
  std::mt19937_64 random_{std::random_device{}()};
  Results results_;
  nlohmann::json first_usage_;
  nlohmann::json last_usage_;
};

}  // namespace
}  // namespace hst::bench

int main(int argument_count, char** arguments) {
  return hst::run_server<hst::bench::MessageLoad>(argument_count, arguments);
}
