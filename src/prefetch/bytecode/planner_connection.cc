#include "prefetch/bytecode/planner_connection.h"

#include <algorithm>
#include <cstring>

#include "btree/page_source_connection.h"
#include "sql/analysis.h"
#include "sql/prepare.h"
#include "sql/tokenizer.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kMaxSqlBytes = kMiB;
constexpr int kMaxValueBytes = 2 * kMiB;
constexpr int kMaxProgramLength = 50'000;
// SQLite searches all parameters for each name.
constexpr size_t kMaxParameterNameComparisonCount = 4'000'000;
// Some text functions take quadratic time.
constexpr size_t kMaxFunctionArgumentBytes = 16 * kKiB;
constexpr int kMaxUnknownModuleCount = 4;  // For each statement. Each repeats the schema parse.
constexpr size_t kMaxCachedQueryCount = 64;
constexpr size_t kMaxQueryRowCount = 10'000;
constexpr int kStepsPerProgressCall = 1000;
constexpr int kMaxProgressCallCount = 500;

// An allow list, because automatic extensions can add functions with effects to any connection.
bool IsPureFunction(const std::string& name) {
  static constexpr std::string_view kNames =
      " -> ->> abs ceil ceiling char concat concat_ws current_date current_time current_timestamp "
      "date datetime exp floor format glob hex instr json json_array json_array_length "
      "json_extract json_object json_quote json_type json_valid julianday length like ln log log10 "
      "log2 lower ltrim max min mod nullif octet_length pow power printf quote replace round rtrim "
      "sign soundex sqrt strftime substr substring time timediff trim trunc typeof unhex unicode "
      "unixepoch upper ";
  return name.find(' ') == std::string::npos &&
         kNames.find(" " + name + " ") != std::string_view::npos;
}

std::optional<std::string> ReadText(sqlite3_stmt* statement, int column) {
  const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, column));
  if (text == nullptr) return std::nullopt;
  return std::string(text, sqlite3_column_bytes(statement, column));
}

SqlValue ConvertToSqlValue(const Register& value, const ValueContext& values) {
  if (value.IsInteger()) return value.integer;
  if (value.type == ValueType::kReal) return value.real;
  if (value.type == ValueType::kText) return values.ConvertToUtf8Text(value);
  if (value.type == ValueType::kBlob) return Blob{std::string(value.bytes)};
  return {};
}

Register ReadRegister(sqlite3_stmt* statement, int column, ValueContext& values) {
  switch (sqlite3_column_type(statement, column)) {
    case SQLITE_INTEGER:
      return Value::CreateInteger(sqlite3_column_int64(statement, column));
    case SQLITE_FLOAT:
      return Value::CreateReal(sqlite3_column_double(statement, column));
    case SQLITE_TEXT:
      return values.CreateText(ReadText(statement, column).value_or(""));
    case SQLITE_BLOB: {
      const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement, column));
      return values.CreateBlob(std::string_view(bytes, sqlite3_column_bytes(statement, column)));
    }
    default:
      return Value::CreateNull();
  }
}

// Subtracts the size of the decoded rows from `remaining_bytes`, and returns none if that is
// exceeded.
std::vector<std::vector<ExplainRow>> ReadExplainRows(sqlite3_stmt* handle,
                                                     int64_t& remaining_bytes) {
  std::vector<std::vector<ExplainRow>> routines;
  // EXPLAIN QUERY PLAN has other columns.
  while (sqlite3_stmt_isexplain(handle) == 1 && sqlite3_step(handle) == SQLITE_ROW) {
    if (routines.empty() || sqlite3_column_int(handle, 0) == 0) routines.emplace_back();
    const ExplainRow& row = routines.back().emplace_back(
        ExplainRow{ReadText(handle, 1).value_or(""), sqlite3_column_int(handle, 2),
                   sqlite3_column_int(handle, 3), sqlite3_column_int(handle, 4),
                   ReadText(handle, 5), sqlite3_column_int(handle, 6)});
    // An instruction holds P4 as text and as a value.
    remaining_bytes -= int64_t{sizeof(Instruction)} + (row.p4 ? 2 * std::ssize(*row.p4) : 0) +
                       (row.opcode_name == "Blob" ? row.p1 : 0);
    if (remaining_bytes < 0) return {};
  }
  return routines;
}

