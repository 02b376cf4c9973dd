// An account's ownership is an ordinary resumable row, without a client. This is the content of its state.
#pragma once

#include "consensus/commands.h"
#include "ownership/resumable_state.h"

namespace hst::replication {

// The fields that name a successor name any row of another log. That log has it by `first_position`.
using RowReference = Successor;

struct AccountState {
  std::string account;
  std::vector<RowReference> predecessors;  // Those that may still have a state, oldest first.
  std::uint32_t version = 0;
  Bytes checkpoint;
  std::vector<Bytes> changes;
  HST_WIRE_FIELDS(account, predecessors, version, checkpoint, changes)
};

// The data of StateRecords. Each function replaces the content of `output`.
void encode_account_checkpoint(const std::string& account, const std::vector<RowReference>& predecessors,
                               ByteView checkpoint, Bytes& output);
void encode_account_change(ByteView change, Bytes& output);
// The change that removes the first predecessor.
void encode_retirement(Bytes& output);
// The change that replaces the row's checkpoint and the first `size` bytes of its changes by `checkpoint`.
void encode_prefix_removal(std::size_t size, ByteView checkpoint, Bytes& output);
// Like ResumableState::apply_state(), for the row of an account.
void apply_account_state(ResumableState& state, const StateRecord& record);

std::string_view decode_account_name(const ResumableState& state);
AccountState decode_account_state(const ResumableState& state);

}  // namespace hst::replication
