#include "server/session_state.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "hst/state_codec.h"

namespace hst::server {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStateTime{1h};

TEST(StateCodecTest, RestoresFieldsAndRejectsOtherSizes) {
  using Fields =
      std::tuple<std::int16_t, bool, double, Duration, ConnectionId, std::map<std::string, std::vector<int>>>;
  const Fields expected{-2, true, 0.5, -3s, ConnectionId{7}, {{"a", {1, -1}}, {"\xff", {}}}};
  Bytes state = std::apply([](const auto&... fields) { return encode_state(fields...); }, expected);
  const auto decode_fields = [](ByteView input) {
    Fields result;
    std::apply([&](auto&... fields) { decode_state(input, fields...); }, result);
    return result;
  };
  EXPECT_EQ(decode_fields(state), expected);
  for (std::size_t size = 0; size < state.size(); ++size)
    EXPECT_THROW(decode_fields(ByteView{state}.first(size)), Error) << size;
  state.push_back(0);
  EXPECT_THROW(decode_fields(state), Error);
}

TEST(SessionStateTest, ApplicationStateKeepsItsBytesAndOmitsItsZeros) {
  std::mt19937 random_generator{1};
  const SessionState state{.account = "alice"};
  for (std::size_t size = 0; size < 300; ++size) {
    Bytes expected(size);
    for (std::uint8_t& value : expected) value = random_generator() % 4 < size % 5 ? random_generator() : 0;
    const HandoffActivated activated{encode_session_state(state, expected, kStateTime)};
    EXPECT_TRUE(std::ranges::equal(decode_session_state(activated, kStateTime).application_state, expected))
        << size;
  }
  ChangeEncoder changes;
  changes.add_application_state(encode_state(std::array<std::uint64_t, 7>{1, 2, 3}));
  EXPECT_EQ(changes.finish_change(state).size(), 14);
}

TEST(SessionStateTest, ChangesReproduceTheStateAndDoNotGrowWithIt) {
  std::mt19937 random_generator{1};
  SessionState state{.account = "alice"};
  HandoffActivated activated{encode_session_state(state, {}, kStateTime)};
  ChangeEncoder changes;
  for (int turn = 0; turn < 1000; ++turn) {
    state.output.append_bytes(Bytes(random_generator() % 100, static_cast<std::uint8_t>(turn)));
    const std::size_t sent_size = std::min<std::size_t>(state.output.get_size(), random_generator() % 80);
    state.output.remove_prefix(sent_size);
    changes.add_output_removal(sent_size);
    state.timers.set_timer(turn, kStateTime, 1s);
    changes.add_timer(turn, 1s);
    state.timers.cancel_timer(turn / 2);
    changes.add_timer_removal(turn / 2);
    state.needs_writable = turn % 3 == 1;
    const ByteView change = changes.finish_change(state);
    ASSERT_LT(change.size(), 150);
    activated.state_changes.emplace_back(change.begin(), change.end());
    changes.reset_changes(state);
  }
  const Bytes expected = encode_session_state(state, {}, kStateTime);
  EXPECT_GT(expected.size(), 10'000);
  EXPECT_TRUE(encode_session_state(decode_session_state(activated, kStateTime).state, {}, kStateTime) ==
              expected);
}

TEST(SessionStateTest, MutatedStateIsRejectedOrCanMoveAgain) {
  std::mt19937 random_generator{1};
  SessionState state{"alice", std::make_unique<Logon>(), true, true, true, std::make_unique<Reason>("text")};
  state.output.append_bytes(to_bytes("output"));
  state.timers.set_timer(1, kStateTime, 1s);
  const Bytes original = encode_session_state(state, to_bytes("application"), kStateTime);
  int rejected_count = 0;
  constexpr int kIterationCount = 100'000;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    HandoffActivated activated{original};
    for (int index = 0; index < 3; ++index)
      activated.application_state[random_generator() % original.size()] = random_generator() % 256;
    try {
      const DecodedState decoded = decode_session_state(activated, kStateTime);
      const Bytes encoded = encode_session_state(decoded.state, decoded.application_state, kStateTime);
      ASSERT_NO_THROW(decode_session_state({encoded}, kStateTime));
    } catch (const Error&) {
      ++rejected_count;
    }
  }
  EXPECT_GT(rejected_count, 1000);
  EXPECT_LT(rejected_count, kIterationCount - 1000);
}

}  // namespace
}  // namespace hst::server