// Returns the memory that a program needs for the values of its parameters.
int64_t CountArgumentBytes(size_t parameter_count, const BoundStatement& statement) {
  size_t byte_count = parameter_count * sizeof(SqlValue);
  const auto add_value = [&](const SqlValue& value) {
    if (const auto* text = std::get_if<std::string>(&value)) byte_count += text->size();
    if (const auto* blob = std::get_if<Blob>(&value)) byte_count += blob->bytes.size();
  };
  std::ranges::for_each(statement.arguments, add_value);
  std::ranges::for_each(statement.named_arguments, add_value, &NamedArgument::value);
  return static_cast<int64_t>(byte_count);
}

}  // namespace

std::vector<SqlValue> BindArguments(sqlite3_stmt* handle, const BoundStatement& statement) {
  std::vector<SqlValue> arguments(sqlite3_bind_parameter_count(handle));
  std::copy_n(statement.arguments.begin(), std::min(arguments.size(), statement.arguments.size()),
              arguments.begin());
  for (const NamedArgument& argument : statement.named_arguments) {
    for (const char* prefix : {"", ":", "@", "$"}) {
      const int index = sqlite3_bind_parameter_index(handle, (prefix + argument.name).c_str());
      if (index > 0) arguments[index - 1] = argument.value;
    }
  }
  for (size_t index = 0; index < arguments.size(); ++index) {
    BindValue(handle, static_cast<int>(index) + 1, arguments[index], SQLITE_TRANSIENT);
  }
  return arguments;
}

Result<Bytes> PlannerConnection::ReadPage(PageNumber page_number) {
  has_cached_pages_ = true;
  if (const auto page = overlay_.find(page_number); page != overlay_.end()) return page->second;
  if (can_block_) return snapshot_->ReadPage(page_number, context_);
  if (Bytes page = snapshot_->FindResidentPage(page_number); !page.empty()) return page;
  return MakeError(StatusCode::kNotFound, "page {} is not resident", page_number);
}

bool PlannerConnection::Attach(std::shared_ptr<Snapshot> snapshot, const FetchContext& context) {
  context_ = context;
  context_.reason = "schema";
  // After a failure, the schema is not read again for each missed page.
  if (snapshot == snapshot_) return connection_ != nullptr;
  snapshot_ = std::move(snapshot);
  const DatabaseHeader previous = std::exchange(header_, {});
  if (snapshot_->GetPageCount() > 0) {
    const auto header = ReadDatabaseHeader(*CreatePageSource(snapshot_, context_));
    if (header.ok()) header_ = *header;
  }
  // The connection is immutable. EXPLAIN reads no pages once the schema is loaded, but a virtual
  // table does, and caches them.
  const bool has_virtual_tables = schema_ && std::ranges::any_of(*schema_, IsVirtualTable);
  if (IsConnectionUsable() && header_.page_size == previous.page_size &&
      header_.schema_cookie == previous.schema_cookie &&
      (header_.change_counter == previous.change_counter ||
       (!has_virtual_tables && ComputeStatisticsChecksum() == statistics_checksum_))) {
    return true;
  }
  CloseConnection();
  return header_.page_size != 0 && LoadSchema() && OpenConnection();
}

// An empty script fails only on a connection that the SQLite guard has abandoned.
bool PlannerConnection::IsConnectionUsable() const {
  return connection_ && sqlite3_exec(connection_.get(), "", nullptr, nullptr, nullptr) == SQLITE_OK;
}

// ANALYZE does not change the schema cookie, and it rewrites sqlite_stat1 together with
// sqlite_stat4.
uint64_t PlannerConnection::ComputeStatisticsChecksum() {
  const SchemaEntry* table = FindSchemaEntry("sqlite_stat1");
  if (table == nullptr) return 0;
  const std::unique_ptr<PageSource> pages = CreatePageSource(snapshot_, context_);
  const Result<TreePages> tree = ListTreePages(*pages, header_.usable_size, table->root_page);
  uint64_t checksum = 0;
  for (size_t index = 0; tree.ok() && index < tree->leaves.size(); ++index) {
    const Result<Bytes> page = pages->ReadPage(tree->leaves[index].page_number);
    if (page.ok()) checksum = ComputeChecksum(page->view(), checksum);
  }
  return checksum;
}

