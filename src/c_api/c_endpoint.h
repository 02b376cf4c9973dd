#pragma once

#include <unistd.h>

#include <memory>
#include <set>
#include <unordered_map>

#include "c_api/conversions.h"
#include "c_api/errors.h"
#include "hst/client_driver.h"

// An Endpoint together with the event loop, the driver, the Connectors and the delivery log that a C++
// application would own.
struct hst_endpoint {
 public:
  explicit hst_endpoint(const hst_config& config);
  ~hst_endpoint();

  hst_status run_once(std::int64_t timeout_ns) noexcept;
  // Deletes this object now, or at the end of the run_once() in progress.
  void request_destruction() noexcept;

  // Calls `function` with the Endpoint. A system or storage failure may have interrupted a state change, so
  // every later call fails too, and nothing more is sent.
  template <typename Function>
  hst_status call_endpoint(const Function& function) noexcept {
    if (failure_ != HST_OK) return hst::c_api::report_error(failure_, failure_message_.data());
    const hst_status status = hst::c_api::translate_errors([&] { return function(endpoint_); });
    if (status == HST_ERROR_SYSTEM || status == HST_ERROR_STORAGE) record_failure(status);
    return status;
  }

  // `arguments` are those of a Connector constructor, without the client and the handler.
  template <typename... Arguments>
  hst_connection add_connector(Arguments... arguments) {
    const auto id = std::make_shared<hst::ConnectionHandle>();
    auto connector = std::make_unique<hst::Connector>(
        client_, std::move(arguments)...,
        [this, id](const hst::ConnectorEvent& event) { dispatch_connector_event(*id, event); });
    *id = connector->get_id();
    connectors_[*id] = std::move(connector);
    return id->get_value();
  }
  // Null unless `connection` is a client connection.
  hst::Connector* find_connector(hst_connection connection) const;
  hst::Status resume_connection(hst_connection connection);

  hst::TimePoint get_next_deadline() const;
  const hst::Endpoint& get_endpoint() const { return endpoint_; }
  const hst::EventLoop& get_loop() const { return loop_; }
  const hst::CredentialFiles& get_credential_files() const { return credential_files_; }
  const std::string& get_local_address() const { return local_address_; }

 private:
  hst::EndpointConfig create_endpoint_config(const hst_config& config);
  void wait_for_commit();
  // Returns whether there were any.
  bool dispatch_deferred_events();
  void dispatch_server_event(const hst::Event& event);
  void dispatch_connector_event(hst::ConnectionHandle id, const hst::ConnectorEvent& event);
  void call_event_callback(const hst_event& event);
  void throw_if_failed();
  void record_failure(hst_status status) noexcept;

  decltype(hst_config::event_callback) event_callback_;
  void* context_;
  bool commits_in_background_;
  hst::CredentialFiles credential_files_;
  std::optional<hst::DeliveryLog> log_;
  hst::EventLoop loop_;
  hst::Endpoint endpoint_;
  hst::Client client_{endpoint_};
  hst::ClientDriver driver_;
  std::unordered_map<hst::ConnectionHandle, std::unique_ptr<hst::Connector>> connectors_;
  // The Readable (true) and Writable (false) events that occurred during wait_for_commit().
  std::set<std::pair<hst::ConnectionHandle, bool>> deferred_events_;
  hst_connection resumed_connection_ = 0;  // By the callback that is running.
  std::string local_address_;
  pid_t process_id_ = getpid();
  hst_status failure_ = HST_OK;
  std::array<char, 512> failure_message_{};
  bool is_running_ = false;
  bool is_awaiting_commit_ = false;
  bool is_destruction_requested_ = false;
};
