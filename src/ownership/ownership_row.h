// What a log's committed entries say about one ownership.
#pragma once

#include <memory>

#include "consensus/commands.h"
#include "ownership/resumable_state.h"
#include "storage/records.h"

namespace hst::replication {

// The last SessionRecord of an ownership.
struct SessionRow {
  std::string account;  // Empty once the session has ended.
  CloseCause cause{};
  Bytes handoff_target;
  HST_WIRE_FIELDS(account, cause, handoff_target)
};

// A session's end, from its record until its confirmation.
struct PendingEnd {
  std::string account;
  CloseCause cause{};
  ReasonCode reason_code = ReasonCode::kUnspecified;
  HST_WIRE_FIELDS(account, cause, reason_code)
};

struct OwnershipRow {
  // The stored form of all fields but `session` and `pending_end`.
  struct Image {
    bool is_activated = false;
    bool is_fenced = false;
    StreamOffset end_offset;
    std::uint64_t end_index = 0;
    std::uint64_t end_position = 0;
    std::optional<ResumableState::Image> state;
    std::optional<Successor> successor;
    HST_WIRE_FIELDS(is_activated, is_fenced, end_offset, end_index, end_position, state, successor)
  };

  bool is_activated = false;
  bool is_fenced = false;
  StreamOffset end_offset;
  std::uint64_t end_index = 0;  // Of the last entry that ended, fenced or resumed it. Zero while it is open.
  std::uint64_t end_position = 0;         // Of the entry that ended it.
  std::unique_ptr<ResumableState> state;  // For a resume, or for the handlers of `pending_end`.
  std::unique_ptr<Successor> successor;
  std::unique_ptr<SessionRow> session;
  std::unique_ptr<PendingEnd> pending_end;

  static OwnershipRow from_image(const Image& image, const std::optional<SessionRow>& session);
  // Its views are valid until the next change of the row.
  Image to_image() const;

  bool has_open_session() const { return session && !session->account.empty(); }
  bool has_unsettled_session() const { return has_open_session() || pending_end; }
  // For the row of a connection.
  bool has_resumable_state() const { return state && state->get_secret_hash() != Secret{}; }
  bool has_ended() const { return end_index != 0; }
};

}  // namespace hst::replication
