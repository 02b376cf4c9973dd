// The real Controller, and a NodeClient for each process with a ReplicatedLog, for any driver in virtual
// time. They have a network of their own, without loss.
#pragma once

#include "hst/replicated_log.h"
#include "sim/disk/memory_disk.h"

namespace hst::controller {
class NodeClient;
struct View;
}  // namespace hst::controller

namespace hst::sim {

// What happens to the controller's store between a crash and the restart.
enum class StoreDamage : std::uint8_t { kNone, kErased, kStale };

// The part of one process that talks to the controller.
class EmbeddedNode {
 public:
  // Until then the driver must not run the log, because a real node opens it only after its fresh read.
  virtual bool is_fresh() const = 0;
  virtual controller::NodeClient& get_client() = 0;
  // Its link is cut meanwhile.
  virtual void set_paused(bool is_process_paused) = 0;
  // Call it after the construction of `log`, and after each of its steps. Throws Violation.
  virtual void check_log(const ReplicatedLog& log) = 0;

 protected:
  ~EmbeddedNode() = default;
};

class EmbeddedControlPlane {
 public:
  // `wake_callback` runs when get_next_deadline() may have become earlier.
  EmbeddedControlPlane(std::function<TimePoint()> clock, std::function<void()> wake_callback = [] {});
  ~EmbeddedControlPlane();
  EmbeddedControlPlane(const EmbeddedControlPlane&) = delete;
  EmbeddedControlPlane& operator=(const EmbeddedControlPlane&) = delete;

  // Connects `config` to the controller. The result lives as long as `config` or its log, which must not
  // outlive this object. The view is on `disk`, and follows its snapshots. `change_callback` runs when the
  // log has new input. The first call also does set_nodes(config.nodes).
  EmbeddedNode& start_node(
      ReplicatedLogConfig& config, MemoryDisk& disk, const std::function<void()>& change_callback = [] {});
  // Publishes the members and their drain marks. The driver gives them to the nodes itself.
  void set_nodes(const std::vector<LogNode>& nodes);

  TimePoint get_next_deadline() const;
  void run_due_work();

  // Of each datagram, and of each half of an operation on the store or a view. The default is zero.
  void set_delay(Duration delay);
  // Between the controller and all processes of that node.
  void set_link_cut(const std::string& name, bool is_cut);
  bool is_controller_running() const;
  bool is_verified() const;
  void kill_controller();
  // Has no effect while it runs.
  void start_controller();
  // Sets the state that kStale restores, which is initially that of a new store.
  void take_snapshot();
  // Also kills the controller.
  void damage_store(StoreDamage damage);
  // The records whose keys start with `prefix`.
  controller::View read_store(const std::string& prefix = {}) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace hst::sim
