// Sends each LINE, waiting for one line in reply before the next, and prints the replies.
#include <hst/credential_files.h>
#include <hst/event_loop.h>

#include <deque>
#include <iostream>

int main(int argc, char** argv) try {
  if (argc < 3) {
    std::cerr << "usage: client AUTHORITY_FILE ADDRESS LINE...\n";
    return 2;
  }
  std::deque<std::string> lines(argv + 3, argv + argc);
  hst::EventLoop loop;
  hst::Endpoint endpoint({.credentials = hst::load_tls_credentials({.authority_file = argv[1]})},
                         hst::read_clock());
  const hst::ConnectionHandle handle = endpoint.connect(hst::resolve_address(argv[2]));
  std::optional<int> exit_status;

  const auto send_next_line = [&] {
    if (lines.empty()) {
      endpoint.finish(handle);
      return;
    }
    const std::string line = lines.front() + '\n';
    lines.pop_front();
    if (endpoint.write(handle, hst::to_bytes(line)).size < line.size())
      endpoint.abort(handle, "the line exceeds send_buffer_size");
  };
  const hst::Overloaded handle_event{
      [&](const hst::Readable&) {
        const std::string_view input = hst::to_text(endpoint.peek(handle));
        if (!input.ends_with('\n') && !endpoint.is_peer_finished(handle)) return;
        std::cout << input;
        endpoint.consume(handle, input.size());
        if (endpoint.is_peer_finished(handle) && !lines.empty()) {
          endpoint.abort(handle, "the server has ended its direction before the last line");
        } else {
          send_next_line();
        }
      },
      [&](const hst::Closed& closed) {
        std::cout << hst::to_text(closed.unread_bytes);
        if (closed.cause == hst::CloseCause::kCompleted) {
          exit_status = 0;
        } else {
          std::cerr << hst::to_string(closed.cause) << ": " << closed.reason << '\n';
        }
      },
      [&](const hst::FinalOffsetResolved& resolved) {
        const auto& offset = resolved.final_offset;  // Only the bytes from here on may be sent again.
        std::cerr << "final_offset=" << (offset ? std::to_string(offset->get_value()) : "unknown") << '\n';
        exit_status = 1;
      },
      [](const auto&) {}};  // A handoff requires nothing of the client's application.
  const hst::UdpDriver driver(loop, endpoint, {},
                              [&](hst::Event& event) { std::visit(handle_event, event.details); });

  send_next_line();
  while (!exit_status || !endpoint.is_quiescent()) loop.run_once(hst::kNever);
  return *exit_status;
} catch (const hst::Error& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
