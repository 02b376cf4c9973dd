// The tag=value encoding of FIX 4.4. The fields of repeating groups are kept in order, without their
// structure.
#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace fix {

inline constexpr std::size_t kMaxBodySize = 4096;

enum class Tag : std::uint32_t {
  kAccount = 1,
  kAvgPx = 6,
  kBeginSeqNo = 7,
  kClOrdId = 11,
  kCumQty = 14,
  kEndSeqNo = 16,
  kExecId = 17,
  kMsgSeqNum = 34,
  kMsgType = 35,
  kNewSeqNo = 36,
  kOrderId = 37,
  kOrderQty = 38,
  kOrdStatus = 39,
  kPossDupFlag = 43,
  kRefSeqNum = 45,
  kSenderCompId = 49,
  kSendingTime = 52,
  kSide = 54,
  kSymbol = 55,
  kTargetCompId = 56,
  kText = 58,
  kEncryptMethod = 98,
  kHeartBtInt = 108,
  kTestReqId = 112,
  kOrigSendingTime = 122,
  kGapFillFlag = 123,
  kResetSeqNumFlag = 141,
  kExecType = 150,
  kLeavesQty = 151,
};

class ProtocolError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct Field {
  Tag tag;
  std::string value;
};

struct Message {
  std::vector<Field> fields;  // Without BeginString, BodyLength and CheckSum.

  // Both throw ProtocolError if the field is absent, repeated or invalid.
  const std::string& get_text(Tag tag) const;
  std::uint32_t get_integer(Tag tag) const;
  // Whether the field is present with the value Y.
  bool has_flag(Tag tag) const;
};

// Removes the first message from `input`, unless it is incomplete. Throws ProtocolError.
std::optional<Message> take_message(std::string_view& input);
std::string encode_message(const Message& message);

}  // namespace fix
