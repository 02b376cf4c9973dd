// The processes of the control plane: the real Controller, ControllerClient and NodeClient.
#pragma once

#include "controller/controller.h"
#include "controller/node_log_records.h"
#include "metadata/simulated_store.h"
#include "sim/simulator/host.h"

namespace hst::sim {

class ControllerProgram final : public Program {
 public:
  ControllerProgram(Process& process, controller::ControllerConfig config, MetadataDatabase& database,
                    Duration store_delay)
      : process_(process), store_(database, store_delay), controller_(std::move(config), store_) {}

  const controller::Controller& get_controller() const { return controller_; }
  SimulatedStore& get_store() { return store_; }

  Endpoint& get_endpoint() override { return controller_.get_endpoint(); }
  void handle_event(const Event& event) override { controller_.handle_event(event); }
  void run_due_work() override {
    store_.advance_time(process_.get_local_time());
    controller_.run_due_work();
  }
  TimePoint get_next_deadline() const override {
    return std::min(store_.get_next_deadline(), controller_.get_next_deadline());
  }
  std::size_t get_session_count() const override { return 0; }

 private:
  Process& process_;
  SimulatedStore store_;
  controller::Controller controller_;
};

// An operator's tool, or the part of a node that follows the directory.
class ClientProgram final : public Program {
 public:
  struct Config {
    std::vector<controller::ControllerAddress> controllers;
    MetadataDatabase* disk = nullptr;  // Null for a tool.
    Duration disk_delay{};
    std::function<void(const ClientProgram&)> apply_callback;
    controller::CursorSummary cursor;  // For a tool.
  };

  ClientProgram(Process& process, EndpointConfig endpoint, Config config);

  controller::ControllerClient& get_client() { return *client_; }
  const controller::ControllerClient& get_client() const { return *client_; }
  // These two are only for a node.
  SimulatedStore& get_disk() { return *disk_; }
  LogRecordStore& get_log_records() { return *log_records_; }
  // Whether it has applied a fresh view.
  bool is_serving() const { return is_serving_; }
  const DirectoryState& get_directory() const { return directory_; }
  // What a tool has received.
  const controller::View& get_tool_records() const { return tool_records_; }
  // The sum over its updates.
  std::size_t get_applied_record_count() const { return applied_record_count_; }

  Endpoint& get_endpoint() override { return endpoint_; }
  void handle_event(const Event& event) override { client_->handle_event(event); }
  void run_due_work() override;
  TimePoint get_next_deadline() const override {
    return std::min(timers_.get_next_deadline(), disk_ ? disk_->get_next_deadline() : kNever);
  }
  std::size_t get_session_count() const override { return 0; }

 private:
  bool apply_changes(const controller::RecordMap& changes);

  const Config config_;
  server::TimerQueue timers_;
  Endpoint endpoint_;
  controller::DirectoryDecoder decoder_;
  DirectoryState directory_;
  controller::View tool_records_;
  bool is_serving_ = false;
  std::size_t applied_record_count_ = 0;
  std::optional<SimulatedStore> disk_;
  std::optional<controller::NodeClient> node_client_;
  std::optional<controller::NodeLogRecords> log_records_;
  std::optional<controller::ControllerClient> tool_client_;
  controller::ControllerClient* client_ = nullptr;
};

}  // namespace hst::sim