void PlannerConnection::Detach() {
  snapshot_.reset();
  context_ = {};
  // A connection whose call was abandoned (see sqlite_guard.h) keeps one of these codes.
  const int code = connection_ ? sqlite3_errcode(connection_.get()) : SQLITE_OK;
  if (code == SQLITE_TOOBIG || code == SQLITE_INTERRUPT || !placeholder_columns_.IsEmpty()) {
    CloseConnection();
  }
}

void PlannerConnection::CloseConnection() {
  queries_.clear();
  connection_.reset();
  overlay_.clear();
  overlay_charge_ = {};
  subset_ = {};
  placeholder_columns_ = {};
  shadow_tables_.clear();
  schema_.reset();
  schema_charge_ = {};
}

bool PlannerConnection::LoadSchema() {
  SharedSchema schema = snapshot_->FindSharedSchema();
  if (!schema) {
    Result<std::vector<SchemaEntry>> entries = ReadSchema(*this, header_, kMaxSchemaBytes);
    if (!entries.ok()) return false;
    schema = std::make_shared<const std::vector<SchemaEntry>>(*std::move(entries));
  }
  size_t schema_bytes = 0;
  for (const SchemaEntry& entry : *schema) {
    // The factor covers the entry's share of `subset_`.
    schema_bytes += 2 * (sizeof(entry) + entry.table_name.size()) + entry.type.size() +
                    entry.name.size() + entry.sql.size();
  }
  if (!schema_charge_.TryRaiseTo(schema_bytes)) return false;
  schema_ = std::move(schema);
  snapshot_->ShareSchema(schema_);
  shadow_tables_ = FindShadowTables(*schema_);
  statistics_checksum_ = ComputeStatisticsChecksum();
  subset_ = SchemaSubset(*schema_);
  return true;
}

bool PlannerConnection::ApplySubset() {
  const std::unique_ptr<PageSource> stored_pages = CreatePageSource(snapshot_, context_);
  WritablePageSource pages(*stored_pages, header_.page_size);
  if (!placeholder_columns_.WriteSchema(pages).ok()) return false;
  Result<PageOverlay> overlay = subset_.CreateOverlay(pages, header_);
  if (!overlay.ok()) return false;
  overlay->insert(pages.GetWrittenPages().begin(), pages.GetWrittenPages().end());
  if (!overlay_charge_.TryRaiseTo(overlay->size() * header_.page_size)) return false;
  overlay_ = *std::move(overlay);
  // An immutable connection never discards its pages or its schema.
  return !has_cached_pages_ || OpenConnection();
}

bool PlannerConnection::OpenConnection() {
  Result<SqliteHandle> connection = OpenPageSourceConnection(*this);
  if (!connection.ok()) return false;
  queries_.clear();
  connection_ = *std::move(connection);
  placeholder_tables_ = {};
  has_cached_pages_ = false;
  sqlite3* handle = connection_.get();
  sqlite3_limit(handle, SQLITE_LIMIT_LENGTH, kMaxValueBytes);
  sqlite3_limit(handle, SQLITE_LIMIT_VDBE_OP, kMaxProgramLength);
  sqlite3_set_authorizer(
      handle,
      [](void* self, int action, const char* name, const char*, const char*, const char*) {
        return static_cast<PlannerConnection*>(self)->AuthorizeAction(action, name);
      },
      this);
  // Some hosts omit this routine. Queries are then bounded by the resident pages and the row limit.
  if (sqlite3_api->progress_handler == nullptr) return true;
  sqlite3_progress_handler(
      handle, kStepsPerProgressCall,
      [](void* self) -> int {
        return --static_cast<PlannerConnection*>(self)->remaining_progress_count_ < 0;
      },
      this);
  return true;
}

int PlannerConnection::AuthorizeAction(int action, const char* name) {
  if (action == SQLITE_READ || action == SQLITE_INSERT || action == SQLITE_UPDATE ||
      action == SQLITE_DELETE) {
    if (name != nullptr) referenced_tables_.emplace(name);
  }
  if (action != SQLITE_PRAGMA) return action == SQLITE_ATTACH ? SQLITE_DENY : SQLITE_OK;
  // Most pragmas take effect when they are compiled. FTS5 itself runs data_version.
  for (const char* pragma :
       {"integrity_check", "quick_check", "foreign_key_check", "data_version", "module_list"}) {
    if (sqlite3_stricmp(name, pragma) == 0) return SQLITE_OK;
  }
  return SQLITE_DENY;
}

