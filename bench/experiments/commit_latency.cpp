// Commit latency of a new DeliveryLog while its segments grow to 64 MiB and are prewritten in the background.
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "cpu_clock.h"
#include "hst/delivery_log.h"

int main() {
  std::vector<double> latencies;
  {
    hst::DeliveryLog log("commit_latency.log", {.segment_size = 64 << 20});
    const hst::Bytes payload(1300);
    for (std::uint64_t index = 0; index < 6000; ++index) {
      log.append({hst::ConnectionId{1}, hst::Epoch{1}, hst::StreamOffset{index}, hst::StreamOffset{index + 1},
                  payload});
      const double start_time = read_microseconds(CLOCK_MONOTONIC);
      log.commit();
      latencies.push_back(read_microseconds(CLOCK_MONOTONIC) - start_time);
      usleep(50);
    }
  }
  std::filesystem::remove_all("commit_latency.log");
  std::ranges::sort(latencies);
  for (const int index : {3000, 5940, 5994, 5999}) std::printf("%.0f ", latencies[index]);
  std::puts("");
}
