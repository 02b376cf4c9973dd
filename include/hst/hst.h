// The C API: an endpoint with its UDP socket and, on a server, its delivery log. See docs/c-api.md.
//
// One thread uses an endpoint at a time. No function throws. Strings end with NUL, and the library keeps no
// argument after a call returns, except the callbacks and their context. An address is "192.0.2.1:7000" or
// "[2001:db8::1]:7000"; no function resolves a host name.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
// NOLINTBEGIN(readability-identifier-naming): the names follow C conventions.

typedef struct hst_endpoint hst_endpoint;
// Names a client connection, or one ownership of a server connection. Never 0 and never reused.
typedef uint64_t hst_connection;

typedef enum hst_status {
  HST_OK,
  HST_ERROR_CLOSED,            // The connection is closed or closing, or hst_finish() was called.
  HST_ERROR_FROZEN,            // The connection is frozen for a handoff, or has been handed off.
  HST_ERROR_INVALID_STATE,     // The call does not apply to this side of the connection or its handoff phase.
  HST_ERROR_INVALID_ARGUMENT,  // An address is malformed, a value is out of range, or a pointer is NULL.
  HST_ERROR_CREDENTIALS,       // A PEM file is unreadable, malformed, expired or untrusted.
  HST_ERROR_SYSTEM,            // A system call or an allocation failed. Destroy the endpoint.
  HST_ERROR_STORAGE,           // The delivery log failed. Destroy the endpoint.
} hst_status;

// Describes this thread's last result other than HST_OK. Valid until the next one.
const char* hst_get_error_message(void);

// --- Events ---

typedef enum hst_event_type {
  // More bytes or the end of the stream have arrived. Unread bytes do not repeat it, except after a handoff.
  HST_EVENT_READABLE,
  // The send buffer has capacity again after a partial hst_write(), or after hst_request_writable().
  HST_EVENT_WRITABLE,
  // Client: the handshake is complete.
  HST_EVENT_CONNECTED,
  // Server: a client has completed its handshake. `text` is its certificate's name; empty if it has none.
  HST_EVENT_ACCEPTED,
  // Target: call hst_accept_handoff() or hst_refuse_handoff(). `text` is the source's name.
  HST_EVENT_HANDOFF_OFFERED,
  // Source: delivery has stopped. Write the remaining replies, then call hst_freeze().
  HST_EVENT_FREEZE_REQUESTED,
  // Target: this endpoint now owns the connection. Has `application_state`.
  HST_EVENT_HANDOFF_ACTIVATED,
  // Client: the owner has started a handoff; no action is required. Has `epoch`. `text` is the target's
  // address.
  HST_EVENT_HANDOFF_PREPARING,
  // Source and client: exactly one for each attempt. Has `epoch` and `outcome`. `text` is the reason.
  HST_EVENT_HANDOFF_FINISHED,
  // The connection is invalid from here on. Has `cause`, `saved_offset` and `sent_offset`. `text` is the
  // reason.
  HST_EVENT_CLOSED,
  // Client: follows each HST_EVENT_CLOSED whose cause is not HST_CLOSE_COMPLETED. Has `final_offset`.
  HST_EVENT_FINAL_OFFSET_RESOLVED,
} hst_event_type;

typedef enum hst_peer_role { HST_PEER_ANONYMOUS, HST_PEER_CLIENT, HST_PEER_SERVER } hst_peer_role;

typedef enum hst_handoff_outcome {
  HST_HANDOFF_COMMITTED,  // The target owns the connection.
  HST_HANDOFF_ABORTED,    // The source still owns it.
  HST_HANDOFF_REFUSED,    // The source still owns it, because the target refused.
  HST_HANDOFF_UNKNOWN,    // The connection ended here first. The target may own it.
} hst_handoff_outcome;

// hst::CloseCause in hst/events.h describes each value.
typedef enum hst_close_cause {
  HST_CLOSE_COMPLETED,
  HST_CLOSE_CLOSED_LOCALLY,
  HST_CLOSE_CLOSED_BY_PEER,
  HST_CLOSE_TIMED_OUT,
  HST_CLOSE_HANDSHAKE_FAILED,
  HST_CLOSE_OWNER_LOST,
  HST_CLOSE_FENCED,
  HST_CLOSE_HANDED_OFF,
  HST_CLOSE_HANDED_OFF_UNCONFIRMED,
  HST_CLOSE_OUTCOME_UNKNOWN,
  HST_CLOSE_NEVER_ACTIVATED,
} hst_close_cause;

