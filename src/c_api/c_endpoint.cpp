#include "c_api/c_endpoint.h"

#include <utility>

#include "c_api/event_conversions.h"

using namespace hst;
using namespace hst::c_api;

hst_endpoint::hst_endpoint(const hst_config& config)
    : event_callback_(require_pointer(config.event_callback, "event_callback")),
      context_(config.context),
      commits_in_background_(config.commit_in_background),
      credential_files_(to_credential_files(config)),
      endpoint_(create_endpoint_config(config), read_clock()),
      driver_(loop_, client_,
              {.bind_address = config.bind_address ? parse_address(config.bind_address) : SocketAddress{}},
              [this](Event& event) { dispatch_server_event(event); }),
      local_address_(to_string(driver_.get_udp_driver().get_local_address())) {
  loop_.set_batch_callback([this] { throw_if_failed(); });
}

// Only the end marker shows that a later copy of the log directory is complete.
hst_endpoint::~hst_endpoint() {
  if (log_ && failure_ == HST_OK && !log_->has_uncommitted_records())
    translate_errors([&] { log_->close(); });
}

EndpointConfig hst_endpoint::create_endpoint_config(const hst_config& config) {
  EndpointConfig result = to_endpoint_config(config);
  result.credentials = load_tls_credentials(credential_files_);
  if (config.log_directory != nullptr)
    result.delivery_store = &log_.emplace(config.log_directory, to_log_config(config));
  return result;
}

hst_status hst_endpoint::run_once(std::int64_t timeout_ns) noexcept {
  if (std::exchange(is_running_, true))
    return report_error(HST_ERROR_INVALID_STATE, "event_callback must not call hst_run_once");
  const hst_status status = call_endpoint([&](Endpoint&) {
    const TimePoint now = timeout_ns > 0 ? read_clock() : TimePoint{};
    const TimePoint deadline = timeout_ns < 0 ? kNever : now + std::min(Duration{timeout_ns}, kNever - now);
    const bool has_events = dispatch_deferred_events();
    loop_.run_once(has_events ? TimePoint{} : deadline);
    if (log_ && !commits_in_background_) wait_for_commit();
  });
  is_running_ = false;
  if (is_destruction_requested_) delete this;
  return status;
}

// The loop keeps running, so that a slow sync stops no keepalive or vote.
void hst_endpoint::wait_for_commit() {
  is_awaiting_commit_ = true;
  while (log_->has_uncommitted_records()) {
    while (log_->has_uncommitted_records()) loop_.run_once(kNever);
    loop_.run_once(TimePoint{});  // Sends what has waited for the commit.
  }
  is_awaiting_commit_ = false;
}

bool hst_endpoint::dispatch_deferred_events() {
  const bool has_events = !deferred_events_.empty();
  while (!deferred_events_.empty()) {
    const auto [handle, is_readable] = deferred_events_.extract(deferred_events_.begin()).value();
    if (endpoint_.get_info(handle))
      dispatch_server_event({handle, is_readable ? Event::Details{Readable{}} : Writable{}});
  }
  return has_events;
}

TimePoint hst_endpoint::get_next_deadline() const {
  return deferred_events_.empty() ? loop_.get_next_deadline() : TimePoint{};
}

void hst_endpoint::request_destruction() noexcept {
  // A child of fork() lacks the log's threads, and must not end its parent's log.
  if (log_ && getpid() != process_id_) return;
  is_destruction_requested_ = true;
  if (!is_running_) delete this;
}

Connector* hst_endpoint::find_connector(hst_connection connection) const {
  const auto entry = connectors_.find(ConnectionHandle{connection});
  return entry != connectors_.end() ? entry->second.get() : nullptr;
}

Status hst_endpoint::resume_connection(hst_connection connection) {
  Connector* connector = find_connector(connection);
  const Status status = connector != nullptr ? connector->resume() : Status::kClosed;
  if (status == Status::kOk) resumed_connection_ = connection;
  return status;
}

void hst_endpoint::dispatch_server_event(const Event& event) {
  // Their callbacks would consume more input, so the wait might never end.
  const bool is_readable = std::holds_alternative<Readable>(event.details);
  if (is_awaiting_commit_ && (is_readable || std::holds_alternative<Writable>(event.details))) {
    deferred_events_.emplace(event.handle, is_readable);
    return;
  }
  std::string text_storage;
  call_event_callback(to_c_event(event, text_storage));
}

void hst_endpoint::dispatch_connector_event(ConnectionHandle id, const ConnectorEvent& event) {
  std::string text_storage;
  const hst_event c_event = to_c_event(*connectors_.at(id), event, text_storage);
  resumed_connection_ = 0;
  call_event_callback(c_event);
  const bool is_last_event = c_event.type == HST_EVENT_FINAL_OFFSET_RESOLVED ||
                             (c_event.type == HST_EVENT_CLOSED && c_event.cause == HST_CLOSE_COMPLETED);
  if (is_last_event && resumed_connection_ != c_event.connection) connectors_.erase(id);
}

void hst_endpoint::call_event_callback(const hst_event& event) {
  if (!is_destruction_requested_ && failure_ == HST_OK) event_callback_(this, &event, context_);
}

void hst_endpoint::throw_if_failed() {
  // A call inside the event callback has failed. The exception ends the iteration before it sends.
  if (failure_ != HST_OK)
    throw Error(failure_ == HST_ERROR_STORAGE ? ErrorKind::kStorage : ErrorKind::kSystem,
                failure_message_.data());
}

void hst_endpoint::record_failure(hst_status status) noexcept {
  if (failure_ != HST_OK) return;
  failure_ = status;
  std::string_view{hst_get_error_message()}.copy(failure_message_.data(), failure_message_.size() - 1);
}
