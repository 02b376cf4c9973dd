#include "connection/failover.h"

#include "connection/early_handshakes.h"
#include "connection/keepalive_timer.h"
#include "crypto/key_schedule.h"
#include "wire/successor.h"

namespace hst::core {
namespace {

// Behind a longer queue the client asks the members, with a backoff, because they may have ejected its owner.
constexpr Duration kMaxToleratedQueueDelay = 400ms;

constexpr std::size_t kMaxAttemptCountWithoutOwner = 4;

}  // namespace

Failover::Failover(EndpointContext& context, Duration timeout, bool allows_takeover)
    : context_(context),
      timeout_(timeout),
      secret_(context.generate_random<Secret>()),
      allows_takeover_(allows_takeover) {}

Failover::Failover(EndpointContext& context, Route client_route, const ResumeState& state)
    : context_(context),
      timeout_(state.failover_timeout),
      secret_(state.secret),
      allows_takeover_(state.allows_takeover),
      former_owner_(state.predecessor),
      attempt_(Attempt{state.point, state.failed_attempt_count, state.expiry_time}),
      outage_start_time_(state.outage_start_time) {
  former_owner_->set_client_route(client_route);
}

ClientParameters Failover::make_parameters() const {
  Capabilities capabilities = kLocalCapabilities;
  if (allows_takeover_) capabilities.bits |= static_cast<std::uint32_t>(Capability::kTakeover);
  return {{capabilities, hash_resume_secret(secret_)},
          attempt_ ? std::optional(attempt_->point) : std::nullopt};
}

std::optional<TakeoverTicket> Failover::make_takeover_ticket(const PossibleOwner& owner) const {
  const PossibleOwner& activated_owner = former_owner_ ? *former_owner_ : owner;
  if (!allows_takeover_ || attempt_ || !activated_owner.has_group()) return std::nullopt;
  return encode_takeover_ticket(secret_, activated_owner.get_epoch(), activated_owner);
}

LogMember Failover::select_member() const {
  std::vector<LogMember> members = former_owner_->rank_members();
  // The owner's node is last, and probably dead. An attempt there would only wait for its timeout.
  if (members.size() > 1 && !former_owner_->is_node_running() &&
      attempt_->index < kMaxAttemptCountWithoutOwner)
    members.pop_back();
  return members[attempt_->index % members.size()];
}

Duration Failover::get_handshake_timeout() const {
  return kFirstResumeHandshakeTimeout * static_cast<Duration::rep>(attempt_->index + 1);
}

void Failover::send_lookup(std::span<const SocketAddress> lookup_addresses) {
  if (!attempt_ || attempt_->index == 0) return;
  const std::size_t index = (attempt_->index + attempt_->lookup_count++) % lookup_addresses.size();
  former_owner_->send_lookup(context_, lookup_addresses[index]);
}

void Failover::write_frames(Writer& frames) const {
  if (!attempt_) return;
  frames.write_tagged(ResumeFrame{former_owner_->get_epoch(), former_owner_->get_incarnation(), secret_,
                                  attempt_->point.saved_offset,
                                  clamp_to_wire_range(context_.now - outage_start_time_)});
}

void Failover::monitor_owner(const PossibleOwner* owner, TimePoint silence_start_time, const Stream& stream) {
  if (owner != nullptr && !attempt_) outage_start_time_ = silence_start_time;
  if (owner == nullptr || !owner->has_group() || silence_start_time == kNever)
    return suspicion_.handle_answering_owner();
  // No answer is overdue before half of the timeout.
  const Duration rtt =
      stream.get_min_rtt() + std::min(stream.get_peer_queue_delay(), kMaxToleratedQueueDelay);
  const Duration base_timeout = std::max(timeout_, 2 * (rtt + rtt / 4 + kAckDelay));
  // Otherwise no resume could succeed whose activation takes longer than that to commit.
  const Duration timeout =
      base_timeout * static_cast<Duration::rep>(attempt_ ? attempt_->index * attempt_->index + 1 : 1);
  const Duration queue_delay =
      std::max({rtt, stream.get_rtt(), stream.get_latest_rtt()}) - stream.get_min_rtt();
  const auto query = suspicion_.poll_query(
      context_.now, {silence_start_time, timeout, queue_delay, owner->get_group().members.size() - 1});
  if (!query) return;
  const QueryKind kind = query->is_fence ? QueryKind::kFenceIfSilent : QueryKind::kProbe;
  if (query->rotation) return owner->query_member(context_, *query->rotation, kind, timeout);
  // Each member would propose the same fence, and send two replies. Only loss justifies that.
  if (query->is_first_confirmed_fence && !stream.is_path_lossy())
    return owner->query_best_member(context_, kind, timeout);
  owner->query_group(context_, kind, timeout);
}

void Failover::handle_pending_reply(const GroupReplyPacket& reply) {
  using enum Suspicion::Verdict;
  suspicion_.handle_verdict(context_.now, reply.end_offset == GroupReplyPacket::kOwnerIsActive ? kActive
                                          : reply.end_offset == GroupReplyPacket::kOwnerIsLost ? kLost
                                                                                               : kSilent);
}

void Failover::prepare_resume(const PossibleOwner& owner, const ResumePoint& point) {
  if (attempt_ || context_.now < next_early_handshake_time_) return;
  // The member keeps an unused handshake this long, so false suspicions cost it at most one at a time.
  next_early_handshake_time_ = context_.now + context_.config.liveness_timeout;
  context_.early_handshakes->start_handshake(owner, {make_parameters().properties, point});
}

TimePoint Failover::get_ping_time(TimePoint last_ping_time) const {
  return input_monitor_.get_ping_time(
      timeout_, KeepaliveTimer::get_idle_time(Side::kClient, context_.config.liveness_timeout),
      last_ping_time);
}

void Failover::save_stream(const ResumePoint& point, const SendBuffer& output) {
  const ByteView unsaved_bytes = output.get_view(output.get_unsaved_range());
  saved_stream_ = {point, Bytes(unsaved_bytes.begin(), unsaved_bytes.end()), output.is_finished()};
}

std::shared_ptr<const ResumeState> Failover::make_resume_state(
    const PossibleOwner& predecessor, StreamOffset final_offset,
    const std::vector<SocketAddress>& lookup_addresses) {
  std::optional<SavedStream> stream = std::exchange(saved_stream_, std::nullopt);
  if (!stream || !predecessor.has_group() || (attempt_ && context_.now >= attempt_->expiry_time))
    return nullptr;
  Bytes& bytes = stream->unsaved_bytes;
  const StreamOffset saved_offset = std::exchange(stream->point.saved_offset, final_offset);
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(final_offset - saved_offset));
  ResumeState state{timeout_, secret_, predecessor, stream->point, std::move(bytes), stream->is_finished};
  if (attempt_) {
    state.point.last_epoch = std::max(state.point.last_epoch, attempt_->point.last_epoch);
    state.failed_attempt_count = attempt_->index + 1;
  }
  // A resume adds less than 2^33 to the epoch, and must stay below that of the next takeover.
  const Epoch epoch_limit{state.point.last_epoch.get_value() + (std::uint64_t{1} << 34)};
  if (allows_takeover_ && epoch_limit >= get_next_takeover_epoch(state.point.last_epoch)) return nullptr;
  state.allows_takeover = allows_takeover_;
  state.expiry_time = attempt_ ? attempt_->expiry_time : context_.now + context_.config.final_offset_timeout;
  state.outage_start_time = std::min(outage_start_time_, context_.now);
  state.lookup_addresses = lookup_addresses;
  return std::make_shared<const ResumeState>(std::move(state));
}

}  // namespace hst::core
