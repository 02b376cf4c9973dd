// Usage: bindings_echo_server AUTHORITY_FILE CERTIFICATE_FILE
// Prints its address, then returns every byte. It keeps no log, so that the clients' cost dominates.
#include <hst/hst.h>
#include <stdio.h>

static void echo_input(hst_endpoint* endpoint, const hst_event* event, void* context) {
  (void)context;
  const hst_input input = hst_peek(endpoint, event->connection);
  size_t size = 0;
  hst_write(endpoint, event->connection, input.data, input.size, &size);
  hst_consume(endpoint, event->connection, size, NULL, 0);
  if (input.is_finished && size == input.size) hst_finish(endpoint, event->connection);
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const hst_config config = {.event_callback = echo_input,
                             .authority_file = argv[1],
                             .certificate_file = argv[2],
                             .bind_address = "127.0.0.1:0"};
  hst_endpoint* endpoint;
  if (hst_create_endpoint(&config, &endpoint) == HST_OK) {
    puts(hst_get_local_address(endpoint));
    fflush(stdout);
    while (hst_run_once(endpoint, -1) == HST_OK) continue;
  }
  fprintf(stderr, "%s\n", hst_get_error_message());
  return 1;
}
