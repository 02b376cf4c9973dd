#include "hst/token.h"

#include <gtest/gtest.h>

#include "hst/error.h"

namespace hst::venue {
namespace {

using namespace std::chrono_literals;
using Result = std::variant<std::string, TokenError>;

constexpr std::chrono::system_clock::time_point kNow{1'800'000'000s};
constexpr std::array kKeys{Secret{1}, Secret{2}};

TEST(TokenTest, AnyListedKeyVerifies) {
  for (const Secret& key : kKeys) {
    EXPECT_EQ(verify_token(kKeys, sign_token(key, "désk.7 a", kNow + 1s), kNow), Result{"désk.7 a"});
  }
}

TEST(TokenTest, RejectionNamesTheCause) {
  struct TestCase {
    const char* name;
    std::string token;
    TokenError expected_error;
  };
  const std::string valid_token = sign_token(kKeys[0], "alice", kNow + 1h);
  const TestCase test_cases[] = {
      {"empty", "", TokenError::kMalformed},
      {"control character", valid_token + "\n", TokenError::kMalformed},
      {"expires now", sign_token(kKeys[0], "alice", kNow), TokenError::kExpired},
      {"other key", sign_token(Secret{3}, "alice", kNow + 1h), TokenError::kUnknownKey},
      {"other account", valid_token + "2", TokenError::kInvalidSignature},
      {"no signature", valid_token.substr(valid_token.find('.')), TokenError::kInvalidSignature},
  };
  for (const TestCase& test_case : test_cases) {
    EXPECT_EQ(verify_token(kKeys, test_case.token, kNow), Result{test_case.expected_error}) << test_case.name;
  }
}

TEST(TokenTest, EveryBitIsAuthenticated) {
  const std::string valid_token = sign_token(kKeys[0], "alice", kNow + 1h);
  for (std::size_t bit_index = 0; bit_index < 8 * valid_token.size(); ++bit_index) {
    std::string token = valid_token;
    token[bit_index / 8] ^= static_cast<char>(1 << bit_index % 8);
    EXPECT_TRUE(std::holds_alternative<TokenError>(verify_token(kKeys, token, kNow))) << bit_index;
  }
}

TEST(TokenTest, InvalidAccountCannotBeSigned) {
  EXPECT_THROW(sign_token(kKeys[0], "", kNow), Error);
  EXPECT_THROW(sign_token(kKeys[0], std::string(kMaxAccountSize + 1, 'a'), kNow), Error);
}

}  // namespace
}  // namespace hst::venue
