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
  if (point.last_epoch.get_value() > kMaxStreamOffset) return std::nullopt;
  const Epoch epoch{point.last_epoch.get_value() + epoch_gap_};
  return ResumeOffer{epoch, ticket_issuer_.make_ticket({point.connection, epoch}), group_,
                     point.final_offset + window_size_};
}

ResumeAcceptor::ResumeAcceptor(EndpointContext& context, ConnectionHandle handle, const ResumePoint& point,
                               Epoch epoch)
    : context_(context), handle_(handle), point_(point), epoch_(epoch) {
  context_.pending_resumes.emplace(point_.connection, handle_);
  timeout_.start(context.config.prepare_timeout);
}

ResumeAcceptor::~ResumeAcceptor() { context_.pending_resumes.erase({point_.connection, handle_}); }

void ResumeAcceptor::handle_client_frames(const Packet& packet) {
  const auto* frame = packet.find_frame<ResumeFrame>();
  if (frame == nullptr || !std::holds_alternative<AwaitingProof>(state_)) return;
  state_ = ResumeRequest{
      {point_.connection, frame->epoch, frame->incarnation}, hash_resume_secret(frame->secret), epoch_};
  // A retry needs more commits than the attempt before it, so on a slow disk an early one cannot succeed.
  timeout_.start(context_.config.liveness_timeout);
}

std::optional<HandoffOffered> ResumeAcceptor::poll_grant() {
  timeout_.anchor(context_.now);
  if (timeout_.has_expired(context_.now))
    refuse({ReasonCode::kTimeout, "the resume was not accepted in time"});
  const auto* request = std::get_if<ResumeRequest>(&state_);
  if (request == nullptr) return std::nullopt;
  std::visit(
      Overloaded{
          [](ResumePending) {},
          [&](ResumeMisdirected) {
            refuse({ReasonCode::kWrongRole, "the server is not a member of the lost owner's log group"});
          },
          [&](const ResumeDenied& denial) {
            state_ = Refusal{/*is_permanent=*/true, {ReasonCode::kNotResumable, denial.reason}};
          },
          [&](ResumeGranted&& grant) { state_ = verify_grant(std::move(grant)); },
      },
      context_.use_replicated_store().request_resume(*request));
  const auto* grant = std::get_if<ResumeGranted>(&state_);
  if (grant == nullptr) return std::nullopt;
  is_announced_ = true;
  timeout_.start(context_.config.prepare_timeout);
  timeout_.anchor(context_.now);
  return HandoffOffered{.state_version = grant->state_version, .is_resume = true};
}

ResumeAcceptor::State ResumeAcceptor::verify_grant(ResumeGranted grant) const {
  const OffsetRange output{grant.output_offset, grant.output_offset + grant.output.size()};
  if (point_.final_offset == grant.delivered_offset && point_.consumed_offset >= output.begin &&
      point_.consumed_offset <= output.end) {
    return grant;
  }
  return Refusal{
      /*is_permanent=*/true,
      {ReasonCode::kNotResumable,
       fmt::format("final_offset={} and consumed_offset={} do not match the log's {} and [{}, {}]",
                   point_.final_offset.get_value(), point_.consumed_offset.get_value(),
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
  state_ = Activation{grant.predecessor, std::move(state)};
}

std::optional<ResumeAcceptor::Activation> ResumeAcceptor::take_activation() {
  auto* activation = std::get_if<Activation>(&state_);
  return activation == nullptr ? std::nullopt : std::optional(std::move(*activation));
}

}  // namespace hst::core
