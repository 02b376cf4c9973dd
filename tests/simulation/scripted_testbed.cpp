#include "tests/simulation/scripted_testbed.h"

namespace hst::sim {
namespace {

TestbedConfig add_event_recorders(TestbedConfig config) {
  config.server.program_factory =
      config.client.program_factory = [](Process& process, EndpointConfig endpoint) {
        return std::make_unique<EventRecorder>(process, std::move(endpoint));
      };
  return config;
}

}  // namespace

ScriptedTestbed::ScriptedTestbed(const TestbedConfig& config) : Testbed(add_event_recorders(config)) {}

void ScriptedTestbed::reconfigure_host(Host& host, const std::function<void(EndpointConfig&)>& modify) {
  modify(host.get_config().endpoint);
  host.crash_process(0s);
  wait_until([&] { return host.is_running(); });
}

HandlePair ScriptedTestbed::connect_client() {
  const ConnectionHandle handle = client.get_endpoint().connect(source.get_target().public_address);
  wait_for_event<Connected>(client, handle);
  return {handle, wait_for_event<Accepted>(source).handle};
}

void ScriptedTestbed::send_order(const HandlePair& handles, std::string_view text) {
  write_text(client, handles.client, text);
  wait_until([&] { return peek_text(source, handles.source).ends_with(text); });
}

PreparedHandoff ScriptedTestbed::prepare_handoff(ConnectionHandle source_handle) {
  EXPECT_EQ(source.get_endpoint().start_handoff(source_handle, target.get_target()), Status::kOk);
  const ConnectionHandle offered_handle = wait_for_event<HandoffOffered>(target).handle;
  EXPECT_EQ(target.get_endpoint().accept_handoff(offered_handle), Status::kOk);
  return {offered_handle, wait_for_event<FreezeRequested>(source, source_handle).epoch};
}

void write_text(const Host& host, ConnectionHandle handle, std::string_view text) {
  EXPECT_EQ(host.get_endpoint().write(handle, to_bytes(text)).size, text.size());
}

std::string_view peek_text(const Host& host, ConnectionHandle handle) {
  return to_text(host.get_endpoint().peek(handle));
}

std::uint64_t get_saved_offset(const Host& host, ConnectionHandle handle) {
  return host.get_endpoint().get_info(handle).value().saved_offset.get_value();
}

}  // namespace hst::sim
