// The exchange's node. Traders and books are accounts, and orders and fills are messages between them.
#include <hst/runtime.h>

#include <set>

#include "books.h"
#include "portfolio.h"

namespace exchange {

constexpr std::size_t kMaxLineSize = 256;
constexpr std::size_t kMaxSubscriberCount = 16;

class TraderSession final : public hst::Session {
 public:
  TraderSession(const std::vector<std::string>& symbols, hst::ByteView state)
      : symbols_(symbols), subscriber_(hst::to_text(state)) {}
  hst::Bytes save_state() const override { return {subscriber_.begin(), subscriber_.end()}; }

  std::size_t handle_input(hst::ByteView input) override {
    const std::string_view line = get_first_line(input.first(std::min(input.size(), kMaxLineSize)));
    if (line.empty() && input.size() >= kMaxLineSize)
      close({hst::ReasonCode::kProtocolViolation, "a line exceeds 256 bytes"});
    std::string command;
    std::string name;
    std::istringstream{std::string{line}} >> command >> name;
    if (command == "subscribe" && !name.empty() && subscriber_.empty()) {
      if (try_subscribe(name)) write("subscribed " + name + "\n");
    } else if (command == "unsubscribe" && !name.empty() && name != subscriber_) {
      get_account_state<Portfolio>().get_mailbox().remove_subscriber(name);
    } else if (!command.empty() && try_subscribe("terminal")) {
      handle_order(parse_order(line));
    }
    return line.size();
  }

  void handle_mailbox_entry(const hst::MailboxEntry& entry) override {
    write(entry.data.first(entry.data.size() - 1));
    write(entry.is_possible_duplicate ? " resent\n" : "\n");
    if (is_input_finished_) request_writable();
  }

  void handle_end_of_input(hst::ByteView unread_input) override {
    if (!unread_input.empty()) return Session::handle_end_of_input(unread_input);
    is_input_finished_ = true;
    if (try_subscribe("terminal")) request_writable();
  }

  // A trader that has finished its input stays until it has the last report of its account's open orders.
  void handle_writable() override {
    auto& portfolio = get_account_state<Portfolio>();
    const hst::Mailbox& mailbox = portfolio.get_mailbox();
    if (!portfolio.has_open_orders() &&
        mailbox.find_subscriber(subscriber_).value().first_unsent_number == mailbox.get_next_number())
      finish();
  }

 private:
  // Does nothing if the session has subscribed.
  bool try_subscribe(const std::string& name) {
    if (!subscriber_.empty()) return true;
    hst::Mailbox& mailbox = get_account_state<Portfolio>().get_mailbox();
    if (mailbox.list_subscribers().size() < kMaxSubscriberCount) mailbox.add_subscriber(name);
    if (subscribe(name)) subscriber_ = name;
    if (subscriber_.empty()) close("the account has 16 other subscribers");
    return !subscriber_.empty();
  }

  void handle_order(std::optional<Order> order) {
    auto& portfolio = get_account_state<Portfolio>();
    if (!order) {
      write("error: expected buy|sell ID QUANTITY PRICE [SYMBOL], or cancel ID\n");
    } else if (order->action == Action::kCancel) {
      if (!portfolio.try_cancel_order(order->id)) write(fmt::format("cancel_rejected {}\n", order->id));
    } else {
      if (order->symbol.empty()) order->symbol = symbols_.at(0);
      const bool is_accepted = std::ranges::count(symbols_, order->symbol) > 0 &&
                               portfolio.try_place_order(get_connection_id(), *order);
      write(fmt::format("{} {} {}\n", is_accepted ? "accepted" : "rejected", order->id,
                        portfolio.get_credit()));
    }
  }

  const std::vector<std::string>& symbols_;
  std::string subscriber_;
  bool is_input_finished_ = false;  // Not saved: handle_end_of_input() runs again on each owner.
};

class Gateway final : public hst::Application {
 public:
  explicit Gateway(hst::Runtime& runtime)
      : credit_limit_(runtime.get_settings().get("credit_limit").as_integer()) {
    for (const hst::TomlValue& symbol : runtime.get_settings().get("instruments").as_list())
      symbols_.push_back(symbol.as_string());
    for (const hst::TomlValue& symbol : runtime.get_settings().get("external_instruments").as_list())
      external_books_.insert(kBookPrefix + symbols_.emplace_back(symbol.as_string()));
  }

  hst::ApplicationProtocol get_protocol() const override {
    return {.name = "exchange", .state_version = 4, .has_accounts = true};
  }

  std::vector<std::string> list_permanent_accounts() const override {
    std::vector<std::string> books = symbols_;
    for (std::string& name : books) name.insert(0, kBookPrefix);
    return books;
  }

  std::optional<hst::Reason> check_logon(const hst::Logon& logon) override {
    if (!logon.account.starts_with(kBookPrefix) || external_books_.contains(logon.account))
      return std::nullopt;
    return hst::Reason{"only the book of an external instrument accepts a logon"};
  }

  std::unique_ptr<hst::Session> create_session(const hst::Logon& logon) override {
    return restore_session({.account = logon.account});
  }
  std::unique_ptr<hst::Session> restore_session(const hst::SavedSession& saved) override {
    if (saved.account.starts_with(kBookPrefix)) return std::make_unique<EngineSession>();
    return std::make_unique<TraderSession>(symbols_, saved.state);
  }

  std::unique_ptr<hst::Account> create_account(const std::string& name) override {
    if (external_books_.contains(name)) return std::make_unique<ExternalBook>();
    if (name.starts_with(kBookPrefix)) return std::make_unique<Book>();
    return std::make_unique<Portfolio>(credit_limit_);
  }
  std::unique_ptr<hst::Account> restore_account(const hst::SavedAccount& saved) override {
    std::unique_ptr<hst::Account> account = create_account(std::string{saved.account});
    if (auto* book = dynamic_cast<ExternalBook*>(account.get()))
      hst::decode_state(saved.state, book->report_count);
    if (auto* book = dynamic_cast<Book*>(account.get())) book->orders.restore_state(saved.state);
    if (auto* portfolio = dynamic_cast<Portfolio*>(account.get())) portfolio->restore_state(saved.state);
    return account;
  }

  // The kill switch. `hst ctl call` reports success once the change and its cancels have committed.
  void handle_command(std::string_view request, const CommandCallback& callback) override {
    const std::string_view command = take_field(request, ' ');
    if (command != "kill" && command != "resume") return callback({false, "expected kill|resume ACCOUNT"});
    hst::Account* account = get_server().find_account(request);
    if (account == nullptr)
      return callback({false, "this node is not the account's state_owner; see hst ctl locate"});
    if (auto* portfolio = dynamic_cast<Portfolio*>(account)) {
      portfolio->set_killed(command == "kill");
    } else if (command == "kill") {
      return callback({false, "the account is not a trader"});
    }
    if (command == "resume") account->end_suspension();
    callback({});
  }

 private:
  const std::uint64_t credit_limit_;
  std::vector<std::string> symbols_;
  std::set<std::string> external_books_;
};

}  // namespace exchange

int main(int argument_count, char** arguments) {
  return hst::run_server<exchange::Gateway>(argument_count, arguments);
}
