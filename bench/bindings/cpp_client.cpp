// The client of compare.py on the C++ API.
#include <err.h>
#include <hst/credential_files.h>
#include <hst/event_loop.h>

#include <cstdio>
#include <cstring>

int main(int argc, char** argv) {
  if (argc != 6) return 2;
  const std::size_t message_size = std::stoul(argv[3]);
  const std::chrono::milliseconds duration{std::stol(argv[5])};
  hst::Bytes batch(message_size * std::stoul(argv[4]));  // Its first 8 bytes are batch_count.
  hst::fill_random(batch);
  std::uint64_t batch_count = 0;
  hst::TimePoint start_time;
  std::chrono::duration<double> elapsed_time{};

  hst::EventLoop loop;
  hst::Endpoint endpoint({.credentials = hst::load_tls_credentials({argv[1]})}, hst::read_clock());
  const hst::ConnectionHandle handle = endpoint.connect(hst::parse_address(argv[2]));
  const auto write_batch = [&] {
    std::memcpy(batch.data(), &batch_count, sizeof batch_count);
    for (hst::ByteView rest = batch; !rest.empty(); rest = rest.subspan(message_size)) {
      if (endpoint.write(handle, rest.first(message_size)).size != message_size)
        errx(1, "the batch exceeds the send buffer");
    }
  };
  const hst::Overloaded handle_event{[&](const hst::Connected&) {
                                       start_time = hst::read_clock();
                                       write_batch();
                                     },
                                     [&](const hst::Readable&) {
                                       const hst::ByteView input = endpoint.peek(handle);
                                       if (input.size() < batch.size()) return;
                                       if (std::memcmp(input.data(), batch.data(), batch.size()) != 0)
                                         errx(1, "the echo differs from the batch");
                                       endpoint.consume(handle, batch.size());
                                       ++batch_count;
                                       elapsed_time = hst::read_clock() - start_time;
                                       if (elapsed_time < duration) return write_batch();
                                       endpoint.finish(handle);
                                     },
                                     [](const hst::Closed& closed) {
                                       if (closed.cause != hst::CloseCause::kCompleted)
                                         errx(1, "the connection failed: %s", closed.reason.c_str());
                                     },
                                     [](const auto&) {}};
  const hst::UdpDriver driver(loop, endpoint, {},
                              [&](hst::Event& event) { std::visit(handle_event, event.details); });
  while (!endpoint.is_quiescent()) loop.run_once(hst::kNever);
  std::printf("%g\n", elapsed_time.count() / batch_count);
}
