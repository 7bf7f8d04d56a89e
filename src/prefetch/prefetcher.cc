#include "prefetch/prefetcher.h"

#include <algorithm>
#include <array>
#include <bit>

#include "prefetch/compile_statements.h"
#include "prefetch/plan.h"
#include "prefetch/policy/miss_history.h"
#include "prefetch/policy/read_ahead.h"
#include "util/cancellable_wait.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr uint64_t kMaxInteractiveBytes = kMiB;  // Stored bytes.
constexpr uint64_t kFirstBatchPageBytes = 8 * kMiB;
constexpr uint64_t kPlannedWindowBytes = 8 * kMiB;
constexpr uint64_t kUnplannedWindowBytes = 512 * kKiB;
constexpr uint64_t kMaxSectionBytes = 32 * kMiB;
constexpr int kMaxLoadPassCount = 4;
// Decompressing this many frames takes about as long as a plan that names the others.
constexpr uint64_t kMinScatteredDecodeCount = 96;
constexpr size_t kDecodeBatchPageCount = 256;
// SQLite waits for that plan, and decompresses a page in the time of about 600 steps.
constexpr uint64_t kMaxStepsPerDecodedPage = 150;
// Decoded frames have half of the cache share of prefetched ones, and hold other pages too.
constexpr uint64_t kDecodedShareDivisor = 4;

uint64_t ComputeFingerprint(const BoundStatement& statement) {
  uint64_t fingerprint = ComputeChecksum(statement.sql);
  const auto add_value = [&](const SqlValue& value) {
    std::visit(
        [&]<typename T>(const T& content) {
          if constexpr (std::is_same_v<T, Blob>) {
            fingerprint = ComputeChecksum(content.bytes, fingerprint);
          } else {
            fingerprint = fingerprint * 31 + std::hash<T>()(content);
          }
        },
        value);
  };
  for (const SqlValue& value : statement.arguments) add_value(value);
  for (const NamedArgument& argument : statement.named_arguments) add_value(argument.value);
  return fingerprint;
}

class PlanningPrefetcher final : public Prefetcher {
 public:
  PlanningPrefetcher(FetchScheduler& scheduler, FleetState& fleet_state,
                     const PrefetchOptions& options)
      : scheduler_(scheduler),
        fleet_state_(fleet_state),
        options_(options),
        read_ahead_(scheduler) {}

  void PrefetchStatements(const std::shared_ptr<Snapshot>& snapshot,
                          std::span<const BoundStatement> statements,
                          const FetchContext& context) override {
    if (statements.empty() || !SelectSnapshot(snapshot, context)) return;
    StartRequest(statements);
    RunPass(statements, 0, context);
  }

  void LoadStatementPages(const std::shared_ptr<Snapshot>& snapshot,
                          std::span<const BoundStatement> statements,
                          const FetchContext& context) override {
    if (statements.empty() || !SelectSnapshot(snapshot, context)) return;
    StartRequest(statements);
    do {
      RunPass(statements, 0, context);
    } while (WaitForRound() && request_.has_dependent_round &&
             request_.pass_count < kMaxLoadPassCount);
  }

  void HandleMiss(const std::shared_ptr<Snapshot>& snapshot, PageNumber page_number,
                  std::span<const BoundStatement> statements, const FetchContext& context) override;

  bool HandleRead(const std::shared_ptr<Snapshot>& snapshot, PageNumber page_number,
                  const FetchContext& context) override {
    miss_history_.RecordRead(page_number);
    if (read_ahead_.IsRunning() && snapshot == snapshot_) {
      read_ahead_.HandleRead(page_number, context);
    }
    const uint64_t decode_count = snapshot->GetScatteredDecodeCount();
    if (!due_decode_count_) due_decode_count_ = decode_count + kMinScatteredDecodeCount;
    return decode_count >= *due_decode_count_;
  }

