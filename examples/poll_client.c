// Copies stdin to a connection and the connection to stdout, with the C API in the program's own poll() loop.
#include <err.h>
#include <errno.h>
#include <hst/hst.h>
#include <inttypes.h>
#include <poll.h>
#include <stdio.h>
#include <unistd.h>

enum { kRunning = -1 };

static void check_status(hst_status status) {
  // HST_EVENT_CLOSED reports why a connection is closed.
  if (status != HST_OK && status != HST_ERROR_CLOSED) errx(1, "%s", hst_get_error_message());
}

static void handle_event(hst_endpoint* endpoint, const hst_event* event, void* context) {
  int* exit_status = context;
  if (event->type == HST_EVENT_READABLE) {
    const hst_input input = hst_peek(endpoint, event->connection);
    if (input.size == 0) return;
    if (fwrite(input.data, 1, input.size, stdout) < input.size || fflush(stdout) != 0) err(1, "stdout");
    check_status(hst_consume(endpoint, event->connection, input.size, NULL, 0));
  } else if (event->type == HST_EVENT_CLOSED && event->cause == HST_CLOSE_COMPLETED) {
    *exit_status = 0;
  } else if (event->type == HST_EVENT_CLOSED) {
    warnx("%s: %s", hst_get_close_cause_name(event->cause), event->text);
  } else if (event->type == HST_EVENT_FINAL_OFFSET_RESOLVED) {
    if (event->final_offset != HST_UNKNOWN_OFFSET) warnx("final_offset=%" PRIu64, event->final_offset);
    *exit_status = 1;
  }
}

// Copies at most `capacity` bytes. Returns false at the end of stdin.
static bool copy_input(hst_endpoint* endpoint, hst_connection connection, size_t capacity) {
  char buffer[65536];
  const ssize_t size = read(STDIN_FILENO, buffer, capacity < sizeof buffer ? capacity : sizeof buffer);
  if (size < 0) err(1, "stdin");
  size_t written_size;
  check_status(size > 0 ? hst_write(endpoint, connection, buffer, size, &written_size)
                        : hst_finish(endpoint, connection));
  return size > 0;
}

int main(int argc, char** argv) {
  if (argc != 3) errx(2, "usage: poll_client AUTHORITY_FILE ADDRESS");
  int exit_status = kRunning;
  const hst_config config = {
      .event_callback = handle_event, .context = &exit_status, .authority_file = argv[1]};
  hst_endpoint* endpoint;
  hst_connection connection;
  check_status(hst_create_endpoint(&config, &endpoint));
  check_status(hst_connect(endpoint, argv[2], NULL, &connection));

  bool has_input = true;
  while (exit_status == kRunning || !hst_is_quiescent(endpoint)) {
    const size_t capacity = has_input ? hst_get_send_capacity(endpoint, connection) : 0;
    struct pollfd descriptors[] = {{.fd = capacity > 0 ? STDIN_FILENO : -1, .events = POLLIN},
                                   {.fd = hst_get_descriptor(endpoint), .events = POLLIN}};
    const int64_t timeout_ns = hst_get_timeout_ns(endpoint);
    const int timeout_ms = timeout_ns < 0 ? -1 : (int)((timeout_ns + 999999) / 1000000);
    if (poll(descriptors, 2, timeout_ms) < 0 && errno != EINTR) err(1, "poll");
    if (descriptors[0].revents != 0) has_input = copy_input(endpoint, connection, capacity);
    check_status(hst_run_once(endpoint, 0));
  }
  hst_destroy_endpoint(endpoint);
  return exit_status;
}
