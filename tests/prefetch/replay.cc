#include "tests/prefetch/replay.h"

#include <ctime>
#include <unordered_map>

#include "format/keys.h"
#include "snapshot/hydrated_blocks.h"
#include "tests/prefetch/page_trace.h"
#include "util/cancellable_wait.h"

namespace coldpage {
namespace {

class RecordingFleetState final : public FleetState {
 public:
  RecordingFleetState(ReplayResult& result, Task on_statement)
      : result_(result), on_statement_(std::move(on_statement)) {}

  Status Refresh() override { return {}; }
  Status LoadJoinColumns() override { return {}; }
  Status StoreChanges() override { return {}; }
  std::set<std::string> ListUsedSections() const override { return {}; }
  ColdStartHint PredictColdStart(const std::string&,
                                 std::span<const StatementKeys>) const override {
    return {};
  }
  std::vector<JoinColumn> GetObservedJoinColumns() const override { return {}; }
  void RecordSizeClass(const std::string&, const SizeClass&) override {}
  void RecordStatement(std::string_view, uint64_t, std::span<const SectionUse> sections,
                       const TableBucketSet&) override {
    result_.sections.insert(result_.sections.end(), sections.begin(), sections.end());
    on_statement_();
  }
  void RecordIndirectTables(std::span<const SchemaEntry>, bool) override {}
  std::optional<double> PredictStepCount(uint64_t) const override { return std::nullopt; }
  void RecordStepCount(uint64_t, uint32_t) override {}
  void RecordJoinColumn(const JoinColumn& column) override { result_.join_columns.insert(column); }

 private:
  ReplayResult& result_;
  const Task on_statement_;
};

class RoundCountingSnapshot final : public Snapshot, private SectionSource {
 public:
  RoundCountingSnapshot(PackedDatabase& database, const ReplayOptions& options,
                        ReplayResult& result)
      : database_(database),
        cold_(database.LoadColdSnapshot()),
        has_sections_(options.has_sections),
        evicts_earlier_rounds_(options.evicts_earlier_rounds),
        max_prefetch_bytes_(std::min(options.max_prefetch_bytes, cold_->GetMaxPrefetchBytes())),
        result_(result) {}

  const std::string& GetDatabaseName() const override { return cold_->GetDatabaseName(); }
  const ContentView& GetView() const override { return cold_->GetView(); }

  bool IsEmbedded(PageNumber page_number) { return cold_->IsPageRequested(page_number); }
  // Returns the round that delivers a requested page.
  int GetPageRound(PageNumber page_number) const { return page_rounds_.at(page_number); }

  Bytes FindResidentPage(PageNumber page_number) override {
    if (IsEmbedded(page_number)) return cold_->FindResidentPage(page_number);
    const auto entry = page_rounds_.find(page_number);
    if (entry == page_rounds_.end() || entry->second > result_.round_count) return {};
    return *database_.GetSnapshot()->ReadPage(page_number, {});
  }
  bool IsPageRequested(PageNumber page_number) override {
    return IsEmbedded(page_number) || page_rounds_.contains(page_number);
  }
  Result<Bytes> ReadPage(PageNumber page_number, const FetchContext& context) override {
    if (!IsPageRequested(page_number)) FetchPages({&page_number, 1}, context, true);
    if (FindResidentPage(page_number).empty()) FinishRound();
    return FindResidentPage(page_number);
  }
  Future<Status> FetchPages(std::span<const PageNumber> page_numbers, const FetchContext& context,
                            bool /*is_last_round*/) override {
    result_.requested_bytes += EstimateFetchBytes(page_numbers);
    result_.request_count += EstimateFetchSize(page_numbers).request_count;
    result_.lowest_priority = std::max(result_.lowest_priority, context.priority);
    result_.reasons.push_back(context.reason);
    for (const PageNumber page_number : page_numbers) {
      if (IsPageRequested(page_number)) continue;
      page_rounds_[page_number] = result_.round_count + 1;
      ++result_.requested_page_count;
      has_requests_in_flight_ = true;
    }
    return CreateReadyFuture();
  }
  void FetchBlocks(std::span<const ObjectRange> blocks, const FetchContext& context) override {
    for (const ObjectRange& block : blocks) blocks_.emplace(block.object_id, block.range.offset);
    std::vector<PageNumber> pages;
    for (PageNumber page_number = 1; page_number <= GetPageCount(); ++page_number) {
      const std::optional<FrameLocation> frame = *GetView().FindFrame(page_number);
      const auto has_block = [&](uint64_t offset) {
        return blocks_.contains({frame->object_identity, offset - offset % kHydrationBlockBytes});
      };
      if (frame && has_block(frame->offset) && has_block(frame->offset + frame->length - 1)) {
        pages.push_back(page_number);
      }
    }
    FetchPages(pages, context, true);
  }
  uint64_t EstimateFetchBytes(std::span<const PageNumber> page_numbers) override {
    return cold_->EstimateFetchBytes(ListUnrequestedPages(page_numbers));
  }
  FetchSize EstimateFetchSize(std::span<const PageNumber> page_numbers) override {
    return cold_->EstimateFetchSize(ListUnrequestedPages(page_numbers));
  }
  uint64_t GetMaxPrefetchBytes() const override { return max_prefetch_bytes_; }
  std::vector<PageNumber> ListUnrequestedPages(std::span<const PageNumber> page_numbers) const {
    std::vector<PageNumber> pages(page_numbers.begin(), page_numbers.end());
    std::erase_if(pages,
                  [&](PageNumber page_number) { return page_rounds_.contains(page_number); });
    return pages;
  }

  Status LoadTableParts(const TableBucketSet&, const FetchContext&) override { return {}; }

