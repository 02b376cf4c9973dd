#include "sim/simulator/process.h"

#include <utility>

#include "sim/simulator/application.h"
#include "sim/simulator/host.h"
#include "sim/simulator/violation.h"
#include "wire/packet_header.h"

namespace hst::sim {
namespace {

constexpr Duration kMaxIoTime = 3ms;         // For each direction, as in UdpDriver.
constexpr int kArrivalQueueCapacity = 1000;  // The default of netdev_max_backlog.
constexpr int kMaxArrivalPercent = 80;       // Of the core.
constexpr std::size_t kMaxImmediateStepCount = 100;
constexpr std::size_t kMaxOutputCountPerStep = 1'000'000;

}  // namespace

Process::Process(Environment& environment, Host& host, LogStorage* storage)
    : environment_(environment),
      host_(host),
      storage_(storage),
      clock_offset_(environment.scheduler.get_random().draw_duration(1000h)) {}

void Process::start_program(EndpointConfig config) {
  if (storage_) {
    log_ = storage_->open_log([this] {
      has_woken_ = true;
      schedule_task({}, [] {});
    });
    monitored_store_ = log_.replicated ? monitor_store(*log_.replicated, store_observations_)
                                       : monitor_store(*log_.local, store_observations_);
    config.delivery_store = monitored_store_.get();
  }
  // read_socket() spends the time of the handled datagrams only at its end.
  config.cpu_clock = [this] {
    const auto handled_count =
        static_cast<Duration::rep>(program_->get_endpoint().get_statistics().datagrams_received);
    return total_cpu_time_ + step_cpu_time_ + handled_count * host_.get_config().cpu_costs.datagram;
  };
  const ProgramFactory& factory = host_.get_config().program_factory;
  program_ =
      factory ? factory(*this, std::move(config)) : std::make_unique<Application>(*this, std::move(config));
  program_->get_endpoint().set_wakeup_callback([this] {
    has_woken_ = true;
    schedule_step({});
  });
  // A task, unlike schedule_step(), also repeats a step that is running.
  program_->get_endpoint().set_commit_callback([this] { schedule_task({}, [] {}); });
  has_woken_ = true;
  schedule_step({});
}

void Process::pause_until(TimePoint resume_time) {
  resume_time_ = std::max(resume_time_, resume_time);
  step_time_ = kNever;
  schedule_step(resume_time_);
}

void Process::schedule_task(TimePoint time, Scheduler::Task task) {
  if (time <= environment_.scheduler.get_time()) {
    due_tasks_.push_back(std::move(task));
    schedule_step(time);
    return;
  }
  environment_.scheduler.schedule_at(time, [self = weak_from_this(), due = std::move(task)]() mutable {
    if (const auto process = self.lock()) process->schedule_task({}, std::move(due));
  });
}

// The process cannot see the drops of this queue.
void Process::receive_datagram(Datagram datagram) {
  const Duration cost = host_.get_config().cpu_costs.arrival;
  if (cost == 0s) return append_to_socket(std::move(datagram));
  const TimePoint now = environment_.scheduler.get_time();
  if (arrival_queue_end_time_ > now + kArrivalQueueCapacity * cost) return;
  arrival_queue_end_time_ = std::max(arrival_queue_end_time_, now) + cost * 100 / kMaxArrivalPercent;
  total_cpu_time_ += cost;
  resume_time_ = std::max(resume_time_, now) + cost;
  environment_.scheduler.schedule_at(arrival_queue_end_time_,
                                     [self = weak_from_this(), arrived = std::move(datagram)]() mutable {
                                       if (const auto process = self.lock())
                                         process->append_to_socket(std::move(arrived));
                                     });
}

void Process::append_to_socket(Datagram datagram) {
  if (is_waiting_for_controller()) return;
  const auto destination = host_.get_config().has_link_socket && core::is_protected_packet(datagram.bytes)
                               ? core::decode_destination(datagram.bytes)
                               : std::nullopt;
  SocketBuffer& buffer =
      destination && core::is_link_route(destination->route) ? link_socket_buffer_ : socket_buffer_;
  if (buffer.size() >= host_.get_config().socket_capacity) {
    ++socket_drop_count_;
    return;
  }
  buffer.emplace_back(std::move(datagram), get_local_time());
  Scheduler& scheduler = environment_.scheduler;
  schedule_step(scheduler.get_time() +
                scheduler.get_random().draw_duration(host_.get_config().max_wakeup_delay));
}

void Process::schedule_call(TimePoint time, void (Process::*method)()) {
  environment_.scheduler.schedule_at(time, [self = weak_from_this(), method] {
    if (const auto process = self.lock()) std::invoke(method, *process);
  });
}

void Process::schedule_step(TimePoint time) {
  time = std::max({time, resume_time_, environment_.scheduler.get_time()});
  if (time >= step_time_) return;
  step_time_ = time;
  schedule_call(time, &Process::run_step_if_due);
}

void Process::schedule_disk_work() {
  if (!storage_) return;
  const TimePoint time =
      std::max(storage_->get_disk().get_next_deadline(), environment_.scheduler.get_time());
  if (time >= disk_work_time_) return;
  disk_work_time_ = time;
  schedule_call(time, &Process::run_disk_work);
}

// This is outside the steps, so a commit reaches the Endpoint only through the commit callback.
void Process::run_disk_work() {
  if (disk_work_time_ != environment_.scheduler.get_time()) return;
  disk_work_time_ = kNever;
  storage_->get_disk().run_due_workers();
  spend_cpu_time(host_.get_config().cpu_costs.disk_task);
  schedule_disk_work();
  run_step_if_due();
}

bool Process::wait_for_core() {
  constexpr Duration kTimeSlice = 3ms;
  const Duration max_wait = host_.get_config().cpu_costs.max_core_wait;
  const bool has_slept = step_time_ > resume_time_;
  if (max_wait == 0s || (!has_slept && step_time_ < time_slice_end_)) return false;
  pause_until(step_time_ + environment_.scheduler.get_random().draw_duration(max_wait));
  time_slice_end_ = resume_time_ + kTimeSlice;
  return true;
}

void Process::run_step_if_due() {
  if (step_time_ != environment_.scheduler.get_time()) return;
  if (is_waiting_for_controller()) {
    step_time_ = kNever;
    return;
  }
  if (resume_time_ > step_time_) return pause_until(resume_time_);
  if (wait_for_core()) return;
  CorePool* pool = host_.get_config().core_pool;
  if (!pool) return run_step_and_catch_failure();
  if (std::exchange(is_waiting_for_pool_, true)) return;
  pool->run_on_core([self = weak_from_this()] {
    const auto process = self.lock();
    if (!process) return Duration::zero();
    process->is_waiting_for_pool_ = false;
    const Duration earlier_cpu_time = process->total_cpu_time_;
    process->run_step_and_catch_failure();
    return process->total_cpu_time_ - earlier_cpu_time;
  });
}

void Process::run_step_and_catch_failure() {
  try {
    const auto start_time = std::chrono::steady_clock::now();
    run_step();
    host_.add_busy_time(std::chrono::steady_clock::now() - start_time);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kStorage) throw;
    host_.handle_storage_failure(error);
  }
}

