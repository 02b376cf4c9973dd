// The functions of hst/hst.h.
#include "c_api/c_endpoint.h"

using namespace hst;
using namespace hst::c_api;

namespace {

template <typename Method, typename... Arguments>
hst_status call_method(hst_endpoint* endpoint, hst_connection connection, Method method,
                       Arguments... arguments) {
  return endpoint->call_endpoint(
      [&](Endpoint& core) { return (core.*method)(ConnectionHandle{connection}, arguments...); });
}

// Calls `client_method` of a client connection's Connector, or `server_method` of `core`.
template <typename Core, typename ClientMethod, typename ServerMethod, typename... Arguments>
auto invoke_stream_method(const hst_endpoint* endpoint, Core& core, hst_connection connection,
                          ClientMethod client_method, ServerMethod server_method,
                          const Arguments&... arguments) {
  Connector* connector = endpoint->find_connector(connection);
  return connector != nullptr ? (connector->*client_method)(arguments...)
                              : (core.*server_method)(ConnectionHandle{connection}, arguments...);
}

template <typename... Methods>
auto query_stream(const hst_endpoint* endpoint, hst_connection connection, Methods... methods) {
  return invoke_stream_method(endpoint, endpoint->get_endpoint(), connection, methods...);
}

// `reason` is empty or one hst_reason.
template <typename ClientMethod, typename ServerMethod, typename... Reasons>
hst_status call_stream(hst_endpoint* endpoint, hst_connection connection, ClientMethod client_method,
                       ServerMethod server_method, const Reasons&... reason) {
  return endpoint->call_endpoint([&](Endpoint& core) {
    return invoke_stream_method(endpoint, core, connection, client_method, server_method,
                                to_reason(reason)...);
  });
}

}  // namespace

const char* hst_get_reason_code_name(hst_reason_code code) { return to_string(ReasonCode{code}).data(); }

const char* hst_get_close_cause_name(hst_close_cause cause) {
  // The names are string literals, so they end with NUL.
  return cause > HST_CLOSE_NEVER_ACTIVATED ? "invalid" : to_string(static_cast<CloseCause>(cause)).data();
}

// --- Endpoint ---

hst_status hst_create_endpoint(const hst_config* config, hst_endpoint** endpoint) {
  return translate_errors([&] {
    *require_pointer(endpoint, "endpoint") = nullptr;
    *endpoint = new hst_endpoint(*require_pointer(config, "config"));
  });
}

void hst_destroy_endpoint(hst_endpoint* endpoint) {
  if (endpoint != nullptr) endpoint->request_destruction();
}

hst_status hst_run_once(hst_endpoint* endpoint, int64_t timeout_ns) { return endpoint->run_once(timeout_ns); }

int hst_get_descriptor(const hst_endpoint* endpoint) { return endpoint->get_loop().get_descriptor(); }

int64_t hst_get_timeout_ns(const hst_endpoint* endpoint) {
  const TimePoint deadline = endpoint->get_next_deadline();
  return deadline == kNever ? -1 : std::max(deadline - read_clock(), Duration{}).count();
}

const char* hst_get_local_address(const hst_endpoint* endpoint) {
  return endpoint->get_local_address().c_str();
}

bool hst_is_quiescent(const hst_endpoint* endpoint) { return endpoint->get_endpoint().is_quiescent(); }

hst_status hst_reload_credentials(hst_endpoint* endpoint) {
  return endpoint->call_endpoint(
      [&](Endpoint& core) { core.set_credentials(load_tls_credentials(endpoint->get_credential_files())); });
}

// --- Logon and resume ---

hst_status hst_log_on(hst_endpoint* endpoint, const hst_logon_options* options, hst_connection* connection) {
  return endpoint->call_endpoint([&](Endpoint&) {
    *require_pointer(connection, "connection") = 0;
    *connection = endpoint->add_connector(to_logon_options(options), read_clock());
  });
}

hst_status hst_resume(hst_endpoint* endpoint, hst_connection connection) {
  return endpoint->call_endpoint([&](Endpoint&) { return endpoint->resume_connection(connection); });
}

// --- Stream ---

hst_status hst_connect(hst_endpoint* endpoint, const char* address, const char* server_name,
                       hst_connection* connection) {
  return endpoint->call_endpoint([&](Endpoint& core) {
    *require_pointer(connection, "connection") = 0;
    const SocketAddress server_address = parse_address(require_pointer(address, "address"));
    *connection = endpoint->add_connector(core.connect(server_address, to_string_or_empty(server_name)));
  });
}

hst_status hst_write(hst_endpoint* endpoint, hst_connection connection, const void* data, size_t size,
                     size_t* written_size) {
  if (written_size == nullptr)
    return report_error(HST_ERROR_INVALID_ARGUMENT, "written_size must not be NULL");
  *written_size = 0;
  return endpoint->call_endpoint([&](Endpoint& core) {
    const WriteResult result = invoke_stream_method(endpoint, core, connection, &Connector::write,
                                                    &Endpoint::write, to_byte_view(data, size, "data"));
    *written_size = result.size;
    return result.status;
  });
}

size_t hst_get_send_capacity(const hst_endpoint* endpoint, hst_connection connection) {
  return query_stream(endpoint, connection, &Connector::get_send_capacity, &Endpoint::get_send_capacity);
}

