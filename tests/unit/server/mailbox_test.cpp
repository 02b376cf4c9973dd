#include <random>

#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

struct MailboxAccount final : Account {
  explicit MailboxAccount(ApplicationProbe& application_probe) : probe(application_probe) {}

  void handle_activation() override {
    if (std::exchange(has_subscribers, true)) return;
    get_mailbox().add_subscriber("trader");
    get_mailbox().add_subscriber("copy");
  }
  Bytes save_state() const override {
    ++probe.saved_size;
    return encode_state(has_subscribers);
  }
  // The entry's text is its expected sequence number.
  bool append_entry() { return get_mailbox().try_append(std::to_string(get_mailbox().get_next_number())); }

  ApplicationProbe& probe;
  bool has_subscribers = false;
};

// A line is "subscribe NAME [NUMBER]", "append" or "throw". An entry becomes its text and a mark for a
// duplicate.
class MailboxSession final : public Session {
 public:
  Bytes save_state() const override { return {}; }

  std::size_t handle_input(ByteView input) override {
    const std::size_t size = to_text(input).find('\n');
    if (size == std::string_view::npos) return 0;
    std::istringstream words{std::string{to_text(input.first(size))}};
    std::string command;
    std::string name;
    std::uint64_t number = 0;
    words >> command >> name >> number;
    if (command == "subscribe") {
      if (!subscribe(name, number == 0 ? std::nullopt : std::optional{number})) write("refused\n");
    } else if (!get_account_state<MailboxAccount>().append_entry()) {
      write("full\n");
    }
    if (command == "throw") throw std::runtime_error("internal detail");
    return size + 1;
  }

  void handle_mailbox_entry(const MailboxEntry& entry) override {
    EXPECT_EQ(std::stoull(std::string{to_text(entry.data)}), entry.sequence_number);
    write(entry.data);
    write(entry.is_possible_duplicate ? " again\n" : "\n");
  }
};

class MailboxApplication final : public Application {
 public:
  explicit MailboxApplication(ApplicationProbe& probe) : probe_(probe) {}

  ApplicationProtocol get_protocol() const override { return {.name = "mailbox", .has_accounts = true}; }
  std::unique_ptr<Session> create_session(const Logon&) override { return restore_session({}); }
  std::unique_ptr<Session> restore_session(const SavedSession&) override {
    return std::make_unique<MailboxSession>();
  }
  std::unique_ptr<Account> create_account(const std::string&) override {
    return std::make_unique<MailboxAccount>(probe_);
  }
  std::unique_ptr<Account> restore_account(const SavedAccount& saved) override {
    auto account = std::make_unique<MailboxAccount>(probe_);
    decode_state(saved.state, account->has_subscribers);
    return account;
  }

 private:
  ApplicationProbe& probe_;
};

std::string format_entries(std::uint64_t first_number, std::uint64_t end_number) {
  std::string text;
  for (std::uint64_t number = first_number; number < end_number; ++number)
    text += std::to_string(number) + '\n';
  return text;
}

class MailboxTest : public AccountTest {
 protected:
  MailboxTest()
      : AccountTest([](ApplicationProbe& probe) { return std::make_unique<MailboxApplication>(probe); }) {}

  TestTerminal& subscribe(std::string_view arguments) {
    TestTerminal& terminal = log_on(account_);
    terminal.write_text("subscribe " + std::string{arguments} + '\n');
    run_for(100ms);
    return terminal;
  }

  TestNode* find_owner() {
    for (TestNode& node : nodes_) {
      if (node.is_running() && !node.is_cut_off && node.server->find_account(account_) != nullptr)
        return &node;
    }
    return nullptr;
  }

  MailboxAccount& get_account() {
    run_until([&] { return find_owner() != nullptr; });
    return static_cast<MailboxAccount&>(*find_owner()->server->find_account(account_));
  }
  Mailbox& get_mailbox() { return get_account().get_mailbox(); }

  void append_entries(int count) {
    MailboxAccount& account = get_account();
    for (int index = 0; index < count; ++index) ASSERT_TRUE(account.append_entry());
  }
};

