#include "sim/load/trader_program.h"

#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

constexpr MessageHeader kProbeOrder{.size = 160, .reply_size = 145};

}  // namespace

Trader::Trader(Process& process, Client& client, const LoadConfig& config, LoadHistory& history,
               TerminalRecord& record, std::vector<ServerAddress> servers)
    : process_(process),
      config_(config),
      history_(history),
      record_(record),
      random_(record.seed),
      connector_(client,
                 {.servers = std::move(servers),
                  .first_server_index = record.index,
                  .token = fmt::format("{}-{:x}", record.index, record.seed),
                  .failover_timeout =
                      config.failover_timeout > 0s ? std::optional{config.failover_timeout} : std::nullopt},
                 process.get_local_time(), std::bind_front(&Trader::handle_event, this)) {}

void Trader::handle_event(const ConnectorEvent& event) {
  std::visit(
      Overloaded{[&](const Readable&) { read_replies(); }, [&](const Writable&) { write_output(); },
                 [&](const Connected&) {
                   record_.is_connected = true;
                   record_.logon_duration = scheduler_.get_time() - start_time_;
                   ++history_.connected_count;
                 },
                 [&](const HandoffPreparing&) { handle_preparation(); },
                 [&](const HandoffFinished& finished) {
                   if (record_.handoffs.empty()) return;
                   record_.handoffs.back().end_time = scheduler_.get_time();
                   is_retry_expected_ = finished.outcome != HandoffOutcome::kCommitted;
                   history_.aborted_count += is_retry_expected_;
                 },
                 [&](const Closed&) { read_replies(); },
                 [&](const Resumed&) {
                   record_.failover.resume_time =
                       std::min(record_.failover.resume_time, scheduler_.get_time());
                 },
                 [&](const FinalOffsetResolved&) {
                   TimePoint& time = record_.failover.final_offset_time;
                   time = std::min(time, scheduler_.get_time());
                   ++(connector_.resume() == Status::kOk ? history_.failover_count : history_.failure_count);
                 },
                 [](const auto&) {}},
      event);
}

void Trader::handle_preparation() {
  if (!record_.is_connected) return;
  // As in `hst terminals`, a probe order gives an idle connection a sample of the handoff's delay.
  append_order(kProbeOrder);
  write_output();
  const TimePoint begin_time = scheduler_.get_time() - record_.rtt;
  if (is_retry_expected_ && record_.handoffs.back().end_time + HandoffWindow::kTail >= begin_time) {
    record_.handoffs.back().end_time = kNever;
  } else {
    record_.handoffs.push_back({begin_time});
  }
}

void Trader::schedule_orders() {
  const Duration interval =
      random_.draw_interval(record_.order_rate / static_cast<double>(config_.batch_size));
  process_.schedule_task(scheduler_.get_time() + interval, [this] { submit_orders(); });
}

void Trader::submit_orders() {
  if (scheduler_.get_time() >= history_.order_end_time) return;
  for (std::size_t index = 0; index < config_.batch_size; ++index) {
    append_order({.size = static_cast<std::uint16_t>(random_.draw_integer(48, 274)),
                  .reply_size = static_cast<std::uint16_t>(random_.draw_integer(65, 226))});
  }
  write_output();
  schedule_orders();
}

void Trader::append_order(const MessageHeader& order) {
  append_message(output_, order);
  record_.orders.push_back({scheduler_.get_time()});
  ++history_.unanswered_count;
}

void Trader::write_output() {
  if (output_.empty()) return;
  output_.erase(output_.begin(),
                output_.begin() + static_cast<std::ptrdiff_t>(connector_.write(output_).size));
}

void Trader::read_replies() {
  while (const std::optional<MessageHeader> message = parse_message(connector_.peek())) {
    connector_.consume(message->size);
    if (message->sequence == MessageHeader::kReportSequence) continue;
    SIM_REQUIRE(message->sequence == reply_count_ && reply_count_ < record_.orders.size(),
                "P1: terminal {}: reply {} follows {} replies and {} orders", record_.index,
                message->sequence, reply_count_, record_.orders.size());
    record_.orders[reply_count_++].answer_time = scheduler_.get_time();
    --history_.unanswered_count;
  }
}

}  // namespace hst::sim
