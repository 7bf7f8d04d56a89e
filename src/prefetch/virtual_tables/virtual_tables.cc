#include "prefetch/virtual_tables/virtual_tables.h"

#include <algorithm>

#include "prefetch/virtual_tables/full_text_table.h"
#include "prefetch/virtual_tables/rtree_table.h"

namespace coldpage {
namespace {

constexpr int kFts5IndexColumnCount = 3;

class JsonCursor : public Cursor {
 public:
  JsonCursor(PlanState& state, PlannerConnection& connection, std::string function_name)
      : state_(state), connection_(connection), function_name_(std::move(function_name)) {}

  Truth Filter(int /*plan_flags*/, std::string_view /*plan*/, Key arguments) override {
    row_index_ = 0;
    round_count_ = std::max(GetRoundCount(arguments), 1);
    rows_ = {{}};
    if (arguments.empty() || !IsExactKey(arguments)) return Truth::kUnknown;
    // The first four columns are the key, the value, its type and its atom.
    auto rows =
        connection_.RunQuery(fmt::format("SELECT key, value, type, atom FROM {}({})",
                                         function_name_, arguments.size() == 1 ? "?" : "?, ?"),
                             arguments, state_.values);
    state_.budget.AddSteps(arguments[0].bytes.size() + 100);
    if (!rows) return Truth::kUnknown;
    rows_ = *std::move(rows);
    return ToTruth(!rows_.empty());
  }

  Truth Advance(bool /*is_backward*/) override { return ToTruth(++row_index_ < rows_.size()); }

  Register ReadColumn(int column) override {
    const bool is_known =
        row_index_ < rows_.size() && static_cast<size_t>(column) < rows_[row_index_].size();
    return is_known ? rows_[row_index_][column] : Register::CreateUnknown(round_count_);
  }

 private:
  PlanState& state_;
  PlannerConnection& connection_;
  std::string function_name_;
  std::vector<Row> rows_;
  size_t row_index_ = 0;
  int round_count_ = 1;
};

class JsonTable final : public VirtualTable {
 public:
  JsonTable(PassContext& pass, std::string function_name)
      : pass_(pass), function_name_(std::move(function_name)) {}

  std::unique_ptr<Cursor> OpenCursor(const Program& /*program*/) override {
    return std::make_unique<JsonCursor>(pass_.state, pass_.connection, function_name_);
  }

 private:
  PassContext& pass_;
  std::string function_name_;
};

std::unique_ptr<VirtualTable> CreateVirtualTable(PassContext& pass, const std::string& name) {
  if (name == "json_each" || name == "json_tree") return std::make_unique<JsonTable>(pass, name);
  const SchemaEntry* entry = pass.connection.FindSchemaEntry(name);
  if (entry == nullptr) return std::make_unique<VirtualTable>();
  pass.state.budget.AddSteps(entry->sql.size() + pass.connection.GetSchema().size());
  const VirtualTableDefinition definition(*entry);
  if (definition.IsFullText()) return std::make_unique<FullTextTable>(definition, pass);
  if (!definition.IsRtree()) return std::make_unique<VirtualTable>();
  return std::make_unique<RtreeTable>(definition, pass.state, pass.connection);
}

// Returns the columns of a virtual table whose values affect the pages that `program` reads.
std::set<size_t> ListRelevantColumns(const Program& program, const std::string& table_address) {
  std::set<size_t> columns;
  for (const Routine& routine : program.routines) {
    std::set<int> cursor_numbers;
    for (const Instruction& instruction : routine.instructions) {
      if (instruction.opcode == Opcode::kVOpen && instruction.text == table_address) {
        cursor_numbers.insert(instruction.p1);
      } else if (instruction.opcode == Opcode::kVColumn && instruction.is_relevant &&
                 cursor_numbers.contains(instruction.p1)) {
        columns.insert(instruction.p2);
      }
    }
  }
  return columns;
}

// Returns false if `program` has no search, or only counts or lists its rowids.
bool CanReadMatchedRows(const Program& program) {
  const auto has_opcode = [&](Opcode opcode) {
    return std::ranges::count(program.routines[0].instructions, opcode, &Instruction::opcode) != 0;
  };
  return has_opcode(Opcode::kVFilter) &&
         (has_opcode(Opcode::kVColumn) || has_opcode(Opcode::kOpenTree));
}

}  // namespace

VirtualTable& VirtualTables::GetTable(PassContext& pass, const Program& program,
                                      const Instruction& instruction) {
  const auto entry = program.virtual_table_names.find(instruction.text);
  const std::string name = entry == program.virtual_table_names.end() ? "" : entry->second;
  std::unique_ptr<VirtualTable>& table = tables_[name];
  if (!table) table = CreateVirtualTable(pass, name);
  return *table;
}

void AddVirtualTableUses(const Program& program, PlannerConnection& connection, PageReader& reader,
                         std::map<TreeColumn, ColumnRole>& uses) {
  for (const auto& [address, name] : program.virtual_table_names) {
    const SchemaEntry* entry = connection.FindSchemaEntry(name);
    if (entry == nullptr) continue;
    const VirtualTableDefinition definition(*entry);
    if (!definition.IsFullText()) continue;
    for (int column = 0; definition.IsFts5() && column < kFts5IndexColumnCount; ++column) {
      uses[{FindTableRoot(connection, name + "_idx"), column}] = ColumnRole::kCondition;
    }
    FullTextSchema schema = ReadFullTextSchema(definition, connection, reader);
    uses.merge(schema.content_lookup_uses);
    if (CanReadMatchedRows(program))
      uses[{schema.blocks_root, kTermsColumn}] = ColumnRole::kSeekKey;
    // An application stores the key of another table in a column that is not indexed.
    for (const size_t index : ListRelevantColumns(program, address)) {
      if (index >= schema.columns.size() || schema.columns[index].is_indexed) continue;
      if (const std::optional<int> column = schema.columns[index].content_column) {
        uses[{schema.content_root, *column}] = ColumnRole::kSeekKey;
      }
    }
  }
}

}  // namespace coldpage
