#include "tests/support/packed_database.h"

#include "format/keys.h"
#include "pack/page_reader.h"
#include "snapshot/tiered_cache.h"
#include "sqlite_file/sqlite_file.h"
#include "tests/support/assertions.h"

namespace coldpage {
namespace {

void ThrowIfError(const Status& status) {
  if (!status.ok()) throw std::runtime_error(status.ToString());
}

}  // namespace

MemoryPageChanges MemoryPageChanges::CompareFiles(std::string_view old_file,
                                                  std::string_view new_file, uint32_t page_size) {
  MemoryPageChanges changes;
  changes.page_size = page_size;
  changes.page_count = new_file.size() / page_size;
  for (size_t offset = 0; offset < new_file.size(); offset += page_size) {
    const std::string_view page = new_file.substr(offset, page_size);
    if (offset >= old_file.size() || old_file.substr(offset, page_size) != page) {
      changes.pages.emplace(offset / page_size + 1, std::string(page));
    }
  }
  return changes;
}

std::vector<PageNumber> MemoryPageChanges::ListChangedPages() const {
  std::vector<PageNumber> page_numbers;
  page_numbers.reserve(pages.size());
  for (const auto& [page_number, page] : pages) page_numbers.push_back(page_number);
  return page_numbers;
}

PackedDatabase::PackedDatabase(LayoutOptions layout, size_t concurrency)
    : scheduler_(GetSystemRuntime(), store_, {.max_copy_count = 1}),
      loader_(CreateColdLoader()),
      context_{.runtime = GetSystemRuntime(),
               .uploader = *this,
               .loader = *loader_,
               .concurrency = concurrency,
               .layout = layout} {
  SetContent({});
}

PackedDatabase::~PackedDatabase() { scheduler_.Shutdown(); }

void PackedDatabase::ImportFile(const std::string& path) {
  ImportPages(*GetValueOrThrow(OpenSqliteFile(path)));
}

void PackedDatabase::ImportPages(PageSource& pages) {
  SetContent(GetValueOrThrow(PackDatabase(pages, context_)));
  StoreBootHint();
}

void PackedDatabase::Commit(PageChanges& changes, const PackLimits& limits) {
  Content commit = GetValueOrThrow(EncodeCommit(*snapshot_, changes, limits, context_));
  snapshot_ = GetValueOrThrow(loader_->ExtendSnapshot(*snapshot_, std::move(commit), &changes, {}));
}

void PackedDatabase::Rewrite(RewriteKind kind) {
  SetContent(GetValueOrThrow(RewriteContent(snapshot_, kind, context_)));
  StoreBootHint();
}

void PackedDatabase::SetContent(const Content& content) {
  snapshot_ = GetValueOrThrow(loader_->LoadSnapshot(content, {}));
}

void PackedDatabase::StoreBootHint() { ThrowIfError(loader_->StoreBootHint(*snapshot_)); }

std::shared_ptr<SnapshotLoader> PackedDatabase::CreateColdLoader() {
  return SnapshotLoader::Create(name_, scheduler_,
                                GetValueOrThrow(TieredCache::Open(GetSystemRuntime(), {})));
}

std::shared_ptr<Snapshot> PackedDatabase::LoadColdSnapshot() {
  return GetValueOrThrow(CreateColdLoader()->LoadSnapshot(GetContent(), {}));
}

Result<ObjectName> PackedDatabase::UploadObject(Bytes body) {
  ObjectName name;
  name.set_sequence(++last_sequence_);
  RETURN_IF_ERROR(scheduler_.Execute(
      {.method = StoreMethod::kPut, .key = GetObjectKey(name_, name), .body = std::move(body)},
      {.should_retry = false}));
  return name;
}

std::string ReadAllPages(const std::shared_ptr<Snapshot>& snapshot) {
  std::string file;
  ThrowIfError(VisitPages(*CreatePageSource(snapshot, {}), ListAllPages(snapshot->GetPageCount()),
                          [&](PageNumber, std::string_view page) {
                            file += page;
                            return Status();
                          }));
  return file;
}

}  // namespace coldpage
