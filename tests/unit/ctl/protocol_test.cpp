#include <gtest/gtest.h>

#include "hst/control.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

TEST(ControlProtocolTest, RoundTripKeepsValues) {
  const MoveRequest request{.accounts = {"a\nb"}, .policy = {.targets = {"g"}, .duration = 1500us}};
  const std::string line = encode_control_request({7, request});
  EXPECT_EQ(line.find('\n'), std::string::npos);
  const auto decoded = std::get<MoveRequest>(decode_control_request(line).body);
  EXPECT_EQ(decoded.accounts, request.accounts);
  EXPECT_EQ(decoded.policy.duration, 1500us);

  const ConnectionId id{~std::uint64_t{0}};
  const ControlReply reply = decode_control_reply(encode_control_reply({7, MoveProgress{.unmoved = {{id}}}}));
  EXPECT_EQ(reply.id, 7);
  EXPECT_EQ(std::get<MoveProgress>(reply.body).unmoved.at(0).id, id);
}

TEST(ControlProtocolTest, ToleratesAbsentAndUnknownFields) {
  const ControlRequest request = decode_control_request(R"({"id": 1, "type": "drain", "new_field": 2})");
  EXPECT_EQ(std::get<DrainRequest>(request.body).policy.timeout, 30s);
}

TEST(ControlProtocolTest, RejectsInvalidRequests) {
  for (const char* line : {"", "[]", "{}", R"({"type": "status"})", R"({"id": 1, "type": "restart"})",
                           R"({"id": 1, "type": "move", "accounts": 2})",
                           R"({"id": 1, "type": "drain", "policy": {"rate": -1}})",
                           R"({"id": 1, "type": "move", "policy": {"duration": 1e300}})"}) {
    EXPECT_THROW(decode_control_request(line), Error) << line;
  }
}

TEST(ControlProtocolTest, RejectsADeeplyNestedField) {
  const std::string value = std::string(200'000, '[') + std::string(200'000, ']');
  EXPECT_THROW(decode_control_request(R"({"id": 1, "type": "move", "policy": {"timeout": )" + value + "}}"),
               Error);
}

TEST(ControlProtocolTest, OnlyTheOperatorCertificateIsAuthorized) {
  EXPECT_TRUE(is_operator({PeerRole::kClient, "operator"}));
  EXPECT_FALSE(is_operator({PeerRole::kClient, "alice"}));
  EXPECT_FALSE(is_operator({PeerRole::kServer, "operator"}));
  EXPECT_FALSE(is_operator({}));
}

}  // namespace
}  // namespace hst
