// Models of TCP senders on a client's access link, without retransmissions. Create them after all hosts.
#pragma once

#include <array>
#include <deque>

#include "tests/simulation/testbed.h"

namespace hst::sim {

class TcpFlow {
 public:
  explicit TcpFlow(Testbed& testbed);
  virtual ~TcpFlow() = default;
  TcpFlow(const TcpFlow&) = delete;
  TcpFlow& operator=(const TcpFlow&) = delete;

  std::uint64_t get_delivered_size() const { return delivered_count_ * kSegmentSize; }

 protected:
  struct Segment {
    std::uint64_t number = 0;
    TimePoint send_time;
    std::uint64_t delivered_count = 0;  // At `send_time`.
  };

  virtual void handle_delivery(const Segment& segment, bool follows_loss) = 0;
  virtual void handle_timeout() {}

  Testbed& testbed_;
  double window_ = 10;  // In segments.
  Duration pacing_interval_{};
  std::uint64_t delivered_count_ = 0;

 private:
  static constexpr std::size_t kSegmentSize = 1448;

  void schedule_ack(const Datagram& datagram);
  void handle_ack(std::uint64_t number);
  void fill_window();
  void restart_if_stalled();

  HostIndex receiver_;
  std::deque<Segment> segments_;  // In flight.
  std::uint64_t sent_count_ = 0;
  bool is_pacing_ = false;
  TimePoint ack_time_;
};

// RFC 9438.
class CubicFlow final : public TcpFlow {
 public:
  using TcpFlow::TcpFlow;

 private:
  void handle_delivery(const Segment& segment, bool follows_loss) override;
  void handle_timeout() override { reduce_window(2); }
  void reduce_window(double window);

  double max_window_ = 0;
  double recovery_seconds_ = 0;
  TimePoint loss_time_;
};

// Version 1, which ignores loss.
class BbrFlow final : public TcpFlow {
 public:
  using TcpFlow::TcpFlow;

 private:
  void handle_delivery(const Segment& segment, bool follows_loss) override;

  TimePoint start_time_ = testbed_.get_time();
  TimePoint round_start_time_;
  std::size_t round_count_ = 0;
  std::array<double, 10> round_rates_{};  // In segments per second.
};

}  // namespace hst::sim
