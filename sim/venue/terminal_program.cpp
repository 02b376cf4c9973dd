#include "sim/venue/terminal_program.h"

#include "sim/simulator/payload.h"
#include "sim/simulator/violation.h"

namespace hst::sim {

Terminal::Terminal(Process& process, Client& client, VenueHistory& venue, TerminalHistory& history,
                   std::vector<ServerAddress> servers)
    : process_(process),
      venue_(venue),
      history_(history),
      connector_(client,
                 {.servers = std::move(servers),
                  .first_server_index = history.index,
                  .token = std::to_string(history.index),
                  .failover_timeout = history.failover_timeout,
                  .is_pipelined = history.is_pipelined},
                 process.get_local_time(), std::bind_front(&Terminal::handle_event, this)) {
  schedule_order();
}

void Terminal::handle_event(const ConnectorEvent& event) {
  std::visit(Overloaded{[&](const Readable&) { read_ledgers(); }, [&](const Writable&) { write_orders(); },
                        [&](const LogonSent&) { write_orders(); },
                        [&](const Connected&) { was_connected_ = history_.is_connected = true; },
                        [&](const Resumed&) {
                          ++venue_.coverage["total resumes"];
                          history_.is_connected = true;
                        },
                        [&](const Closed& closed) { handle_closed(closed); },
                        [&](const FinalOffsetResolved& resolved) { handle_final_offset(resolved); },
                        [](const auto&) {}},
             event);
}

void Terminal::schedule_order() {
  if (due_order_count_ == history_.order_count) return;
  Scheduler& scheduler = process_.get_environment().scheduler;
  process_.schedule_task(
      scheduler.get_time() + scheduler.get_random().draw_duration(2 * history_.order_interval), [this] {
        ++due_order_count_;
        write_orders();
        schedule_order();
      });
}

void Terminal::add_order() {
  ++history_.order_count;
  ++due_order_count_;
  write_orders();
}

void Terminal::write_orders() {
  const std::size_t size = due_order_count_ * kOrderSize - written_size_;
  if (size > 0) written_size_ += connector_.write(generate_payload(history_.index, written_size_, size)).size;
}

void Terminal::read_ledgers() { connector_.consume(ledgers_.read_ledgers(connector_.peek())); }

void Terminal::finish_if_complete() {
  if (is_finished_ || !venue_.may_terminals_finish || !history_.is_connected) return;
  if (!ledgers_.is_complete()) return;
  is_finished_ = true;
  connector_.finish();
}

void Terminal::handle_closed(const Closed& closed) {
  ++venue_.coverage[fmt::format("venue {}: Closed({}, {})", was_connected_ ? "terminal" : "logon",
                                to_string(closed.cause), to_string(closed.reason_code))];
  read_ledgers();
  history_.is_connected = false;
  is_closed_by_shutdown_ = closed.reason_code == ReasonCode::kShuttingDown;
  if (closed.cause == CloseCause::kCompleted) {
    SIM_REQUIRE(is_finished_, "P1: terminal {}: it completed before its finish()", history_.index);
    history_.placed_count = history_.order_count;
    history_.has_ended = true;
    return;
  }
  JustifiedFailures justified = venue_.get_justified_failures();
  justified.may_fail_over |= venue_.was_on_ejected_node(history_);
  // The operator may drain every admission node or every gateway.
  const bool is_refused_logon =
      !was_connected_ &&
      (closed.reason_code == ReasonCode::kDraining || closed.reason_code == ReasonCode::kNoTarget ||
       (closed.reason_code == ReasonCode::kStorageUnavailable &&
        (justified.may_fail_over || !venue_.ejection_times.empty())));
  // The failover of another terminal, or a logon elsewhere, has voided a turn.
  const bool is_fenced_with_account = venue_.has_accounts && justified.may_fail_over;
  SIM_REQUIRE(is_refused_logon || is_fenced_with_account || venue_.has_server_crashed ||
                  justified.may_time_out || (justified.may_fail_over && history_.failover_timeout),
              "availability: terminal {}: nothing justifies that it closed with {} ({})", history_.index,
              to_string(closed.cause), closed.reason);
}

void Terminal::handle_final_offset(const FinalOffsetResolved& resolved) {
  const bool may_lack_answer = venue_.get_justified_failures().may_lack_final_offset;
  const bool may_resume_time_out = venue_.faults.get_justified_failures().may_time_out;
  SIM_REQUIRE(resolved.final_offset || may_lack_answer, "final offset: terminal {}: it is unknown",
              history_.index);
  if (resolved.final_offset) {
    const std::uint64_t offset = resolved.final_offset->get_value();
    SIM_REQUIRE(
        offset % kOrderSize == 0 && offset >= history_.reply_count * kOrderSize && offset <= written_size_,
        "final offset: terminal {}: final_offset={} after {} replies and {} written bytes", history_.index,
        offset, history_.reply_count, written_size_);
  }
  if (connector_.resume() == Status::kOk) return;
  // A terminal that is cut off misses the CLOSE with which a shutdown ends its session.
  is_closed_by_shutdown_ |=
      venue_.has_shutdown && std::ranges::any_of(venue_.sessions, [&](const SessionHistory& session) {
        return session.terminal == &history_ && session.connection == history_.id &&
               session.end_cause == CloseCause::kClosedLocally;
      });
  SIM_REQUIRE(!history_.failover_timeout || !was_connected_ || is_closed_by_shutdown_ || may_lack_answer ||
                  may_resume_time_out,
              "availability: terminal {}: it cannot resume", history_.index);
  history_.has_ended = true;
  if (resolved.final_offset) history_.placed_count = resolved.final_offset->get_value() / kOrderSize;
}

void TerminalProgram::handle_event(const Event& event) {
  SIM_TRACE(process_.get_environment().scheduler, process_.get_host().get_name(), "{} on handle {:x}",
            describe_event(event.details), event.handle.get_value());
  Event copy = event;
  client_.handle_event(copy);
}

void TerminalProgram::run_due_work() {
  if (venue_.may_terminals_finish) std::ranges::for_each(terminals_, &Terminal::finish_if_complete);
}

std::size_t TerminalProgram::get_session_count() const {
  return std::ranges::count(terminals_, false, &Terminal::has_ended);
}

}  // namespace hst::sim
