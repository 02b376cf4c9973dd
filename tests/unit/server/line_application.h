// An application whose terminals send one command per line.
#pragma once

#include "hst/server.h"
#include "hst/state_codec.h"

namespace hst::server {

// What one node's application has seen, and how it behaves.
struct ApplicationProbe {
  ApplicationProtocol protocol{.name = "lines"};
  std::optional<std::uint32_t> other_readable_version;
  std::string undecodable_account;
  std::string undelivered_output;
  std::size_t saved_size = 0;  // Of all results of save_state().
  Duration handler_time{};     // Each "work" command adds 1 ms.
  std::vector<ActivationCause> activations;
  std::vector<SessionEnd> ends;
  std::optional<CloseCause> charged_end_cause;  // A CreditSession that ends with it spends 1000 units.
  // The final handle_deactivation() of a CreditSession calls it with the units that its account has spent.
  std::function<void(std::uint64_t&)> final_callback;
  std::vector<std::pair<std::string, TimePoint>> attempt_times;  // By account.
  std::vector<std::optional<HandoffOutcome>> move_outcomes;
  std::size_t overlapped_move_count = 0;
};

// Its state is the concatenation of all "add" arguments.
template <typename Base>
class LineSession : public Base {
 public:
  LineSession(ApplicationProbe& probe, std::string_view text) : text_(text), probe_(probe) {}

  void handle_activation(ActivationCause cause) override { probe_.activations.push_back(cause); }
  void handle_timer(std::uint64_t key) override { this->write("timer " + std::to_string(key) + '\n'); }
  void handle_undelivered_output(ByteView output) override { probe_.undelivered_output += to_text(output); }
  void handle_deactivation(const SessionEnd& end) override { probe_.ends.push_back(end); }
  Bytes save_state() const override {
    probe_.saved_size += text_.size();
    return {text_.begin(), text_.end()};
  }

  std::size_t handle_input(ByteView input) override {
    const std::size_t size = to_text(input).find('\n');
    if (size == std::string_view::npos) return 0;
    const std::string_view line = to_text(input.first(size));
    const std::string argument{line.substr(line.find(' ') + 1)};
    if (line.starts_with("add ")) add_text(argument);
    if (line == "get") this->write(text_ + '\n');
    if (line.starts_with("fill ")) this->write(std::string(std::stoul(argument), 'x'));
    if (line.starts_with("timer "))
      this->set_timer(std::stoul(argument), std::chrono::seconds{std::stol(argument)});
    if (line.starts_with("cancel ")) this->cancel_timer(std::stoul(argument));
    if (line.starts_with("record ")) this->replace_record(to_bytes(argument));
    if (line == "pause") this->pause_input();
    if (line == "work") probe_.handler_time += std::chrono::milliseconds{1};
    if (line == "close") this->close({ReasonCode::kFirstApplicationCode, "goodbye"});
    if (line == "throw") {
      this->write("partial reply");
      throw std::runtime_error("internal detail");
    }
    return size + 1;
  }

 protected:
  std::string text_;

 private:
  void add_text(std::string_view text) {
    text_ += text;
    if constexpr (std::is_same_v<Base, IncrementalSession>) this->record_change(to_bytes(text));
  }

  ApplicationProbe& probe_;
};

class IncrementalLineSession final : public LineSession<IncrementalSession> {
 public:
  using LineSession::LineSession;
  void apply_change(ByteView change, std::uint32_t) override { text_ += to_text(change); }
};

// The account "incremental" has an IncrementalSession.
class LineApplication final : public Application {
 public:
  explicit LineApplication(ApplicationProbe& probe) : probe_(probe) {}

  ApplicationProtocol get_protocol() const override { return probe_.protocol; }
  bool can_restore(std::uint32_t version) const override {
    return Application::can_restore(version) || version == probe_.other_readable_version;
  }
  std::unique_ptr<Session> create_session(const Logon& logon) override {
    return restore_session({logon.account});
  }
  std::unique_ptr<Session> restore_session(const SavedSession& saved) override {
    if (saved.account == probe_.undecodable_account) throw std::runtime_error("undecodable");
    if (saved.account == "incremental")
      return std::make_unique<IncrementalLineSession>(probe_, to_text(saved.state));
    return std::make_unique<LineSession<Session>>(probe_, to_text(saved.state));
  }
  void handle_move_report(const MoveReport& report) override {
    probe_.attempt_times.emplace_back(report.account, report.first_attempt_time);
    probe_.move_outcomes.push_back(report.outcome);
    probe_.overlapped_move_count += report.is_overlapped ? 1 : 0;
  }

 private:
  ApplicationProbe& probe_;
};

}  // namespace hst::server
