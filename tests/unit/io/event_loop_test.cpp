#include "hst/event_loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <thread>

#include "io/descriptor.h"
#include "tests/support/assertions.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

struct EventLoopTest : testing::Test {
  auto make_recorder(int value) {
    return [this, value](auto...) { calls.push_back(value); };
  }
  void run_without_waiting() { loop.run_once(TimePoint::min()); }

  EventLoop loop;
  std::vector<int> calls;
};

TEST_F(EventLoopTest, ChildProcessDoesNotRemoveItsParentsWatch) {
  const io::Descriptor event{eventfd(1, EFD_CLOEXEC)};
  loop.watch_descriptor(event.get(), {.is_readable = true}, make_recorder(1));
  const pid_t child = fork();
  if (child == 0) {
    loop.unwatch_descriptor(event.get());
    _exit(0);
  }
  ASSERT_EQ(waitpid(child, nullptr, 0), child);
  run_without_waiting();
  EXPECT_THAT(calls, ElementsAre(1));
}

TEST_F(EventLoopTest, ProfileNamesTheLongestWorkAndOmitsTheWait) {
  std::vector<IterationProfile> profiles;
  loop.set_iteration_callback([&](const IterationProfile& profile) { profiles.push_back(profile); });
  const TimePoint due_time = read_clock() + 20ms;
  loop.add_timer(due_time, make_recorder(1));
  loop.add_timer(due_time, [] { std::this_thread::sleep_for(300ms); }, "sleep");
  loop.add_timer(due_time, [&] { loop.stop(); });
  loop.run();
  ASSERT_FALSE(profiles.empty());
  EXPECT_STREQ(profiles.back().longest_work_class, "sleep");
  EXPECT_GE(profiles.back().longest_work_duration, 300ms);
  EXPECT_GE(profiles.back().duration, profiles.back().longest_work_duration);
  EXPECT_LE(profiles.back().duration, read_clock() - due_time);
}

TEST_F(EventLoopTest, TimersRunInDeadlineOrderAndNeverEarly) {
  const TimePoint start_time = read_clock();
  loop.add_timer(start_time + 3ms, [&] { loop.stop(); });
  loop.add_timer(start_time + 2ms, make_recorder(2));
  loop.add_timer(start_time + 2ms, make_recorder(3));
  loop.add_timer(start_time + 100us, make_recorder(1));
  loop.add_timer(kNever, make_recorder(4));
  loop.run();
  EXPECT_THAT(calls, ElementsAre(1, 2, 3));
  EXPECT_GE(loop.get_time(), start_time + 3ms);
}

TEST_F(EventLoopTest, BusyPollingObservesDeadlinesAndPosts) {
  loop.set_busy_poll_duration(1h);
  const TimePoint deadline = read_clock() + 5ms;
  loop.run_once(deadline);
  EXPECT_GE(loop.get_time(), deadline);
  bool has_run = false;
  const std::jthread poster([&] { loop.post([&] { has_run = true; }); });
  loop.run_once(read_clock() + 1s);
  EXPECT_TRUE(run_until(loop, [&] { return has_run; }));
}

TEST_F(EventLoopTest, CallbacksOfTheLastStepFollowTheBatchCallback) {
  std::string order;
  loop.set_batch_callback([&] { order += 'b'; });
  loop.post_after_sending([&] {
    order += 's';
    loop.post([&] { order += 'p'; });
  });
  loop.run_once(kNever);
  EXPECT_LE(loop.get_next_deadline(), read_clock());
  loop.run_once(kNever);
  EXPECT_EQ(order, "bspb");
}

TEST_F(EventLoopTest, CallbackCancelsATimerThatIsAlreadyDue) {
  const TimerId timer = loop.add_timer(read_clock(), make_recorder(1));
  loop.add_timer(TimePoint{}, [&] { loop.cancel_timer(timer); });
  loop.add_timer(read_clock(), make_recorder(2));
  loop.cancel_timer(TimerId{});
  run_without_waiting();
  EXPECT_THAT(calls, ElementsAre(2));
}

TEST_F(EventLoopTest, TimerThatIsAlwaysDueStarvesNothing) {
  std::function<void()> repeat_timer = [&] {
    calls.push_back(1);
    loop.add_timer(TimePoint{}, repeat_timer);
  };
  loop.add_timer(TimePoint{}, repeat_timer);
  loop.add_timer(read_clock(), make_recorder(2));
  loop.set_batch_callback(make_recorder(3));
  run_without_waiting();
  run_without_waiting();
  EXPECT_THAT(calls, ElementsAre(1, 2, 3, 1, 3));
}

TEST_F(EventLoopTest, CallbacksFromAnotherThreadRunInOrder) {
  const std::jthread thread([&] {
    for (int value = 0; value < 10'000; ++value) loop.post(make_recorder(value));
    loop.post([&] { loop.stop(); });
  });
  loop.run();
  EXPECT_EQ(calls.size(), 10'000);
  EXPECT_TRUE(std::ranges::is_sorted(calls));
}

TEST_F(EventLoopTest, EachStopEndsOneRun) {
  loop.stop();
  loop.run();
  std::jthread thread;
  loop.post([&] { thread = std::jthread([&] { loop.stop(); }); });
  loop.run();
  EXPECT_TRUE(thread.joinable());
}

TEST_F(EventLoopTest, ExceptionPropagatesAndDiscardsNoOtherCallback) {
  loop.post([] { throw std::logic_error("expected"); });
  loop.post(make_recorder(1));
  EXPECT_THROW(loop.run(), std::logic_error);
  run_without_waiting();
  EXPECT_THAT(calls, ElementsAre(1));
}

TEST_F(EventLoopTest, WatchIsLevelTriggeredAndReplaceable) {
  const io::Descriptor event{eventfd(0, 0)};
  loop.watch_descriptor(event.get(), {.is_readable = true}, make_recorder(1));
  run_without_waiting();
  loop.watch_descriptor(event.get(), {.is_readable = true, .is_writable = true}, [&](Readiness readiness) {
    EXPECT_THAT(readiness, testing::FieldsAre(false, true));
    if (!calls.empty()) loop.unwatch_descriptor(event.get());
    calls.push_back(2);
  });
  for (int index = 0; index < 3; ++index) run_without_waiting();
  EXPECT_THAT(calls, ElementsAre(2, 2));
}

TEST_F(EventLoopTest, ReusedDescriptorDoesNotInheritReadiness) {
  const io::Descriptor ready_events[] = {io::Descriptor{eventfd(1, 0)}, io::Descriptor{eventfd(1, 0)}};
  const io::Descriptor idle_event{eventfd(0, 0)};
  const auto replace_descriptors = [&](Readiness) {
    calls.push_back(1);
    for (const io::Descriptor& event : ready_events) {
      loop.unwatch_descriptor(event.get());
      dup2(idle_event.get(), event.get());
      loop.watch_descriptor(event.get(), {.is_readable = true}, make_recorder(2));
    }
  };
  for (const io::Descriptor& event : ready_events) {
    loop.watch_descriptor(event.get(), {.is_readable = true}, replace_descriptors);
  }
  run_without_waiting();
  EXPECT_THAT(calls, ElementsAre(1));
}

TEST_F(EventLoopTest, RegularFileAndInvalidDescriptorCannotBeWatched) {
  const io::Descriptor file{memfd_create("file", 0)};
  EXPECT_THROW(loop.watch_descriptor(file.get(), {.is_readable = true}, make_recorder(1)), Error);
  EXPECT_THROW(loop.watch_descriptor(-1, {.is_readable = true}, make_recorder(1)), Error);
}

}  // namespace
}  // namespace hst