// A static string such as "owner_lost", or "invalid" if `cause` is out of range.
const char* hst_get_close_cause_name(hst_close_cause cause);

#define HST_UNKNOWN_OFFSET UINT64_MAX

// The fields that do not apply to `type` are zero. The pointers are valid during the callback.
typedef struct hst_event {
  hst_connection connection;
  hst_event_type type;
  hst_peer_role peer_role;
  hst_handoff_outcome outcome;
  hst_close_cause cause;
  const char* text;  // Never NULL. It may come from the peer.
  const uint8_t* application_state;
  size_t application_state_size;
  uint64_t epoch;
  uint64_t saved_offset;  // The peer's application has the written bytes before this offset.
  uint64_t sent_offset;   // It has none from this offset on.
  uint64_t final_offset;  // It has exactly those before this offset; or HST_UNKNOWN_OFFSET.
} hst_event;

// --- Endpoint ---

// Zero or NULL selects a field's default. hst::EndpointConfig describes the timeouts and limits.
typedef struct hst_config {
  // Required. Runs only inside hst_run_once(). It may call any other function, and must return normally.
  void (*event_callback)(hst_endpoint* endpoint, const hst_event* event, void* context);
  void* context;

  const char* authority_file;    // Required: the trusted authority certificates, as PEM.
  const char* certificate_file;  // A server certificate makes the endpoint accept connections and handoffs.
  const char* private_key_file;  // Default: certificate_file.
  const char* bind_address;      // Default: a free port on all addresses.

  // Server: the delivery log. Consumed bytes are acknowledged only after their record is durable. Without it,
  // the final offset after a crash is unknown.
  const char* log_directory;
  uint64_t log_retention_size;
  uint64_t log_retention_ms;
  // Required with log_directory: 32 random bytes that stay the same across restarts, and that no other
  // endpoint uses. They authenticate final-offset answers.
  const uint8_t* status_secret;
  // If true, the application calls hst_acknowledge() for every byte that it consumes.
  bool defer_acknowledgement;

  uint32_t liveness_timeout_ms;
  uint32_t prepare_timeout_ms;
  uint32_t freeze_timeout_ms;
  uint32_t vote_timeout_ms;
  uint32_t final_offset_timeout_ms;
  size_t send_buffer_size;
  size_t receive_buffer_size;
  size_t max_buffered_bytes;
  size_t max_application_state_size;
  size_t max_connections;
  size_t max_mtu;
} hst_config;

// Reads the files, recovers the log and binds the socket. On failure, sets `*endpoint` to NULL.
hst_status hst_create_endpoint(const hst_config* config, hst_endpoint** endpoint);
// Sends nothing, so wait for hst_is_quiescent() first. Inside the callback, it takes effect when
// hst_run_once() returns, and no further event is reported. Accepts NULL.
void hst_destroy_endpoint(hst_endpoint* endpoint);

// Waits at most `timeout_ns` (without limit if negative) for work; receives datagrams; calls the event
// callback; commits the delivery log; and sends. It may return without any event.
hst_status hst_run_once(hst_endpoint* endpoint, int64_t timeout_ns);
// For another event loop: wait until the descriptor is readable or the timeout has passed, then call
// hst_run_once(endpoint, 0). The descriptor never changes. Any call can change the timeout; -1 means none.
int hst_get_descriptor(const hst_endpoint* endpoint);
int64_t hst_get_timeout_ns(const hst_endpoint* endpoint);

// Valid until the endpoint is destroyed.
const char* hst_get_local_address(const hst_endpoint* endpoint);
// Whether no connection is open and no peer is waiting for a last packet.
bool hst_is_quiescent(const hst_endpoint* endpoint);
// Reads the PEM files again, for later handshakes. On failure, the earlier credentials stay.
hst_status hst_reload_credentials(hst_endpoint* endpoint);

// --- Stream ---

// Starts a connection, which can be written to at once. A NULL `server_name` accepts any cluster server.
hst_status hst_connect(hst_endpoint* endpoint, const char* address, const char* server_name,
                       hst_connection* connection);
// Sets `*written_size` to the number of bytes accepted. If it is less than `size` with HST_OK,
// HST_EVENT_WRITABLE follows.
hst_status hst_write(hst_endpoint* endpoint, hst_connection connection, const void* data, size_t size,
                     size_t* written_size);
