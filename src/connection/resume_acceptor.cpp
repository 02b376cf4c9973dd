#include "connection/resume_acceptor.h"

#include "crypto/key_schedule.h"
#include "handoff/public_address.h"

namespace hst::core {
namespace {

// The lost owner may have offered epochs that the client never saw. It cannot have offered this many.
constexpr std::uint64_t kMinEpochGap = std::uint64_t{1} << 32;

}  // namespace

// The client has proved nothing yet. The random gap keeps it from obtaining another ownership's ticket.
ResumeOfferMaker::ResumeOfferMaker(const EndpointContext& context, const SocketAddress& client_address)
    : epoch_gap_(kMinEpochGap +
                 std::bit_cast<std::uint32_t>(context.generate_random<std::array<std::uint8_t, 4>>())),
      ticket_issuer_(context.get_ticket_issuer(/*is_recorded=*/true)),
      group_(select_member_addresses(context.config, *context.find_local_group(), client_address)),
      window_size_(std::min(context.config.receive_buffer_size, BufferQuota::kGuaranteedSize)) {}

std::optional<ResumeOffer> ResumeOfferMaker::make_offer(const ResumePoint& point) const {
  // A ticket for connection 0 could fence the rows of accounts.
  if (point.connection == ConnectionId{} || point.last_epoch.get_value() > kMaxStreamOffset)
    return std::nullopt;
  const Epoch epoch{point.last_epoch.get_value() + epoch_gap_};
  return ResumeOffer{epoch, ticket_issuer_.make_ticket({point.connection, epoch}), group_, window_size_};
}

ResumeAcceptor::ResumeAcceptor(EndpointContext& context, ConnectionHandle handle, const ResumePoint& point,
                               const ResumeOffer& offer)
    : context_(context),
      handle_(handle),
      point_(point),
      epoch_(offer.epoch),
      window_size_(offer.window_size) {
  context_.pending_resumes.emplace(point_.connection, handle_);
  timeout_.start(context.config.prepare_timeout);
}

ResumeAcceptor::~ResumeAcceptor() { context_.pending_resumes.erase({point_.connection, handle_}); }

std::optional<OffsetRange> ResumeAcceptor::handle_resume_frame(const ResumeFrame& frame) {
  if (has_proof() || !point_.allows_final_offset(frame.final_offset)) return std::nullopt;
  final_offset_ = frame.final_offset;
  outage_start_time_ = context_.now - frame.outage_duration;
  state_ = ResumeRequest{
      {point_.connection, frame.epoch, frame.incarnation}, hash_resume_secret(frame.secret), epoch_};
  // A retry needs more commits than the attempt before it, so on a slow disk an early one cannot succeed.
  timeout_.start(context_.config.liveness_timeout);
  return OffsetRange{final_offset_, final_offset_ + window_size_};
}

std::optional<HandoffOffered> ResumeAcceptor::poll_grant() {
  timeout_.anchor(context_.now);
  if (timeout_.has_expired(context_.now))
    refuse({ReasonCode::kTimeout, "the resume was not accepted in time"});
  const auto* request = std::get_if<ResumeRequest>(&state_);
  if (request == nullptr) return std::nullopt;
  const Incarnation lost_log = request->predecessor.incarnation;
  std::visit(
      Overloaded{
          [](ResumePending) {},
          [&](ResumeMisdirected) {
            refuse({ReasonCode::kWrongRole, "the server is not a member of the lost owner's log group"});
          },
          [&](const ResumeDenied& denial) {
            state_ = Refusal{/*is_permanent=*/true, {denial.code, denial.reason}};
          },
          [&](ResumeGranted&& grant) { state_ = verify_grant(std::move(grant)); },
      },
      context_.use_replicated_store().request_resume(*request));
  const auto* grant = std::get_if<ResumeGranted>(&state_);
  if (grant == nullptr) return std::nullopt;
  is_announced_ = true;
  timeout_.start(context_.config.prepare_timeout);
  timeout_.anchor(context_.now);
  const LogGroup* group = context_.recorder.get_replicated_store()->find_group(lost_log);
  return HandoffOffered{.source_name = group == nullptr ? "" : group->members.at(0).name,
                        .state_version = grant->state_version,
                        .is_resume = true,
                        .outage_duration = context_.now - outage_start_time_};
}

ResumeAcceptor::State ResumeAcceptor::verify_grant(ResumeGranted grant) const {
  const OffsetRange output{grant.output_offset, grant.output_offset + grant.output.size()};
  if (final_offset_ == grant.delivered_offset && point_.consumed_offset >= output.begin &&
      point_.consumed_offset <= output.end) {
    return grant;
  }
  return Refusal{
      /*is_permanent=*/true,
      {ReasonCode::kNotResumable,
       fmt::format("final_offset={} and consumed_offset={} do not match the log's {} and [{}, {}]",
                   final_offset_.get_value(), point_.consumed_offset.get_value(),
                   grant.delivered_offset.get_value(), output.begin.get_value(), output.end.get_value())}};
}

void ResumeAcceptor::accept(SendBuffer& output) {
  ResumeGranted& grant = std::get<ResumeGranted>(state_);
  HandoffActivated state{std::move(grant.checkpoint), std::move(grant.changes), grant.state_version};
  const auto& validator = context_.config.state_validator;
  if (const std::optional<Reason> reason = validator ? validator(handle_, state) : std::nullopt)
    return refuse(*reason);
  output.write(ByteView(grant.output).subspan(point_.consumed_offset - grant.output_offset));
  if (grant.has_fin) output.finish();
  state_ = Activation{grant.predecessor, std::move(state), grant.has_session_ended};
}

std::optional<ResumeAcceptor::Activation> ResumeAcceptor::take_activation() {
  auto* activation = std::get_if<Activation>(&state_);
  return activation == nullptr ? std::nullopt : std::optional(std::move(*activation));
}

}  // namespace hst::core
