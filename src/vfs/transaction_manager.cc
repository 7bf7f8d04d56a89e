#include "vfs/transaction_manager.h"

#include <algorithm>
#include <cstring>

#include "db/engine/settings.h"
#include "db/lifecycle/lifecycle.h"
#include "prefetch/analysis/statement_keys.h"
#include "sql/tokenizer.h"
#include "util/stop_flag.h"

namespace coldpage {
namespace {

// Each holds a snapshot. Past this count, a request waits for them before it continues.
constexpr size_t kMaxUnconfirmedWriterCount = 64;
// A request that reads this many pages of an unconfirmed base waits for it.
constexpr size_t kMaxUnconfirmedPageCount = 4096;
constexpr double kMinBundleSpareFraction = 0.5;

// While it exists, the calling thread's StopFlag ends waits for store reads and resources. Without
// one, `is_interrupted` does, unless it is null.
class StoppableWaitScope {
 public:
  explicit StoppableWaitScope(const CancellationCheck* is_interrupted)
      : scope_(flag_ != nullptr            ? &is_stopped_
               : is_interrupted != nullptr ? is_interrupted
                                           : CancellationScope::GetCurrentCheck()) {}

 private:
  const StopFlag* const flag_ = StopFlag::FindCurrent();
  const CancellationCheck is_stopped_ = [this] { return flag_->IsSet(); };
  const CancellationScope scope_;
};

template <typename PageReader>
Status CopyRange(uint32_t page_size, uint64_t offset, std::span<char> output,
                 const PageReader& read_page) {
  while (!output.empty()) {
    ASSIGN_OR_RETURN(const Bytes page, read_page(static_cast<PageNumber>(offset / page_size + 1)));
    COLDPAGE_CHECK(page.size() == page_size);
    const size_t length = page.view().copy(output.data(), output.size(), offset % page_size);
    output = output.subspan(length);
    offset += length;
  }
  return {};
}

// Returns false for ROLLBACK TO, and for a script with further statements.
bool IsPlainCommitOrRollback(const BoundStatement& statement) {
  SqlTokenizer tokenizer = TokenizeFirstStatement(statement.sql);
  if (!tokenizer.ReadToken().MatchesAny({"COMMIT", "END", "ROLLBACK"})) return false;
  tokenizer.SkipToken("TRANSACTION");
  tokenizer.SkipToken(";");
  return !tokenizer.ReadToken();
}

}  // namespace

TransactionManager::TransactionManager(Engine& engine, std::shared_ptr<Database> database,
                                       ConnectionOptions options, StatementFinder find_statement)
    : engine_(engine),
      database_(std::move(database)),
      options_(std::move(options)),
      find_statement_(std::move(find_statement)),
      prefetcher_(
          Prefetcher::Create(engine.GetScheduler(), engine.GetFleetState(), options_.prefetch)),
      may_create_database_(options_.creates_database) {}

Status TransactionManager::BeginRequest(const RequestOptions& options) {
  request_ = options;
  writer_session_ = options.writer;
  context_.trace = options.trace;
  statement_index_ = 0;
  failed_commit_count_ = 0;
  request_version_.reset();
  if (version_) {
    // A transaction on a past version ends with that version or its database. That check can
    // wait for the store, so a request that only ends the transaction skips it.
    if (!options_.version_selector.empty() &&
        (options.statements.empty() ||
         !std::ranges::all_of(options.statements, IsPlainCommitOrRollback))) {
      const StoppableWaitScope wait_scope(is_interrupted_);
      ASSIGN_OR_RETURN(const auto database, engine_.OpenHandle(database_->GetName()));
      RETURN_IF_ERROR(past_version_.CheckVersionExists(*database, context_));
    }
    return CheckToken(*version_);
  }
  ASSIGN_OR_RETURN(request_version_, ReadCurrentVersion());
  version_number_ = request_version_->version;
  version_time_ = request_version_->time;
  return {};
}

void TransactionManager::BeginRequestAt(DatabaseVersion version) {
  request_ = RequestOptions{.allows_writes = false};
  request_version_ = std::move(version);
}

Status TransactionManager::EndRequest() {
  running_request_.reset();
  ConfirmBases();
  // A wait under the writer lock keeps the next commit out of the current manifest write.
  if (writer_ && !is_base_confirmed_ && confirmation_status_.ok() &&
      (unconfirmed_pages_.size() == kMaxUnconfirmedPageCount ||
       !writer_->ArePagesPublished(unconfirmed_pages_))) {
    confirmation_status_ = WaitForBase(*writer_);
    is_base_confirmed_ = confirmation_status_.ok();
  }
  unconfirmed_pages_.clear();
  request_.reset();
  writer_session_ = {};
  commit_refusal_ = {};
  defers_next_commit_ = false;
  HydrateAtTransactionEnd(request_version_);
  request_version_.reset();
  context_.trace.reset();
  ResetPrefetcher();
  is_cancelled_ = nullptr;
  return std::exchange(confirmation_status_, {});
}

ReadOptions TransactionManager::MakeReadOptions() {
  ReadOptions options{.context = context_,
                      .hedges_manifest_reads = !request_,
                      .expects_commit = request_ && request_->expects_commit};
  options.get_cold_start_hint = [this] {
    if (options_.prefetch.mode == PrefetchMode::kOff) return ColdStartHint();
    std::vector<StatementKeys> statements;
    // Most of the bundle is speculation, so a process under load takes a third round instead.
    const CostModel model = engine_.GetScheduler().GetCostModel();
    if (options_.reads_section_bundle &&
        model.GetInputs().spare_fraction > kMinBundleSpareFraction) {
      has_woken_database_ = true;
      return ColdStartHint{.sections = engine_.GetFirstStatements().PredictSections(
                               engine_.GetFleetState(), database_->GetName(), model),
                           .reads_section_bundle = true};
    }
    if (options_.prefetch.uses_join_index) {
      for (const BoundStatement& statement : GetRemainingStatements()) {
        statements.push_back({statement.sql, ListStatementKeys(statement)});
      }
    }
    return engine_.GetFleetState().PredictColdStart(database_->GetName(), statements);
  };
  options.prefetch = [this](const std::shared_ptr<Snapshot>& snapshot) {
    const std::span<const BoundStatement> statements = GetRemainingStatements();
    if (statements.empty()) return;
    is_prefetcher_used_ = true;
    prefetcher_->PrefetchStatements(snapshot, statements, context_);
    snapshot->StartHydration(false);
    if (has_woken_database_) {
      has_woken_database_ = !engine_.RecordFirstStatement(
          statements.front().sql, uint64_t{snapshot->GetPageSize()} * snapshot->GetPageCount());
    }
  };
  return options;
}

void TransactionManager::InheritCreation(const TransactionManager& parent) {
  may_create_database_ = parent.may_create_database_;
  past_version_.InheritVersion(parent.past_version_);
}

Result<DatabaseVersion> TransactionManager::ReadCurrentVersion() {
  const StoppableWaitScope wait_scope(is_interrupted_);
  if (!options_.version_selector.empty()) {
    ASSIGN_OR_RETURN(const auto database, engine_.OpenHandle(database_->GetName()));
    return past_version_.ReadVersion(*database, options_.version_selector, context_);
  }
  Result<DatabaseVersion> version = database_->BeginRead(MakeReadOptions());
  if (may_create_database_ && version.status().code() == StatusCode::kNoSuchDatabase) {
    return DatabaseVersion();
  }
  RETURN_IF_ERROR(version);
  RETURN_IF_ERROR(CheckToken(*version));
  // A database that is deleted under an open connection stays deleted.
  may_create_database_ = false;
  return version;
}

Status TransactionManager::CheckToken(const DatabaseVersion& version) const {
  if (!request_) return {};
  return CheckTokenIssueTime(database_->GetName(), version.token_revocation_time,
                             request_->token_issue_time);
}

void TransactionManager::SetVersion(DatabaseVersion version) {
  page_size_ = version.snapshot ? version.snapshot->GetPageSize() : 0;
  file_size_ = version.snapshot ? uint64_t{page_size_} * version.snapshot->GetPageCount() : 0;
  version_number_ = version.version;
  version_time_ = version.time;
  version_ = std::move(version);
}

Status TransactionManager::BeginRead() {
  if (request_version_) {
    SetVersion(*request_version_);
    return {};
  }
  ConfirmBases();  // The published version must not be older than a base that the request read.
  ASSIGN_OR_RETURN(DatabaseVersion version, ReadCurrentVersion());
  if (request_) request_version_ = version;
  SetVersion(std::move(version));
  return {};
}

Status TransactionManager::BeginWrite(Duration lock_timeout) {
  if (may_create_database_) return BeginRead();
  RETURN_IF_ERROR(ResolveDeferredCommits(/*blocks=*/false));
  const StoppableWaitScope wait_scope(is_interrupted_);
  ReadOptions options = MakeReadOptions();
  options.is_already_validated = request_version_.has_value();
  options.is_restartable = request_ && request_->is_restartable && !running_request_;
  // The request's own queued commits would count as another writer's.
  if (deferred_commits_.empty()) {
    options.load_pages = [this](const std::shared_ptr<Snapshot>& snapshot) {
      is_prefetcher_used_ = true;
      prefetcher_->LoadStatementPages(snapshot, GetRemainingStatements(), context_);
    };
  }
  ReportLockWait(/*is_waiting=*/true);
  auto result = database_->BeginWrite(options, writer_session_, lock_timeout);
  ReportLockWait(/*is_waiting=*/false);
  ASSIGN_OR_RETURN(auto writer, std::move(result));
  RETURN_IF_ERROR(CheckDeferredCommits(*writer));
  RETURN_IF_ERROR(CheckToken(writer->GetBase()));
  // Outside a request, rows reach the application as SQLite reads them.
  if (!request_) RETURN_IF_ERROR(writer->WaitUntilBaseIsPublished());
  SetWriter(std::move(writer));
  const bool has_read_base =
      request_version_ && request_version_->state_id == writer_->GetBase().state_id;
  is_base_confirmed_ = !request_ || has_read_base;
  SetVersion(writer_->GetBase());
  // Readers get a saved manifest before its queue does, whose head then has an older number.
  if (has_read_base) RaiseVersionNumber(request_version_->version, request_version_->time);
  if (request_) request_version_ = version_;
  return {};
}

Status TransactionManager::UpgradeToWrite(Duration lock_timeout) {
  if (!version_->snapshot) return CreateMissingDatabase(lock_timeout);
  RETURN_IF_ERROR(ResolveDeferredCommits(/*blocks=*/false));
  const StoppableWaitScope wait_scope(is_interrupted_);
  ReportLockWait(/*is_waiting=*/true);
  Result<std::unique_ptr<WriteTransaction>> writer =
      database_->UpgradeToWrite(*version_, context_, writer_session_, lock_timeout);
  ReportLockWait(/*is_waiting=*/false);
  if (!writer.ok()) {
    request_version_.reset();  // A retry must select a newer version.
    return writer.status();
  }
  RETURN_IF_ERROR(CheckDeferredCommits(**writer));
  RETURN_IF_ERROR(CheckToken((*writer)->GetBase()));
  SetWriter(*std::move(writer));
  is_base_confirmed_ = true;
  return {};
}

void TransactionManager::ReportLockWait(bool is_waiting) const {
  if (request_ && request_->report_lock_wait) request_->report_lock_wait(is_waiting);
}

Status TransactionManager::CreateMissingDatabase(Duration lock_timeout) {
  const Status status = CreateDatabase(engine_, database_->GetName());
  if (status.code() != StatusCode::kAlreadyExists) RETURN_IF_ERROR(status);
  may_create_database_ = false;
  request_version_.reset();
  ASSIGN_OR_RETURN(DatabaseVersion created, ReadCurrentVersion());
  if (created.snapshot->GetPageCount() != 0) {
    return MakeError(StatusCode::kStaleSnapshot, "another connection created database {}",
                     database_->GetName());
  }
  SetVersion(std::move(created));
  return UpgradeToWrite(lock_timeout);
}

Status TransactionManager::CheckCommitIsAllowed() {
  RETURN_IF_ERROR(commit_refusal_);
  // Another request has begun the transaction, and an exclusive one takes no further lock.
  if (!AllowsWrites()) return {StatusCode::kPermissionDenied, "a read-only token cannot commit"};
  if (request_ && !request_->allows_commit) {
    confirmation_status_ = {StatusCode::kCommitNotAllowed,
                            "the request was sent as a read, but it commits a change"};
  }
  // After a takeover, this commit could succeed although an earlier base was refused. Otherwise it
  // shares their outcome, and a wait under the writer lock would only delay the other writers.
  if (!std::ranges::all_of(unconfirmed_writers_, [this](const auto& earlier) {
        return writer_->DependsOnBaseOf(*earlier);
      })) {
    ConfirmBases();
  }
  return confirmation_status_;
}

Status TransactionManager::Commit(PageChanges& changes) {
  RETURN_IF_ERROR(CheckCommitIsAllowed());
  COLDPAGE_CHECK(writer_ && version_);
  COLDPAGE_CHECK(writer_->GetBase().state_id == version_->state_id);  // Invariant 1.
  RunningRequest running_request = request_ ? database_->RegisterRunningRequest() : nullptr;
  Result<DatabaseVersion> committed = PublishChanges(changes);
  if (!committed.ok()) {
    // EndRequest reports the failure of a deferred commit, which also applies to this one.
    if (committed.status().code() == StatusCode::kCommitUnknown && failed_commit_count_ == 0) {
      commit_outcome_ = CommitOutcome::kUnknown;
    }
    RetireWriter();
    request_version_.reset();
    return committed.status();
  }
  SetWriter(nullptr);
  unconfirmed_writers_.clear();
  commit_outcome_ = std::max(commit_outcome_, CommitOutcome::kSaved);
  running_request_ = std::move(running_request);
  SetVersion(*std::move(committed));
  if (request_) request_version_ = version_;
  return {};
}

Result<DatabaseVersion> TransactionManager::PublishChanges(PageChanges& changes) try {
  ASSIGN_OR_RETURN(QueuedCommit commit, writer_->QueueCommit(changes, context_));
  // A commit that the queue refuses at once is no prerequisite of later ones, so it must fail here.
  if (std::exchange(defers_next_commit_, false) && !commit.pending->IsResolved()) {
    COLDPAGE_CHECK(request_.has_value());  // Invariant 3.
    deferred_commits_.push_back(std::move(commit.pending));
    // The next commit then gets a later time, so that a time can select this one.
    engine_.GetRuntime().SleepFor(std::chrono::milliseconds(1));
    return std::move(commit.version);
  }
  if (Status status = WaitForDeferredCommits(); !status.ok()) {
    commit.pending->Abandon(status);
    return status;
  }
  ASSIGN_OR_RETURN(const auto saved, commit.pending->WaitUntilSaved());
  ++saved_commit_count_;
  commit.version.version = saved.number;
  commit.version.time = saved.time;
  return std::move(commit.version);
} catch (const std::exception& exception) {
  if (!writer_->MayHaveQueuedCommit()) throw;
  if (writer_session_.commits != nullptr) writer_session_.commits->RecordQueuedCommit();
  // The message of std::bad_alloc is short enough to need no allocation.
  return Status(StatusCode::kCommitUnknown, exception.what());
}

Status TransactionManager::CheckDeferredCommits(const WriteTransaction& writer) {
  return ResolveDeferredCommits(/*blocks=*/!deferred_commits_.empty() &&
                                !deferred_commits_.back()->IsPrerequisiteOf(writer));
}

Status TransactionManager::ResolveDeferredCommits(bool blocks) {
  while (!deferred_commits_.empty() && (blocks || deferred_commits_.front()->IsResolved())) {
    const auto saved = deferred_commits_.front()->WaitUntilSaved();
    deferred_commits_.pop_front();
    if (!saved.ok()) {
      for (const auto& commit : deferred_commits_) commit->Abandon(saved.status());
      failed_commit_count_ = 1 + deferred_commits_.size();
      deferred_commits_.clear();
      confirmation_status_ = saved.status();
      break;
    }
    ++saved_commit_count_;
    RaiseVersionNumber(saved->number, saved->time);
  }
  return failed_commit_count_ == 0 ? Status() : confirmation_status_;
}

// Every state that the request has read since that version includes it.
void TransactionManager::RaiseVersionNumber(uint64_t number, WallTime time) {
  const auto raise_version = [&](uint64_t& known_number, WallTime& known_time) {
    if (known_number < number) std::tie(known_number, known_time) = std::tie(number, time);
  };
  raise_version(version_number_, version_time_);
  if (version_) raise_version(version_->version, version_->time);
  if (request_version_) raise_version(request_version_->version, request_version_->time);
}

Status TransactionManager::WaitForBase(WriteTransaction& writer) {
  RETURN_IF_ERROR(writer.WaitUntilBaseIsPublished());
  RaiseVersionNumber(writer.GetBase().version, writer.GetBase().time);
  return {};
}

void TransactionManager::WaitForVersionNumber() {
  ConfirmBases();
  if (writer_ && !is_base_confirmed_ && confirmation_status_.ok()) {
    confirmation_status_ = WaitForBase(*writer_);
    is_base_confirmed_ = confirmation_status_.ok();
  }
}

void TransactionManager::EndWrite() {
  if (!writer_) return;
  writer_->ReleaseLock();
  RetireWriter();
}

void TransactionManager::RetireWriter() {
  // Outside a request, the last EndRequest has covered all that the transaction has read.
  if (request_ && !is_base_confirmed_) unconfirmed_writers_.push_back(std::move(writer_));
  SetWriter(nullptr);
  if (unconfirmed_writers_.size() >= kMaxUnconfirmedWriterCount) ConfirmBases();
}

void TransactionManager::SetWriter(std::unique_ptr<WriteTransaction> writer) {
  if (writer_lock_flag_ != nullptr) *writer_lock_flag_ = writer != nullptr;
  writer_ = std::move(writer);
}

void TransactionManager::ConfirmBases() {
  std::ignore = WaitForDeferredCommits();  // An error becomes `confirmation_status_`.
  for (const std::unique_ptr<WriteTransaction>& writer : unconfirmed_writers_) {
    if (confirmation_status_.ok()) confirmation_status_ = WaitForBase(*writer);
  }
  unconfirmed_writers_.clear();
}

void TransactionManager::HydrateAtTransactionEnd(
    const std::optional<DatabaseVersion>& version) const {
  if (version && version->snapshot) version->snapshot->StartHydration(!reads_only_schema_);
}

void TransactionManager::EndTransaction() {
  EndWrite();
  if (!request_) HydrateAtTransactionEnd(version_);
  version_.reset();
  if (!request_) ResetPrefetcher();
}

bool TransactionManager::AllowsWrites() const {
  return options_.version_selector.empty() && (!request_ || request_->allows_writes);
}

Status TransactionManager::Read(uint64_t offset, std::span<char> output) {
  return CopyRange(page_size_, offset, output,
                   [this](PageNumber page_number) { return ReadObservedPage(page_number); });
}

std::function<Status(uint64_t, std::span<char>)> TransactionManager::CreateConcurrentReader()
    const {
  return
      [snapshot = version_->snapshot, context = context_](uint64_t offset, std::span<char> output) {
        return CopyRange(snapshot->GetPageSize(), offset, output, [&](PageNumber page_number) {
          return snapshot->ReadPage(page_number, context);
        });
      };
}

Result<Bytes> TransactionManager::ReadObservedPage(PageNumber page_number) {
  if (!options_.observe_read) return ReadPage(page_number);
  Runtime& runtime = engine_.GetRuntime();
  const TimePoint start_time = runtime.GetTime();
  Result<Bytes> page = ReadPage(page_number);
  options_.observe_read(version_->snapshot, page_number, runtime.GetTime() - start_time);
  return page;
}

Result<Bytes> TransactionManager::ReadPage(PageNumber page_number) {
  const std::shared_ptr<Snapshot>& snapshot = version_->snapshot;
  if (writer_ && !is_base_confirmed_ && unconfirmed_pages_.size() < kMaxUnconfirmedPageCount) {
    unconfirmed_pages_.push_back(page_number);
  }
  is_prefetcher_used_ = true;
  if (prefetcher_->HandleRead(snapshot, page_number, context_)) {
    const StoppableWaitScope wait_scope(is_interrupted_);
    prefetcher_->DecodeStatementPages(snapshot, GetRemainingStatements(), context_);
  }
  if (Bytes page = snapshot->FindResidentPage(page_number); !page.empty()) return page;
  const StoppableWaitScope wait_scope(is_interrupted_);
  prefetcher_->HandleMiss(snapshot, page_number, GetRemainingStatements(), context_);
  snapshot->StartHydration(false);
  FetchContext context = context_;
  context.reason = fmt::format("page {}: on demand", page_number);
  const CancellationScope cancellation_scope(is_cancelled_ ? &is_cancelled_ : is_interrupted_);
  return snapshot->ReadPage(page_number, context);
}

std::span<const BoundStatement> TransactionManager::GetRemainingStatements() {
  if (request_) {
    return request_->statements.subspan(std::min(statement_index_, request_->statements.size()));
  }
  std::optional<BoundStatement> statement = find_statement_();
  if (!statement) return {};
  // SQLite reveals no bound values during a nested statement, so the earlier ones are kept.
  if (!running_statement_ || statement->sql != running_statement_->sql ||
      !statement->arguments.empty()) {
    running_statement_ = std::move(statement);
  }
  return {&*running_statement_, 1};
}

void TransactionManager::ResetPrefetcher() {
  if (std::exchange(is_prefetcher_used_, false)) prefetcher_->Reset();
  context_.scope->End(is_cancelled_ && is_cancelled_());
  running_statement_.reset();
}

}  // namespace coldpage