void Process::run_step() {
  Endpoint& endpoint = program_->get_endpoint();
  const std::string& name = host_.get_name();
  const TimePoint now = get_local_time();
  // An application's timer may call an Endpoint whose time is stale and whose datagrams are still unread.
  if (environment_.scheduler.get_random().draw_bool(0.5)) run_due_tasks();
  endpoint.advance_time(now);
  read_socket();
  program_->handle_input();
  const std::size_t event_count = dispatch_events();
  program_->run_due_work();
  const bool is_due = endpoint.get_next_deadline() <= now;
  const std::size_t datagram_count = flush_datagrams();
  if (log_.node != nullptr) log_.node->check_log(*log_.replicated);
  SIM_REQUIRE(is_due || datagram_count == 0, "driver: {} had a datagram waiting, but a future deadline",
              name);
  SIM_REQUIRE(has_woken_ || event_count + datagram_count == 0,
              "driver: {} produced {} events and {} datagrams without a wakeup", name, event_count,
              datagram_count);

  const TimePoint deadline =
      due_tasks_.empty() ? std::min(endpoint.get_next_deadline(), program_->get_next_deadline()) : now;
  has_woken_ = endpoint.get_next_deadline() <= now;
  immediate_step_count_ = deadline <= now && step_cpu_time_ == 0s ? immediate_step_count_ + 1 : 0;
  SIM_REQUIRE(immediate_step_count_ < kMaxImmediateStepCount,
              "busy loop: the deadline of {} has not advanced in {} steps", name, immediate_step_count_);
  step_time_ = kNever;
  total_cpu_time_ += step_cpu_time_;
  resume_time_ =
      std::max(resume_time_, environment_.scheduler.get_time() + std::exchange(step_cpu_time_, {}));
  if (deadline != kNever) schedule_step(std::max(deadline, now) - clock_offset_);
  schedule_disk_work();
}

