#include <gmock/gmock.h>

#include <thread>

#include "support/child_process.h"
#include "support/files.h"
#include "support/logging.h"
#include "support/signal_watcher.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst {
namespace {

using testing::HasSubstr;

TEST(FilesTest, AtomicWriteReplacesContentAndModeAndLeavesNoOtherFile) {
  const TemporaryDirectory directory;
  const auto path = directory.write_file("file", "old");
  write_file_atomically(path, "new", kSecretFileMode);
  EXPECT_EQ(read_file(path), "new");
  EXPECT_EQ(status(path).permissions(), static_cast<std::filesystem::perms>(0600));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator{directory.get_path()}, {}), 1);
}

TEST(FilesTest, ReadErrorsNameTheCause) {
  const TemporaryDirectory directory;
  EXPECT_THAT(get_error_message([&] { read_file(directory.get_path() / "absent"); }),
              HasSubstr("absent: No such file"));
  EXPECT_THAT(get_error_message([&] { read_file(directory.get_path()); }), HasSubstr("Is a directory"));
  EXPECT_THAT(get_error_message([&] { read_file(directory.write_file("file", "12345"), 4); }),
              HasSubstr("larger than 4B"));
}

TEST(ChildProcessTest, RedirectsStreamsAndReportsExitStatus) {
  const TemporaryDirectory directory;
  ChildProcess process{{.arguments = {"sh", "-c", "cat; exit 3"},
                        .input_path = directory.write_file("input", "text"),
                        .output_path = directory.get_path() / "output"}};
  EXPECT_EQ(process.wait_for_exit(kTestTimeout), 3);
  EXPECT_EQ(read_file(directory.get_path() / "output"), "text");
}

TEST(ChildProcessTest, ReportsMissingProgram) {
  EXPECT_EQ(get_error_message([] { const ChildProcess process{{.arguments = {"/absent"}}}; }),
            "cannot start /absent: No such file or directory");
}

TEST(ChildProcessTest, IsKilledWhenItsParentEnds) {
  std::optional<ChildProcess> process;
  std::thread{[&] { process.emplace(ProcessOptions{.arguments = {"sleep", "100"}}); }}.join();
  EXPECT_EQ(process->wait_for_exit(kTestTimeout), 128 + SIGKILL);
}

TEST(SignalWatcherTest, DeliversSignalsOfAnyThreadOnTheLoop) {
  EventLoop loop;
  std::vector<int> signals;
  const SignalWatcher watcher{loop, {SIGUSR1, SIGUSR2}, [&](int signal) { signals.push_back(signal); }};
  std::raise(SIGUSR2);
  std::thread{[] { std::raise(SIGUSR1); }}.join();
  ASSERT_TRUE(run_until(loop, [&] { return signals.size() == 2; }));
  EXPECT_THAT(signals, testing::ElementsAre(SIGUSR2, SIGUSR1));
}

TEST(LoggingTest, EscapesValues) {
  testing::internal::CaptureStderr();
  log_info("logon rejected", {{"account", "a\nlevel=error {}"}, {"connection", ConnectionId{255}}});
  EXPECT_THAT(
      testing::internal::GetCapturedStderr(),
      HasSubstr(R"(message="logon rejected" account="a\nlevel=error {}" connection=00000000000000ff)"));
}

TEST(LoggingTest, LimitsTheRateAndCountsSuppressedLines) {
  testing::internal::CaptureStderr();
  for (int index = 0; index < 1000; ++index) log_warning("repeated");
  std::this_thread::sleep_for(std::chrono::seconds{1});
  log_warning("repeated");
  const std::string output = testing::internal::GetCapturedStderr();
  EXPECT_LT(std::ranges::count(output, '\n'), 100);
  EXPECT_THAT(output, HasSubstr("suppressed="));
}

}  // namespace
}  // namespace hst