  void DecodeStatementPages(const std::shared_ptr<Snapshot>& snapshot,
                            std::span<const BoundStatement> statements,
                            const FetchContext& context) override;

  void Reset() override {
    due_decode_count_.reset();
    if (!snapshot_) return;
    StartRequest({});
    miss_history_ = {};
    connection_.Detach();
    snapshot_.reset();
  }

 private:
  struct Pass {
    std::shared_ptr<Plan> plan;
    size_t statement_count = 0;
    PageBatch batch;
    Speculation speculation;
  };

  // The state of the statements that were planned together.
  struct Request {
    std::vector<uint64_t> fingerprints;
    int pass_count = 0;
    int dependent_round_count = 0;  // As the first pass expected.
    unsigned unpredicted_miss_count = 0;
    std::vector<Future<Status>> round;
    bool has_dependent_round = false;
    bool has_plan = false;  // The last pass has predicted some page.
    // The last pass, if it has not ended and needs no dependent round.
    std::optional<Pass> suspended_pass;
    // The CPU time of the passes that did not predict their miss.
    Duration failed_pass_time{0};
  };

  // Returns false if nothing can be planned on `snapshot`.
  bool SelectSnapshot(const std::shared_ptr<Snapshot>& snapshot, const FetchContext& context);
  void StartRequest(std::span<const BoundStatement> statements);
  // Plans and starts one round. Returns whether it predicted `missed_page`, which can be zero.
  bool RunPass(std::span<const BoundStatement> statements, PageNumber missed_page,
               const FetchContext& context);
  // Returns whether the last pass started a round, and it has arrived.
  bool WaitForRound();
  // Returns false if the request is stopped first.
  bool WaitForArrival(const Future<Status>& arrival) const {
    return WaitUnlessCancelled(scheduler_.GetRuntime(), arrival).ok();
  }
  std::vector<SectionInfo> ListRequestedSections(std::vector<SectionInfo> sections) const {
    std::erase_if(sections, [&](const SectionInfo& section) {
      return !snapshot_->IsSectionRequested(section);
    });
    return sections;
  }
  bool ShouldFetchSections(std::span<const SectionInfo> sections,
                           const Speculation& speculation) const;
  // Waits for the join index sections if they are in flight, or if they are worth a round.
  Pass PlanRound(std::span<const BoundStatement> statements, bool has_missed_page,
                 const FetchContext& context);
  // Continues the suspended pass if it is of `statements`, and otherwise plans a new one.
  Pass ResumeOrPlanRound(std::span<const BoundStatement> statements, bool has_missed_page,
                         const FetchContext& context);
  PlanOptions GetPlanOptions() const;
  // Returns whether `plan` has chosen its fetches at lower prices than the current ones.
  bool HasLoadRisen(Plan& plan) const {
    return scheduler_.GetCostModel().GetInputs().spare_fraction <
           plan.GetState().policy.GetCostModel().GetInputs().spare_fraction;
  }
  size_t GetFirstBatchPageCount() const {
    return std::max<size_t>(
        std::min(kFirstBatchPageBytes, snapshot_->GetMaxPrefetchBytes()) / snapshot_->GetPageSize(),
        1);
  }
  // Returns the stored bytes that it requested. A small batch is interactive.
  uint64_t FetchBatch(const PageBatch& batch, Priority large_priority, bool is_last_round,
                      const FetchContext& context);
  // Requests the batches of `pass`, each while the next one is planned, until the plan ends or the
  // first has probably arrived. Read-ahead continues from there.
  void FetchPass(Pass pass, const FetchContext& context);
  // Requests what `miss_history_` adds to `page_number`, which is in flight.
  void FetchAroundMiss(PageNumber page_number, MissKind kind, const FetchContext& context);