void Process::read_buffer(SocketBuffer& buffer) {
  const Duration max_cpu_time = step_cpu_time_ + kMaxIoTime;
  Endpoint& endpoint = program_->get_endpoint();
  const HostConfig& config = host_.get_config();
  while (!buffer.empty() && step_cpu_time_ < max_cpu_time) {
    const auto& [datagram, arrival_time] = buffer.front();
    if (config.queues_datagrams) {
      endpoint.queue_datagram(datagram.source, datagram.bytes, arrival_time);
    } else {
      endpoint.handle_datagram(datagram.source, datagram.bytes);
    }
    spend_cpu_time(config.cpu_costs.read + config.cpu_costs.kilobyte * std::ssize(datagram.bytes) / 1000);
    buffer.pop_front();
  }
}

void Process::read_socket() {
  Endpoint& endpoint = program_->get_endpoint();
  const HostConfig& config = host_.get_config();
  const std::uint64_t earlier_count = endpoint.get_statistics().datagrams_received;
  if (std::exchange(reported_drop_count_, socket_drop_count_) < socket_drop_count_)
    endpoint.report_socket_overflow();
  read_buffer(socket_buffer_);
  read_buffer(link_socket_buffer_);
  if (config.queues_datagrams) endpoint.handle_queued_datagrams(!socket_buffer_.empty());
  const auto handled_count =
      static_cast<Duration::rep>(endpoint.get_statistics().datagrams_received - earlier_count);
  spend_cpu_time(config.cpu_costs.step + handled_count * config.cpu_costs.datagram);
}

void Process::run_due_tasks() {
  for (; !due_tasks_.empty(); due_tasks_.pop_front()) due_tasks_.front()();
}

// Tasks run before waiting events, so the application also acts on outdated knowledge, as a real one does.
std::size_t Process::dispatch_events() {
  for (std::size_t event_count = 0;; ++event_count) {
    SIM_REQUIRE(event_count < kMaxOutputCountPerStep, "busy loop: poll_event() of {} is never empty",
                host_.get_name());
    run_due_tasks();
    const std::optional<Event> event = program_->get_endpoint().poll_event();
    if (!event) return event_count;
    program_->handle_event(*event);
  }
}

std::size_t Process::flush_datagrams() {
  std::size_t datagram_count = 0;
  const Duration max_cpu_time = step_cpu_time_ + kMaxIoTime;
  while (step_cpu_time_ < max_cpu_time && transmit_datagram()) {
    SIM_REQUIRE(++datagram_count < kMaxOutputCountPerStep, "busy loop: poll_transmit() of {} is never empty",
                host_.get_name());
  }
  return datagram_count;
}

bool Process::transmit_datagram() {
  std::array<std::uint8_t, kMaxDatagramSize> buffer;
  store_observations_.is_batch_delayed = store_observations_.has_open_batch;
  const std::optional<Transmit> transmit = program_->get_endpoint().poll_transmit(buffer);
  program_->handle_transmit();
  if (!transmit) return false;
  const CpuCosts& costs = host_.get_config().cpu_costs;
  spend_cpu_time(costs.transmit + costs.kilobyte * static_cast<Duration::rep>(transmit->size) / 1000);
  auto send_datagram = [&network = environment_.network, sender = host_.get_index(),
                        destination = transmit->destination,
                        bytes = Bytes(buffer.data(), buffer.data() + transmit->size)] {
    network.send_datagram(sender, destination, bytes);
  };
  if (step_cpu_time_ == 0s) {
    send_datagram();
  } else {
    environment_.scheduler.schedule_after(step_cpu_time_, std::move(send_datagram));
  }
  return true;
}

}  // namespace hst::sim
