#include "sqlite_compat/index_import.h"

#include <set>

#include "btree/error_recording_source.h"
#include "btree/page_source_connection.h"
#include "btree/virtual_table_definition.h"
#include "sql/cpu_limit.h"
#include "sqlite_compat/index_rebuild.h"
#include "sqlite_compat/index_version.h"
#include "sqlite_compat/replaced_functions.h"
#include "sqlite_compat/stored_columns.h"
#include "sqlite_compat/version_differences.h"
#include "sqlite_file/sqlite_file.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Bounds expensive expressions. An ordinary index takes about a hundredth of it.
constexpr std::chrono::seconds kMaxIndexCpuTimePerMiB(1);

class IndexVersionSource final : public PageSource {
 public:
  IndexVersionSource(std::unique_ptr<PageSource> pages, uint32_t version_number)
      : pages_(std::move(pages)), version_number_(version_number) {}

  uint32_t GetPageSize() const override { return pages_->GetPageSize(); }
  uint32_t GetPageCount() const override { return pages_->GetPageCount(); }

  Result<Bytes> ReadPage(PageNumber page_number) override {
    if (page_number != 1) return pages_->ReadPage(page_number);
    ASSIGN_OR_RETURN(const Bytes image, pages_->ReadPage(1));
    std::string page(image.view());
    page.replace(kIndexVersionFieldOffset, kIndexVersionFieldSize,
                 FormatIndexVersionField(page, version_number_));
    return Bytes(std::move(page));
  }

 private:
  const std::unique_ptr<PageSource> pages_;
  const uint32_t version_number_;
};

Status RunWithIndexCpuLimit(const PageSource& pages, const std::function<Status()>& run) {
  Status status;
  RETURN_IF_ERROR(RunWithSqliteCpuLimit(GetMaxIndexCpuTime(pages), [&] { status = run(); }));
  return status;
}

Result<std::vector<IndexMismatch>> CheckFileIndexes(PageSource& pages,
                                                    std::span<const ComputedIndex> indexes,
                                                    size_t concurrency) {
  if (indexes.empty()) return std::vector<IndexMismatch>();
  const size_t task_count = IsSqliteThreadSafe() ? std::min(concurrency, indexes.size()) : 1;
  std::vector<std::vector<IndexMismatch>> results(task_count);
  RETURN_IF_ERROR(RunInParallel(GetSystemRuntime(), task_count, task_count, [&](size_t task_index) {
    const size_t begin = indexes.size() * task_index / task_count;
    const size_t end = indexes.size() * (task_index + 1) / task_count;
    return RunWithIndexCpuLimit(pages, [&]() -> Status {
      ASSIGN_OR_RETURN(results[task_index],
                       ListMismatchedIndexes(pages, indexes.subspan(begin, end - begin)));
      return {};
    });
  }));
  std::vector<IndexMismatch> mismatched_indexes;
  for (auto& result : results) std::ranges::move(result, std::back_inserter(mismatched_indexes));
  return mismatched_indexes;
}

Status RepairFileIndexes(std::unique_ptr<PageSource>& pages,
                         std::span<const IndexMismatch> mismatched_indexes,
                         std::vector<std::string>& warnings) {
  const auto rebuild_indexes = [&](sqlite3* connection) -> Status {
    ASSIGN_OR_RETURN(const IndexRebuildResult result,
                     RebuildIndexes(connection, *pages, mismatched_indexes));
    return result.error;
  };
  Result<std::unique_ptr<PageSource>> copy = CreateModifiedCopy(*pages, rebuild_indexes);
  if (!copy.ok()) {
    return copy.status().AddContext("another version of SQLite computed the file's index entries");
  }
  pages = *std::move(copy);
  for (const IndexMismatch& index : mismatched_indexes) {
    warnings.push_back(fmt::format(
        "rebuilt index {:?}, because SQLite {} computes other values than the file has; if the "
        "application replaces one of its functions, import it with --keep-indexes",
        index.name, sqlite3_libversion()));
  }
  return {};
}

// FTS4 compares its index with external content, although an application can index only some rows.
std::set<std::string> ListIgnoredCheckMessages(PageSource& pages) {
  const Result<DatabaseHeader> header = ReadDatabaseHeader(pages);
  if (!header.ok()) return {};
  const Result<std::vector<SchemaEntry>> schema = ReadSchema(pages, *header);
  if (!schema.ok()) return {};
  std::set<std::string> messages;
  for (const SchemaEntry& entry : *schema) {
    if (IsVirtualTable(entry) && VirtualTableDefinition(entry).FindOption("content")) {
      messages.insert("malformed inverted index for FTS4 table main." + entry.name);
    }
    // The table is contentless, or needs the application's `uncompress` function.
    messages.insert(
        fmt::format("unable to validate the inverted index for FTS4 table main.{}: SQL logic error",
                    entry.name));
  }
  return messages;
}

// Returns the first message of PRAGMA quick_check that shows damage.
Result<std::optional<std::string>> RunQuickCheck(PageSource& pages) {
  const std::set<std::string> harmless_messages = ListIgnoredCheckMessages(pages);
  ASSIGN_OR_RETURN(const SqliteHandle connection, OpenPageSourceConnection(pages));
  sqlite3_stmt* statement = nullptr;
  int code = sqlite3_prepare_v2(connection.get(), "PRAGMA quick_check", -1, &statement, nullptr);
  const StatementHandle handle(statement);
  if (code != SQLITE_OK) return std::nullopt;  // ListSchemaProblems names the cause.
  while ((code = sqlite3_step(statement) & 0xff) == SQLITE_ROW) {
    const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, 0));
    std::string message = text == nullptr ? "ok" : text;
    if (message != "ok" && !harmless_messages.contains(message)) {
      return std::optional(std::move(message));
    }
  }
  if (code != SQLITE_CORRUPT) return std::nullopt;
  return std::optional<std::string>(sqlite3_errmsg(connection.get()));
}

