#include "runtime/config/toml_parser.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "common/random.h"

namespace braidcast {
namespace {

std::string make_key(int part_count, const std::string& part = "a") {
  return fmt::format("{}", fmt::join(std::vector(part_count, part), "."));
}

// Empty if `text` is valid.
std::string get_parse_error(const std::string& text) {
  try {
    parse_toml(text);
    return "";
  } catch (const toml::parse_error& error) {
    return fmt::format("{}: {}", error.source().begin.line, error.description());
  }
}

TEST(TomlParserTest, RefusesADeepKeyInEveryPosition) {
  for (const char* part : {"a", "1", " a ", R"("=,#")", "','", R"("\"")"}) {
    for (const char* pattern : {"{} = 1", "[{}]", "[[{}]]", "b = {{{} = 1}}", "b = [1.5, {{{} = 1}}]"}) {
      const auto make_text = [&](int count) {
        return '\n' + fmt::format(fmt::runtime(pattern), make_key(count, part));
      };
      EXPECT_EQ(get_parse_error(make_text(kMaxTomlKeyPartCount)), "") << pattern << part;
      EXPECT_EQ(get_parse_error(make_text(200'000)), "2: a key has over 16 dotted parts; expected fewer");
    }
  }
}

TEST(TomlParserTest, ParsesTheDeepestKeysInTheDeepestValues) {
  const auto make_text = [](int depth) {
    std::string text;
    for (int index = 0; index < depth; ++index) text += make_key(kMaxTomlKeyPartCount) + " = {";
    return text + std::string(depth, '}');
  };
  EXPECT_EQ(get_parse_error(make_text(256)), "");
  EXPECT_THAT(get_parse_error(make_text(20'000)), testing::HasSubstr("maximum nested value depth"));
}

// The check of keys must agree with toml++ on where each string and comment ends.
TEST(TomlParserTest, CountsTheDotsOfKeysAfterAnyValidStringOrComment) {
  const std::vector<std::string> pieces{"\"", "'", R"(""")", "'''", "\\", "#", "\n", "\r\n", " ", std::string(20, '.')};
  Random random(1);
  int valid_count = 0;
  for (int attempt = 0; attempt < 20'000; ++attempt) {
    std::string text = "b = " + pieces[random.draw_index(4)];
    for (std::size_t count = random.draw_index(7); count > 0; --count) text += pieces[random.draw_index(pieces.size())];
    try {
      std::ignore = toml::parse(text);
    } catch (const toml::parse_error&) {
      continue;
    }
    ++valid_count;
    EXPECT_EQ(get_parse_error(text), "") << text;
    EXPECT_THAT(get_parse_error(text + '\n' + make_key(20) + " = 1"), testing::HasSubstr("dotted parts")) << text;
  }
  EXPECT_GT(valid_count, 500);
}

}  // namespace
}  // namespace braidcast
