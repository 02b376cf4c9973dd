// Message bodies that any party can compute, so that a misplaced, repeated or altered byte is detected.
#pragma once

#include <string_view>

#include "hst/types.h"

namespace hst::venue {

// The same in every process. Compute it once per account.
using AccountHash = StrongInteger<struct AccountHashTag>;
AccountHash hash_account(std::string_view account);

enum class PayloadKind : std::uint8_t { kOrder, kReply, kReport };

struct PayloadId {
  AccountHash account;
  PayloadKind kind = PayloadKind::kOrder;
  std::uint64_t sequence = 0;
  std::uint32_t reply_index = 0;
};

// Fills `output` with the payload's bytes from `payload_offset` on.
void fill_payload(const PayloadId& id, MutableByteView output, std::size_t payload_offset = 0);
[[nodiscard]] bool verify_payload(const PayloadId& id, ByteView payload);

}  // namespace hst::venue
