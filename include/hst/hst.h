// The C API: an endpoint with its UDP socket and, on a server, its delivery log. See docs/reference/c-api.md.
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
// Names a client connection with all its resumes, or one ownership of a server connection. Never 0 and never
// reused.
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

// --- Reasons ---

// hst::ReasonCode in hst/reason.h describes each value. A peer may send others.
enum {
  HST_REASON_UNSPECIFIED,
  HST_REASON_DRAINING,
  HST_REASON_SHUTTING_DOWN,
  HST_REASON_CONNECTION_LIMIT,
  HST_REASON_BUFFER_LIMIT,
  HST_REASON_OVERLOADED,
  HST_REASON_STORAGE_UNAVAILABLE,
  HST_REASON_WRONG_ROLE,
  HST_REASON_UNAUTHORIZED,
  HST_REASON_PROTOCOL_VIOLATION,
  HST_REASON_INCOMPATIBLE_APPLICATION,
  HST_REASON_INVALID_STATE,
  HST_REASON_TIMEOUT,
  HST_REASON_NO_TARGET,
  HST_REASON_NOT_RESUMABLE,
  HST_REASON_CONNECTION_ENDED,
  HST_REASON_SUPERSEDED,
  HST_REASON_FIRST_APPLICATION_CODE = 1000,
};
typedef uint16_t hst_reason_code;

// A static string such as "draining".
const char* hst_get_reason_code_name(hst_reason_code code);

// Programs act on `code` and `retry_delay_ms`. `text` is for people.
typedef struct hst_reason {
  hst_reason_code code;
  const char* text;         // May be NULL. The peer receives its first 256 bytes.
  uint32_t retry_delay_ms;  // How long the peer should wait before it tries this server again.
} hst_reason;

// --- Events ---

