#include "apps/connect/admission_connector.h"

namespace hst {
namespace {

constexpr std::chrono::milliseconds kAttemptInterval{500};

}  // namespace

AdmissionConnector::AdmissionConnector(VenueClient& client, UdpDriver::EventHandler handler)
    : client_(client), handler_(std::move(handler)), untried_nodes_(client.list_admission_nodes()) {
  start_attempt();
}

AdmissionConnector::~AdmissionConnector() { release_other_attempts(ConnectionHandle{}); }

void AdmissionConnector::start_attempt() {
  if (untried_nodes_.empty()) return;
  attempts_.push_back(
      client_.open_connection(untried_nodes_.back(), [this](Event& event) { handle_event(event); }));
  untried_nodes_.pop_back();
  client_.get_loop().cancel_timer(attempt_timer_);
  attempt_timer_ = client_.get_loop().add_timer(read_clock() + kAttemptInterval, [this] { start_attempt(); });
}

void AdmissionConnector::release_other_attempts(ConnectionHandle kept_handle) {
  client_.get_loop().cancel_timer(attempt_timer_);
  untried_nodes_.clear();
  for (const ConnectionHandle handle : attempts_) {
    if (handle != kept_handle) client_.release_connection(handle);
  }
  attempts_ = {kept_handle};
}

void AdmissionConnector::handle_event(Event& event) {
  if (std::holds_alternative<Connected>(event.details)) release_other_attempts(event.handle);
  if (attempts_.size() == 1 && untried_nodes_.empty()) {
    handler_(event);  // May destroy this object.
  } else if (std::holds_alternative<Closed>(event.details)) {
    std::erase(attempts_, event.handle);
    client_.release_connection(event.handle);
    start_attempt();
  }
}

}  // namespace hst
