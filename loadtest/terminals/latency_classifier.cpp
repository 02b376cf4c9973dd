#include "loadtest/terminals/latency_classifier.h"

namespace hst::terminals {

void record_latency(LatencyHistogram& histogram, Duration latency) {
  if (latency == kInfiniteLatency) {
    histogram.record_infinite();
  } else {
    histogram.record(latency);
  }
}

void LatencyClassifier::begin_handoff(Epoch epoch, bool is_admission, TimePoint now, Duration base_rtt) {
  record_samples_before(now - base_rtt);
  if (!windows_.empty() && windows_.back().is_aborted && windows_.back().end_time >= now - base_rtt) {
    windows_.back() = {.epoch = epoch,
                       .is_admission = is_admission,
                       .begin_time = windows_.back().begin_time,
                       .max_latency = windows_.back().max_latency};
  } else {
    windows_.push_back({epoch, is_admission, now});
  }
  for (Sample& sample : recent_samples_) {
    windows_.back().add_latency(sample.excess_latency);
    sample.is_background = false;
  }
}

void LatencyClassifier::finish_handoff(Epoch epoch, bool is_committed, TimePoint now) {
  for (Window& window : windows_) {
    if (window.epoch != epoch) continue;
    window.is_aborted = !is_committed;
    window.end_time = now + kWindowTail;
  }
}

void LatencyClassifier::add_order(TimePoint scheduled_time, Duration excess_latency, TimePoint now,
                                  Duration base_rtt) {
  if (scheduled_time < connect_time_) return record_background(scheduled_time, excess_latency);
  record_windows_before(scheduled_time);
  for (Window& window : windows_) window.add_latency(excess_latency);
  record_samples_before(now - base_rtt);
  recent_samples_.push_back({scheduled_time, now, excess_latency, windows_.empty()});
}

void LatencyClassifier::flush() {
  record_windows_before(kNever);
  record_samples_before(kNever);
}

void LatencyClassifier::record_background(TimePoint scheduled_time, Duration excess_latency) {
  record_latency(result_.background_latency, excess_latency);
  background_callback_(scheduled_time, excess_latency);
}

void LatencyClassifier::record_windows_before(TimePoint time) {
  std::erase_if(windows_, [&](const Window& window) {
    if (window.end_time > time) return false;
    LatencyHistogram& delays = window.is_admission ? result_.admission_handoff_delay : result_.handoff_delay;
    if (window.max_latency) record_latency(delays, *window.max_latency);
    if (window.max_latency && !window.is_admission) delay_callback_(window.begin_time, *window.max_latency);
    return true;
  });
}

void LatencyClassifier::record_samples_before(TimePoint time) {
  for (; !recent_samples_.empty() && recent_samples_.front().answer_time < time;
       recent_samples_.pop_front()) {
    const Sample& sample = recent_samples_.front();
    if (sample.is_background) record_background(sample.scheduled_time, sample.excess_latency);
  }
}

}  // namespace hst::terminals