// The number of bytes that hst_write() would accept now.
size_t hst_get_send_capacity(const hst_endpoint* endpoint, hst_connection connection);
// Asks for one HST_EVENT_WRITABLE when the saved offset next advances.
hst_status hst_request_writable(hst_endpoint* endpoint, hst_connection connection);

typedef struct hst_input {
  const uint8_t* data;
  size_t size;
  bool is_finished;  // The peer has ended its direction, so no byte will follow these.
} hst_input;

// All unread bytes, without a copy. They are valid until they are consumed, the event callback returns, or
// hst_run_once() is called. Empty while delivery is stopped.
hst_input hst_peek(const hst_endpoint* endpoint, hst_connection connection);
// Delivers the first `size` bytes of hst_peek(). Bytes that are not consumed move with the connection. With a
// delivery log, records their offsets together with `log_payload`, which may be empty or part of those bytes.
hst_status hst_consume(hst_endpoint* endpoint, hst_connection connection, size_t size,
                       const void* log_payload, size_t log_payload_size);
// With defer_acknowledgement: reports that the consumed bytes before `offset` are saved.
hst_status hst_acknowledge(hst_endpoint* endpoint, hst_connection connection, uint64_t offset);

// Ends the outgoing direction (half-close). When both have ended, the cause is HST_CLOSE_COMPLETED.
hst_status hst_finish(hst_endpoint* endpoint, hst_connection connection);
// Stops delivery, waits at most the liveness timeout until the written bytes are saved, and then aborts.
hst_status hst_close(hst_endpoint* endpoint, hst_connection connection, const char* reason);
// Ends the connection without waiting. The peer receives the first 256 bytes of `reason`, which may be NULL.
hst_status hst_abort(hst_endpoint* endpoint, hst_connection connection, const char* reason);

// hst::ConnectionInfo in hst/endpoint.h describes each field.
typedef struct hst_connection_info {
  uint64_t id;
  uint64_t epoch;
  int64_t smoothed_rtt_ns;
  uint64_t saved_offset;
  uint64_t sent_offset;
  uint64_t written_offset;
  uint64_t acknowledged_offset;
  uint64_t consumed_offset;
  char peer_address[64];
} hst_connection_info;

hst_status hst_get_info(const hst_endpoint* endpoint, hst_connection connection, hst_connection_info* info);

// --- Handoff ---

typedef struct hst_handoff_target {
  const char* name;            // The name in the target's certificate; NULL accepts any cluster server.
  const char* peer_address;    // Where this server reaches the target.
  const char* public_address;  // Where the client reaches the target. Default: peer_address.
} hst_handoff_target;

// Starts to move a server connection. Data flows until HST_EVENT_FREEZE_REQUESTED.
hst_status hst_start_handoff(hst_endpoint* endpoint, hst_connection connection,
                             const hst_handoff_target* target);
// Answers HST_EVENT_FREEZE_REQUESTED.
hst_status hst_freeze(hst_endpoint* endpoint, hst_connection connection, uint64_t epoch,
                      const void* application_state, size_t size);
// Votes to abort. A frozen connection may still commit; HST_EVENT_HANDOFF_FINISHED tells.
hst_status hst_cancel_handoff(hst_endpoint* endpoint, hst_connection connection);
hst_status hst_accept_handoff(hst_endpoint* endpoint, hst_connection connection);
hst_status hst_refuse_handoff(hst_endpoint* endpoint, hst_connection connection, const char* reason);
// Opens the peer link to `target` unless it is open, so that the first handoff needs no handshake.
hst_status hst_open_peer_link(hst_endpoint* endpoint, const hst_handoff_target* target);

// --- Delivery log ---

// The owner of `epoch` consumed the stream bytes [begin_offset, end_offset).
typedef struct hst_log_record {
  uint64_t connection_id;
  uint64_t epoch;
  uint64_t begin_offset;
  uint64_t end_offset;
  const uint8_t* payload;  // Valid during the callback.
  size_t payload_size;
} hst_log_record;

// Calls `callback` for every retained record, in append order. If the log is damaged, returns
// HST_ERROR_STORAGE after all intact records.
hst_status hst_replay_log(const char* log_directory,
                          void (*callback)(const hst_log_record* record, void* context), void* context);

// NOLINTEND(readability-identifier-naming)
#ifdef __cplusplus
}
#endif