TEST_F(MailboxTest, EachSubscriberReadsEveryEntryAndTheLastAcknowledgementReleasesIt) {
  TestTerminal& trader = subscribe("trader");
  trader.write_text("append\nappend\n");
  expect_output(trader, "1\n2\n");
  append_entries(1);
  expect_output(trader, "3\n");
  run_for(1s);
  EXPECT_EQ(get_mailbox().get_first_number(), 1U);
  EXPECT_EQ(get_mailbox().find_subscriber("trader")->first_unacknowledged_number, 4U);

  expect_output(subscribe("copy"), "1\n2\n3\n");
  run_for(1s);
  EXPECT_EQ(get_mailbox().get_first_number(), 4U);
  EXPECT_EQ(get_mailbox().get_capacity(), Mailbox::kDefaultMaxSize);
}

TEST_F(MailboxTest, LogonAfterALogoffContinuesAfterTheLastEntry) {
  TestTerminal& terminal = subscribe("trader");
  terminal.write_text("append\n");
  log_off(terminal);
  EXPECT_EQ(terminal.output, "1\n");
  run_for(50ms);
  EXPECT_EQ(get_mailbox().find_subscriber("trader")->connection, std::nullopt);
  append_entries(2);
  run_for(100ms);
  stop_node(get_gateway(0));
  run_for(30s);
  expect_output(subscribe("trader"), "2\n3\n");
}

TEST_F(MailboxTest, StreamThatCompletesAwayFromItsAccountAcknowledgesItsEntries) {
  TestTerminal& terminal = subscribe("trader");
  terminal.is_reading = false;
  terminal.write_text("append\n");
  terminal.endpoint->finish(terminal.handle);
  run_for(100ms);
  log_on(account_);
  run_for(100ms);
  terminal.is_cut_off = true;
  get_gateway(0).server->start_drain();
  run_until([&] { return find_owner() != nullptr && find_owner() != &get_gateway(0); });
  terminal.is_cut_off = false;
  terminal.is_reading = true;
  run_for(2s);
  ASSERT_EQ(terminal.closed.value().cause, CloseCause::kCompleted);
  EXPECT_EQ(get_mailbox().find_subscriber("trader")->first_unacknowledged_number, 2U);
}

TEST_F(MailboxTest, UnacknowledgedEntriesAreMarkedUnlessTheTerminalNamesItsPosition) {
  TestTerminal& first = subscribe("trader");
  append_entries(1);
  run_for(1s);
  first.is_reading = false;
  append_entries(2);
  run_for(1s);

  TestTerminal& second = log_on(account_);
  second.write_text("subscribe trader\nappend\n");
  expect_output(second, "2 again\n3 again\n4\n");
  expect_output(subscribe("trader 3"), "3\n4\n");
  run_until([&] { return second.closed.has_value(); });
  EXPECT_EQ(second.closed->cause, CloseCause::kClosedByPeer);
}

TEST_F(MailboxTest, SubscriptionFailsForAnUnknownNameOrAnAbsentEntry) {
  TestTerminal& terminal = subscribe("trader");
  get_mailbox().remove_subscriber("copy");
  append_entries(2);
  expect_output(terminal, "1\n2\n");
  run_for(1s);
  for (const char* arguments : {"copy", "trader 2", "trader 4"})
    expect_output(subscribe(arguments), "refused\n");
  append_entries(1);
  expect_output(terminal, "3\n");
}

TEST_F(MailboxTest, FullMailboxRefusesEntriesUntilItsSlowSubscriberIsRemoved) {
  TestTerminal& trader = subscribe("trader");
  TestTerminal& copy = subscribe("copy");
  copy.is_reading = false;
  get_mailbox().set_max_size(2 * (1 + Mailbox::kEntryOverhead));
  trader.write_text("append\nappend\nappend\n");
  expect_output(trader, "full\n1\n2\n");
  run_for(1s);
  EXPECT_EQ(get_mailbox().get_capacity(), 0U);

  get_mailbox().remove_subscriber("copy");
  trader.write_text("append\n");
  expect_output(trader, "3\n");
  copy.is_reading = true;
  run_until([&] { return copy.closed.has_value(); });
  EXPECT_EQ(copy.output, "1\n2\n");
}

TEST_F(MailboxTest, ExceptionDiscardsTheEntriesOfItsTurn) {
  TestTerminal& copy = subscribe("copy");
  TestTerminal& trader = subscribe("trader");
  trader.write_text("append\nthrow\n");
  run_until([&] { return trader.closed.has_value(); });
  EXPECT_EQ(get_mailbox().get_next_number(), 1U);
  append_entries(1);
  expect_output(copy, "1\n");
}