typedef enum hst_event_type {
  // More bytes or the end of the stream have arrived. Unread bytes do not repeat it, except after a handoff
  // or after a stall at max_uncommitted_bytes.
  HST_EVENT_READABLE,
  // The send buffer has capacity again after a partial hst_write(), or after hst_request_writable().
  HST_EVENT_WRITABLE,
  // Client: the handshake is complete or, after hst_log_on(), the logon is accepted.
  HST_EVENT_CONNECTED,
  // Server: a client has completed its handshake. `text` is its certificate's name; empty if it has none.
  HST_EVENT_ACCEPTED,
  // Target: call hst_accept_handoff() or hst_refuse_handoff(). `text` is the source's name. Has
  // `state_version`.
  HST_EVENT_HANDOFF_OFFERED,
  // Source: delivery has stopped. Write the remaining replies, then pass `epoch` to hst_freeze().
  HST_EVENT_FREEZE_REQUESTED,
  // Target: this endpoint now owns the connection. Has `application_state` and `state_version`.
  HST_EVENT_HANDOFF_ACTIVATED,
  // Client: the owner has started a handoff; no action is required. Has `epoch`. `text` is the target's
  // address.
  HST_EVENT_HANDOFF_PREPARING,
  // Source and client: exactly one for each attempt. Has `epoch`, `outcome` and a reason.
  HST_EVENT_HANDOFF_FINISHED,
  // The connection has ended. Has `cause`, `saved_offset`, `sent_offset` and a reason. A client can still
  // read
  // the bytes that had arrived, until its next event's callback returns.
  HST_EVENT_CLOSED,
  // Client: follows each HST_EVENT_CLOSED whose cause is not HST_CLOSE_COMPLETED. Has `final_offset` and
  // `can_resume`. It is the connection's last event, unless the callback calls hst_resume().
  HST_EVENT_FINAL_OFFSET_RESOLVED,
  // After hst_log_on(): `text` is why the cluster has rejected the logon. HST_EVENT_CLOSED follows.
  HST_EVENT_LOGON_REJECTED,
  // After hst_resume(): a new owner continues both directions. Has the failure's `final_offset`.
  HST_EVENT_RESUMED,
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
  // With `text`, these two are the reason.
  hst_reason_code reason_code;
  uint32_t retry_delay_ms;
  uint32_t state_version;  // The hst_config::state_version of the source.
  bool can_resume;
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
  size_t max_uncommitted_bytes;

  // If true, hst_run_once() never waits for the disk, so it also returns while a sync hangs.
  // Acknowledgements and written bytes still wait for their records. Leave it false only if the program acts
  // on consumed bytes outside the connection after hst_run_once() returns (journal/language-bindings.md).
  bool commit_in_background;

  // Server: a target refuses a connection whose source has another value. At most 64 bytes.
  const char* application_protocol;
  uint32_t state_version;  // The format of what this program passes to hst_freeze().
  // Target: receives the HST_EVENT_HANDOFF_ACTIVATED of a handoff before the vote. To refuse the state, it
  // returns false, and may change `*reason`. It must not call the endpoint. By default every state is
  // accepted.
  bool (*state_validator)(const hst_event* event, hst_reason* reason, void* context);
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

// --- Logon and resume ---

typedef struct hst_server {
  const char* address;
  const char* name;  // The name in the server's certificate; NULL accepts any cluster server.
} hst_server;

#define HST_LOGON_PARAMETERS_SIZE 16

// hst::LogonOptions in hst/connector.h has the details. Zero or NULL selects a field's default.
typedef struct hst_logon_options {
  const hst_server* servers;  // Required: the admission nodes.
  size_t server_count;
  const char* token;          // Required.
  const uint8_t* parameters;  // HST_LOGON_PARAMETERS_SIZE bytes for the gateway's application.
  uint64_t initial_offset;    // The offset of the first written byte, such as an earlier final offset.
  uint32_t
      failover_timeout_ms;  // hst_resume() requires it: the silence after which the owner counts as lost.
  bool is_ordered;          // Start with the first server instead of a random one.
} hst_logon_options;

// Logs on to a cluster through the first admission node that answers. The connection's streams and offsets
// exclude the logon messages. hst_write() accepts bytes from HST_EVENT_CONNECTED on.
hst_status hst_log_on(hst_endpoint* endpoint, const hst_logon_options* options, hst_connection* connection);
// Call it inside the callback of an HST_EVENT_FINAL_OFFSET_RESOLVED with `can_resume`. The library sends the
// written bytes again from the final offset, and receives from the first byte that has not arrived.
// HST_EVENT_RESUMED or HST_EVENT_CLOSED follows.
hst_status hst_resume(hst_endpoint* endpoint, hst_connection connection);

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
// Asks for one HST_EVENT_WRITABLE when the saved offset advances or the send capacity grows.
hst_status hst_request_writable(hst_endpoint* endpoint, hst_connection connection);

typedef struct hst_input {
  const uint8_t* data;
  size_t size;
  bool is_finished;  // The peer has ended its direction, so no byte will follow these.
} hst_input;

// All unread bytes, without a copy. They are valid until the event callback returns or
// hst_run_once() is called. Empty while delivery is stopped.
hst_input hst_peek(const hst_endpoint* endpoint, hst_connection connection);
// Delivers the first `size` bytes of hst_peek(). Bytes that are not consumed move with the connection. With a
// delivery log, records their offsets together with `log_payload`, which may be empty or part of those bytes.
hst_status hst_consume(hst_endpoint* endpoint, hst_connection connection, size_t size,
                       const void* log_payload, size_t log_payload_size);
// With defer_acknowledgement: reports that the consumed bytes before `offset` are saved.
hst_status hst_acknowledge(hst_endpoint* endpoint, hst_connection connection, uint64_t offset);

// On a frozen connection, the next five calls return HST_ERROR_FROZEN. They apply here if the handoff aborts.
// Otherwise they are passed on to the next owner, and are lost if a server or the peer link fails.

// Ends the outgoing direction (half-close). When both have ended, the cause is HST_CLOSE_COMPLETED.
hst_status hst_finish(hst_endpoint* endpoint, hst_connection connection);
// Stops delivery, waits at most the liveness timeout until the written bytes are saved, and then aborts.
hst_status hst_close(hst_endpoint* endpoint, hst_connection connection, const char* reason);
// Ends the connection without waiting. The peer receives the first 256 bytes of `reason`, which may be NULL.
hst_status hst_abort(hst_endpoint* endpoint, hst_connection connection, const char* reason);
// The same two calls with a reason code and a retry delay.
hst_status hst_close_with_reason(hst_endpoint* endpoint, hst_connection connection, hst_reason reason);
hst_status hst_abort_with_reason(hst_endpoint* endpoint, hst_connection connection, hst_reason reason);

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
hst_status hst_refuse_handoff_with_reason(hst_endpoint* endpoint, hst_connection connection,
                                          hst_reason reason);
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

// Calls `callback` for every retained record, in append order. If the log is damaged, or was copied or
// restored while it was open, returns HST_ERROR_STORAGE after all intact records.
hst_status hst_replay_log(const char* log_directory,
                          void (*callback)(const hst_log_record* record, void* context), void* context);

// NOLINTEND(readability-identifier-naming)
#ifdef __cplusplus
}
#endif
