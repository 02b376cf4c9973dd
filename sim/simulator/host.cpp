#include "sim/simulator/host.h"

#include <utility>

#include "sim/simulator/credentials.h"
#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

constexpr std::size_t kSocketBufferDatagramCount = 512;
constexpr std::size_t kMaxImmediateStepCount = 100;
constexpr std::size_t kMaxOutputCountPerStep = 1'000'000;

}  // namespace

Host::Host(Environment& environment, const PeerIdentity& identity, std::string name, HostConfig config)
    : environment_(environment), name_(std::move(name)), config_(std::move(config)) {
  const bool is_server = identity.role == PeerRole::kServer;
  index_ = environment.network.attach_host(
      name_, is_server, [this](Datagram datagram) { receive_datagram(std::move(datagram)); });
  credentials_ = config_.uses_tls
                     ? issue_tls_credentials(identity)
                     : create_simulated_credentials(identity, environment.scheduler.get_random().draw_bits());
  if (is_server && config_.endpoint.defer_acknowledgement) {
    storage_ = std::make_unique<LogStorage>(environment, index_, config_.log);
  }
  start_process(DiskFault::kNone);
}

HandoffTarget Host::get_target() const {
  return {name_, environment_.network.get_private_address(index_),
          environment_.network.get_public_address(index_)};
}

void Host::start_process(DiskFault fault) {
  Scheduler& scheduler = environment_.scheduler;
  SIM_TRACE(scheduler, name_, "started");
  if (storage_) log_ = storage_->recover_log(fault);
  EndpointConfig config = config_.endpoint;
  config.credentials = credentials_;
  config.delivery_store = log_.get();
  config.status_secret = config.credentials->derive_status_secret();
  config.random_source = [&scheduler](MutableByteView output) { scheduler.get_random().fill_bytes(output); };
  config.trace_callback = [this](const TraceRecord& record) { trace_transition(record); };
  config.key_log_callback = [this](const KeyLogRecord& record) {
    if (environment_.observers.on_keys) environment_.observers.on_keys(record);
  };
  clock_offset_ = scheduler.get_random().draw_duration(1000h);
  endpoint_ = std::make_unique<Endpoint>(std::move(config), scheduler.get_time() + clock_offset_);
  endpoint_->set_wakeup_callback([this] { has_woken_ = true; });
  application_ = std::make_unique<Application>(
      environment_, Application::Process{index_, name_, config_, *endpoint_, log_.get(),
                                         std::bind_front(&Host::schedule_task, this)});
}

void Host::trace_transition(const TraceRecord& record) {
  const auto& histories = environment_.histories_by_id;
  SIM_TRACE(environment_.scheduler, name_, "{}: epoch {} {}: {} -> {} on {}",
            histories.contains(record.connection)
                ? fmt::format("connection {}", histories.at(record.connection)->get_index())
                : fmt::format("ID {:x}", record.connection.get_value()),
            record.epoch.get_value(), record.machine, record.from_state, record.to_state, record.trigger);
  if (environment_.observers.on_transition) environment_.observers.on_transition(index_, record);
}

void Host::pause_process(Duration duration) {
  if (!is_running()) return;
  SIM_TRACE(environment_.scheduler, name_, "FAULT pause for {:.6f} s", to_seconds(duration));
  resume_time_ = std::max(resume_time_, environment_.scheduler.get_time() + duration);
  step_time_ = kNever;
  schedule_step(resume_time_);
}

void Host::crash_process(Duration downtime, DiskFault fault) {
  static constexpr std::array kFaultNames = {"intact",       "without power", "erased",
                                             "a stale copy", "a stale image", "corrupted"};
  if (!is_running()) return;
  SIM_TRACE(environment_.scheduler, name_, "FAULT crash for {:.6f} s; the disk is {}", to_seconds(downtime),
            kFaultNames[static_cast<std::size_t>(fault)]);
  for (ConnectionHistory& history : environment_.histories) history.record_crash(index_);
  ++crash_count_;
  application_.reset();
  endpoint_.reset();
  log_.reset();
  socket_buffer_.clear();
  due_tasks_.clear();
  resume_time_ = {};
  step_time_ = kNever;
  environment_.scheduler.schedule_after(downtime, [this, fault] { start_process(fault); });
}

