// Pipelines one order behind its logon, prints its connection ID and the replies, and exits without a close
// when its second handoff reaches `phase`.
#include <hst/client_driver.h>
#include <hst/credential_files.h>

#include <cstdlib>
#include <iostream>

namespace {

[[noreturn]] void run_terminal(const std::string& admission_address, const std::string& token,
                               const std::string& phase) {
  hst::EventLoop loop;
  hst::Endpoint endpoint(
      {.credentials = hst::load_tls_credentials({.authority_file = "credentials/authority.pem"})},
      hst::read_clock());
  hst::Client client(endpoint);
  hst::ClientDriver driver(loop, client, {.bind_address = hst::parse_address("127.0.0.1:0")});
  hst::LogonOptions options{.servers = {{"admission-0", hst::parse_address(admission_address)}},
                            .token = token};
  options.is_pipelined = true;
  int handoff_count = 0;
  hst::Connector connector(client, options, hst::read_clock(), [&](const hst::ConnectorEvent& event) {
    if (const auto info = connector.get_info(); info && std::holds_alternative<hst::LogonSent>(event)) {
      (void)connector.write(hst::to_bytes("order\n"));
      std::cout << info->id.get_value() << std::endl;
    }
    if (std::holds_alternative<hst::Readable>(event))
      std::cout << hst::to_text(connector.peek()) << std::flush;
    const bool is_exit_phase = phase == "preparing" ? std::holds_alternative<hst::HandoffPreparing>(event)
                                                    : std::holds_alternative<hst::HandoffFinished>(event);
    if (is_exit_phase) ++handoff_count;
    if (handoff_count == 2) std::_Exit(0);
  });
  while (true) loop.run_once(hst::read_clock() + std::chrono::seconds{1});
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 4)
    throw std::invalid_argument("usage: crashing_terminal ADDRESS TOKEN preparing|finished");
  run_terminal(arguments[1], arguments[2], arguments[3]);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
