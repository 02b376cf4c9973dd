#pragma once

#include "tests/unit/server/server_fixture.h"

namespace hst::server {

// What the accounts of all nodes share with the test.
struct MessageProbe {
  std::function<void(std::string_view text)> message_callback;
};

// It keeps a line for each message. "echo TEXT" is answered with TEXT, and "throw" does that and throws.
class HistoryAccount final : public IncrementalAccount {
 public:
  explicit HistoryAccount(MessageProbe& probe) : probe_(probe) {}

  Bytes save_state() const override { return encode_state(lines); }
  void apply_change(ByteView change, std::uint32_t) override { lines.emplace_back(to_text(change)); }

  void handle_message(std::string_view sender, ByteView message) override {
    const std::string_view text = to_text(message);
    if (probe_.message_callback) probe_.message_callback(text);
    if (text == "refuse") return Account::handle_message(sender, message);
    if (!text.starts_with("quiet")) add_line(std::string{sender} + ": " + std::string{text});
    if (text.starts_with("echo ") || text == "throw") {
      EXPECT_EQ(send_message(sender, message.subspan(5)), Status::kOk);
    }
    if (text == "throw") throw std::runtime_error("internal detail");
  }

  void handle_returned_message(std::string_view receiver, ByteView message, ReturnReason reason) override {
    add_line(std::string{receiver} + ' ' + std::string{to_string(reason)} + ": " +
             std::string{to_text(message)});
  }

  std::vector<std::string> lines;

 private:
  void add_line(const std::string& line) { record_change(to_bytes(lines.emplace_back(line))); }

  MessageProbe& probe_;
};

// Each line is a message to "book". The line "fail" sends one and throws.
class SendingSession final : public Session {
 public:
  Bytes save_state() const override { return {}; }

  std::size_t handle_input(ByteView input) override {
    const std::size_t size = to_text(input).find('\n');
    if (size == std::string_view::npos) return 0;
    write(std::string{to_string(get_account_state<Account>().send_message("book", input.first(size)))} +
          '\n');
    if (to_text(input.first(size)) == "fail") throw std::runtime_error("internal detail");
    return size + 1;
  }
};

class MessageApplication final : public Application {
 public:
  explicit MessageApplication(MessageProbe& probe) : probe_(probe) {}

  ApplicationProtocol get_protocol() const override { return {.name = "messages", .has_accounts = true}; }
  std::vector<std::string> list_permanent_accounts() const override { return {"book", "alice"}; }
  std::unique_ptr<Session> create_session(const Logon&) override { return restore_session({}); }
  std::unique_ptr<Session> restore_session(const SavedSession&) override {
    return std::make_unique<SendingSession>();
  }
  std::unique_ptr<Account> create_account(const std::string&) override {
    return std::make_unique<HistoryAccount>(probe_);
  }
  std::unique_ptr<Account> restore_account(const SavedAccount& saved) override {
    auto account = std::make_unique<HistoryAccount>(probe_);
    decode_state(saved.state, account->lines);
    return account;
  }

 private:
  MessageProbe& probe_;
};

// "alice" starts at gateway-0, and "book" at gateway-1.
class MessageTest : public ServerFixture {
 protected:
  MessageTest() {
    is_replicated_ = true;
    connect_options_.failover_timeout = 200ms;
    make_application_ = [this](ApplicationProbe&) { return std::make_unique<MessageApplication>(probe_); };
    directory_.overrides = {{"alice", "gateway-0"}, {"book", "gateway-1"}};
    start_cluster(5);
    run_for(3s);
  }
  ~MessageTest() override { nodes_.clear(); }

  TestNode* find_owner(std::string_view name) {
    for (TestNode& node : nodes_) {
      if (node.is_running() && !node.is_cut_off && node.server->find_account(name) != nullptr) return &node;
    }
    return nullptr;
  }

  // Waits until a node owns it.
  HistoryAccount& get_account(std::string_view name) {
    run_until([&] { return find_owner(name) != nullptr; });
    return static_cast<HistoryAccount&>(*find_owner(name)->server->find_account(name));
  }

  void send_text(std::string_view sender, std::string_view receiver, std::string_view text) {
    ASSERT_EQ(get_account(sender).send_message(receiver, to_bytes(text)), Status::kOk);
  }

  // A lookup marks the account as changed, so this looks only once in each millisecond.
  void wait_for_lines(std::string_view name, std::size_t line_count) {
    for (const TimePoint deadline = now_ + 30s; get_account(name).lines.size() < line_count; run_for(1ms))
      ASSERT_LT(now_, deadline) << name << " has " << get_account(name).lines.size() << " lines";
  }

  void expect_lines(std::string_view name, const std::vector<std::string>& expected_lines) {
    wait_for_lines(name, expected_lines.size());
    run_for(1s);
    EXPECT_EQ(get_account(name).lines, expected_lines) << name;
  }

  void stop_node(TestNode& node) {
    node.server.reset();
    node.log.reset();
  }

  MessageProbe probe_;
};

}  // namespace hst::server
