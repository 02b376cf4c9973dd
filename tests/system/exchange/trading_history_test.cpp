#include "tests/system/exchange/trading_history.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

namespace hst {
namespace {

// A correct history, in which `old_text` is replaced.
TradingHistory make_history(const char* old_text, const char* new_text) {
  const auto edit_text = [&](const char* text) { return absl::StrReplaceAll(text, {{old_text, new_text}}); };
  return {.credit_limit = 100,
          .transcripts = {{"alice", edit_text("buy 1 2 10 A\nbuy 2 9 10 A\naccepted 1 80\nrejected 2 80\n"
                                              "fill 1 1 10 1 A\nfill 1 1 10 2 A\n")},
                          {"bob", edit_text("sell 7 1 10 A\nsell 8 1 10 A\naccepted 7 90\naccepted 8 80\n"
                                            "fill 7 1 10 1 A\nfill 8 1 10 2 A\n")}},
          .drop_copies = {{"bob", edit_text("\nfill 7 1 10 1 A\n\nfill 8 1 10 2 A\n")}},
          .book_records = edit_text("alice\tbuy 1 2 10 A\nbob\tsell 7 1 10 A\nbob\tsell 8 1 10 A\n")};
}

TEST(TradingHistoryTest, ReportsEachViolation) {
  EXPECT_THAT(find_violations(make_history("", "")), testing::IsEmpty());
  const struct {
    const char* name;
    const char* old_text;
    const char* new_text;
    const char* expected_violation;
  } test_cases[] = {
      {"lost fill", "fill 1 1 10 2 A\n", "", "open quantity 1"},
      {"duplicated fill", "fill 1 1 10 2 A\n", "fill 1 1 10 2 A\nfill 1 1 10 2 A\n", "open quantity -1"},
      {"duplicate in place of another fill", "fill 1 1 10 2", "fill 1 1 10 1", "trade 2"},
      {"reordered fills", "10 1 A\nfill 1 1 10 2", "10 2 A\nfill 1 1 10 1", "out of sequence"},
      {"unequal prices", "fill 8 1 10", "fill 8 1 11", "trade 2"},
      {"unequal instruments", "fill 8 1 10 2 A", "fill 8 1 10 2 B", "trade 2"},
      {"lost reply", "accepted 8 80\n", "", "replies to bob"},
      {"lost credit state", "accepted 8 80", "accepted 8 90", "replies to bob"},
      {"credit that a fill has not released", "accepted 8 80\nfill 7 1 10 1 A",
       "fill 7 1 10 1 A\naccepted 8 80", "replies to bob"},
      {"lost order", "bob\tsell 8 1 10 A\n", "", "records of bob"},
      {"duplicated order", "bob\tsell 8", "bob\tsell 8 1 10 A\nbob\tsell 8", "records of bob"},
      {"rejected order in a book", "bob\tsell 8", "alice\tbuy 2 9 10 A\nbob\tsell 8", "records of alice"},
      {"order of an unknown account", "bob\tsell 8", "carol\tbuy 1 1 1 A\nbob\tsell 8", "records of carol"},
      {"fill that the drop copy lacks", "\n\nfill 8 1 10 2 A", "", "drop copy of bob"},
      {"fill that the drop copy repeats", "\n\n", "\nfill 7 1 10 1 A\n", "drop copy of bob"},
  };
  for (const auto& [name, old_text, new_text, expected_violation] : test_cases) {
    EXPECT_THAT(find_violations(make_history(old_text, new_text)),
                testing::Contains(testing::HasSubstr(expected_violation)))
        << name;
  }
}

}  // namespace
}  // namespace hst
