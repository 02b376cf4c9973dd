// The same as cpp_pipe.cpp, on the C API.
#include <err.h>
#include <hst/hst.h>
#include <poll.h>
#include <stdlib.h>
#include <unistd.h>

static void handle_event(hst_endpoint* endpoint, const hst_event* event, void* context) {
  (void)context;
  if (event->type == HST_EVENT_READABLE) {
    const hst_input output = hst_peek(endpoint, event->connection);
    if (write(STDOUT_FILENO, output.data, output.size) != (ssize_t)output.size) err(1, "stdout");
    hst_consume(endpoint, event->connection, output.size, NULL, 0);
  } else if (event->type == HST_EVENT_FINAL_OFFSET_RESOLVED &&
             hst_resume(endpoint, event->connection) != HST_OK) {
    errx(1, "%s", hst_get_error_message());
  }
}

// Returns whether stdin is readable.
static bool wait_for_work(hst_endpoint* endpoint, bool needs_input) {
  const int64_t nanoseconds_per_second = 1000000000;
  const int64_t timeout_ns = hst_get_timeout_ns(endpoint);
  const struct timespec timeout = {timeout_ns / nanoseconds_per_second, timeout_ns % nanoseconds_per_second};
  struct pollfd watches[] = {{hst_get_descriptor(endpoint), POLLIN, 0}, {STDIN_FILENO, POLLIN, 0}};
  ppoll(watches, needs_input ? 2 : 1, timeout_ns < 0 ? NULL : &timeout, NULL);
  return watches[1].revents != 0;
}

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  const hst_config config = {.event_callback = handle_event, .authority_file = argv[1]};
  const hst_server server = {.address = argv[2]};
  const hst_logon_options options = {
      .servers = &server, .server_count = 1, .token = argv[3], .failover_timeout_ms = atol(argv[4])};
  hst_endpoint* endpoint;
  hst_connection connection;
  hst_status status = hst_create_endpoint(&config, &endpoint);
  if (status == HST_OK) status = hst_log_on(endpoint, &options, &connection);

  static uint8_t buffer[1 << 20];
  size_t begin = 0;  // buffer[begin, end) waits for the logon or the resume.
  size_t end = 0;
  while (status == HST_OK) {
    if (wait_for_work(endpoint, begin == end)) {
      const ssize_t read_size = read(STDIN_FILENO, buffer, sizeof buffer);
      if (read_size <= 0) errx(1, "stdin has ended");
      begin = 0;
      end = read_size;
    } else {
      status = hst_run_once(endpoint, 0);
    }
    size_t written_size = 0;
    if (begin < end) hst_write(endpoint, connection, buffer + begin, end - begin, &written_size);
    begin += written_size;
  }
  errx(1, "%s", hst_get_error_message());
}
