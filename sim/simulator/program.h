#pragma once

#include <functional>
#include <memory>

#include "hst/endpoint.h"

namespace hst::sim {

class Process;

// The owner of an Endpoint. A Process calls it from its event loop, in the order of these declarations.
class Program {
 public:
  virtual ~Program() = default;
  virtual Endpoint& get_endpoint() = 0;
  // The Endpoint has the step's time and datagrams.
  virtual void handle_input() {}
  virtual void handle_event(const Event& event) = 0;
  // No event is waiting, and poll_transmit() follows.
  virtual void run_due_work() {}
  // Follows each poll_transmit().
  virtual void handle_transmit() {}
  // When run_due_work() has something to do, on the process's clock.
  virtual TimePoint get_next_deadline() const { return kNever; }
  // A simulation is complete when this is zero on all hosts.
  virtual std::size_t get_session_count() const = 0;
};

// The EndpointConfig has the process's credentials, store, random source and trace callbacks.
using ProgramFactory = std::function<std::unique_ptr<Program>(Process&, EndpointConfig)>;

}  // namespace hst::sim
