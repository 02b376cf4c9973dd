// Logs each line, and replies with the server's name and the number of lines on the connection so far. After
// every third line it hands the connection to the next server, with that number as application state.
#include <hst/credential_files.h>
#include <hst/delivery_log.h>
#include <hst/event_loop.h>

#include <charconv>
#include <iostream>
#include <unordered_map>

namespace {

constexpr std::size_t kMaxLineSize = 4096;
constexpr std::uint32_t kStateVersion = 1;

std::optional<std::uint64_t> decode_line_count(const hst::HandoffActivated& handoff) {
  const std::string_view state = hst::to_text(handoff.application_state);
  std::uint64_t line_count = 0;
  const auto [end, error] = std::from_chars(state.begin(), state.end(), line_count);
  if (handoff.state_version != kStateVersion || error != std::errc{} || end != state.end())
    return std::nullopt;
  return line_count;
}

// Runs before this server votes. After a refusal, the connection stays with its owner.
std::optional<hst::Reason> validate_state(hst::ConnectionHandle, const hst::HandoffActivated& handoff) {
  if (decode_line_count(handoff)) return std::nullopt;
  return hst::Reason{hst::ReasonCode::kInvalidState, "the state is not a line count"};
}

struct LineCounter {
  hst::Endpoint& endpoint;
  std::string name;
  hst::HandoffTarget next_server;
  std::unordered_map<hst::ConnectionHandle, std::uint64_t> line_counts;

  void handle_event(const hst::Event& event) {
    const hst::ConnectionHandle handle = event.handle;
    const hst::Overloaded handle_details{
        [&](const hst::Readable&) { answer_lines(handle); },
        [&](const hst::Writable&) { answer_lines(handle); },
        [&](const hst::FreezeRequested& request) {
          endpoint.freeze(handle, request.epoch, hst::to_bytes(std::to_string(line_counts[handle])));
        },
        [&](const hst::HandoffOffered&) { endpoint.accept_handoff(handle); },
        [&](const hst::HandoffActivated& activated) {
          line_counts[handle] = decode_line_count(activated).value();
        },
        [&](const hst::Closed&) { line_counts.erase(handle); },
        [](const auto&) {}};
    std::visit(handle_details, event.details);
  }

  // An incomplete line is not consumed, so it moves with the connection.
  void answer_lines(hst::ConnectionHandle handle) {
    while (true) {
      const hst::ByteView input = endpoint.peek(handle);
      const std::size_t line_end = hst::to_text(input).substr(0, kMaxLineSize).find('\n');
      if (line_end == std::string_view::npos) break;
      if (!answer_line(handle, input.first(line_end + 1))) return;
    }
    const std::size_t unread_size = endpoint.peek(handle).size();
    if (endpoint.is_peer_finished(handle) && unread_size == 0) {
      endpoint.finish(handle);
    } else if (endpoint.is_peer_finished(handle) || unread_size >= kMaxLineSize) {
      endpoint.close(handle, "a line must end with a newline within 4096 bytes");
    }
  }

  bool answer_line(hst::ConnectionHandle handle, hst::ByteView line) {
    const std::string reply = name + " " + std::to_string(line_counts[handle] + 1) + "\n";
    if (endpoint.get_send_capacity(handle) < reply.size()) {
      endpoint.request_writable(handle);
      return false;
    }
    endpoint.consume(handle, line.size(), line);
    std::ignore = endpoint.write(handle, hst::to_bytes(reply));  // It fits the send capacity.
    if (++line_counts[handle] % 3 == 0) endpoint.start_handoff(handle, next_server);
    return true;
  }
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 6) {
    std::cerr << "usage: handoff_server AUTHORITY_FILE CERTIFICATE_FILE LOG_DIRECTORY ADDRESS NEXT_ADDRESS\n";
    return 2;
  }
  const auto credentials =
      hst::load_tls_credentials({.authority_file = argv[1], .certificate_file = argv[2]});
  hst::DeliveryLog log(argv[3]);
  hst::Endpoint endpoint({.credentials = credentials,
                          .delivery_store = &log,
                          .status_secret = credentials->derive_status_secret(),
                          .application_protocol = "line-counter",
                          .state_version = kStateVersion,
                          .state_validator = validate_state},
                         hst::read_clock());
  const hst::SocketAddress next_address = hst::resolve_address(argv[5]);
  LineCounter counter{endpoint,
                      credentials->get_identity().name,
                      {.peer_address = next_address, .public_address = next_address}};

  hst::EventLoop loop;
  const hst::UdpDriver driver(loop, endpoint, {.bind_address = hst::resolve_address(argv[4])},
                              [&](hst::Event& event) { counter.handle_event(event); });

  std::cout << "ready" << std::endl;
  loop.run();
} catch (const hst::Error& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
