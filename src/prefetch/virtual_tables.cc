#include "prefetch/virtual_tables.h"

#include <algorithm>

#include "prefetch/fts5_cursor.h"

namespace coldpage {
namespace {

constexpr int kFts5IndexColumnCount = 3;

class JsonCursor : public Cursor {
 public:
  JsonCursor(PageView& view, PlannerConnection& connection, std::string function_name)
      : view_(view), connection_(connection), function_name_(std::move(function_name)) {}

  Truth Filter(int /*plan_flags*/, std::string_view /*plan*/, Key arguments) override {
    row_index_ = 0;
    round_count_ = std::max(GetRoundCount(arguments), 1);
    rows_ = {{}};
    if (arguments.empty() || !IsExactKey(arguments)) return Truth::kUnknown;
    // The first four columns are the key, the value, its type and its atom.
    auto rows =
        connection_.RunQuery(fmt::format("SELECT key, value, type, atom FROM {}({})",
                                         function_name_, arguments.size() == 1 ? "?" : "?, ?"),
                             arguments, view_.GetValues());
    view_.AddSteps(arguments[0].bytes.size() + 100);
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
  PageView& view_;
  PlannerConnection& connection_;
  std::string function_name_;
  std::vector<Row> rows_;
  size_t row_index_ = 0;
  int round_count_ = 1;
};

bool CallsFunction(const Program& program, std::string_view name) {
  return std::ranges::any_of(program.routines[0].instructions, [&](const Instruction& instruction) {
    return instruction.opcode == Opcode::kFunction && instruction.text == name;
  });
}

}  // namespace

std::unique_ptr<Cursor> VirtualTables::OpenCursor(const Program& program,
                                                  const Instruction& instruction) {
  const auto entry = program.virtual_table_names.find(instruction.text);
  if (entry == program.virtual_table_names.end()) return std::make_unique<Cursor>();
  const std::string& name = entry->second;
  if (name == "json_each" || name == "json_tree") {
    return std::make_unique<JsonCursor>(view_, connection_, name);
  }
  const auto [schema_entry, is_new] = fts5_schemas_.try_emplace(name);
  std::optional<Fts5Schema>& schema = schema_entry->second;
  if (is_new) schema = ReadFts5Schema(connection_, name);
  if (!schema) return std::make_unique<Cursor>();
  view_.AddSteps(program.routines[0].instructions.size() / 8 + schema->column_names.size());
  return std::make_unique<Fts5Cursor>(view_, connection_, *schema, CallsFunction(program, "bm25"));
}

void VirtualTables::Update(const Program& program, const Instruction& instruction, Key arguments) {
  const std::unique_ptr<Cursor> cursor = OpenCursor(program, instruction);
  if (auto* table = dynamic_cast<Fts5Cursor*>(cursor.get())) table->PredictUpdate(arguments);
}

void AddVirtualTableUses(const Program& program, const PlannerConnection& connection,
                         std::map<TreeColumn, ColumnUse>& uses) {
  for (const auto& [address, name] : program.virtual_table_names) {
    const std::optional<Fts5Schema> schema = ReadFts5Schema(connection, name);
    for (int column = 0; schema && column < kFts5IndexColumnCount; ++column) {
      uses[{schema->index_root, column}] = {.role = ColumnRole::kCondition,
                                            .has_other_effects = true};
    }
  }
}

}  // namespace coldpage