const SchemaEntry* PlannerConnection::FindOwningVirtualTable(const SchemaEntry& tree) const {
  const auto shadow = shadow_tables_.find(tree.table_name);
  return shadow == shadow_tables_.end() ? nullptr : shadow->second.virtual_table;
}

const SchemaEntry* PlannerConnection::FindSchemaEntry(PageNumber root_page) const {
  const auto entry = std::ranges::find(*schema_, root_page, &SchemaEntry::root_page);
  return entry == schema_->end() ? nullptr : &*entry;
}

const SchemaEntry* PlannerConnection::FindSchemaEntry(const std::string& name) const {
  const auto entry = std::ranges::find_if(*schema_, [&](const SchemaEntry& candidate) {
    return candidate.type == "table" && sqlite3_stricmp(candidate.name.c_str(), name.c_str()) == 0;
  });
  return entry == schema_->end() ? nullptr : &*entry;
}

StatementHandle PlannerConnection::Prepare(const std::string& sql) {
  remaining_progress_count_ = kMaxProgressCallCount;
  sqlite3* const handle = connection_.get();
  // The application's setting is not known, and enforcement reads the larger set of pages. But the
  // DROP TABLE of a rebuild does not cascade, and a plan for that would fetch whole child tables.
  SqlTokenizer tokenizer(sql);
  tokenizer.SkipToken("EXPLAIN");
  const bool is_drop = tokenizer.SkipToken("DROP");
  sqlite3_db_config(handle, SQLITE_DBCONFIG_ENABLE_FKEY, is_drop ? 0 : 1, nullptr);
  StatementHandle statement = PrepareWithPlaceholderFunctions(handle, sql);
  if (statement || !std::string_view(sqlite3_errmsg(handle)).starts_with("foreign key mismatch")) {
    return statement;
  }
  sqlite3_db_config(handle, SQLITE_DBCONFIG_ENABLE_FKEY, 0, nullptr);
  return PrepareWithPlaceholderFunctions(handle, sql);
}

StatementHandle PlannerConnection::PrepareTenantStatement(const std::string& sql) {
  StatementHandle statement = Prepare(sql);
  for (int module_count = 0; !statement; statement = Prepare(sql)) {
    // Without its entry in the schema, the table of an unknown module is a missing table.
    if (const auto module_name = FindErrorSubject(connection_.get(), {"no such module: "})) {
      if (++module_count > kMaxUnknownModuleCount || !subset_.ExcludeModule(*module_name) ||
          !ApplySubset())
        break;
    } else if (!placeholder_tables_.DefineMissingName(connection_.get()) &&
               !(placeholder_columns_.AddMissingColumn(connection_.get(), sql, *schema_) &&
                 ApplySubset())) {
      break;
    }
  }
  return statement;
}

// VOpen shows only the address of its virtual table, so each candidate is compiled for comparison.
void PlannerConnection::ResolveVirtualTables(Program& program, CompileBudget& budget) {
  const auto is_virtual = [](const Instruction& instruction) {
    return instruction.opcode == Opcode::kVOpen || instruction.opcode == Opcode::kVUpdate;
  };
  if (std::ranges::none_of(program.routines, [&](const Routine& routine) {
        return std::ranges::any_of(routine.instructions, is_virtual);
      })) {
    return;
  }
  for (const std::string& name : std::exchange(referenced_tables_, {})) {
    const SchemaEntry* entry = FindSchemaEntry(name);
    // A view would compile to the VOpen of the table that it reads.
    if (entry != nullptr ? entry->root_page != 0 : !name.starts_with("json")) continue;
    const auto handle = Prepare("EXPLAIN SELECT 1 FROM " + QuoteIdentifier(name));
    for (const std::vector<ExplainRow>& rows : ReadExplainRows(handle.get(), budget.byte_count)) {
      const auto row = std::ranges::find(rows, "VOpen", &ExplainRow::opcode_name);
      if (row == rows.end()) continue;
      program.virtual_table_names[row->p4.value_or("")] = name;
    }
  }
}

