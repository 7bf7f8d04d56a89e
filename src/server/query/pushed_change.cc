#include "server/query/pushed_change.h"

#include <fmt/ranges.h>

#include <bit>
#include <cmath>

#include "sql/tokenizer.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kMaxDescribedValueBytes = 100;

class PushedChangeParser {
 public:
  explicit PushedChangeParser(const BoundStatement& statement)
      : tokenizer_(statement.sql), arguments_(statement.arguments) {}

  std::optional<PushedChange> ParseChange() && {
    bool is_valid = false;
    if (tokenizer_.SkipToken("INSERT")) {
      is_valid = tokenizer_.SkipToken("INTO") && ReadTableName() && ReadInsertedColumns();
    } else if (tokenizer_.SkipToken("UPDATE")) {
      change_.kind = PushedChange::Kind::kUpdate;
      is_valid = ReadTableName() && tokenizer_.SkipToken("SET") &&
                 ReadEqualities(",", change_.values) && ReadKey();
    } else if (tokenizer_.SkipToken("DELETE")) {
      change_.kind = PushedChange::Kind::kDelete;
      is_valid = tokenizer_.SkipToken("FROM") && ReadTableName() && ReadKey();
    }
    return is_valid ? std::optional(std::move(change_)) : std::nullopt;
  }

 private:
  bool ReadTableName() {
    const SqlToken name = tokenizer_.ReadToken();
    change_.table_name = ConvertToLowerCase(name.GetUnquotedText());
    return name.kind == SqlTokenKind::kQuotedName;
  }

  // Gives the next argument to the column.
  bool ReadColumn(PushedChange::ColumnValues& columns) {
    const SqlToken name = tokenizer_.ReadToken();
    if (name.kind != SqlTokenKind::kQuotedName || arguments_.empty()) return false;
    columns[ConvertToLowerCase(name.GetUnquotedText())] = &arguments_.front();
    arguments_ = arguments_.subspan(1);
    return true;
  }

  bool ReadInsertedColumns() {
    if (!tokenizer_.SkipToken("(")) return false;
    do {
      if (!ReadColumn(change_.values)) return false;
    } while (tokenizer_.SkipToken(","));
    if (!tokenizer_.SkipToken(")") || !tokenizer_.SkipToken("VALUES")) return false;
    change_.is_upsert = tokenizer_.GetRemainingText().find("ON CONFLICT") != std::string_view::npos;
    return arguments_.empty();
  }

  bool ReadEqualities(std::string_view separator, PushedChange::ColumnValues& columns) {
    do {
      if (!ReadColumn(columns) || !SkipComparedParameter()) return false;
    } while (tokenizer_.SkipToken(separator));
    return true;
  }

  bool SkipComparedParameter() { return tokenizer_.SkipToken("=") && tokenizer_.SkipToken("?"); }

  bool ReadKey() {
    if (!tokenizer_.SkipToken("WHERE")) return false;
    change_.uses_rowid = tokenizer_.SkipToken("rowid");
    return (change_.uses_rowid ? SkipComparedParameter() : ReadEqualities("AND", change_.key)) &&
           !tokenizer_.ReadToken();
  }

  SqlTokenizer tokenizer_;
  std::span<const SqlValue> arguments_;
  PushedChange change_;
};

std::string DescribePushedValue(const SqlValue& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return std::to_string(*integer);
  if (const auto* real = std::get_if<double>(&value)) return fmt::to_string(*real);
  if (const auto* text = std::get_if<std::string>(&value)) {
    return fmt::format("{:?}", text->substr(0, kMaxDescribedValueBytes));
  }
  const auto* blob = std::get_if<Blob>(&value);
  if (blob == nullptr) return "NULL";
  return fmt::format("x'{:02x}'", fmt::join(blob->bytes.substr(0, kMaxDescribedValueBytes), ""));
}

bool InsertsDeletedKey(const PushedChange& insert, const PushedChange& deletion) {
  return std::ranges::all_of(deletion.key, [&](const auto& column) {
    const auto value = insert.values.find(column.first);
    return value != insert.values.end() &&
           HashPushedValue(*value->second, 0) == HashPushedValue(*column.second, 0);
  });
}

}  // namespace

bool PushedChange::HasNullKey() const {
  return std::ranges::any_of(
      key, [](const auto& entry) { return std::holds_alternative<std::monostate>(*entry.second); });
}

bool PushedChange::AssignsKey() const {
  return std::ranges::any_of(key, [this](const auto& entry) {
    const auto assigned = values.find(entry.first);
    return assigned != values.end() && *assigned->second == *entry.second;
  });
}

std::optional<PushedChange> ParsePushedChange(const BoundStatement& statement) {
  return PushedChangeParser(statement).ParseChange();
}

bool IsReplacement(std::span<const BoundStatement> statements, size_t index,
                   size_t unique_key_count) {
  const std::optional<PushedChange> first = ParsePushedChange(statements[index]);
  if (!first || first->kind != PushedChange::Kind::kDelete) return false;
  const auto parse_change = [&](size_t change_index, PushedChange::Kind kind) {
    std::optional<PushedChange> change;
    if (change_index < statements.size()) change = ParsePushedChange(statements[change_index]);
    if (change && (change->kind != kind || change->table_name != first->table_name)) change.reset();
    return change;
  };
  size_t insert_index = index + 1;
  while (insert_index < index + unique_key_count &&
         parse_change(insert_index, PushedChange::Kind::kDelete)) {
    ++insert_index;
  }
  const auto insert = parse_change(insert_index, PushedChange::Kind::kInsert);
  if (!insert) return false;
  for (size_t distance = 1; distance <= std::min(unique_key_count, insert_index); ++distance) {
    const auto deletion = parse_change(insert_index - distance, PushedChange::Kind::kDelete);
    if (!deletion) break;
    if (InsertsDeletedKey(*insert, *deletion)) return true;
  }
  return false;
}

Status MakeAmbiguousDeleteError(const PushedChange& deletion, std::string_view effect) {
  std::vector<std::string> key;
  for (const auto& [name, value] : deletion.key) {
    key.push_back(fmt::format("{}={}", name, DescribePushedValue(*value)));
  }
  return MakeError(
      StatusCode::kUnsupported,
      "the push deletes the row {} of table {:?} and reuses a deleted key or a child row, as "
      "REPLACE does too, and the client does not send whether that has run {}; nothing is saved; "
      "{}",
      fmt::join(key, ", "), deletion.table_name, effect, kCopyRowsRemedy);
}

uint64_t HashPushedValue(const SqlValue& value, uint64_t seed) {
  std::string_view bytes;
  if (const auto* real = std::get_if<double>(&value)) {
    if (std::abs(*real) < 0x1p63 && std::trunc(*real) == *real) {
      return HashPushedValue(static_cast<int64_t>(*real), seed);
    }
    seed += std::bit_cast<uint64_t>(*real);
  }
  if (const auto* integer = std::get_if<int64_t>(&value)) seed += *integer;
  if (const auto* text = std::get_if<std::string>(&value)) bytes = *text;
  if (const auto* blob = std::get_if<Blob>(&value)) bytes = blob->bytes;
  const char type = static_cast<char>(value.index());
  return ComputeChecksum(bytes, ComputeChecksum({&type, 1}, seed));
}

}  // namespace coldpage