TEST_F(MailboxTest, BacklogBeyondTheSendBufferPrecedesTheEndOfTheStream) {
  constexpr int kEntryCount = 300'000;
  log_off(subscribe("trader"));
  get_mailbox().set_max_size(SIZE_MAX);
  append_entries(kEntryCount);
  TestTerminal& terminal = log_on(account_);
  terminal.write_text("subscribe trader\n");
  log_off(terminal);
  EXPECT_EQ(terminal.closed->cause, CloseCause::kCompleted);
  EXPECT_TRUE(terminal.output == format_entries(1, kEntryCount + 1));
}

TEST_F(MailboxTest, DeliveryDoesNotSaveTheAccount) {
  TestTerminal& terminal = subscribe("trader");
  append_entries(10'000);
  run_for(1s);
  append_entries(1);  // Its record is a checkpoint, so the next changes need none.
  run_for(1s);
  terminal.output.clear();
  const std::size_t save_count = get_gateway(0).probe.saved_size;
  expect_output(subscribe("copy"), format_entries(1, 10'002));
  run_for(1s);
  EXPECT_EQ(get_gateway(0).probe.saved_size, save_count);
}

TEST_F(MailboxTest, LoggedBytesPerTurnDoNotGrowWithTheBacklog) {
  TestTerminal& terminal = subscribe("trader");
  const auto measure_sent_size = [&] {
    const Endpoint& endpoint = get_gateway(0).server->get_endpoint();
    const std::uint64_t initial_size = endpoint.get_statistics().bytes_sent;
    for (int index = 0; index < 500; ++index) {
      terminal.write_text("append\n");
      run_for(5ms);
    }
    return endpoint.get_statistics().bytes_sent - initial_size;
  };
  const std::uint64_t size_without_backlog = measure_sent_size();
  append_entries(20'000);
  run_for(1s);
  measure_sent_size();  // It includes the backlog's first checkpoint.
  EXPECT_LE(measure_sent_size(), size_without_backlog);
}

class MailboxFaultTest : public MailboxTest, public testing::WithParamInterface<int> {
 protected:
  // Like a real terminal, it resumes if it can, and otherwise logs on with the number that it needs.
  struct Reader {
    void collect_output() { entries += std::exchange(terminal->output, {}); }

    std::string name;
    TestTerminal* terminal = nullptr;
    std::string entries;
  };

  void replace_terminal(Reader& reader) {
    reader.terminal->is_cut_off = true;
    reader.terminal->is_reading = false;
    reader.collect_output();
    reader.entries.resize(reader.entries.rfind('\n') + 1);
    reader.terminal =
        &subscribe(reader.name + ' ' + std::to_string(std::ranges::count(reader.entries, '\n') + 1));
  }

  void run_load(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; run_for(20ms)) {
      if (TestNode* owner = find_owner())
        static_cast<MailboxAccount*>(owner->server->find_account(account_))->append_entry();
      for (Reader& reader : readers_) {
        if (reader.terminal->resume_state) resume_terminal(*reader.terminal);
        if (!reader.terminal->closed)
          std::ignore = reader.terminal->endpoint->write(reader.terminal->handle, to_bytes("append\n"));
      }
    }
  }

  std::array<Reader, 2> readers_{{{"trader"}, {"copy"}}};
};

TEST_P(MailboxFaultTest, EachSubscriberReadsEachEntryOnceThroughMovesFailoversAndLogons) {
  std::mt19937 generator(GetParam());
  for (Reader& reader : readers_) reader.terminal = &subscribe(reader.name);
  for (int fault_index = 0; fault_index < 8; ++fault_index) {
    get_account();
    TestNode& owner = *find_owner();
    switch (generator() % 5) {
      case 0:
        owner.server->start_drain();
        run_load(2s);
        owner.server->end_drain();
        break;
      case 1:
        stop_node(owner);
        run_load(2s);
        start_node(owner);
        break;
      case 2:
        owner.is_cut_off = true;
        run_load(2s);
        owner.is_cut_off = false;
        break;
      case 3:
        owner.is_paused = true;
        run_load(2s);
        owner.is_paused = false;
        break;
      default:
        replace_terminal(readers_[generator() % readers_.size()]);
    }
    run_load(3s);
  }
  run_for(5s);
  const std::uint64_t end_number = get_mailbox().get_next_number();
  EXPECT_GT(end_number, 1000U);
  EXPECT_EQ(get_mailbox().get_first_number(), end_number);
  for (Reader& reader : readers_) {
    reader.collect_output();
    EXPECT_TRUE(reader.entries == format_entries(1, end_number)) << reader.name;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MailboxFaultTest, testing::Range(0, 6));

}  // namespace
}  // namespace hst::server
