#pragma once

#include <memory>
#include <span>

#include "btree/tree.h"
#include "fetch/fetch_scheduler.h"
#include "format/boot_parts.h"
#include "join_index/reader/join_index.h"
#include "util/future.h"
#include "util/mutex.h"

namespace coldpage {

using SharedSchema = std::shared_ptr<const std::vector<SchemaEntry>>;

// One immutable version of a database, read through the caches. Thread-safe.
//
// A read of a missing object returns kSnapshotExpired if the database's current manifest no longer
// references the object, and kCorrupt otherwise. Damaged bytes are fetched again before kCorrupt.
class Snapshot {
 public:
  virtual ~Snapshot() = default;

  virtual const std::string& GetDatabaseName() const = 0;
  virtual const ContentView& GetView() const = 0;
  const Content& GetContent() const { return GetView().GetContent(); }
  uint32_t GetPageSize() const { return GetContent().page_size(); }
  uint32_t GetPageCount() const { return GetContent().page_count(); }

  // Returns the page if that needs no store request and no wait for one, or else an empty range.
  virtual Bytes FindResidentPage(PageNumber page_number) = 0;
  // Returns whether the page is resident or a request for it is in flight. Decompresses nothing.
  virtual bool IsPageRequested(PageNumber page_number) = 0;
  // Blocks until the page is resident. Joins a request that is in flight.
  virtual Result<Bytes> ReadPage(PageNumber page_number, const FetchContext& context) = 0;
  // Starts one round for the pages that are not yet requested. The future is set when every page
  // has arrived or failed, pages that were already in flight included. It omits the pages of a
  // round that waits for earlier frames to be read. Does not block.
  virtual Future<Status> FetchPages(std::span<const PageNumber> page_numbers,
                                    const FetchContext& context, bool is_last_round = true) = 0;
  // Starts to cache those of `blocks` that are not yet requested, until `context.scope` ends. They
  // have kHydrationBlockBytes, and those of one object are in order. Does not block.
  virtual void FetchBlocks(std::span<const ObjectRange> blocks, const FetchContext& context) = 0;
  // Returns the stored bytes of the frames that FetchPages would request, without gaps.
  virtual uint64_t EstimateFetchBytes(std::span<const PageNumber> page_numbers) = 0;
  // Returns the requests that FetchPages would send, and their bytes with gaps.
  virtual FetchSize EstimateFetchSize(std::span<const PageNumber> page_numbers) = 0;
  // Returns the stored bytes of unread frames that one request should have at most.
  virtual uint64_t GetMaxPrefetchBytes() const = 0;
  // Starts to fetch the rest of the database if that is worth its cost. Call it after a statement's
  // own requests are sent, and at the end of each transaction. Does not wait for the store.
  virtual void StartHydration(bool /*is_transaction_end*/) {}
  // Returns how many hydrated frames were first read outside a scan while a CPU was idle.
  virtual uint64_t GetScatteredDecodeCount() const { return 0; }
  // Decompresses the hydrated ones of the pages on idle CPUs, in that order. Does not block.
  virtual void DecodePages(std::span<const PageNumber> /*page_numbers*/) {}

  // Blocks until the view has the boot segment's parts of `buckets`. The functions above load parts
  // as they need them, so only a caller of GetView or OpenJoinIndex needs this.
  virtual Status LoadTableParts(const TableBucketSet& buckets, const FetchContext& context) = 0;
  Status LoadBootParts(const FetchContext& context) {
    return LoadTableParts(TableBucketSet().set(), context);
  }

  // Returns a reader over the trees of the installed parts, and over the sections that are resident
  // when it first needs them. The snapshot must outlive it.
  virtual std::unique_ptr<JoinIndexReader> OpenJoinIndex() = 0;
  // Returns whether the section is embedded, resident or in flight.
  virtual bool IsSectionRequested(const SectionInfo& section) = 0;
  // Starts requests for the sections that are not yet requested. The future is set when all have
  // arrived or failed.
  virtual Future<Status> FetchSections(std::span<const SectionInfo> sections,
                                       const FetchContext& context) = 0;

  // Lets other readers use `schema`, the result of ReadSchema on this snapshot, for as long as the
  // caller keeps it. The snapshot holds no strong reference, so the caller accounts for its memory.
  void ShareSchema(const SharedSchema& schema) {
    const MutexLock lock(schema_mutex_);
    schema_ = schema;
  }
  // Returns null if no reader has the schema.
  SharedSchema FindSharedSchema() {
    const MutexLock lock(schema_mutex_);
    return schema_.lock();
  }

 private:
  Mutex schema_mutex_;
  SharedSchema::weak_type schema_ GUARDED_BY(schema_mutex_);
};

// Adapts `snapshot` to PageSource. Its requests use `context`.
std::unique_ptr<PageSource> CreatePageSource(std::shared_ptr<Snapshot> snapshot,
                                             FetchContext context);

}  // namespace coldpage
