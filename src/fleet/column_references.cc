#include "fleet/column_references.h"

#include <optional>
#include <utility>
#include <vector>

#include "fleet/statement_fingerprint.h"
#include "join_index/format/part_layout.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kMaxReferencedTableCount = 64;  // As many as one join of SQLite can have.
constexpr size_t kMaxReferencedColumnCount = 256;

class ReferenceScanner {
 public:
  explicit ReferenceScanner(std::string_view sql_text) : tokenizer_(sql_text) {
    ComputeStatementFingerprint(sql_text, &value_tokens_);
  }

  ColumnReferences Scan() {
    const uint16_t verb_id = ComputeNameId(tokenizer_.PeekToken().text);
    while (const SqlToken token = tokenizer_.ReadToken()) VisitToken(token);
    ColumnReferences references{.search_mask = search_mask_, .has_join = tables_.size() > 1};
    for (const auto& [table_id, alias_id] : tables_) {
      references.table_ids.insert(table_id);
      if (search_mask_ != 0) references.column_ids.insert(MakeColumnId(table_id, kTermsNameId));
      for (const auto& [name, comparison] : columns_) {
        if (name.first && name.first != table_id && name.first != alias_id) continue;
        const uint32_t column_id = MakeColumnId(table_id, name.second);
        references.column_ids.insert(column_id);
        if (comparison && (comparison->is_equality || has_limit_)) {
          references.value_indexes[column_id] = comparison->value_index;
        }
      }
    }
    std::string table_set;
    for (const uint16_t table_id : references.table_ids) AppendFixed(table_set, table_id);
    if (!table_set.empty()) references.table_set_hash = ComputeChecksum(table_set, verb_id);
    return references;
  }

 private:
  enum class Clause : uint8_t { kResults, kTables, kExpressions };
  using TableName = std::pair<uint16_t, uint16_t>;  // With its alias.
  using QualifiedName = std::pair<std::optional<uint16_t>, uint16_t>;

  struct Comparison {
    size_t value_index = 0;
    bool is_equality = false;
  };

  void VisitToken(const SqlToken& token) {
    const bool expects_table = std::exchange(expects_table_, false);
    has_limit_ = has_limit_ || token.Matches("LIMIT");
    if (token.MatchesAny({"AND", "OR", "WHERE", "JOIN", "GROUP", "ORDER", "LIMIT", "UNION"})) {
      is_in_search_ = false;
    }
    if (is_in_search_) {
      const size_t value_index = FindValueIndex(token);
      if (value_index < value_tokens_.size()) search_mask_ |= 1U << value_index;
    }
    if (token.Matches("MATCH")) {
      is_in_search_ = true;
    } else if (token.Matches("(")) {
      clauses_.push_back(expects_table ? Clause::kTables : Clause::kExpressions);
      expects_table_ = expects_table;
    } else if (token.Matches(")")) {
      if (clauses_.size() > 1) clauses_.pop_back();
    } else if (token.Matches(",")) {
      expects_table_ = clauses_.back() == Clause::kTables;
    } else if (token.Matches("SELECT")) {
      // The results of a subquery can be seek keys.
      clauses_.back() = clauses_.size() == 1 ? Clause::kResults : Clause::kExpressions;
    } else if (token.MatchesAny({"FROM", "JOIN", "INTO", "UPDATE"})) {
      if (tokenizer_.SkipToken("OR")) tokenizer_.ReadToken();  // Such as UPDATE OR IGNORE.
      clauses_.back() = Clause::kTables;
      expects_table_ = true;
    } else if (token.MatchesAny({"WHERE", "GROUP", "ORDER", "SET", "VALUES"})) {
      clauses_.back() = Clause::kExpressions;
    } else if (token.kind == SqlTokenKind::kWord || token.kind == SqlTokenKind::kQuotedName) {
      VisitName(ReadQualifiedName(token), expects_table);
    }
  }

  // Returns the last two components of a name such as schema.table.column.
  QualifiedName ReadQualifiedName(const SqlToken& token) {
    QualifiedName name{std::nullopt, ComputeNameId(token.GetUnquotedText())};
    while (tokenizer_.SkipToken(".")) {
      name = {name.second, ComputeNameId(tokenizer_.ReadToken().GetUnquotedText())};
    }
    return name;
  }

  // A keyword that is taken for an alias or a column matches no section, so it does no harm.
  void VisitName(const QualifiedName& name, bool is_table) {
    const bool names_table = std::ranges::count(tables_, name.second, &TableName::first) != 0;
    if (is_table || names_table) {
      is_in_search_ = is_in_search_ || tokenizer_.PeekToken().Matches(is_table ? "(" : "=");
    }
    if (is_table && tables_.size() < kMaxReferencedTableCount) {
      tokenizer_.SkipToken("AS");
      tables_.emplace_back(name.second, ComputeNameId(tokenizer_.PeekToken().GetUnquotedText()));
    } else if (clauses_.back() != Clause::kResults && columns_.size() < kMaxReferencedColumnCount) {
      std::optional<Comparison>& comparison = columns_[name];
      if (!comparison) comparison = PeekComparison();
    }
  }

  std::optional<Comparison> PeekComparison() const {
    SqlTokenizer tokenizer = tokenizer_;
    const SqlToken operation = tokenizer.ReadToken();
    const bool is_equality = operation.MatchesAny({"=", "=="});
    if (!is_equality && !operation.MatchesAny({"<", "<=", ">", ">=", "BETWEEN"}))
      return std::nullopt;
    const size_t value_index = FindValueIndex(tokenizer.ReadToken());
    if (value_index == value_tokens_.size()) return std::nullopt;
    return Comparison{value_index, is_equality};
  }

  // Returns the size of `value_tokens_` if `token` is not among them.
  size_t FindValueIndex(const SqlToken& token) const {
    return std::ranges::find(value_tokens_, token.text.data(),
                             [](const SqlToken& value) { return value.text.data(); }) -
           value_tokens_.begin();
  }

  SqlTokenizer tokenizer_;
  std::vector<Clause> clauses_ = {Clause::kExpressions};  // One more for each open parenthesis.
  std::vector<SqlToken> value_tokens_;
  bool expects_table_ = false;
  bool has_limit_ = false;
  bool is_in_search_ = false;
  uint32_t search_mask_ = 0;
  std::vector<TableName> tables_;
  std::map<QualifiedName, std::optional<Comparison>> columns_;
};

}  // namespace

ColumnReferences FindColumnReferences(std::string_view sql_text) {
  return ReferenceScanner(sql_text.substr(0, kMaxFingerprintedBytes)).Scan();
}

}  // namespace coldpage