  FetchScheduler& scheduler_;
  FleetState& fleet_state_;
  const PrefetchOptions options_;
  std::shared_ptr<Snapshot> snapshot_;
  PlannerConnection connection_;
  ReadAhead read_ahead_;  // Its stream refers to `connection_`.
  Request request_;
  MissHistory miss_history_;                  // Of all statements until Reset.
  std::optional<uint64_t> due_decode_count_;  // From the first read until Reset.
};

bool PlanningPrefetcher::SelectSnapshot(const std::shared_ptr<Snapshot>& snapshot,
                                        const FetchContext& context) {
  if (options_.mode == PrefetchMode::kOff) return false;
  if (snapshot != snapshot_) {
    read_ahead_.Stop();
    request_.suspended_pass.reset();
    miss_history_.ChangeSnapshot(snapshot->GetContent());
  }
  snapshot_ = snapshot;
  return connection_.Attach(snapshot, context);
}

void PlanningPrefetcher::StartRequest(std::span<const BoundStatement> statements) {
  read_ahead_.Stop();
  request_ = {};
  for (const BoundStatement& statement : statements) {
    request_.fingerprints.push_back(ComputeFingerprint(statement));
  }
}

bool PlanningPrefetcher::WaitForRound() {
  const std::vector<Future<Status>> round = std::exchange(request_.round, {});
  for (const Future<Status>& part : round) {
    if (!WaitForArrival(part)) return false;
  }
  return !round.empty();
}

uint64_t PlanningPrefetcher::FetchBatch(const PageBatch& batch, Priority large_priority,
                                        bool is_last_round, const FetchContext& context) {
  if (batch.pages.empty()) return 0;
  // Counting the frames of a large batch would delay its requests by milliseconds.
  const uint64_t byte_count = batch.pages.size() < GetFirstBatchPageCount()
                                  ? snapshot_->EstimateFetchBytes(batch.pages)
                                  : snapshot_->GetView().EstimateStoredBytes(batch.pages);
  const bool is_interactive =
      byte_count <= kMaxInteractiveBytes ||
      (batch.is_last && large_priority == Priority::kLarge &&
       byte_count <= scheduler_.GetLoadMonitor().GetBudget().max_interactive_bytes);
  const Priority priority = is_interactive ? Priority::kInteractive : large_priority;
  request_.round.push_back(snapshot_->FetchPages(
      batch.pages, context.Derive(std::max(priority, context.priority), batch.reason),
      is_last_round));
  return byte_count;
}

PlanOptions PlanningPrefetcher::GetPlanOptions() const {
  return {
      .uses_join_index = options_.uses_join_index,
      .cost_model = scheduler_.GetCostModel(),
      .history = {
          .pass_count = request_.pass_count,
          .failed_pass_count = std::max(request_.pass_count - request_.dependent_round_count, 0),
          // A filter can stay unknown on resident pages, as with an application's function.
          .may_defer_reads = request_.unpredicted_miss_count == 0}};
}

// Sections that are not yet requested cost a round of their own, as one dependent hop does.
bool PlanningPrefetcher::ShouldFetchSections(std::span<const SectionInfo> sections,
                                             const Speculation& speculation) const {
  if (speculation.further_round_count == 0) return false;
  uint64_t byte_count = 0;
  for (const SectionInfo& section : sections) {
    if (!snapshot_->IsSectionRequested(section)) byte_count += section.size;
  }
  return byte_count > 0 && byte_count <= kMaxSectionBytes &&
         (speculation.further_round_count >= 2 || byte_count < speculation.size.byte_count);
}