std::vector<Program> PlannerConnection::ExplainStatement(const BoundStatement& statement,
                                                         CompileBudget& budget) {
  std::vector<Program> programs;
  std::string_view remaining_sql = std::string_view(statement.sql).substr(0, kMaxSqlBytes);
  for (; !budget.IsExhausted(); --budget.statement_count) {
    const std::string_view text = ConsumeStatement(remaining_sql).text;
    if (text.empty()) break;
    const std::string sql = "EXPLAIN " + std::string(text);
    referenced_tables_.clear();
    // A new connection would let a script repeat the work for which the guard abandoned this one.
    if (!IsConnectionUsable() || (subset_.AddStatement(text) && !ApplySubset())) break;
    const StatementHandle handle = PrepareTenantStatement(sql);
    if (!handle) continue;
    const size_t parameter_count = sqlite3_bind_parameter_count(handle.get());
    const int64_t earlier_bytes = budget.byte_count;
    budget.byte_count -= CountArgumentBytes(parameter_count, statement);
    if (budget.IsExhausted() ||
        parameter_count * statement.named_arguments.size() > kMaxParameterNameComparisonCount)
      break;
    // Bound values can change the plan.
    std::vector<SqlValue> arguments = BindArguments(handle.get(), statement);
    Program program = DecodeProgram(ReadExplainRows(handle.get(), budget.byte_count), sql);
    if (program.routines.empty() ||
        !program.memory_charge.TryRaiseTo(earlier_bytes - budget.byte_count))
      continue;
    program.arguments = std::move(arguments);
    ResolveVirtualTables(program, budget);
    programs.push_back(std::move(program));
  }
  return programs;
}

bool PlannerConnection::VisitRows(const std::string& sql, Key arguments, ValueContext& values,
                                  int max_step_count, const std::function<bool(Key)>& visit) {
  if (queries_.size() >= kMaxCachedQueryCount) queries_.clear();
  StatementHandle& handle = queries_[sql];
  if (!handle) handle = Prepare(sql);
  if (!handle) return false;
  for (size_t index = 0; index < arguments.size(); ++index) {
    BindValue(handle.get(), static_cast<int>(index) + 1,
              ConvertToSqlValue(arguments[index], values), SQLITE_TRANSIENT);
  }
  remaining_progress_count_ = max_step_count / kStepsPerProgressCall;
  can_block_ = false;
  Row row(sqlite3_column_count(handle.get()));
  int code = SQLITE_DONE;
  while ((code = sqlite3_step(handle.get())) == SQLITE_ROW) {
    for (int column = 0; column < std::ssize(row); ++column) {
      row[column] = ReadRegister(handle.get(), column, values);
    }
    if (!visit(row)) break;
  }
  sqlite3_reset(handle.get());
  can_block_ = true;
  return code == SQLITE_DONE || code == SQLITE_ROW;
}

std::optional<std::vector<Row>> PlannerConnection::RunQuery(const std::string& sql, Key arguments,
                                                            ValueContext& values) {
  std::vector<Row> rows;
  const size_t max_memory_bytes = values.GetMemoryBytes() + 2 * size_t{kMaxValueBytes};
  const auto add_row = [&](Key row) {
    rows.emplace_back(row.begin(), row.end());
    return rows.size() < kMaxQueryRowCount && values.GetMemoryBytes() < max_memory_bytes;
  };
  if (!VisitRows(sql, arguments, values, kMaxProgressCallCount * kStepsPerProgressCall, add_row)) {
    return std::nullopt;
  }
  return rows;
}

Register PlannerConnection::EvaluateFunction(const std::string& name, Key arguments,
                                             ValueContext& values) {
  const Register unknown = Register::CreateUnknown(GetRoundCount(arguments));
  size_t byte_count = 0;
  for (const Register& argument : arguments) byte_count += argument.bytes.size();
  if (!IsExactKey(arguments) || byte_count > kMaxFunctionArgumentBytes || !IsPureFunction(name)) {
    return unknown;
  }
  std::string sql = "SELECT " + QuoteIdentifier(name) + "(";
  for (size_t index = 0; index < arguments.size(); ++index) sql += index == 0 ? "?" : ",?";
  const auto rows = RunQuery(sql + ")", arguments, values);
  return rows && !rows->empty() ? rows->front().front() : unknown;
}

}  // namespace coldpage