  std::unique_ptr<JoinIndexReader> OpenJoinIndex() override {
    return JoinIndexReader::Create(GetView().GetJoinIndexDirectory(),
                                   GetView().GetJoinIndexPatches(), *this);
  }
  // Round 1 delivers the sections that the statement recorded, and no others.
  bool IsSectionRequested(const SectionInfo& section) override {
    return section.is_embedded || fetched_sections_.contains(section.name) ||
           (has_sections_ && std::ranges::any_of(result_.sections, [&](const SectionUse& use) {
              return use.is_needed && std::ranges::count(ListSectionObjects(use.section),
                                                         section.name, &SectionInfo::name) != 0;
            }));
  }
  Future<Status> FetchSections(std::span<const SectionInfo> sections,
                               const FetchContext& context) override {
    bool is_new = false;
    for (const SectionInfo& section : sections) {
      if (!IsSectionRequested(section)) is_new = fetched_sections_.insert(section.name).second;
    }
    if (is_new) {
      result_.reasons.push_back(context.reason);
      has_requests_in_flight_ = true;
      FinishRound();
    }
    return section_arrival_;
  }

  void DeliverSections() { section_arrival_.SetValue({}); }

  void FinishRound() {
    result_.round_count += std::exchange(has_requests_in_flight_, false) ? 1 : 0;
    if (!evicts_earlier_rounds_) return;
    std::erase_if(page_rounds_,
                  [&](const auto& entry) { return entry.second < result_.round_count; });
    blocks_.clear();
  }

 private:
  Bytes FindSection(const SectionInfo& section) override {
    if (!IsSectionRequested(section)) return {};
    if (!section_arrival_.IsReady()) {
      ++result_.early_section_read_count;
      return {};
    }
    return database_.GetStore()
        .GetObject(GetSectionKey(GetDatabaseName(), section.name))
        .value_or(Bytes());
  }

  static Future<Status> CreateReadyFuture() {
    Future<Status> future(GetSystemRuntime());
    future.SetValue({});
    return future;
  }

  PackedDatabase& database_;
  std::shared_ptr<Snapshot> cold_;  // Nothing is fetched through it.
  bool has_sections_;
  bool evicts_earlier_rounds_;
  uint64_t max_prefetch_bytes_;
  ReplayResult& result_;
  std::unordered_map<PageNumber, int> page_rounds_;
  std::set<std::pair<uint64_t, uint64_t>> blocks_;  // By object identity and offset.
  std::set<std::string> fetched_sections_;
  const Future<Status> section_arrival_{GetSystemRuntime()};
  bool has_requests_in_flight_ = false;
};

double GetCpuMilliseconds() { return 1e3 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double Divide(size_t part, size_t whole) {
  return whole == 0 ? 1 : static_cast<double>(part) / static_cast<double>(whole);
}

}  // namespace

double ReplayResult::GetRecall() const { return Divide(first_round_hit_count, read_page_count); }
double ReplayResult::GetPrecision() const { return Divide(read_page_count, requested_page_count); }

ReplayResult ReplayStatements(PackedDatabase& database, const std::string& path,
                              const std::vector<BoundStatement>& statements,
                              const ReplayOptions& options) {
  const std::vector<PageRead> reads =
      TracePageReads(path, database.GetContent().page_size(), statements);
  ReplayResult result;
  const auto counter = std::make_shared<RoundCountingSnapshot>(database, options, result);
  const std::shared_ptr<Snapshot> snapshot = counter;
  if (!options.delays_sections) counter->DeliverSections();
  // A wait polls this check.
  const CancellationCheck is_cancelled = [&] {
    counter->DeliverSections();
    return options.cancels_wait;
  };
  const CancellationScope cancellation_scope(&is_cancelled);
  const auto known_statements =
      std::span(statements).first(options.knows_statements ? statements.size() : 0);
  FetchScheduler scheduler(
      GetSystemRuntime(), std::make_shared<MemoryStore>(),
      {.fixed_cost_inputs = options.starts_surge ? std::nullopt : std::optional(options.costs)});
  RecordingFleetState fleet_state(result, [&] {
    if (options.starts_surge) scheduler.GetLoadMonitor().ReportSurge();
  });
  const auto prefetcher = Prefetcher::Create(scheduler, fleet_state, options.prefetch);
  result.planning_milliseconds -= GetCpuMilliseconds();
  prefetcher->PrefetchStatements(snapshot, known_statements, {});
  result.planning_milliseconds += GetCpuMilliseconds();

  std::set<PageNumber> read_pages;
  for (const auto& [page_number, statement_index] : reads) {
    if (page_number > snapshot->GetPageCount()) continue;
    prefetcher->HandleRead(snapshot, page_number, {});
    if (counter->IsEmbedded(page_number) || !read_pages.insert(page_number).second) continue;
    if (snapshot->FindResidentPage(page_number).empty()) {
      // The prefetcher waits for the round in flight before it plans the next one.
      if (!snapshot->IsPageRequested(page_number)) counter->FinishRound();
      result.planning_milliseconds -= GetCpuMilliseconds();
      prefetcher->HandleMiss(
          snapshot, page_number,
          known_statements.subspan(std::min(statement_index, known_statements.size())), {});
      result.planning_milliseconds += GetCpuMilliseconds();
      COLDPAGE_CHECK(snapshot->ReadPage(page_number, {}).ok());
    }
    result.first_round_hit_count += counter->GetPageRound(page_number) == 2 ? 1 : 0;
    result.max_unread_page_count =
        std::max(result.max_unread_page_count, result.requested_page_count - read_pages.size());
  }
  result.read_page_count = read_pages.size();
  return result;
}

}  // namespace coldpage