PlanningPrefetcher::Pass PlanningPrefetcher::PlanRound(std::span<const BoundStatement> statements,
                                                       bool has_missed_page,
                                                       const FetchContext& context) {
  const auto programs = std::make_shared<std::vector<Program>>();
  Pass pass{std::make_shared<Plan>(connection_, programs, GetPlanOptions()), statements.size()};
  CompiledStatements compiled =
      CompileStatements(connection_, pass.plan->GetState().reader, statements,
                        request_.pass_count == 0 ? &fleet_state_ : nullptr, context);
  *programs = std::move(compiled.programs);
  if (!options_.uses_join_index) compiled.sections = compiled.predicted_sections = {};
  const std::vector<SectionInfo> requested_sections = ListRequestedSections(compiled.sections);
  const FetchContext section_context{context.priority, context.trace, "join index"};
  // The request for a missed page overlaps the rest of a long plan.
  const auto predict_first_batch = [&] {
    pass.batch = pass.plan->PredictBatch(GetFirstBatchPageCount(), !has_missed_page);
  };
  const auto run_again = [&] {
    pass.plan = std::make_shared<Plan>(connection_, programs, GetPlanOptions());
    predict_first_batch();
  };

  const Future<Status> arrival = snapshot_->FetchSections(requested_sections, section_context);
  // Under saturation, a plan without the sections costs more CPU time than it saves by waiting
  // less.
  const bool is_saturated = scheduler_.GetLoadMonitor().GetState() >= LoadState::kSaturated;
  if (is_saturated && !WaitForArrival(arrival)) return pass;
  const bool has_arrived = arrival.IsReady();
  predict_first_batch();
  // Learned frames can have made the sections unnecessary.
  if (!has_arrived &&
      (!pass.batch.is_last || !pass.batch.pages.empty() || pass.plan->HasUnknownSeeks())) {
    // The extension requests all parts of a section, since round 1 precedes the statement's values.
    const std::vector<SectionInfo> predicted_sections =
        ListRequestedSections(compiled.predicted_sections);
    const bool has_spare_parts =
        !predicted_sections.empty() && predicted_sections.size() < requested_sections.size();
    if (has_spare_parts) {
      if (!WaitForArrival(snapshot_->FetchSections(predicted_sections, section_context)))
        return pass;
      run_again();
    }
    if (!has_spare_parts || !pass.batch.is_last || pass.plan->HasUnknownSeeks()) {
      if (!WaitForArrival(arrival)) return pass;
      run_again();
    }
  }
  // A surge shows only after its first wakes have started to plan.
  if (HasLoadRisen(*pass.plan)) run_again();
  for (const SectionRecorder& recorder : compiled.recorders) {
    recorder.RecordOverruns(pass.plan->GetState().reader, fleet_state_);
  }
  pass.speculation = pass.plan->ChooseSpeculation();
  // The other parts of a section are needed only if the plan reads past the predicted one.
  for (const std::span<const SectionInfo> sections :
       {std::span(compiled.predicted_sections), std::span(compiled.sections)}) {
    if (!ShouldFetchSections(sections, pass.speculation)) continue;
    const Future<Status> late_arrival = snapshot_->FetchSections(sections, section_context);
    if (pass.batch.is_last) FetchBatch(pass.batch, Priority::kLarge, false, context);
    if (!WaitForArrival(late_arrival)) break;
    run_again();
    pass.speculation = pass.plan->ChooseSpeculation();
  }
  return pass;
}

PlanningPrefetcher::Pass PlanningPrefetcher::ResumeOrPlanRound(
    std::span<const BoundStatement> statements, bool has_missed_page, const FetchContext& context) {
  if (std::optional<Pass> pass = std::exchange(request_.suspended_pass, {});
      pass && pass->statement_count == statements.size() && pass->plan->CanContinue()) {
    pass->batch = pass->plan->PredictBatch(GetFirstBatchPageCount(), !has_missed_page);
    return *std::move(pass);
  }
  return PlanRound(statements, has_missed_page, context);
}

