// Usage: bindings_cpp_pipe AUTHORITY_FILE ADDRESS TOKEN FAILOVER_TIMEOUT_MS
// The C++ client of the case `interfaces`. It carries stdin and stdout until it is killed.
#include <err.h>
#include <hst/client_driver.h>
#include <hst/credential_files.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  hst::EventLoop loop;
  hst::Endpoint endpoint({.credentials = hst::load_tls_credentials({argv[1]})}, hst::read_clock());
  hst::Client client(endpoint);
  const hst::ClientDriver driver(loop, client);
  std::optional<hst::Connector> connector;
  hst::Bytes buffer(std::size_t{1} << 20);
  const auto read_input = [&](hst::Readiness) {
    const ssize_t size =
        read(STDIN_FILENO, buffer.data(), std::min(buffer.size(), connector->get_send_capacity()));
    if (size <= 0) return loop.unwatch_descriptor(STDIN_FILENO);  // Until the resume.
    if (connector->write(hst::ByteView{buffer}.first(size)).status != hst::Status::kOk)
      errx(1, "write() failed");
  };
  const hst::Overloaded handle_event{
      [&](const hst::Writable&) { loop.watch_descriptor(STDIN_FILENO, {.is_readable = true}, read_input); },
      [&](const hst::Readable&) {
        const hst::ByteView output = connector->peek();
        if (write(STDOUT_FILENO, output.data(), output.size()) != std::ssize(output)) err(1, "stdout");
        connector->consume(output.size());
      },
      [&](const hst::FinalOffsetResolved&) {
        if (connector->resume() != hst::Status::kOk) errx(1, "the connection cannot be resumed");
      },
      [](const auto&) {}};
  connector.emplace(client,
                    hst::LogonOptions{.servers = {{.address = hst::parse_address(argv[2])}},
                                      .token = argv[3],
                                      .failover_timeout = std::chrono::milliseconds{std::stol(argv[4])}},
                    hst::read_clock(),
                    [&](const hst::ConnectorEvent& event) { std::visit(handle_event, event); });
  loop.run();
}
