#include "sql/statement_target.h"

#include <utility>

#include "util/text.h"

namespace coldpage {
namespace {

std::string ReadLowerCaseName(SqlTokenizer& tokenizer) {
  return ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText());
}

void ReadTargetName(SqlTokenizer& tokenizer, SchemaTarget& target) {
  target.name = ReadLowerCaseName(tokenizer);
  if (tokenizer.SkipToken(".")) {
    target.schema_name = std::exchange(target.name, ReadLowerCaseName(tokenizer));
  }
}

}  // namespace

SchemaTarget ReadSchemaTarget(SqlTokenizer tokenizer) {
  SchemaTarget target;
  if (tokenizer.SkipToken("TEMP") || tokenizer.SkipToken("TEMPORARY")) target.schema_name = "temp";
  if (tokenizer.PeekToken().MatchesAny({"UNIQUE", "VIRTUAL"})) tokenizer.ReadToken();
  target.is_index_or_trigger = tokenizer.ReadToken().MatchesAny({"INDEX", "TRIGGER"});
  target.is_conditional = tokenizer.SkipToken("IF");
  tokenizer.SkipToken("NOT");
  tokenizer.SkipToken("EXISTS");
  ReadTargetName(tokenizer, target);
  while (target.is_index_or_trigger && tokenizer.PeekToken() &&
         !tokenizer.PeekToken().Matches("ON")) {
    tokenizer.ReadToken();
  }
  target.table_name = tokenizer.SkipToken("ON") ? ReadLowerCaseName(tokenizer) : target.name;
  return target;
}

SchemaTarget ReadRowChangeTarget(SqlTokenizer tokenizer) {
  const auto is_row_change = [](const SqlToken& token) {
    return token.MatchesAny({"INSERT", "REPLACE", "UPDATE", "DELETE"});
  };
  if (tokenizer.SkipToken("WITH")) {
    int depth = 0;
    while (const SqlToken token = tokenizer.ReadToken()) {
      if (token.Matches("(")) ++depth;
      if (token.Matches(")") && --depth == 0 && is_row_change(tokenizer.PeekToken())) break;
    }
  }
  SchemaTarget target;
  if (!is_row_change(tokenizer.ReadToken())) return target;
  if (tokenizer.SkipToken("OR")) tokenizer.ReadToken();
  if (tokenizer.PeekToken().MatchesAny({"INTO", "FROM"})) tokenizer.ReadToken();
  ReadTargetName(tokenizer, target);
  target.table_name = target.name;
  return target;
}

}  // namespace coldpage
