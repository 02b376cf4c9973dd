#include "sim/simulator/store_monitor.h"

#include <utility>

#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

template <typename Store>
class MonitoredStore : public Store {
 public:
  MonitoredStore(Store& store, StoreObservations& observations)
      : store_(store), observations_(observations) {}

  Incarnation get_incarnation() const override { return store_.get_incarnation(); }

  void append_record(const DeliveryRecord& record) override {
    observations_.has_open_batch = true;
    observations_.last_record = record;
    observations_.last_record.payload = {};
    observations_.last_payload.assign(record.payload.begin(), record.payload.end());
    store_.append_record(record);
  }

  std::uint64_t submit_batch() override {
    SIM_REQUIRE(std::exchange(observations_.has_open_batch, false), "store: an empty batch was submitted");
    observations_.is_batch_delayed = false;
    return advance_position(observations_.submitted_position, store_.submit_batch());
  }

  std::uint64_t poll_committed_position() override {
    return advance_position(observations_.committed_position, store_.poll_committed_position());
  }

  void set_commit_callback(std::function<void()> callback) override {
    store_.set_commit_callback(std::move(callback));
  }

 protected:
  Store& store_;
  StoreObservations& observations_;

 private:
  static std::uint64_t advance_position(std::uint64_t& position, std::uint64_t new_position) {
    SIM_REQUIRE(new_position >= position, "store: a position fell from {} to {}", position, new_position);
    return position = new_position;
  }
};

class MonitoredLocalStore final : public MonitoredStore<DeliveryStore> {
 public:
  using MonitoredStore::MonitoredStore;

  DeliveryAnswer find_delivery(const OwnershipId& ownership, ObservedPositions positions) override {
    return store_.find_delivery(ownership, positions);
  }
};

class MonitoredReplicatedStore final : public MonitoredStore<ReplicatedStore> {
 public:
  using MonitoredStore::MonitoredStore;

  void handle_fenced_close(const OwnershipId& ownership, ReasonCode reason_code) override {
    store_.handle_fenced_close(ownership, reason_code);
  }
  void append_ownership_record(const OwnershipRecord& record) override {
    observations_.has_open_batch = true;
    store_.append_ownership_record(record);
  }

  std::size_t take_own_record_size() override {
    const std::size_t size = store_.take_own_record_size();
    observations_.has_open_batch |= size > 0;
    return size;
  }

  std::optional<OwnershipNotice> poll_notice() override {
    const std::optional<OwnershipNotice> notice = store_.poll_notice();
    if (notice && notice->local_fence) {
      observations_.fences.emplace_back(notice->ownership, *notice->local_fence);
    }
    return notice;
  }

  void attach_endpoint(PeerNetwork& network, const Secret& log_secret, TimePoint now) override {
    store_.attach_endpoint(network, log_secret, now);
  }
  void advance_time(TimePoint now) override { store_.advance_time(now); }
  TimePoint get_next_deadline() const override { return store_.get_next_deadline(); }
  void handle_message(PeerLinkId link, const std::string& peer_name, ByteView message) override {
    store_.handle_message(link, peer_name, message);
  }
  void handle_link_failure(PeerLinkId link) override { store_.handle_link_failure(link); }
  bool can_commit() const override { return store_.can_commit(); }
  const LogGroup* find_group(Incarnation incarnation) const override {
    return store_.find_group(incarnation);
  }
  const Secret* find_log_secret(Incarnation incarnation) const override {
    return store_.find_log_secret(incarnation);
  }
  DeliveryAnswer answer_query(const OwnershipId& ownership, ObservedPositions positions, QueryKind query,
                              Duration failover_timeout) override {
    return store_.answer_query(ownership, positions, query, failover_timeout);
  }
  void locate_log(Incarnation log, std::uint64_t group_version) override {
    store_.locate_log(log, group_version);
  }
  Duration get_owner_silence(Incarnation log) const override { return store_.get_owner_silence(log); }
  std::size_t get_retained_output_size() const override { return store_.get_retained_output_size(); }
  bool is_owner_active(Incarnation log, Duration max_age) const override {
    return store_.is_owner_active(log, max_age);
  }
  TakeoverResult request_takeover(const TakeoverRequest& request) override {
    return store_.request_takeover(request);
  }
  ResumeResult request_resume(const ResumeRequest& request) override {
    return store_.request_resume(request);
  }
};

}  // namespace

std::unique_ptr<DeliveryStore> monitor_store(DeliveryStore& store, StoreObservations& observations) {
  return std::make_unique<MonitoredLocalStore>(store, observations);
}

std::unique_ptr<ReplicatedStore> monitor_store(ReplicatedStore& store, StoreObservations& observations) {
  return std::make_unique<MonitoredReplicatedStore>(store, observations);
}

}  // namespace hst::sim