std::string DescribeMismatchedOrdinaryIndex(const IndexMismatch& index) {
  return fmt::format(
      "index {:?} differs from its table, so queries on nodes can miss rows until REINDEX rebuilds "
      "it",
      index.name);
}

// Returns a message if nodes can miss rows of an index that the application finds.
Result<std::optional<std::string>> CheckReplaceableIndexes(PageSource& pages) {
  std::optional<IndexMismatch> index;
  const Status status = RunWithIndexCpuLimit(pages, [&]() -> Status {
    ASSIGN_OR_RETURN(index, ReadUnlessMalformed(pages, [](PageSource& source) {
                       return FindMismatchedOrdinaryIndex(source, OrdinaryIndexKind::kReplaceable);
                     }));
    return {};
  });
  if (status.code() == StatusCode::kLimitExceeded) {
    return std::optional("the indexes were not checked: " + status.message());
  }
  RETURN_IF_ERROR(status);
  if (!index) return std::nullopt;
  return std::optional(
      "the application has replaced a built-in function or collation, or the file is damaged: " +
      DescribeMismatchedOrdinaryIndex(*index));
}

// Adds each difference that no rebuild removes to `warnings`, or refuses it.
Status CheckUnconvertibleDifferences(PageSource& pages, const IndexChoices& choices,
                                     std::vector<std::string>& warnings) {
  if (pages.GetPageCount() == 0) return {};
  ASSIGN_OR_RETURN(std::vector<std::string> messages, ListVersionDifferences(pages));
  ASSIGN_OR_RETURN(std::optional<std::string> index_message, CheckReplaceableIndexes(pages));
  if (index_message)
    (choices.keeps_indexes ? warnings : messages).push_back(*std::move(index_message));
  if (messages.empty() || choices.accepts_differences) {
    std::ranges::move(messages, std::back_inserter(warnings));
    return {};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{}. Correct the file, or import it unchanged with --accept-differences "
                   "(accept_differences=true or COLDPAGE_ACCEPT_DIFFERENCES in the APIs)",
                   fmt::join(messages, ". Also, "));
}

}  // namespace

Duration GetMaxIndexCpuTime(const PageSource& pages) {
  const auto size_mib =
      static_cast<int64_t>(uint64_t{pages.GetPageCount()} * pages.GetPageSize() / kMiB);
  return kMaxSchemaCpuTime + size_mib * kMaxIndexCpuTimePerMiB;
}

std::optional<std::string> FindFileDamage(PageSource& pages) {
  constexpr size_t kMaxMessageLength = 200;
  std::optional<std::string> damage;
  const Status status = RunWithIndexCpuLimit(pages, [&]() -> Status {
    ASSIGN_OR_RETURN(const std::optional<std::string> message, RunQuickCheck(pages));
    if (message) {
      damage =
          fmt::format("the file is damaged, and was stored unchanged; PRAGMA quick_check says {:?}",
                      message->substr(0, kMaxMessageLength));
      return {};
    }
    ASSIGN_OR_RETURN(const std::optional<IndexMismatch> index,
                     FindMismatchedOrdinaryIndex(pages, OrdinaryIndexKind::kPlain));
    if (index)
      damage = "the file is damaged, and was stored unchanged; " +
               DescribeMismatchedOrdinaryIndex(*index);
    return {};
  });
  return status.ok() ? damage : std::nullopt;
}

Result<std::unique_ptr<PageSource>> PrepareIndexesForImport(std::unique_ptr<PageSource> pages,
                                                            const FullTextChoices& full_text,
                                                            std::vector<std::string>& warnings,
                                                            size_t concurrency,
                                                            const IndexChoices& choices) {
  const bool keeps_indexes = choices.keeps_indexes;
  RETURN_IF_ERROR(CheckUnconvertibleDifferences(*pages, choices, warnings));
  ASSIGN_OR_RETURN(const std::vector<ComputedIndex> indexes, ReadComputedIndexes(*pages));
  ASSIGN_OR_RETURN(auto mismatched_indexes, CheckFileIndexes(*pages, indexes, concurrency));
  RETURN_IF_ERROR(RunWithIndexCpuLimit(*pages, [&]() -> Status {
    ASSIGN_OR_RETURN(auto messages, ListStoredColumnWarnings(*pages, indexes));
    std::ranges::move(messages, std::back_inserter(warnings));
    return {};
  }));
  for (IndexMismatch& index : mismatched_indexes) {
    index.needs_application |= keeps_indexes;
    if (index.needs_application) warnings.push_back("on nodes, " + DescribeApplicationIndex(index));
  }
  const size_t kept_count =
      std::erase_if(mismatched_indexes, std::mem_fn(&IndexMismatch::needs_application));
  if (!mismatched_indexes.empty()) {
    RETURN_IF_ERROR(RunWithIndexCpuLimit(
        *pages, [&] { return RepairFileIndexes(pages, mismatched_indexes, warnings); }));
  }
  RETURN_IF_ERROR(PrepareFullTextIndexes(pages, full_text, GetMaxIndexCpuTime(*pages), warnings));
  if (indexes.empty()) return pages;
  ASSIGN_OR_RETURN(SqliteHandle connection, OpenPageSourceConnection(*pages));
  ASSIGN_OR_RETURN(const uint32_t version_number, ComputeIndexVersion(*pages, connection.get()));
  connection.reset();
  const uint32_t unknown_version = keeps_indexes ? kReplacedFunctionMask : 0;
  return std::make_unique<IndexVersionSource>(std::move(pages),
                                              kept_count == 0 ? version_number : unknown_version);
}

}  // namespace coldpage