void Host::schedule_task(TimePoint time, Scheduler::Task task) {
  if (!is_running()) return;
  if (time <= environment_.scheduler.get_time()) {
    due_tasks_.push_back(std::move(task));
    schedule_step(time);
    return;
  }
  environment_.scheduler.schedule_at(
      time, [this, time, crash_count = crash_count_, due = std::move(task)]() mutable {
        if (crash_count == crash_count_) schedule_task(time, std::move(due));
      });
}

void Host::receive_datagram(Datagram datagram) {
  if (!is_running() || socket_buffer_.size() == kSocketBufferDatagramCount) return;
  socket_buffer_.push_back(std::move(datagram));
  Scheduler& scheduler = environment_.scheduler;
  schedule_step(scheduler.get_time() + scheduler.get_random().draw_duration(config_.max_wakeup_delay));
}

void Host::schedule_step(TimePoint time) {
  time = std::max({time, resume_time_, environment_.scheduler.get_time()});
  if (time >= step_time_) return;
  step_time_ = time;
  environment_.scheduler.schedule_at(time, [this] {
    if (step_time_ != environment_.scheduler.get_time()) return;
    try {
      const auto start_time = std::chrono::steady_clock::now();
      run_step();
      busy_time_ += std::chrono::steady_clock::now() - start_time;
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kStorage) throw;
      SIM_TRACE(environment_.scheduler, name_, "storage failure: {}", error.what());
      // Recovery cannot tell a file whose last write was lost from a file that was restored.
      for (ConnectionHistory& history : environment_.histories) history.record_disk_damage(index_);
      crash_process(kStorageFailureDowntime, environment_.scheduler.get_random().draw_choice(
                                                 {DiskFault::kNone, DiskFault::kPowerLoss}));
    }
  });
}

void Host::run_step() {
  const TimePoint now = environment_.scheduler.get_time() + clock_offset_;
  has_woken_ = false;
  // An application's timer may call an Endpoint whose time is stale and whose datagrams are still unread.
  if (environment_.scheduler.get_random().draw_bool(0.5)) run_due_tasks();
  endpoint_->advance_time(now);
  for (const Datagram& datagram : socket_buffer_) endpoint_->handle_datagram(datagram.source, datagram.bytes);
  socket_buffer_.clear();
  application_->publish_connection_ids();
  const std::size_t event_count = run_application();
  application_->verify_sessions();
  const bool is_due = endpoint_->get_next_deadline() <= now;
  std::size_t datagram_count = flush_datagrams(&Endpoint::poll_transmit);
  SIM_REQUIRE(is_due || datagram_count == 0, "driver: {} had a datagram waiting, but a future deadline",
              name_);
  SIM_REQUIRE(has_woken_ || event_count + datagram_count == 0,
              "driver: {} produced {} events and {} datagrams without a wakeup", name_, event_count,
              datagram_count);

  const TimePoint deadline = endpoint_->get_next_deadline();
  immediate_step_count_ = deadline <= now ? immediate_step_count_ + 1 : 0;
  SIM_REQUIRE(immediate_step_count_ < kMaxImmediateStepCount,
              "busy loop: the deadline of {} has not advanced in {} steps", name_, immediate_step_count_);
  step_time_ = kNever;
  if (deadline != kNever) schedule_step(std::max(deadline, now) - clock_offset_);
}

void Host::run_due_tasks() {
  for (; !due_tasks_.empty(); due_tasks_.pop_front()) due_tasks_.front()();
}

// Tasks run before waiting events, so the application also acts on outdated knowledge, as a real one does.
std::size_t Host::run_application() {
  for (std::size_t event_count = 0;; ++event_count) {
    SIM_REQUIRE(event_count < kMaxOutputCountPerStep, "busy loop: poll_event() of {} is never empty", name_);
    run_due_tasks();
    const std::optional<Event> event = endpoint_->poll_event();
    if (!event) return event_count;
    application_->handle_event(*event);
  }
}

std::size_t Host::flush_datagrams(decltype(&Endpoint::poll_transmit) poll) {
  std::array<std::uint8_t, kMaxDatagramSize> buffer;
  for (std::size_t datagram_count = 0;; ++datagram_count) {
    SIM_REQUIRE(datagram_count < kMaxOutputCountPerStep, "busy loop: poll_transmit() of {} is never empty",
                name_);
    const std::optional<Transmit> transmit = ((*endpoint_).*poll)(buffer);
    if (!transmit) return datagram_count;
    environment_.network.send_datagram(index_, transmit->destination, ByteView(buffer).first(transmit->size));
  }
}

}  // namespace hst::sim
