#include "io/task_list.h"

#include <gtest/gtest.h>

#include <functional>

namespace hst::io {
namespace {

struct CountingTask final : Task {
  bool dispatch_event() override { return false; }
  void send_datagrams() override {
    ++send_count;
    send_callback();
  }

  int send_count = 0;
  std::function<void()> send_callback = [] {};
};

TEST(TaskListTest, TaskThatAnotherAddsWhileSendingRunsInTheNextIteration) {
  TaskList tasks;
  CountingTask first;
  CountingTask second;
  first.send_callback = [&] { tasks.add_task(second); };
  tasks.add_task(first);
  tasks.send_datagrams();
  EXPECT_FALSE(tasks.is_empty());
  tasks.send_datagrams();
  EXPECT_EQ(second.send_count, 1);
  EXPECT_TRUE(tasks.is_empty());
  tasks.add_task(second);
  tasks.send_datagrams();
  EXPECT_EQ(second.send_count, 2);
}

}  // namespace
}  // namespace hst::io
