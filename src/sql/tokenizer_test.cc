#include "sql/tokenizer.h"

#include <gmock/gmock.h>

namespace coldpage {
namespace {

using testing::ElementsAre;
using namespace std::string_view_literals;

std::vector<std::string_view> ListTokenTexts(std::string_view sql) {
  std::vector<std::string_view> texts;
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) texts.push_back(token.text);
  return texts;
}

void ExpectSingleTokens(SqlTokenKind kind, std::initializer_list<std::string_view> texts) {
  for (const std::string_view text : texts) {
    const SqlToken token = SqlTokenizer(text).ReadToken();
    EXPECT_EQ(token.text, text);
    EXPECT_EQ(token.kind, kind) << text;
  }
}

TEST(SqlTokenizerTest, RecognizesEachKind) {
  ExpectSingleTokens(SqlTokenKind::kWord, {"x", "_a$1", "größe"});
  ExpectSingleTokens(SqlTokenKind::kQuotedName, {R"("a""b")", "`a``;`", "[a\"[]"});
  ExpectSingleTokens(SqlTokenKind::kString, {"''", "'it''s -- '"});
  ExpectSingleTokens(SqlTokenKind::kBlob, {"x''", "X'0aFf'"});
  ExpectSingleTokens(SqlTokenKind::kNumber, {"1", "1.", ".5e-3", "1_000.0_1E+1_0", "0xF_f"});
  ExpectSingleTokens(SqlTokenKind::kParameter, {"?", "?12", ":a", "@1", "$a::b(';--)", "#a"});
  ExpectSingleTokens(SqlTokenKind::kOperator, {"->>", "->", "||", "!=", "<>", "==", ";", "."});
  ExpectSingleTokens(SqlTokenKind::kIllegal,
                     {"'a''", "[a", "x'0'", "x'0g'", "1e", "0x", "12ab", "!", "$", "$a(b", "\v"});
}

TEST(SqlTokenizerTest, ByteOrderMarkIsSpaceOnlyBeforeToken) {
  EXPECT_THAT(ListTokenTexts("\ufeffa \ufeffb\ufeffc)\ufeff"), ElementsAre("a", "b\ufeffc", ")"));
}

TEST(SqlTokenizerTest, SkipsComments) {
  EXPECT_THAT(ListTokenTexts("a--b\rc\nd/*/e**/f \v/* g"), ElementsAre("a", "d", "f"));
  EXPECT_THAT(ListTokenTexts("a/*"), ElementsAre("a", "/", "*"));
}

TEST(SqlTokenizerTest, NulCharacterEndsText) {
  EXPECT_THAT(ListTokenTexts("a 'b\0' c"sv), ElementsAre("a", "'b"));
  EXPECT_THAT(ListTokenTexts("a /* \0 */ c"sv), ElementsAre("a"));
}

TEST(SqlTokenizerTest, RemovesQuotes) {
  EXPECT_EQ(SqlTokenizer("'''a\"\"'").ReadToken().GetUnquotedText(), "'a\"\"");
  EXPECT_EQ(SqlTokenizer("[a[[b]").ReadToken().GetUnquotedText(), "a[[b");
  EXPECT_EQ(SqlTokenizer(QuoteIdentifier("\"a\"")).ReadToken().GetUnquotedText(), "\"a\"");
}

}  // namespace
}  // namespace coldpage
