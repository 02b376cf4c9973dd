// For tests that call Endpoints themselves, instead of running the model application.
#pragma once

#include "tests/simulation/testbed.h"

namespace hst::sim {

// Collects the events, and reacts to none.
class EventRecorder final : public Program {
 public:
  EventRecorder(Process& process, EndpointConfig config)
      : endpoint_(std::move(config), process.get_local_time()) {}

  Endpoint& get_endpoint() override { return endpoint_; }
  void handle_event(const Event& event) override { events.push_back(event); }
  std::size_t get_session_count() const override { return 0; }

  std::vector<Event> events;

 private:
  Endpoint endpoint_;
};

template <typename Details>
struct TakenEvent : Details {
  ConnectionHandle handle;
};

struct HandlePair {
  ConnectionHandle client;
  ConnectionHandle source;
};

struct PreparedHandoff {
  ConnectionHandle target;
  Epoch epoch;
};

class ScriptedTestbed : public Testbed {
 public:
  explicit ScriptedTestbed(const TestbedConfig& config = {});

  // Removes and returns the host's first event of that type, on `handle` if that is set.
  template <typename Details>
  std::optional<TakenEvent<Details>> take_event(const Host& host, ConnectionHandle handle = {}) {
    std::vector<Event>& events = host.get_program<EventRecorder>().events;
    const auto event = std::ranges::find_if(events, [&](const Event& candidate) {
      return std::holds_alternative<Details>(candidate.details) &&
             (handle == ConnectionHandle{} || candidate.handle == handle);
    });
    if (event == events.end()) return std::nullopt;
    TakenEvent<Details> taken{std::get<Details>(event->details), event->handle};
    events.erase(event);
    return taken;
  }

  template <typename Details>
  TakenEvent<Details> wait_for_event(const Host& host, ConnectionHandle handle = {}) {
    std::optional<TakenEvent<Details>> event;
    wait_until([&] { return (event = take_event<Details>(host, handle)).has_value(); });
    return *event;
  }

  // Restarts `host` with a modified configuration.
  void reconfigure_host(Host& host, const std::function<void(EndpointConfig&)>& modify);
  // Connects `client` to `source`.
  HandlePair connect_client();
  // Writes `text` on the client, and runs until the source can read it.
  void send_order(const HandlePair& handles, std::string_view text);
  // Starts a handoff to `target`, accepts it there, and runs until FreezeRequested.
  PreparedHandoff prepare_handoff(ConnectionHandle source_handle);
};

// Expects that all of `text` is accepted.
void write_text(const Host& host, ConnectionHandle handle, std::string_view text);
std::string_view peek_text(const Host& host, ConnectionHandle handle);
std::uint64_t get_saved_offset(const Host& host, ConnectionHandle handle);

}  // namespace hst::sim
