#include "loadtest/proxy/saturation_detector.h"

#include <gtest/gtest.h>

#include "tests/support/temporary_directory.h"

namespace hst::proxy {
namespace {

using namespace std::chrono_literals;

TEST(SaturationDetectorTest, ReportsOnlyALastingExcessOfRunnableThreads) {
  struct TestCase {
    const char* load_text;
    Duration duration;
    bool is_saturation_expected;
  };
  const TestCase test_cases[] = {{"0.10 0.20 0.30 20/900 4242\n", 1s, true},
                                 {"0.10 0.20 0.30 20/900 4242\n", 20ms, false},
                                 {"99.00 99.00 99.00 8/900 4242\n", 1s, false},
                                 {"", 1s, false}};
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.load_text);
    TemporaryDirectory directory;
    SaturationDetector detector(directory.write_file("loadavg", test_case.load_text), /*core_count=*/8);
    bool is_saturated = false;
    for (Duration time{}; time < test_case.duration; time += 1ms)
      is_saturated = detector.poll_saturation(TimePoint{time});
    EXPECT_EQ(is_saturated, test_case.is_saturation_expected);
  }
}

}  // namespace
}  // namespace hst::proxy
