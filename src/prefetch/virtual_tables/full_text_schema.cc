#include "prefetch/virtual_tables/full_text_schema.h"

#include <algorithm>

#include "prefetch/virtual_tables/shadow_table.h"

namespace coldpage {
namespace {

// The values of each option, by its name in lower case. An option can be repeated.
using FullTextOptions = std::map<std::string, std::vector<std::string>>;

FullTextOptions ReadColumnsAndOptions(const VirtualTableDefinition& definition,
                                      std::vector<FullTextColumn>& columns) {
  FullTextOptions options;
  for (const std::span<const SqlToken> tokens : definition.arguments) {
    const bool has_equals_sign = tokens.size() > 1 && tokens[1].Matches("=");
    if (!has_equals_sign &&
        !(definition.IsFts3() && tokens.size() > 1 && tokens[0].Matches("tokenize"))) {
      columns.push_back({tokens[0].GetUnquotedText(), !tokens.back().Matches("unindexed")});
      continue;
    }
    std::vector<std::string>& values = options[ConvertToLowerCase(tokens[0].text)];
    for (const SqlToken& token : tokens.subspan(has_equals_sign ? 2 : 1)) {
      values.push_back(token.GetUnquotedText());
    }
  }
  std::set<std::string> unindexed_names;
  for (const std::string& name : options["notindexed"]) {
    unindexed_names.insert(ConvertToLowerCase(name));
  }
  for (FullTextColumn& column : columns) {
    if (unindexed_names.contains(ConvertToLowerCase(column.name))) column.is_indexed = false;
  }
  return options;
}

std::string GetOption(const FullTextOptions& options, const std::string& name) {
  const auto entry = options.find(name);
  return entry == options.end() || entry->second.empty() ? "" : entry->second[0];
}

// Splits values that are lists in one string, such as 'porter ascii' or '2,3'.
std::vector<std::string> SplitLists(const std::vector<std::string>& values) {
  constexpr size_t kMaxItemCount = 64;  // FTS5 allows 31 prefix indexes.
  std::vector<std::string> items;
  for (const std::string& value : values) {
    SqlTokenizer tokenizer(value);
    for (SqlToken token; items.size() < kMaxItemCount && (token = tokenizer.ReadToken());) {
      if (!token.Matches(",")) items.push_back(token.GetUnquotedText());
    }
  }
  return items;
}

// Compiles the statement with which the module reads a row. Usually that is one seek by rowid.
void ResolveExternalContent(const std::string& table_name, const std::string& rowid_name,
                            PlannerConnection& connection, PageReader& reader,
                            FullTextSchema& schema) {
  std::string column_list;
  for (const FullTextColumn& column : schema.columns) {
    column_list += "t." + QuoteIdentifier(column.name) + ", ";
  }
  CompileBudget budget;
  std::vector<Program> programs = connection.ExplainStatement(
      {fmt::format("SELECT {}0 FROM {} t WHERE t.{} = ?", column_list, QuoteIdentifier(table_name),
                   QuoteIdentifier(rowid_name))},
      budget);
  // Content in a virtual table could refer back to this one.
  if (programs.size() != 1 || !programs[0].virtual_table_names.empty()) return;
  const std::vector<Instruction>& instructions = programs[0].routines[0].instructions;
  const auto count_opcode = [&](Opcode opcode) {
    return std::ranges::count(instructions, opcode, &Instruction::opcode);
  };
  if (count_opcode(Opcode::kOpenTree) != 1 || count_opcode(Opcode::kSeekRowid) != 1 ||
      count_opcode(Opcode::kResultRow) != 1) {
    AnalyzeDataFlow(programs[0], reader, schema.content_lookup_uses);
    schema.content_lookup = std::move(programs[0]);
    return;
  }
  const int first_result =
      std::ranges::find(instructions, Opcode::kResultRow, &Instruction::opcode)->p1;
  schema.last_content_column = 0;
  for (const Instruction& instruction : instructions) {
    if (instruction.opcode == Opcode::kOpenTree) schema.content_root = instruction.p2;
    if (instruction.opcode != Opcode::kColumn && instruction.opcode != Opcode::kRowid) continue;
    const int column = instruction.opcode == Opcode::kColumn ? instruction.p2 : kRowidColumn;
    schema.last_content_column = std::max(schema.last_content_column, column);
    const auto index = static_cast<size_t>(instruction.GetOutputRegister() - first_result);
    if (index < schema.columns.size()) schema.columns[index].content_column = column;
  }
}

}  // namespace

FullTextSchema ReadFullTextSchema(const VirtualTableDefinition& definition,
                                  PlannerConnection& connection, PageReader& reader) {
  FullTextSchema schema{.name = definition.name, .is_fts5 = definition.IsFts5()};
  schema.blocks_root =
      FindTableRoot(connection, schema.name + (schema.is_fts5 ? "_data" : "_segments"));
  FullTextOptions options = ReadColumnsAndOptions(definition, schema.columns);
  schema.tokenizer = definition.IsFts5() ? SplitLists(options["tokenize"]) : options["tokenize"];
  if (schema.tokenizer.empty()) schema.tokenizer = {definition.IsFts5() ? "unicode61" : "simple"};
  for (const std::string& item : SplitLists(options["prefix"])) {
    if (const size_t length = ParseUnsigned(item).value_or(0))
      schema.prefix_lengths.push_back(length);
  }
  schema.language_column = GetOption(options, "languageid");
  schema.is_descending = ConvertToLowerCase(GetOption(options, "order")) == "desc";
  const std::optional<std::string> content_name = definition.FindOption("content");
  if (content_name && !content_name->empty()) {
    schema.has_own_content = false;
    ResolveExternalContent(*content_name, definition.FindOption("content_rowid").value_or("rowid"),
                           connection, reader, schema);
    return schema;
  }
  // A contentless table has no %_content table, or one with only its unindexed columns.
  if (definition.HasShadowTable("content")) {
    schema.content_root = FindTableRoot(connection, schema.name + "_content");
  }
  int position = 0;
  for (FullTextColumn& column : schema.columns) {
    if (!content_name || !column.is_indexed) column.content_column = ++position;
  }
  return schema;
}

}  // namespace coldpage