bool PlanningPrefetcher::RunPass(std::span<const BoundStatement> statements, PageNumber missed_page,
                                 const FetchContext& context) {
  // A miss in spite of read-ahead, or on a predicted page, is not one that the plan has yet to
  // reach.
  if (request_.suspended_pass &&
      (read_ahead_.IsRunning() ||
       request_.suspended_pass->plan->GetState().prediction.GetPredictedPages().contains(
           missed_page))) {
    request_.suspended_pass.reset();
  }
  read_ahead_.Stop();
  Pass pass = ResumeOrPlanRound(statements, missed_page != 0, context);
  ++request_.pass_count;
  const std::shared_ptr<Plan> plan = pass.plan;
  const auto& predicted_pages = plan->GetState().prediction.GetPredictedPages();
  if (missed_page != 0 && !predicted_pages.contains(missed_page)) {
    pass.batch.pages.push_back(missed_page);
    pass.batch.reason += fmt::format(", and page {} that was not predicted", missed_page);
  }
  FetchPass(std::move(pass), context);
  request_.has_plan = !predicted_pages.empty();
  if (missed_page == 0 || predicted_pages.contains(missed_page)) return true;
  if (!request_.suspended_pass) {
    request_.failed_pass_time +=
        GetNominalStepTime(static_cast<double>(plan->GetState().budget.GetTotalStepCount()));
  }
  return false;
}

void PlanningPrefetcher::FetchPass(Pass pass, const FetchContext& context) {
  PlanState& state = pass.plan->GetState();
  uint64_t requested_bytes = 0;
  const auto fetch = [&](const PageBatch& batch, Priority large_priority) {
    const int round_count =
        pass.speculation.further_round_count + (state.prediction.DefersReads() ? 1 : 0);
    if (request_.pass_count == 1) request_.dependent_round_count = round_count;
    const bool is_last_round = round_count == 0;
    request_.has_dependent_round = !is_last_round || pass.plan->HasUnknownSeeks();
    requested_bytes += FetchBatch(batch, large_priority, is_last_round, context);
  };
  const auto fetch_speculation = [&] {
    const PageBatch batch = pass.plan->PredictSpeculation(pass.speculation);
    // The first miss on an omitted page plans again.
    fetch(HasLoadRisen(*pass.plan) ? PageBatch() : batch, Priority::kSpeculative);
  };
  PageBatch requested_batch = pass.batch;
  fetch(pass.batch, Priority::kLarge);
  fetch_speculation();
  const CostModel& model = state.policy.GetCostModel();
  const auto get_step_time = [&, first_step = state.budget.GetStepCount()] {
    return GetNominalStepTime(static_cast<double>(state.budget.GetStepCount() - first_step));
  };
  while (!pass.batch.is_last && requested_bytes < state.policy.GetBudgetBytes() / 2 &&
         model.EstimateCpuTime(get_step_time()) < model.EstimateRoundTime()) {
    const TimePoint start_time = scheduler_.GetRuntime().GetTime();
    const Duration start_step_time = get_step_time();
    pass.batch = pass.plan->PredictBatch(GetFirstBatchPageCount());
    scheduler_.RecordCpuTime(get_step_time() - start_step_time,
                             scheduler_.GetRuntime().GetTime() - start_time);
    fetch(pass.batch, Priority::kLarge);
    std::ranges::copy(pass.batch.pages, std::back_inserter(requested_batch.pages));
    if (!pass.batch.is_last) continue;
    pass.speculation = pass.plan->ChooseSpeculation();
    fetch_speculation();
  }
  if (!pass.batch.is_last) {
    read_ahead_.Start(snapshot_, pass.plan, requested_batch, requested_bytes, kPlannedWindowBytes,
                      context);
  }
  if (pass.plan->CanContinue() && !request_.has_dependent_round) {
    request_.suspended_pass = std::move(pass);
  }
}

