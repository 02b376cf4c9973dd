#pragma once

#include <vector>

#include "sim/simulator/endpoint_monitor.h"

namespace hst::sim {

// Makes one sequence of Endpoint calls without regard to the state of their handles.
class RandomCaller {
 public:
  RandomCaller(Process& process, EndpointMonitor& monitor) : process_(process), monitor_(monitor) {}

  void make_calls();

 private:
  struct HeldView {
    ByteView view;
    Bytes expected_bytes;
  };

  ConnectionHandle draw_handle();
  std::size_t draw_size();
  const Host& draw_server();
  void make_call(ConnectionHandle handle);
  void make_stream_call(ConnectionHandle handle);
  void make_handoff_call(ConnectionHandle handle);
  void make_ending_call(ConnectionHandle handle);
  void make_driver_call();
  bool has_new_close() const;
  void advance_time(TimePoint now);
  void make_endpoint_call();
  // For calls that the monitor does not forward.
  void verify_status(std::string_view name, ConnectionHandle handle, Status status);
  void verify_getters(ConnectionHandle handle);

  Process& process_;
  EndpointMonitor& monitor_;
  Endpoint& endpoint_ = monitor_.get_endpoint();
  Environment& environment_ = process_.get_environment();
  Random& random_ = environment_.scheduler.get_random();
  std::vector<HeldView> held_views_;  // The results of peek() since the last driver call.
};

}  // namespace hst::sim
