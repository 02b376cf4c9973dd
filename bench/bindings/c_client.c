// The client of compare.py on the C API.
#include <err.h>
#include <hst/hst.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <time.h>

typedef struct {
  uint8_t* batch;  // Its first 8 bytes are batch_count.
  size_t batch_size;
  size_t message_size;
  uint64_t batch_count;
  double duration;
  double start_time;
  double elapsed_time;
} Client;

static double read_seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static void write_batch(hst_endpoint* endpoint, hst_connection connection, Client* client) {
  memcpy(client->batch, &client->batch_count, sizeof client->batch_count);
  for (size_t offset = 0, size; offset < client->batch_size; offset += size) {
    hst_write(endpoint, connection, client->batch + offset, client->message_size, &size);
    if (size != client->message_size) errx(1, "the batch exceeds the send buffer");
  }
}

static void handle_event(hst_endpoint* endpoint, const hst_event* event, void* context) {
  Client* client = context;
  if (event->type == HST_EVENT_CONNECTED) {
    client->start_time = read_seconds();
    write_batch(endpoint, event->connection, client);
  } else if (event->type == HST_EVENT_READABLE) {
    const hst_input input = hst_peek(endpoint, event->connection);
    if (input.size < client->batch_size) return;
    if (memcmp(input.data, client->batch, client->batch_size) != 0)
      errx(1, "the echo differs from the batch");
    hst_consume(endpoint, event->connection, client->batch_size, NULL, 0);
    ++client->batch_count;
    client->elapsed_time = read_seconds() - client->start_time;
    if (client->elapsed_time < client->duration) {
      write_batch(endpoint, event->connection, client);
    } else {
      hst_finish(endpoint, event->connection);
    }
  } else if (event->type == HST_EVENT_CLOSED && event->cause != HST_CLOSE_COMPLETED) {
    errx(1, "the connection failed: %s", event->text);
  }
}

int main(int argc, char** argv) {
  if (argc != 6) return 2;
  Client client = {.message_size = atol(argv[3]), .duration = atol(argv[5]) / 1e3};
  client.batch_size = client.message_size * atol(argv[4]);
  client.batch = malloc(client.batch_size);
  if (getrandom(client.batch, client.batch_size, 0) < 0) err(1, "getrandom");

  const hst_config config = {.event_callback = handle_event, .context = &client, .authority_file = argv[1]};
  hst_endpoint* endpoint;
  hst_connection connection;
  hst_status status = hst_create_endpoint(&config, &endpoint);
  if (status == HST_OK) status = hst_connect(endpoint, argv[2], NULL, &connection);
  while (status == HST_OK && !hst_is_quiescent(endpoint)) status = hst_run_once(endpoint, -1);
  if (status != HST_OK) errx(1, "%s", hst_get_error_message());
  printf("%g\n", client.elapsed_time / client.batch_count);
  hst_destroy_endpoint(endpoint);
  free(client.batch);
}
