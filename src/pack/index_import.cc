#include "pack/index_import.h"

#include "btree/page_source_connection.h"
#include "pack/index_check.h"
#include "pack/sqlite_file.h"
#include "sql/cpu_limit.h"

namespace coldpage {
namespace {

// Bounds expensive expressions. An ordinary index takes about a hundredth of it.
constexpr std::chrono::seconds kMaxIndexCpuTimePerMiB(1);

class IndexVersionSource final : public PageSource {
 public:
  explicit IndexVersionSource(std::unique_ptr<PageSource> pages) : pages_(std::move(pages)) {}

  uint32_t GetPageSize() const override { return pages_->GetPageSize(); }
  uint32_t GetPageCount() const override { return pages_->GetPageCount(); }

  Result<Bytes> ReadPage(PageNumber page_number) override {
    if (page_number != 1) return pages_->ReadPage(page_number);
    ASSIGN_OR_RETURN(const Bytes image, pages_->ReadPage(1));
    std::string page(image.view());
    page.replace(kIndexVersionFieldOffset, kIndexVersionFieldSize,
                 FormatIndexVersionField(page, sqlite3_libversion_number()));
    return Bytes(std::move(page));
  }

 private:
  const std::unique_ptr<PageSource> pages_;
};

Status RepairFileIndexes(std::unique_ptr<PageSource>& pages, std::span<const ComputedIndex> indexes,
                         std::vector<std::string>& warnings) {
  ASSIGN_OR_RETURN(const auto mismatched_indexes, ListMismatchedIndexes(*pages, indexes));
  if (mismatched_indexes.empty()) return {};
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
  for (const ComputedIndex& index : mismatched_indexes) {
    warnings.push_back(fmt::format(
        "rebuilt index {:?}{}, because SQLite {} computes other values than the file has",
        index.name, index.uses_stored_column ? " and its table's STORED columns" : "",
        sqlite3_libversion()));
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<PageSource>> PrepareIndexesForImport(std::unique_ptr<PageSource> pages,
                                                            std::vector<std::string>& warnings) {
  ASSIGN_OR_RETURN(const std::vector<ComputedIndex> indexes, ReadComputedIndexes(*pages));
  if (indexes.empty()) return pages;
  const auto size_mib =
      static_cast<int64_t>(uint64_t{pages->GetPageCount()} * pages->GetPageSize() / kMiB);
  Status status;
  RETURN_IF_ERROR(RunWithSqliteCpuLimit(kMaxSchemaCpuTime + size_mib * kMaxIndexCpuTimePerMiB, [&] {
    status = RepairFileIndexes(pages, indexes, warnings);
  }));
  RETURN_IF_ERROR(status);
  return std::make_unique<IndexVersionSource>(std::move(pages));
}

}  // namespace coldpage
