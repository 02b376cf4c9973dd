// What a server checks before it takes a connection, and how it says why it did not.
#include "tests/simulation/scripted_testbed.h"

namespace hst::sim {
namespace {

void expect_source_delivers(ScriptedTestbed& testbed, const HandlePair& handles) {
  testbed.send_order(handles, "order");
  testbed.source.get_endpoint().consume(handles.source, 5);
  testbed.wait_until([&] { return get_saved_offset(testbed.client, handles.client) == 5; });
  EXPECT_FALSE(testbed.take_event<HandoffActivated>(testbed.target));
}

TEST(RefusalTest, ConnectionStaysIfTheTargetCannotDecodeItsState) {
  ScriptedTestbed testbed;
  testbed.reconfigure_host(testbed.source, [](EndpointConfig& config) { config.state_version = 7; });
  std::vector<HandoffActivated> validated_states;
  testbed.reconfigure_host(testbed.target, [&](EndpointConfig& config) {
    config.state_validator = [&](ConnectionHandle, const HandoffActivated& state) {
      validated_states.push_back(state);
      return Reason(ReasonCode::kInvalidState, "unknown format");
    };
  });
  bool has_target_voted = false;
  testbed.get_observers().on_transition = [&](HostIndex, const TraceRecord& record) {
    has_target_voted |= record.to_state == "voted_commit";
  };
  const HandlePair handles = testbed.connect_client();
  const PreparedHandoff handoff = testbed.prepare_handoff(handles.source);
  testbed.source.get_endpoint().freeze(handles.source, handoff.epoch, to_bytes("state"));
  const HandoffFinished finished = testbed.wait_for_event<HandoffFinished>(testbed.source);
  EXPECT_EQ(finished.outcome, HandoffOutcome::kRefused);
  EXPECT_EQ(finished.reason_code, ReasonCode::kInvalidState);
  EXPECT_EQ(testbed.wait_for_event<Closed>(testbed.target, handoff.target).cause,
            CloseCause::kNeverActivated);
  expect_source_delivers(testbed, handles);
  EXPECT_FALSE(has_target_voted);
  ASSERT_EQ(validated_states.size(), 1U);
  EXPECT_EQ(to_text(validated_states[0].application_state), "state");
  EXPECT_EQ(validated_states[0].state_version, 7U);
}

TEST(RefusalTest, TargetWithAnotherApplicationProtocolRefusesTheOffer) {
  ScriptedTestbed testbed;
  testbed.reconfigure_host(testbed.source,
                           [](EndpointConfig& config) { config.application_protocol = "orders"; });
  testbed.reconfigure_host(testbed.target,
                           [](EndpointConfig& config) { config.application_protocol = "echo"; });
  const HandlePair handles = testbed.connect_client();
  testbed.source.get_endpoint().start_handoff(handles.source, testbed.target.get_target());
  const HandoffFinished finished = testbed.wait_for_event<HandoffFinished>(testbed.source);
  EXPECT_EQ(finished.outcome, HandoffOutcome::kRefused);
  EXPECT_EQ(finished.reason_code, ReasonCode::kIncompatibleApplication);
  expect_source_delivers(testbed, handles);
  EXPECT_FALSE(testbed.take_event<HandoffOffered>(testbed.target));
}

TEST(RefusalTest, SourceReceivesTheReasonCodeAndRetryDelay) {
  ScriptedTestbed testbed;
  const HandlePair handles = testbed.connect_client();
  testbed.source.get_endpoint().start_handoff(handles.source, testbed.target.get_target());
  const ConnectionHandle offer = testbed.wait_for_event<HandoffOffered>(testbed.target).handle;
  testbed.target.get_endpoint().refuse_handoff(offer, {ReasonCode::kOverloaded, "no credit", 250ms});
  const HandoffFinished finished = testbed.wait_for_event<HandoffFinished>(testbed.source);
  EXPECT_EQ(finished.outcome, HandoffOutcome::kRefused);
  EXPECT_EQ(finished.reason, "no credit");
  EXPECT_EQ(finished.reason_code, ReasonCode::kOverloaded);
  EXPECT_EQ(finished.retry_delay, 250ms);
  expect_source_delivers(testbed, handles);
}

TEST(RefusalTest, PeerReceivesTheReasonCodeAndRetryDelayOfAClose) {
  // The last code has no enumerator, like one of a later release.
  for (const ReasonCode code : {ReasonCode::kDraining, ReasonCode::kFirstApplicationCode, ReasonCode{999}}) {
    for (const auto end_connection : {&Endpoint::close, &Endpoint::abort}) {
      for (const Side side : {Side::kClient, Side::kServer}) {
        SCOPED_TRACE(fmt::format("{} from the {}", to_string(code), to_string(side)));
        ScriptedTestbed testbed;
        const HandlePair handles = testbed.connect_client();
        const bool is_client = side == Side::kClient;
        std::invoke(end_connection, (is_client ? testbed.client : testbed.source).get_endpoint(),
                    is_client ? handles.client : handles.source, Reason(code, "text", 3s));
        const Closed closed = testbed.wait_for_event<Closed>(is_client ? testbed.source : testbed.client);
        EXPECT_EQ(closed.cause, CloseCause::kClosedByPeer);
        EXPECT_EQ(closed.reason, "text");
        EXPECT_EQ(closed.reason_code, code);
        EXPECT_EQ(closed.retry_delay, 3s);
      }
    }
  }
}

TEST(PeerFilterTest, RejectedServerCanNeitherOfferNorReceiveAConnection) {
  for (const bool is_source_filtering : {false, true}) {
    SCOPED_TRACE(is_source_filtering);
    ScriptedTestbed testbed;
    testbed.reconfigure_host(is_source_filtering ? testbed.source : testbed.target,
                             [&](EndpointConfig& config) {
                               config.peer_filter = [&](const std::string& name) {
                                 return name == testbed.third_server.get_name();
                               };
                             });
    const HandlePair handles = testbed.connect_client();
    testbed.source.get_endpoint().start_handoff(handles.source, testbed.target.get_target());
    EXPECT_NE(testbed.wait_for_event<HandoffFinished>(testbed.source).outcome, HandoffOutcome::kCommitted);
    EXPECT_FALSE(testbed.take_event<HandoffOffered>(testbed.target));
    expect_source_delivers(testbed, handles);
    testbed.source.get_endpoint().start_handoff(handles.source, testbed.third_server.get_target());
    EXPECT_EQ(testbed.wait_for_event<HandoffOffered>(testbed.third_server).source_name,
              testbed.source.get_name());
  }
}

TEST(PeerFilterTest, RemovingAMemberEndsItsLinkAndItsPreparedHandoff) {
  ScriptedTestbed testbed;
  bool is_member = true;
  testbed.reconfigure_host(testbed.target, [&](EndpointConfig& config) {
    config.peer_filter = [&](const std::string&) { return is_member; };
  });
  const HandlePair handles = testbed.connect_client();
  const PreparedHandoff handoff = testbed.prepare_handoff(handles.source);
  is_member = false;
  testbed.target.get_endpoint().apply_peer_filter();
  testbed.source.get_endpoint().freeze(handles.source, handoff.epoch, {});
  EXPECT_EQ(testbed.wait_for_event<HandoffFinished>(testbed.source).outcome, HandoffOutcome::kAborted);
  expect_source_delivers(testbed, handles);
  EXPECT_EQ(testbed.target.get_endpoint().get_statistics().peer_link_count, 0U);
}

}  // namespace
}  // namespace hst::sim
