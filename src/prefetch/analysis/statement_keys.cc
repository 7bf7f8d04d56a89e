#include "prefetch/analysis/statement_keys.h"

#include <map>

#include "fleet/statement_fingerprint.h"
#include "join_index/format/part_layout.h"

namespace coldpage {
namespace {

// Numbers the parameters of a text as sqlite3ExprAssignVarNumber does.
class ParameterNumbering {
 public:
  explicit ParameterNumbering(std::string_view sql) : tokenizer_(sql) {}

  // `parameter` is a token of the text, after that of the previous call.
  uint64_t FindNumber(const SqlToken& parameter) {
    while (const SqlToken token = tokenizer_.ReadToken()) {
      if (token.kind != SqlTokenKind::kParameter) continue;
      uint64_t number = max_number_ + 1;
      if (token.text[0] == '?') {
        number = ParseUnsigned(token.text.substr(1)).value_or(number);
      } else if (numbers_by_name_.size() < kMaxNameCount) {
        number = numbers_by_name_.try_emplace(token.text, number).first->second;
      }
      max_number_ = std::max(max_number_, number);
      if (token.text.data() == parameter.text.data()) return number;
    }
    return 0;
  }

 private:
  static constexpr size_t kMaxNameCount = 1024;

  SqlTokenizer tokenizer_;
  std::map<std::string_view, uint64_t> numbers_by_name_;
  uint64_t max_number_ = 0;
};

std::string FindArgumentKey(const BoundStatement& statement, std::string_view name,
                            uint64_t number) {
  for (const NamedArgument& argument : statement.named_arguments) {
    if (argument.name == name || argument.name == name.substr(1)) {
      return ConvertToPartKey(argument.value);
    }
  }
  const bool is_bound = number > 0 && number <= statement.arguments.size();
  return is_bound ? ConvertToPartKey(statement.arguments[number - 1]) : "";
}

// A negative or hexadecimal literal gets another value than SQLite's, so it matches no seek key.
SqlValue ParseLiteral(const SqlToken& token) {
  if (token.kind == SqlTokenKind::kString) return token.GetUnquotedText();
  if (token.kind == SqlTokenKind::kBlob) return Blob{token.DecodeBlob()};
  if (const std::optional<int64_t> integer = ParseNumber<int64_t>(token.text)) return *integer;
  return ParseNumber<double>(token.text).value_or(0);
}

}  // namespace

std::string ConvertToPartKey(const SqlValue& value) {
  Value key = Value::CreateNull();
  if (const auto* integer = std::get_if<int64_t>(&value)) key = Value::CreateInteger(*integer);
  if (const auto* real = std::get_if<double>(&value)) key = Value::CreateReal(*real);
  if (const auto* text = std::get_if<std::string>(&value)) key = Value::CreateText(*text);
  if (const auto* blob = std::get_if<Blob>(&value)) key = Value::CreateBlob(blob->bytes);
  return EncodePartKey(key);
}

std::vector<std::string> ListStatementKeys(const BoundStatement& statement) {
  std::vector<SqlToken> tokens;
  ComputeStatementFingerprint(statement.sql, &tokens);
  ParameterNumbering numbering(statement.sql);
  std::vector<std::string> keys;
  keys.reserve(tokens.size());
  for (const SqlToken& token : tokens) {
    keys.push_back(token.IsLiteral()
                       ? ConvertToPartKey(ParseLiteral(token))
                       : FindArgumentKey(statement, token.text, numbering.FindNumber(token)));
  }
  return keys;
}

}  // namespace coldpage
