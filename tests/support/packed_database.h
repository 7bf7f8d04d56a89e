#pragma once

#include <atomic>
#include <map>

#include "pack/pack.h"
#include "tests/support/memory_store.h"

namespace coldpage {

// The changes of a commit, held in memory.
struct MemoryPageChanges final : PageChanges {
  // Returns the changes that turn `old_file` into `new_file`. Both have pages of `page_size` bytes.
  static MemoryPageChanges CompareFiles(std::string_view old_file, std::string_view new_file,
                                        uint32_t page_size);

  uint32_t GetPageSize() const override { return page_size; }
  uint32_t GetPageCount() const override { return page_count; }
  Result<Bytes> ReadPage(PageNumber page_number) override { return pages.at(page_number); }
  std::vector<PageNumber> ListChangedPages() const override;

  uint32_t page_size = 0;
  uint32_t page_count = 0;
  std::map<PageNumber, Bytes> pages;
};

// One database in a MemoryStore, without a manifest. Requests are not hedged. Methods throw
// std::runtime_error on failure. Link coldpage_test_packed_database.
class PackedDatabase final : private ObjectUploader {
 public:
  explicit PackedDatabase(LayoutOptions layout = {}, size_t concurrency = 2);
  ~PackedDatabase() override;

  // Each of these replaces the current content. All but Commit also store the boot hint.
  void ImportFile(const std::string& path);
  void ImportPages(PageSource& pages);
  void Commit(PageChanges& changes, const PackLimits& limits = {});
  void Rewrite(RewriteKind kind);
  void SetContent(const Content& content);

  // The current version, through the caches of the writer.
  const std::shared_ptr<Snapshot>& GetSnapshot() const { return snapshot_; }
  const Content& GetContent() const { return snapshot_->GetContent(); }
  // Returns a loader with empty caches.
  std::shared_ptr<SnapshotLoader> CreateColdLoader();
  // Returns the current version with only its segments resident.
  std::shared_ptr<Snapshot> LoadColdSnapshot();

  const std::string& GetName() const { return name_; }
  MemoryStore& GetStore() { return *store_; }
  FetchScheduler& GetScheduler() { return scheduler_; }
  const PackContext& GetContext() const { return context_; }
  // Applies to later imports and compactions.
  void SetObservedJoinColumns(std::vector<JoinColumn> columns) {
    context_.observed_join_columns = std::move(columns);
  }

 private:
  Result<ObjectName> UploadObject(Bytes body) override;
  void StoreBootHint();

  const std::string name_ = "tenant";
  std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  FetchScheduler scheduler_;
  std::shared_ptr<SnapshotLoader> loader_;
  PackContext context_;
  std::shared_ptr<Snapshot> snapshot_;
  std::atomic<uint64_t> last_sequence_ = 0;
};

// Returns the concatenated pages of `snapshot`.
std::string ReadAllPages(const std::shared_ptr<Snapshot>& snapshot);

}  // namespace coldpage