hst_status hst_request_writable(hst_endpoint* endpoint, hst_connection connection) {
  return call_stream(endpoint, connection, &Connector::request_writable, &Endpoint::request_writable);
}

hst_input hst_peek(const hst_endpoint* endpoint, hst_connection connection) {
  const ByteView unread = query_stream(endpoint, connection, &Connector::peek, &Endpoint::peek);
  return {unread.data(), unread.size(),
          query_stream(endpoint, connection, &Connector::is_peer_finished, &Endpoint::is_peer_finished)};
}

hst_status hst_consume(hst_endpoint* endpoint, hst_connection connection, size_t size,
                       const void* log_payload, size_t log_payload_size) {
  return endpoint->call_endpoint([&](Endpoint& core) {
    if (Connector* connector = endpoint->find_connector(connection)) return connector->consume(size);
    return core.consume(ConnectionHandle{connection}, size,
                        to_byte_view(log_payload, log_payload_size, "log_payload"));
  });
}

hst_status hst_acknowledge(hst_endpoint* endpoint, hst_connection connection, uint64_t offset) {
  return endpoint->call_endpoint([&](Endpoint& core) {
    return invoke_stream_method(endpoint, core, connection, &Connector::acknowledge, &Endpoint::acknowledge,
                                StreamOffset{offset});
  });
}

hst_status hst_finish(hst_endpoint* endpoint, hst_connection connection) {
  return call_stream(endpoint, connection, &Connector::finish, &Endpoint::finish);
}

hst_status hst_close(hst_endpoint* endpoint, hst_connection connection, const char* reason) {
  return hst_close_with_reason(endpoint, connection, {.text = reason});
}

hst_status hst_close_with_reason(hst_endpoint* endpoint, hst_connection connection, hst_reason reason) {
  return call_stream(endpoint, connection, &Connector::close, &Endpoint::close, reason);
}

hst_status hst_abort(hst_endpoint* endpoint, hst_connection connection, const char* reason) {
  return hst_abort_with_reason(endpoint, connection, {.text = reason});
}

hst_status hst_abort_with_reason(hst_endpoint* endpoint, hst_connection connection, hst_reason reason) {
  return call_stream(endpoint, connection, &Connector::abort, &Endpoint::abort, reason);
}

hst_status hst_get_info(const hst_endpoint* endpoint, hst_connection connection, hst_connection_info* info) {
  return translate_errors([&] {
    const std::optional<ConnectionInfo> result =
        query_stream(endpoint, connection, &Connector::get_info, &Endpoint::get_info);
    if (!result) return Status::kClosed;
    *require_pointer(info, "info") = to_c_info(*result);
    return Status::kOk;
  });
}

// --- Handoff ---

hst_status hst_start_handoff(hst_endpoint* endpoint, hst_connection connection,
                             const hst_handoff_target* target) {
  return endpoint->call_endpoint([&](Endpoint& core) {
    return core.start_handoff(ConnectionHandle{connection}, to_handoff_target(target));
  });
}

hst_status hst_freeze(hst_endpoint* endpoint, hst_connection connection, uint64_t epoch,
                      const void* application_state, size_t size) {
  return endpoint->call_endpoint([&](Endpoint& core) {
    return core.freeze(ConnectionHandle{connection}, Epoch{epoch},
                       to_byte_view(application_state, size, "application_state"));
  });
}

hst_status hst_cancel_handoff(hst_endpoint* endpoint, hst_connection connection) {
  return call_method(endpoint, connection, &Endpoint::cancel_handoff);
}

hst_status hst_accept_handoff(hst_endpoint* endpoint, hst_connection connection) {
  return call_method(endpoint, connection, &Endpoint::accept_handoff);
}

hst_status hst_refuse_handoff(hst_endpoint* endpoint, hst_connection connection, const char* reason) {
  return hst_refuse_handoff_with_reason(endpoint, connection, {.text = reason});
}

hst_status hst_refuse_handoff_with_reason(hst_endpoint* endpoint, hst_connection connection,
                                          hst_reason reason) {
  return endpoint->call_endpoint(
      [&](Endpoint& core) { return core.refuse_handoff(ConnectionHandle{connection}, to_reason(reason)); });
}

hst_status hst_open_peer_link(hst_endpoint* endpoint, const hst_handoff_target* target) {
  return endpoint->call_endpoint([&](Endpoint& core) { core.open_peer_link(to_handoff_target(target)); });
}

// --- Delivery log ---

hst_status hst_replay_log(const char* log_directory, void (*callback)(const hst_log_record*, void*),
                          void* context) {
  return translate_errors([&] {
    require_pointer(callback, "callback");
    const ReplaySummary summary = replay_delivery_log(require_pointer(log_directory, "log_directory"),
                                                      [&](const ReplayedRecord& record) {
                                                        const hst_log_record c_record = to_c_record(record);
                                                        callback(&c_record, context);
                                                      });
    if (!summary.damage.empty()) throw Error(ErrorKind::kStorage, summary.damage.front());
    if (!summary.uncertain_ends.empty()) throw Error(ErrorKind::kStorage, summary.uncertain_ends.front());
  });
}
