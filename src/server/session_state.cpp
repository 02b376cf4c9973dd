#include "server/session_state.h"

#include <algorithm>

#include "hst/directory.h"
#include "hst/state_codec.h"
#include "support/errors.h"

namespace hst::server {
namespace {

// Version 1 was the state of the `orders` application alone.
constexpr std::uint8_t kFormatVersion = 2;

// A state is the version, the account and a sequence of items. A change is further items.
enum class Item : std::uint8_t {
  kLogon,
  kPin,
  kFinish,
  kClose,
  kOutput,
  kOutputRemoval,
  kTimer,
  kTimerRemoval,
  kApplicationState,
  kApplicationChange,
  kEnd,  // Only as the first item of a state.
  kPackedApplicationState,
};

class EndedSession final : public Session {
 public:
  explicit EndedSession(Bytes state) : state_(std::move(state)) {}
  std::size_t handle_input(ByteView /*input*/) override { return 0; }
  Bytes save_state() const override { return state_; }

 private:
  const Bytes state_;
};

// StateWriter's integers have a fixed width, so most bytes of a small state are zero. A packed state is its
// size in one byte, and for each eight bytes a mask of the nonzero ones and their values.
void write_application_state(Bytes& output, ByteView state) {
  std::array<std::uint8_t, UINT8_MAX + UINT8_MAX / 8 + 1> packed;
  std::size_t packed_size = 0;
  for (ByteView remainder = state; !remainder.empty() && state.size() <= UINT8_MAX;) {
    const ByteView group = remainder.first(std::min<std::size_t>(remainder.size(), 8));
    remainder = remainder.subspan(group.size());
    const std::size_t mask_offset = packed_size++;
    unsigned mask = 0;
    // It has no branch on the values, which the processor could not predict.
    for (std::size_t index = 0; index < group.size(); ++index) {
      const unsigned is_nonzero = group[index] != 0 ? 1 : 0;
      packed[packed_size] = group[index];
      packed_size += is_nonzero;
      mask |= is_nonzero << index;
    }
    packed[mask_offset] = static_cast<std::uint8_t>(mask);
  }
  if (packed_size == 0 || packed_size >= state.size())
    return StateWriter(output).write_fields(Item::kApplicationState, state);
  StateWriter(output).write_fields(Item::kPackedApplicationState, static_cast<std::uint8_t>(state.size()));
  output.insert(output.end(), packed.data(), packed.data() + packed_size);
}

Bytes read_packed_state(StateReader& reader) {
  Bytes state(reader.read_field<std::uint8_t>());
  std::uint8_t mask = 0;
  for (std::size_t index = 0; index < state.size(); ++index) {
    if (index % 8 == 0) mask = reader.read_field<std::uint8_t>();
    if ((mask >> index % 8 & 1) != 0) state[index] = reader.read_field<std::uint8_t>();
  }
  return state;
}

// An empty kOutputRemoval sets the request and an empty kOutput clears it. Earlier releases write neither and
// ignore both, whereas they would refuse a new item type.
void write_writable_request(StateWriter& writer, bool needs_writable) {
  if (needs_writable) return writer.write_fields(Item::kOutputRemoval, std::uint64_t{0});
  writer.write_fields(Item::kOutput, ByteView{});
}

void write_close(StateWriter& writer, const Reason& reason) {
  writer.write_fields(Item::kClose, reason.code, reason.text, reason.retry_delay);
}

void remove_output(OutputQueue& output, std::uint64_t size) {
  if (size > output.get_size())
    throw_invalid_input("the state removes {} bytes from {} bytes of output", size, output.get_size());
  output.remove_prefix(size);
}

void read_item(StateReader& reader, TimePoint now, DecodedState& decoded) {
  SessionState& state = decoded.state;
  const auto item = reader.read_field<Item>();
  switch (item) {
    case Item::kLogon:
      state.logon = std::make_unique<Logon>(Logon{.account = state.account});
      return reader.read_fields(state.logon->parameters, state.logon->attributes);
    case Item::kPin:
      state.is_pinned = true;
      return;
    case Item::kFinish:
      state.is_finished = true;
      return;
    case Item::kEnd:
      state.has_ended = true;
      return;
    case Item::kClose: {
      Reason& reason = *(state.close_reason = std::make_unique<Reason>());
      return reader.read_fields(reason.code, reason.text, reason.retry_delay);
    }
    case Item::kOutput: {
      const auto output = reader.read_field<ByteView>();
      if (output.empty()) state.needs_writable = false;
      return state.output.append_bytes(output);
    }
    case Item::kOutputRemoval: {
      const auto size = reader.read_field<std::uint64_t>();
      if (size == 0) state.needs_writable = true;
      return remove_output(state.output, size);
    }
    case Item::kTimer: {
      const auto key = reader.read_field<std::uint64_t>();
      return state.timers.set_timer(key, now, reader.read_field<Duration>());
    }
    case Item::kTimerRemoval:
      return state.timers.cancel_timer(reader.read_field<std::uint64_t>());
    case Item::kApplicationState:
      return reader.read_fields(decoded.application_state);
    case Item::kPackedApplicationState:
      decoded.unpacked_state = std::make_unique<Bytes>(read_packed_state(reader));
      decoded.application_state = *decoded.unpacked_state;
      return;
    case Item::kApplicationChange:
      return decoded.application_changes.push_back(reader.read_field<ByteView>());
  }
  throw_invalid_input("the state has the unknown item type {}", static_cast<int>(item));
}

}  // namespace

Bytes encode_session_state(const SessionState& state, ByteView application_state, TimePoint now) {
  Bytes output;
  output.reserve(sizeof(state) + state.output.get_size() + application_state.size());
  StateWriter writer(output);
  writer.write_fields(kFormatVersion, state.account);
  if (state.has_ended) writer.write_fields(Item::kEnd);
  write_application_state(output, application_state);
  if (state.logon) writer.write_fields(Item::kLogon, state.logon->parameters, state.logon->attributes);
  if (state.is_pinned) writer.write_fields(Item::kPin);
  if (state.is_finished) writer.write_fields(Item::kFinish);
  if (state.needs_writable) write_writable_request(writer, true);
  if (state.close_reason) write_close(writer, *state.close_reason);
  if (!state.output.is_empty()) writer.write_fields(Item::kOutput, state.output.get_bytes());
  for (const auto& [key, deadline] : state.timers.get_deadlines())
    writer.write_fields(Item::kTimer, key, deadline - now);
  return output;
}

Bytes encode_close_change(const Reason& reason) {
  Bytes change;
  StateWriter writer(change);
  write_close(writer, reason);
  return change;
}

DecodedState decode_session_state(const HandoffActivated& activated, TimePoint now) {
  StateReader reader(activated.application_state);
  if (const auto version = reader.read_field<std::uint8_t>(); version != kFormatVersion)
    throw_invalid_input("the state has format {}, expected {}", version, kFormatVersion);
  DecodedState decoded;
  reader.read_fields(decoded.state.account);
  if (!is_valid_account(decoded.state.account)) throw_invalid_input("the state has an invalid account name");
  while (!reader.is_at_end()) read_item(reader, now, decoded);
  for (const Bytes& change : activated.state_changes) {
    for (reader = StateReader(change); !reader.is_at_end();) read_item(reader, now, decoded);
  }
  return decoded;
}

// The version is checked here and not at the offer, because a logon is the same in every version.
std::unique_ptr<Session> restore_session(Application& application, const DecodedState& decoded,
                                         std::uint32_t state_version) {
  if (!application.can_restore(state_version))
    throw_invalid_input("the application cannot restore state_version {}", state_version);
  std::unique_ptr<Session> session =
      application.restore_session({decoded.state.account, state_version, decoded.application_state});
  if (!session) throw_invalid_input("restore_session() returned null");
  auto* incremental_session = dynamic_cast<IncrementalSession*>(session.get());
  for (const ByteView change : decoded.application_changes) {
    if (incremental_session == nullptr)
      throw_invalid_input("the state has changes, but the session is not an IncrementalSession");
    incremental_session->apply_change(change, state_version);
  }
  return session;
}

std::unique_ptr<Session> make_ended_session(Bytes state) {
  return std::make_unique<EndedSession>(std::move(state));
}

std::string decode_session_account(ByteView state) {
  if (state.empty()) return {};
  StateReader reader(state.subspan(sizeof(kFormatVersion)));
  auto account = reader.read_field<std::string>();
  if (!reader.is_at_end() && reader.read_field<Item>() == Item::kEnd) account.clear();
  return account;
}

void ChangeEncoder::add_timer(std::uint64_t key, Duration delay) {
  StateWriter(change_).write_fields(Item::kTimer, key, delay);
}

void ChangeEncoder::add_timer_removal(std::uint64_t key) {
  StateWriter(change_).write_fields(Item::kTimerRemoval, key);
}

void ChangeEncoder::add_application_state(ByteView state) { write_application_state(change_, state); }

void ChangeEncoder::add_application_change(ByteView change) {
  StateWriter(change_).write_fields(Item::kApplicationChange, change);
}

void ChangeEncoder::add_output_removal(std::size_t size) {
  const std::uint64_t recorded_size = std::min(size, recorded_output_size_);
  if (recorded_size > 0) StateWriter(change_).write_fields(Item::kOutputRemoval, recorded_size);
  recorded_output_size_ -= recorded_size;
}

ByteView ChangeEncoder::finish_change(const SessionState& state) {
  StateWriter writer(change_);
  const ByteView new_output = state.output.get_bytes().subspan(recorded_output_size_);
  if (!new_output.empty()) writer.write_fields(Item::kOutput, new_output);
  if (state.needs_writable != has_recorded_writable_request_)
    write_writable_request(writer, state.needs_writable);
  return change_;
}

void ChangeEncoder::reset_changes(const SessionState& state) {
  // A buffer of this size serves ordinary orders without allocation, and is small beside an idle connection.
  constexpr std::size_t kMaxRetainedSize = 256;
  change_.clear();
  if (change_.capacity() > kMaxRetainedSize) change_.shrink_to_fit();
  recorded_output_size_ = state.output.get_size();
  has_recorded_writable_request_ = state.needs_writable;
}

}  // namespace hst::server