void PlanningPrefetcher::DecodeStatementPages(const std::shared_ptr<Snapshot>& snapshot,
                                              std::span<const BoundStatement> statements,
                                              const FetchContext& context) {
  due_decode_count_ = UINT64_MAX;
  if (statements.empty() || read_ahead_.IsRunning() || !SelectSnapshot(snapshot, context)) return;
  const auto programs = std::make_shared<std::vector<Program>>();
  Plan plan(connection_, programs,
            {.uses_join_index = options_.uses_join_index, .lists_all_reads = true});
  *programs =
      CompileStatements(connection_, plan.GetState().reader, statements.first(1), nullptr, context)
          .programs;
  // Naming the pages of a virtual table repeats the work of its module.
  if (programs->empty() || !programs->front().virtual_table_names.empty()) return;
  const uint64_t max_page_count =
      snapshot->GetMaxPrefetchBytes() / kDecodedShareDivisor / snapshot->GetPageSize();
  for (uint64_t page_count = 0; plan.CanContinue() && page_count < max_page_count;) {
    const PageBatch batch = plan.PredictInterval(kDecodeBatchPageCount);
    snapshot->DecodePages(batch.pages);
    page_count += batch.pages.size();
    if (plan.GetState().budget.GetStepCount() > page_count * kMaxStepsPerDecodedPage) return;
  }
}

void PlanningPrefetcher::HandleMiss(const std::shared_ptr<Snapshot>& snapshot,
                                    PageNumber page_number,
                                    std::span<const BoundStatement> statements,
                                    const FetchContext& context) {
  if (options_.mode == PrefetchMode::kOff) return;
  const bool is_planned =
      statements.empty() ||
      std::ranges::count(request_.fingerprints, ComputeFingerprint(statements[0])) != 0;
  const bool is_requested = snapshot->IsPageRequested(page_number);
  if (is_planned && is_requested) return;
  if (!SelectSnapshot(snapshot, context)) return;
  if (!is_planned) StartRequest(statements);
  // A pass that keeps failing to predict the misses is repeated less and less often, and
  // only after the misses have taken as long as those passes.
  const unsigned miss_count = request_.unpredicted_miss_count;
  if (!statements.empty() && (miss_count == 0 || std::has_single_bit(miss_count)) &&
      request_.failed_pass_time <= scheduler_.GetCostModel().EstimateRoundTime() * miss_count) {
    // The next hop's keys can be in any page of the previous round.
    WaitForRound();
    if (RunPass(statements, page_number, context)) {
      if (!is_requested) FetchAroundMiss(page_number, MissKind::kDependent, context);
      return;
    }
  }
  ++request_.unpredicted_miss_count;
  // The request overlaps the search for the page's tree.
  if (!snapshot->IsPageRequested(page_number)) {
    snapshot->FetchPages({&page_number, 1}, context.Derive(context.priority, "page not predicted"));
  }
  FetchAroundMiss(page_number, request_.has_plan ? MissKind::kUnpredicted : MissKind::kUnplanned,
                  context);
}

void PlanningPrefetcher::FetchAroundMiss(PageNumber page_number, MissKind kind,
                                         const FetchContext& context) {
  auto [batch, blocks, stream, window_bytes] =
      miss_history_.RecordMiss(connection_, scheduler_.GetCostModel(), page_number, kind);
  const Priority priority = std::max(Priority::kSpeculative, context.priority);
  if (!batch.pages.empty()) {
    snapshot_->FetchPages(batch.pages, context.Derive(priority, batch.reason));
  }
  if (!blocks.empty()) {
    snapshot_->FetchBlocks(
        blocks, context.Derive(priority, "blocks around a miss", /*new_is_read_ahead=*/true));
  }
  if (stream) {
    read_ahead_.Start(snapshot_, std::move(stream), {}, 0,
                      std::max(window_bytes, kUnplannedWindowBytes), context);
  }
}

}  // namespace

std::unique_ptr<Prefetcher> Prefetcher::Create(FetchScheduler& scheduler, FleetState& fleet_state,
                                               const PrefetchOptions& options) {
  return std::make_unique<PlanningPrefetcher>(scheduler, fleet_state, options);
}

}  // namespace coldpage
