#include <gmock/gmock.h>

#include "hst/toml_value.h"
#include "support/node_range.h"
#include "support/units.h"
#include "tests/support/assertions.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(UnitsTest, ParsesAnyCaseAndSpacing) {
  EXPECT_EQ(parse_duration("0.3ms"), 300us);
  EXPECT_EQ(parse_duration(" 30 S "), 30s);
  EXPECT_EQ(parse_duration("1.5min"), 90s);
  EXPECT_EQ(parse_duration("5\u00b5s"), 5us);
  EXPECT_EQ(parse_duration("0"), 0s);
  EXPECT_EQ(parse_size("64kib"), 65536);
  EXPECT_EQ(parse_size("125 MB"), 125'000'000);
  EXPECT_EQ(parse_size("48"), 48);
  EXPECT_EQ(parse_bandwidth("100mbit/s"), 1e8);
  EXPECT_EQ(parse_bandwidth("1KiB/s"), 8192);
}

TEST(UnitsTest, RejectsInvalidAndAmbiguousValues) {
  for (const char* text : {"", "30", "s", "-1s", "nans", "infs", "1e30s", "1,5s", "1m30s", "5 parsecs"}) {
    EXPECT_THROW(parse_duration(text), Error) << text;
  }
  for (const char* text : {"100", "100MB/s", "100MBps"}) EXPECT_THROW(parse_bandwidth(text), Error) << text;
  EXPECT_THROW(parse_size("64K"), Error);
}

TEST(UnitsTest, FormatsExactly) {
  EXPECT_EQ(format_duration(1500ms), "1500ms");
  EXPECT_EQ(format_size(65536), "64KiB");
  for (const std::int64_t value : {0L, 1L, 60'000'000'000L, 999'999'999'999'999'999L}) {
    EXPECT_EQ(parse_duration(format_duration(Duration{value})).count(), value);
    EXPECT_EQ(parse_size(format_size(value)), value);
  }
}

TEST(NodeRangeTest, ExpandsRangesAndListsWithoutDuplicates) {
  EXPECT_THAT(expand_node_range("gateway-[9-11]"), ElementsAre("gateway-9", "gateway-10", "gateway-11"));
  EXPECT_THAT(expand_node_ranges({"g-[2, 0-2], a-0", "g-1"}), ElementsAre("g-2", "g-0", "g-1", "a-0"));
}

TEST(NodeRangeTest, RejectsMalformedAndOversizedRanges) {
  for (const char* text :
       {"", "a,", "g-[", "g-]", "g-[]", "g-[3-1]", "g-[1-]", "g-[a]", "g-[0-4294967295]"}) {
    EXPECT_THROW(expand_node_range(text), Error) << text;
  }
}

Duration read_example(std::string_view text) {
  const TomlValue root = TomlValue::parse_text(text, "example.toml");
  const Duration timeout = root.get("timeout").as_duration(1ms);
  if (const auto links = root.find("links")) {
    for (const TomlValue& link : links->as_array()) {
      if (const auto loss = link.find("loss")) loss->as_number(0, 1);
      if (const auto count = link.find("count")) count->as_integer(1);
    }
  }
  root.reject_unknown_keys();
  return timeout;
}

TEST(TomlValueTest, ErrorsNameFileLineAndKey) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"", R"(example.toml:1: missing key "timeout")"},
      {"\ntimout = '1s'", R"(example.toml:2: timout: missing key "timeout"; is this key misspelled?)"},
      {"timeout = 30",
       R"(example.toml:1: timeout: expected a duration with a unit, such as "30s", found integer 30)"},
      {"timeout = '1us'", "example.toml:1: timeout: must be at least 1ms, found 1us"},
      {"timeout = 'soon'", "example.toml:1: timeout: expected a duration"},
      {"timeout = '1s'\n[[links]]\n[[links]]\nlos = 0.3",
       R"(example.toml:4: links[1].los: unknown key; did you mean "loss"?)"},
      {"timeout = '1s'\nlinks = [{loss = 30}]", "example.toml:2: links[0].loss: must be at most 1, found 30"},
      {"timeout = '1s'\nlinks = [{loss = nan}]", "links[0].loss: must be at least 0, found nan"},
      {"timeout = '1s'\nlinks = [{count = -1}]", "links[0].count: must be at least 1, found -1"},
      {"timeout = '1s'\nlinks = [1]", "links[0]: expected a table, found integer 1"},
      {"timeout = '1s'\ntimeout = '2s'", "example.toml:2: "},
  };
  for (const auto& test_case : test_cases) {
    EXPECT_THAT(get_error_message([&] { read_example(test_case.first); }), HasSubstr(test_case.second));
  }
}

TEST(TomlValueTest, AcceptsByteOrderMarkAndCrlf) {
  EXPECT_EQ(read_example("\xef\xbb\xbf\r\ntimeout = '2S'\r\n\r\n"), 2s);
}

TEST(TomlValueTest, RejectsExcessiveNesting) {
  std::string dotted_key = "a";
  for (int depth = 0; depth < 100'000; ++depth) dotted_key += ".a";
  EXPECT_THROW(read_example(dotted_key + " = 1"), Error);
  EXPECT_THROW(read_example("a = " + std::string(100'000, '[')), Error);
}

TEST(TomlValueTest, WritesWhatItReads) {
  const std::string text = "a \"b\" \\ \n\t\u00e9 = 'c'";
  const TomlValue root =
      TomlValue::parse_text("table = {" + quote_toml(text) + " = " + quote_toml(text) + "}", "");
  EXPECT_EQ(TomlValue::parse_text(root.get("table").to_toml(), "").get(text).as_string(), text);
}

TEST(TomlChoiceTest, IgnoresLetterCase) {
  const TomlValue root = TomlValue::parse_text("application = 'ECHO'", "cluster.toml");
  EXPECT_EQ(root.get("application").as_choice({"orders", "echo"}), 1);
}

}  // namespace
}  // namespace hst
