#include "bench/harness/load_generator.h"

#include <future>

#include "support/units.h"

namespace hst::bench {

constexpr std::size_t kMaxPendingLogonCount = 256;

// Runs the terminals whose index is `first_index` modulo `stride`.
class LoadGenerator::Worker {
 public:
  Worker(const ClusterConfig& cluster, const TerminalConfig& config, std::size_t first_index,
         std::size_t stride, std::uint64_t seed)
      : first_index_(first_index),
        stride_(stride),
        transport_(create_transport(config.implementation, {.loop = loop_,
                                                            .cluster = cluster,
                                                            .failover_timeout = config.failover_timeout,
                                                            .connect_timeout = config.connect_timeout})),
        context_{.config = config,
                 .transport = transport_.get(),
                 .random = std::mt19937_64{seed * stride + first_index}} {
    loop_.set_batch_callback([this] {
      add_terminals();
      transport_->flush_output();
    });
    completion_ = std::async(std::launch::async, [this] { loop_.run(); });
  }

  ~Worker() {
    loop_.post([this] { loop_.stop(); });
    completion_.wait();
  }

  void start_logons(std::uint32_t terminal_count) {
    loop_.post([this, terminal_count] { terminal_count_ = terminal_count; });
  }

  void start_load(const Load& load, TimePoint start_time) {
    is_generating_ = true;
    loop_.post([this, load, start_time] { schedule_load(load, start_time); });
  }

  void set_rate_factor(double factor) {
    loop_.post([this, factor, time = read_clock()] {
      submit_orders_before(time);
      rate_factor_ = factor;
      next_order_time_ = factor > 0 ? time + draw_interval() : kNever;
      loop_.cancel_timer(order_timer_);
      submit_due_orders();
    });
  }

  void start_polling() {
    loop_.post([this] { prevent_sleep(); });
  }

  LoadResult take_result() {
    std::promise<LoadResult> promise;
    std::future<LoadResult> result = promise.get_future();
    loop_.post([&] {
      for (Terminal& terminal : terminals_) terminal.expire_orders();
      promise.set_value(std::exchange(context_.result, {}));
    });
    while (result.wait_for(std::chrono::milliseconds{10}) != std::future_status::ready) rethrow_failure();
    return result.get();
  }

  void add_counters(GeneratorCounters& counters) const {
    rethrow_failure();
    counters.is_generating |= is_generating_;
    counters.logon_count += context_.logon_count;
    counters.handoff_count += context_.handoff_count;
    counters.outstanding_count += context_.outstanding_count;
  }

 private:
  void rethrow_failure() const {
    if (completion_.wait_for(Duration::zero()) == std::future_status::ready) completion_.get();
  }

  void prevent_sleep() {
    loop_.add_timer(loop_.get_time(), [this] { prevent_sleep(); });
  }

  void add_terminals() {
    while (terminals_.size() - context_.logon_count <= kMaxPendingLogonCount / stride_) {
      const std::size_t index = first_index_ + terminals_.size() * stride_;
      if (index >= terminal_count_) return;
      terminals_.emplace_back(context_, index);
    }
  }

  void schedule_load(const Load& load, TimePoint start_time) {
    context_.load = load;
    context_.load_end_time = start_time + load.duration;
    std::vector<double> rates;
    for (std::size_t index = first_index_; index < load.order_rates.size(); index += stride_) {
      rates.push_back(load.order_rates[index]);
    }
    total_rate_ = std::accumulate(rates.begin(), rates.end(), 0.0);
    if (total_rate_ > 0) terminal_distribution_ = {rates.begin(), rates.end()};
    total_rate_ += load.logon_rate / static_cast<double>(stride_);
    rate_factor_ = 1;
    next_order_time_ = total_rate_ > 0 ? start_time + draw_interval() : kNever;
    loop_.add_timer(start_time, [this, start_time] {
      for (std::uint32_t count = 0; count < context_.load.closed_loop_depth; ++count) {
        for (Terminal& terminal : terminals_) terminal.submit_order(start_time);
      }
      submit_due_orders();
    });
  }

  Duration draw_interval() {
    return from_seconds(std::exponential_distribution{rate_factor_ * total_rate_}(context_.random));
  }

  void submit_orders_before(TimePoint limit) {
    for (; next_order_time_ < limit; next_order_time_ += draw_interval()) {
      context_.result.generator_lag.record(read_clock() - next_order_time_);
      if (context_.load.logon_rate > 0) {
        terminals_.emplace_back(context_, first_index_ + terminals_.size() * stride_, next_order_time_);
      } else {
        terminals_[terminal_distribution_(context_.random)].submit_order(next_order_time_);
      }
    }
  }

  void submit_due_orders() {
    submit_orders_before(std::min(read_clock(), context_.load_end_time));
    if (next_order_time_ < context_.load_end_time) {
      order_timer_ = loop_.add_timer(next_order_time_, [this] { submit_due_orders(); });
    } else {
      is_generating_ = false;
    }
  }

  std::size_t first_index_;
  std::size_t stride_;
  EventLoop loop_;
  std::unique_ptr<Transport> transport_;
  TerminalContext context_;
  std::deque<Terminal> terminals_;
  std::uint32_t terminal_count_ = 0;  // Of all workers.
  double total_rate_ = 0;
  double rate_factor_ = 1;
  TimerId order_timer_;
  std::discrete_distribution<std::size_t> terminal_distribution_;
  TimePoint next_order_time_;
  std::atomic<bool> is_generating_ = false;
  std::shared_future<void> completion_;
};

LoadGenerator::LoadGenerator(const ClusterConfig& cluster, const TerminalConfig& config,
                             std::size_t thread_count, std::uint64_t seed) {
  for (std::size_t index = 0; index < thread_count; ++index) {
    workers_.push_back(std::make_unique<Worker>(cluster, config, index, thread_count, seed));
  }
}

LoadGenerator::~LoadGenerator() = default;

void LoadGenerator::start_logons(std::uint32_t terminal_count) {
  for (const auto& worker : workers_) worker->start_logons(terminal_count);
}

void LoadGenerator::start_load(const Load& load, TimePoint start_time) {
  for (const auto& worker : workers_) worker->start_load(load, start_time);
}

void LoadGenerator::set_rate_factor(double factor) {
  for (const auto& worker : workers_) worker->set_rate_factor(factor);
}

void LoadGenerator::start_polling() {
  for (const auto& worker : workers_) worker->start_polling();
}

LoadResult LoadGenerator::take_result() {
  LoadResult total;
  for (const auto& worker : workers_) {
    LoadResult result = worker->take_result();
    total.latency.merge(result.latency);
    total.generator_lag.merge(result.generator_lag);
    total.reply_bytes += result.reply_bytes;
    total.payload_bytes += result.payload_bytes;
    total.traces.merge(result.traces);
    total.timeline.insert(total.timeline.end(), result.timeline.begin(), result.timeline.end());
  }
  return total;
}

GeneratorCounters LoadGenerator::get_counters() const {
  GeneratorCounters counters;
  for (const auto& worker : workers_) worker->add_counters(counters);
  return counters;
}

}  // namespace hst::bench
