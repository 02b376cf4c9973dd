#include "loadtest/terminals/workload.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

namespace hst::terminals {
namespace {

// For each source in one loop iteration, so that a generator that is behind still reads replies.
constexpr int kMaxArrivalsPerIteration = 256;

std::vector<std::uint32_t> list_ranks(const std::vector<Terminal*>& terminals) {
  std::vector<std::uint32_t> ranks(terminals.size());
  std::ranges::transform(terminals, ranks.begin(), &Terminal::get_rank);
  return ranks;
}

std::set<TerminalSocket*> list_sockets(const std::vector<Terminal*>& terminals) {
  std::set<TerminalSocket*> sockets;
  for (const Terminal* terminal : terminals) sockets.insert(&terminal->get_socket());
  return sockets;
}

}  // namespace

bool is_selected(std::uint64_t index, double fraction) {
  return std::round(static_cast<double>(index + 1) * fraction) >
         std::round(static_cast<double>(index) * fraction);
}

Workload::Workload(ShardContext& context, scenario::ClassIndex class_index, std::vector<Terminal*> terminals,
                   Duration resume_time)
    : context_(context),
      class_index_(class_index),
      class_(context.scenario.classes[class_index]),
      terminals_(std::move(terminals)),
      arrivals_(context.scenario, class_index, list_ranks(terminals_),
                make_random_engine({context.scenario.seed, context.result.shard_index, class_index})()) {
  while (arrivals_.get_next_time() < resume_time) arrivals_.take_arrival();
  if (class_.connect_at) {
    std::uniform_int_distribution connect_time{class_.connect_at->min.count(),
                                               class_.connect_at->max.count()};
    for (Terminal* terminal : terminals_) {
      context.loop.add_timer(*context.start_time + Duration{connect_time(context.random)},
                             [terminal] { terminal->start_logon(); });
    }
  }
  for (std::size_t index = 0; index < context.scenario.events.size(); ++index) {
    if (context.scenario.events[index].at >= resume_time)
      schedule_event(context.scenario.events[index], index);
  }
}

void Workload::schedule_event(const scenario::Event& event, std::size_t event_index) {
  const TimePoint time = *context_.start_time + event.at;
  const auto schedule_burst = [&](const scenario::Burst& burst) {
    if (burst.class_index == class_index_) bursts_.push_back({event.at, burst});
  };
  const auto schedule_pause = [&](const scenario::PauseReader& pause) {
    if (pause.readers != scenario::NodesOrClass{class_index_}) return;
    context_.loop.add_timer(time, [this] { std::ranges::for_each(terminals_, &Terminal::pause_reader); });
    context_.loop.add_timer(time + pause.duration,
                            [this] { std::ranges::for_each(terminals_, &Terminal::resume_reader); });
  };
  const auto schedule_rebind = [&](const scenario::Rebind& rebind) {
    if (rebind.class_index != class_index_) return;
    const std::set<TerminalSocket*> sockets = list_sockets(select_terminals(rebind.fraction, event_index));
    context_.loop.add_timer(time, [sockets] { std::ranges::for_each(sockets, &TerminalSocket::rebind); });
  };
  const auto schedule_suspension = [&](const scenario::PauseTerminals& pause) {
    if (pause.class_index != class_index_) return;
    const std::set<TerminalSocket*> sockets = list_sockets(select_terminals(pause.fraction, event_index));
    context_.loop.add_timer(time,
                            [sockets] { std::ranges::for_each(sockets, &TerminalSocket::begin_suspension); });
    context_.loop.add_timer(time + pause.duration,
                            [sockets] { std::ranges::for_each(sockets, &TerminalSocket::end_suspension); });
  };
  const auto schedule_disconnect = [&](const scenario::Disconnect& disconnect) {
    if (disconnect.class_index != class_index_) return;
    context_.loop.add_timer(time, [this, disconnect, event_index] {
      for (Terminal* terminal : select_terminals(disconnect.fraction, event_index)) {
        terminal->disconnect(disconnect.is_graceful);
      }
    });
  };
  std::visit(Overloaded{schedule_burst, schedule_pause, schedule_rebind, schedule_suspension,
                        schedule_disconnect, [](const auto&) {}},
             event.action);
}

// Every shard computes the same permutation, so together they select exactly `fraction` of the class.
std::vector<Terminal*> Workload::select_terminals(double fraction, std::size_t event_index) const {
  std::vector<std::uint32_t> permutation(class_.count);
  std::iota(permutation.begin(), permutation.end(), 0);
  std::ranges::shuffle(permutation, make_random_engine({context_.scenario.seed, event_index}));
  std::vector<Terminal*> selected;
  for (Terminal* terminal : terminals_) {
    if (is_selected(permutation[terminal->get_rank()], fraction)) selected.push_back(terminal);
  }
  return selected;
}

void Workload::submit_due_orders() {
  const Duration now = context_.get_scenario_time(read_clock());
  for (int count = 0; count < kMaxArrivalsPerIteration && arrivals_.get_next_time() <= now; ++count) {
    const Duration time = arrivals_.get_next_time();
    submit_orders(*terminals_[arrivals_.take_arrival()], class_.batch_size, 1, time);
  }
  for (BurstProgress& progress : bursts_) {
    for (int count = 0; count < kMaxArrivalsPerIteration && get_next_time(progress) <= now; ++count) {
      const bool is_first_order = progress.submitted_count < terminals_.size();
      submit_orders(*terminals_[progress.submitted_count % terminals_.size()], 1,
                    is_first_order ? progress.burst.reply_count : 1, get_next_time(progress));
      ++progress.submitted_count;
    }
  }
}

void Workload::submit_orders(Terminal& terminal, std::uint32_t order_count, std::uint32_t reply_count,
                             Duration time) {
  const TimePoint scheduled_time = *context_.start_time + time;
  context_.result.generator_lag.record(read_clock() - scheduled_time, order_count);
  terminal.submit_orders(order_count, reply_count, scheduled_time);
}

TimePoint Workload::get_next_time() const {
  Duration time = arrivals_.get_next_time();
  for (const BurstProgress& progress : bursts_) time = std::min(time, get_next_time(progress));
  return time == Duration::max() ? kNever : *context_.start_time + time;
}

// A burst's orders are evenly spaced, and go to the terminals in turn.
Duration Workload::get_next_time(const BurstProgress& progress) const {
  const std::uint64_t total_count = progress.burst.order_count * terminals_.size();
  if (progress.submitted_count == total_count) return Duration::max();
  const double fraction = static_cast<double>(progress.submitted_count) / static_cast<double>(total_count);
  return progress.begin_time + std::chrono::duration_cast<Duration>(progress.burst.duration * fraction);
}

}  // namespace hst::terminals
