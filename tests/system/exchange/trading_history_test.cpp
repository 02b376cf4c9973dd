#include "tests/system/exchange/trading_history.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

namespace hst {
namespace {

// A correct history, in which `old_text` is replaced.
TradingHistory make_history(const char* old_text, const char* new_text) {
  const auto edit_text = [&](const char* text) { return absl::StrReplaceAll(text, {{old_text, new_text}}); };
  return {.credit_limit = 100,
          .transcripts = {{"alice", edit_text("buy 1 2 10\nbuy 2 9 10\naccepted 1 80\nrejected 2 80\n"
                                              "fill 1 1 10 1\nfill 1 1 10 2\n")},
                          {"bob", edit_text("sell 7 1 10\nsell 8 1 10\naccepted 7 90\naccepted 8 80\n"
                                            "fill 7 1 10 1\nfill 8 1 10 2\n")}},
          .journal = edit_text("order\talice\ta\tbuy 1 2 10\norder\tbob\tb\tsell 7 1 10\n"
                               "order\tbob\tb\tsell 8 1 10\ncursor\n")};
}

TEST(TradingHistoryTest, ReportsEachViolation) {
  EXPECT_THAT(find_violations(make_history("", "")), testing::IsEmpty());
  const struct {
    const char* name;
    const char* old_text;
    const char* new_text;
    const char* expected_violation;
  } test_cases[] = {
      {"lost fill", "fill 1 1 10 2\n", "", "open quantity 1"},
      {"duplicated fill", "fill 1 1 10 2\n", "fill 1 1 10 2\nfill 1 1 10 2\n", "open quantity -1"},
      {"duplicate in place of another fill", "fill 1 1 10 2", "fill 1 1 10 1", "trade 2"},
      {"reordered fills", "10 1\nfill 1 1 10 2", "10 2\nfill 1 1 10 1", "out of sequence"},
      {"unequal prices", "fill 8 1 10", "fill 8 1 11", "trade 2"},
      {"lost reply", "accepted 8 80\n", "", "replies to bob"},
      {"lost credit state", "accepted 8 80", "accepted 8 90", "replies to bob"},
      {"credit that a fill has not released", "accepted 8 80\nfill 7 1 10 1", "fill 7 1 10 1\naccepted 8 80",
       "replies to bob"},
      {"lost order", "order\tbob\tb\tsell 8 1 10\n", "", "journal of bob"},
      {"duplicated order", "cursor", "order\tbob\tb\tsell 8 1 10", "journal of bob"},
      {"rejected order in the journal", "cursor", "order\talice\ta\tbuy 2 9 10", "journal of alice"},
      {"order of an unknown account", "cursor", "order\tcarol\tc\tbuy 1 1 1", "journal of carol"},
  };
  for (const auto& [name, old_text, new_text, expected_violation] : test_cases) {
    EXPECT_THAT(find_violations(make_history(old_text, new_text)),
                testing::Contains(testing::HasSubstr(expected_violation)))
        << name;
  }
}

}  // namespace
}  // namespace hst
