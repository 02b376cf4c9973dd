// A trader on the unmodified QuickFIX library. It uses TCP, or TLS with a ClientCertificateFile, and has no
// HST code. It sends orders until SIGINT or SIGTERM, and then logs out.
#include <quickfix/Application.h>
#include <quickfix/FileLog.h>
#include <quickfix/SSLSocketInitiator.h>
#include <quickfix/Session.h>
#include <quickfix/SocketInitiator.h>
#include <quickfix/fix44/NewOrderSingle.h>

#include <atomic>
#include <csignal>
#include <iostream>

namespace {

constexpr timespec kOrderInterval{0, 2'000'000};
constexpr int kReportsPerProgressLine = 500;

class Trader : public FIX::NullApplication {
 public:
  void send_order(const FIX::SessionID& session) {
    if (!is_logged_on_) return;
    FIX44::NewOrderSingle order{FIX::ClOrdID{std::to_string(++order_count_)}, FIX::Side{FIX::Side_BUY},
                                FIX::TransactTime{}, FIX::OrdType{FIX::OrdType_MARKET}};
    order.set(FIX::Symbol{"ACME"});
    order.set(FIX::OrderQty{100});
    FIX::Session::sendToTarget(order, session);
  }

  void print_progress() const {
    std::cout << "logons=" << logon_count_ << " orders=" << order_count_
              << " execution_reports=" << report_count_ << " gateway_changes=" << gateway_change_count_
              << std::endl;
  }

 private:
  // QuickFIX calls these on its own thread.
  void onLogon(const FIX::SessionID&) override {
    ++logon_count_;
    is_logged_on_ = true;
  }
  void onLogout(const FIX::SessionID&) override { is_logged_on_ = false; }
  void fromApp(const FIX::Message& report, const FIX::SessionID&) noexcept override {
    FIX::Text gateway_name;
    report.getFieldIfSet(gateway_name);
    if (report_count_ > 0 && gateway_name.getValue() != gateway_name_) ++gateway_change_count_;
    gateway_name_ = gateway_name.getValue();
    if (++report_count_ % kReportsPerProgressLine == 0) print_progress();
  }

  std::atomic<bool> is_logged_on_{false};
  std::atomic<std::uint64_t> order_count_{0};
  std::uint64_t logon_count_ = 0;
  std::uint64_t report_count_ = 0;
  std::uint64_t gateway_change_count_ = 0;
  std::string gateway_name_;
};

template <typename Initiator>
void trade_until_signal(const FIX::SessionSettings& settings) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  Trader trader;
  FIX::MemoryStoreFactory store_factory;
  FIX::FileLogFactory log_factory{settings};
  Initiator initiator{trader, store_factory, settings, log_factory};
  const FIX::SessionID session = *initiator.getSessions().begin();
  initiator.start();
  while (sigtimedwait(&signals, nullptr, &kOrderInterval) < 0) trader.send_order(session);
  initiator.stop();  // Waits for the gateway's Logout, which follows the last execution report.
  trader.print_progress();
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    std::cerr << "Usage: fix_initiator QUICKFIX_SETTINGS_FILE\n";
    return 2;
  }
  try {
    const FIX::SessionSettings settings{arguments[1]};
    if (settings.get().has(FIX::CLIENT_CERT_FILE)) {
      trade_until_signal<FIX::SSLSocketInitiator>(settings);
    } else {
      trade_until_signal<FIX::SocketInitiator>(settings);
    }
  } catch (const std::exception& error) {
    std::cerr << "fix_initiator: " << error.what() << '\n';
    return 1;
  }
}
