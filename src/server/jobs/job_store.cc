#include "server/jobs/job_store.h"

#include <nlohmann/json.hpp>
#include <set>

#include "db/commit/key_creation.h"
#include "db/engine/settings.h"
#include "db/manifest/version_selector.h"
#include "fetch/conditional_object.h"
#include "fetch/confirmed_read.h"
#include "keys/block_codec.h"
#include "server/jobs/cbor_decoder.h"
#include "server/jobs/job_operation.h"
#include "sql/analysis.h"
#include "util/checksum.h"
#include "util/log.h"

namespace coldpage {

// An unknown state is one of a later release.
// NOLINTNEXTLINE(readability-identifier-naming): nlohmann::json finds it by its name.
static void from_json(const nlohmann::json& json, JobState& state) {
  constexpr std::array kStates = {JobState::kRunning, JobState::kPaused, JobState::kFailed,
                                  JobState::kCancelled, JobState::kDone};
  state = kStates.at(json.get<size_t>());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobFailure, database_name, error)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobProgress, is_listed, total_count, next_offset, done_count,
                                   skipped_count, pending_names, failures)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobRecord, id, kind_name, state, max_failure_count,
                                   retries_failures, coordinator_id, coordinator_node_id,
                                   update_count, update_time, error, progress)

namespace {

constexpr std::string_view kJobRecordPrefix = "jobs/records/";
constexpr std::string_view kJobSpecPrefix = "jobs/specs/";
constexpr std::string_view kJobNamesPrefix = "jobs/names/";
constexpr std::string_view kRestoreRunPrefix = "jobs/restores/";
constexpr const char* kActiveJobsKey = "jobs/active";
constexpr size_t kJobChecksumBytes = 16;
constexpr size_t kRetainedJobCount = 100;
constexpr std::chrono::days kRestoreRunRetention(90);
constexpr size_t kJobReadConcurrency = 32;
constexpr ConflictPolicy kJobConflictPolicy{
    30, Backoff{std::chrono::milliseconds(50), std::chrono::seconds(1), true}};
constexpr std::array<std::string_view, 5> kJobStateNames = {"running", "paused", "failed",
                                                            "cancelled", "done"};

struct ActiveJobSet {
  std::set<uint64_t> ids;
  uint64_t nonce = 0;  // Gives each write a new ETag.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ActiveJobSet, ids, nonce)

struct SpecObject {  // NOLINT(bugprone-exception-escape): the constructor of JSON null.
  std::string kind;
  nlohmann::json spec;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpecObject, kind, spec)

struct RestoreRunObject {  // NOLINT(bugprone-exception-escape): the constructor of JSON null.
  nlohmann::json spec;
  std::vector<std::string> names;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RestoreRunObject, spec, names)

template <typename Value>
struct StoredJobObject {  // NOLINT(bugprone-exception-escape): the constructor of JSON null.
  Value value;
  std::string etag;  // Empty if the object does not exist.
};

FetchOptions MakeJobFetchOptions() {
  return {.context = {.priority = Priority::kLarge, .reason = "jobs"}, .tenant = "(jobs)"};
}

std::string GetJobKey(std::string_view prefix, uint64_t id) {
  return std::string(prefix) + FormatRunId(id);
}

std::string FormatJobChecksum(std::string_view payload, const std::string& key) {
  return fmt::format("{:016x}", ComputeChecksum(payload, ComputeChecksum(key)));
}

template <typename Value>
Result<Value> DecodeJobPayload(std::string_view payload) try {
  constexpr bool kHasSpec =
      std::is_same_v<Value, SpecObject> || std::is_same_v<Value, RestoreRunObject>;
  ASSIGN_OR_RETURN(const nlohmann::json json, DecodeJobCbor(payload, /*allows_floats=*/kHasSpec));
  return json.get<Value>();
} catch (const std::exception& exception) {
  return Status(StatusCode::kUnsupported, exception.what());
}

// An object is the checksum of its key and payload, and then the payload in CBOR.
Bytes EncodeJobObject(const std::string& key, const nlohmann::json& value) {
  std::string payload;
  nlohmann::json::to_cbor(value, payload);
  return Bytes(FormatJobChecksum(payload, key) + payload);
}

bool IsJobObjectIntact(const std::string& key, std::string_view bytes) {
  return bytes.size() > kJobChecksumBytes &&
         bytes.starts_with(FormatJobChecksum(bytes.substr(kJobChecksumBytes), key));
}

ConditionalObject GetJobObject(Engine& engine, const std::string& key) {
  return {engine.GetScheduler(), key, MakeJobFetchOptions(),
          std::bind_front(IsJobObjectIntact, key)};
}

template <typename Value>
Result<StoredJobObject<Value>> DecodeJobObject(const std::string& key,
                                               const StoreResponse& response) {
  if (response.etag.empty()) return StoredJobObject<Value>();
  const std::string_view bytes = response.body.view();
  if (ParseKeyId(bytes)) {
    return MakeError(StatusCode::kUnsupported,
                     "{} is encrypted; check COLDPAGE_MASTER_KEY and COLDPAGE_KEY_STORE", key);
  }
  if (!IsJobObjectIntact(key, bytes))
    return MakeError(StatusCode::kCorrupt, "{} is damaged; delete it", key);
  Result<Value> value = DecodeJobPayload<Value>(bytes.substr(kJobChecksumBytes));
  if (!value.ok()) return value.status().AddContext("cannot decode " + key);
  return StoredJobObject<Value>{*std::move(value), response.etag};
}

template <typename Value>
Result<StoredJobObject<Value>> ReadJobObject(Engine& engine, const std::string& key) {
  ASSIGN_OR_RETURN(const StoreResponse response, GetJobObject(engine, key).ReadObject());
  return DecodeJobObject<Value>(key, response);
}

// For a key that is written once. An existing object stays, as after a retry of this write.
Status CreateJobObject(Engine& engine, const std::string& key, const nlohmann::json& value) {
  return GetJobObject(engine, key).WriteUnlessChanged("", EncodeJobObject(key, value));
}

Status DeleteJobObject(Engine& engine, std::string_view prefix, uint64_t id) {
  return engine.GetScheduler()
      .Execute({.method = StoreMethod::kDelete, .key = GetJobKey(prefix, id)},
               MakeJobFetchOptions())
      .status();
}

// `edit` receives a StoredJobObject, and returns whether it has changed the value.
template <typename Value>
Result<Value> UpdateJobObject(Engine& engine, const std::string& key, const auto& edit) {
  StoredJobObject<Value> stored;
  const auto edit_object = [&](const StoreResponse& response) -> Result<std::optional<Bytes>> {
    ASSIGN_OR_RETURN(stored, DecodeJobObject<Value>(key, response));
    ASSIGN_OR_RETURN(const bool is_changed, edit(stored));
    return is_changed ? std::optional(EncodeJobObject(key, stored.value)) : std::nullopt;
  };
  RETURN_IF_ERROR(GetJobObject(engine, key).UpdateObject(edit_object, kJobConflictPolicy));
  return std::move(stored.value);
}

Status MakeNoSuchJobError(uint64_t id) {
  return MakeError(StatusCode::kNotFound, "no job has the id {}", FormatRunId(id));
}

Status MakeUnknownJobStateError(uint64_t id, const Status& write_error) {
  return MakeError(StatusCode::kCommitUnknown,
                   "the record of job {0} may or may not be saved, which `coldpage jobs show {0}` "
                   "shows: {1}",
                   FormatRunId(id), write_error.ToString());
}

bool NeedsCoordinator(const JobRecord& record) {
  return record.state == JobState::kRunning || record.coordinator_id != 0;
}

Status CheckJobCanRunOnNodes(Engine& engine, const JobSpec& spec) {
  RETURN_IF_ERROR(CheckNodesRunJobs(engine));
  RETURN_IF_ERROR(ParseJobSpec(spec.kind, ConvertSpecToJson(spec)));
  if (spec.kind == JobKind::kRestore) return ResolveRestoreTarget(engine, spec.restore).status();
  const MigrationPlan& plan = spec.migration;
  if (spec.kind != JobKind::kSql ||
      (spec.version_selector.empty() &&
       (!plan.migrations.empty() || !AnalyzeSql(plan.sql).is_repeatable))) {
    return {};
  }
  return {StatusCode::kInvalidArgument,
          "a job stores no rows, so it cannot be a query; run `coldpage sql --all --on-nodes "
          "--into FILE`"};
}

}  // namespace

Status CheckNodesRunJobs(Engine& engine) {
  engine.GetContext().probe.Start();
  RETURN_IF_ERROR(engine.GetContext().probe.WaitForResult());
  return RequireFencedStore(engine, "a job on nodes");
}

Result<JobRecord> DecodeJobRecord(std::string_view payload) {
  return DecodeJobPayload<JobRecord>(payload);
}

nlohmann::json ConvertRecordToJson(const JobRecord& record) { return record; }

bool CanJobWrite(const JobRecord& record) {
  return record.kind_name == GetJobKindName(JobKind::kSql) ||
         record.kind_name == GetJobKindName(JobKind::kRestore);
}

bool AwaitsSuccessor(const JobRecord& record) {
  return CanJobWrite(record) && record.state == JobState::kRunning && record.coordinator_id == 0 &&
         !record.retries_failures;
}

std::optional<JobCommand> ParseJobCommand(std::string_view name) {
  if (name == "pause") return JobCommand::kPause;
  if (name == "resume") return JobCommand::kResume;
  if (name == "cancel") return JobCommand::kCancel;
  return std::nullopt;
}

std::string_view DescribeJobState(const JobRecord& record) {
  if (record.coordinator_id != 0 && record.state == JobState::kPaused) return "pausing";
  if (record.coordinator_id != 0 && record.state == JobState::kCancelled) return "cancelling";
  return kJobStateNames.at(static_cast<size_t>(record.state));
}

nlohmann::ordered_json DescribeJob(const JobRecord& record, bool lists_failures) {
  using Json = nlohmann::ordered_json;
  const JobProgress& progress = record.progress;
  Json json = {
      {"id", FormatRunId(record.id)},
      {"kind", record.kind_name},
      {"state", DescribeJobState(record)},
      {"total", progress.is_listed ? Json(progress.total_count) : Json()},
      {"done", progress.done_count},
      {"skipped", progress.skipped_count},
      {"failed", progress.failures.size()},
      {"max_failures", record.max_failure_count},
      {"coordinator", record.coordinator_id != 0 ? Json(record.coordinator_node_id) : Json()},
      {"created", FormatWallTime(GetRunStartTime(record.id))},
      {"updated", FormatWallTime(ToWallTime(record.update_time))},
      {"error", record.error.empty() ? Json() : Json(record.error)}};
  if (!lists_failures) return json;
  json["failures"] = Json::array();
  for (const JobFailure& failure : progress.failures) {
    json["failures"].push_back({{"database", failure.database_name}, {"error", failure.error}});
  }
  return json;
}

Result<JobRecord> JobStore::CreateJob(const JobSpec& spec) {
  RETURN_IF_ERROR(CheckJobCanRunOnNodes(engine_, spec));
  RETURN_IF_ERROR(PrepareJobKey(engine_.GetContext()));
  const JobRecord record{.id = GenerateRunId(engine_),
                         .kind_name = std::string(GetJobKindName(spec.kind)),
                         .max_failure_count = spec.max_failure_count,
                         .update_time = engine_.GetContext().GetUnixMilliseconds()};
  RETURN_IF_ERROR(CreateJobObject(engine_, GetJobKey(kJobSpecPrefix, record.id),
                                  SpecObject{record.kind_name, ConvertSpecToJson(spec)}));
  RETURN_IF_ERROR(ActivateJob(record.id));
  if (const Status status =
          CreateJobObject(engine_, GetJobKey(kJobRecordPrefix, record.id), record);
      !status.ok()) {
    return MakeUnknownJobStateError(record.id, status);
  }
  ReactivateJob(record.id);
  if (const Status status = DeleteOldJobs(); !status.ok()) {
    GetLogger().warn("cannot delete the oldest jobs: {}", status.ToString());
  }
  return record;
}

Result<JobRecord> JobStore::ControlJob(uint64_t id, JobCommand command,
                                       std::optional<uint64_t> max_failure_count) {
  if (max_failure_count > kMaxJobFailureCount) {
    return MakeError(StatusCode::kInvalidArgument, "max_failures is at most {}",
                     kMaxJobFailureCount);
  }
  const JobState state = command == JobCommand::kPause    ? JobState::kPaused
                         : command == JobCommand::kResume ? JobState::kRunning
                                                          : JobState::kCancelled;
  if (command == JobCommand::kResume) {
    RETURN_IF_ERROR(ReadJob(id));
    RETURN_IF_ERROR(ActivateJob(id));
  }
  bool has_started_write = false;
  const auto apply_command = [&](JobRecord& record) -> Result<bool> {
    if (record.state != state &&
        (record.state == JobState::kDone || record.state == JobState::kCancelled)) {
      return MakeError(StatusCode::kAlreadyExists, "job {} is already {}", FormatRunId(id),
                       DescribeJobState(record));
    }
    if (command != JobCommand::kResume && AwaitsSuccessor(record)) {
      for (std::string& name : std::exchange(record.progress.pending_names, {})) {
        record.progress.failures.push_back({std::move(name), std::string(kInterruptedItemError)});
      }
    }
    record.retries_failures |= command == JobCommand::kResume && record.state != state;
    record.max_failure_count = max_failure_count.value_or(record.max_failure_count);
    record.state = state;
    has_started_write = true;
    return true;
  };
  Result<JobRecord> record = UpdateJob(id, apply_command);
  if (!record.ok() && has_started_write && record.status().code() != StatusCode::kAlreadyExists) {
    return MakeUnknownJobStateError(id, record.status());
  }
  // The removal of a cancelled job from the active set deletes its names.
  if (record.ok() && command != JobCommand::kPause) ReactivateJob(id);
  return record;
}

Result<std::vector<JobRecord>> JobStore::ListJobs() {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, ListIds(kJobRecordPrefix));
  std::vector<JobRecord> records(ids.size());
  const auto read_record = [&](size_t index) -> Status {
    ASSIGN_OR_RETURN(auto stored,
                     ReadJobObject<JobRecord>(engine_, GetJobKey(kJobRecordPrefix, ids[index])));
    records[index] = std::move(stored.value);
    return {};
  };
  RETURN_IF_ERROR(
      RunInParallel(engine_.GetRuntime(), ids.size(), kJobReadConcurrency, read_record));
  std::erase_if(records, [](const JobRecord& record) { return record.id == 0; });
  return records;
}

Result<JobRecord> JobStore::ReadJob(uint64_t id) {
  return UpdateJob(id, [](JobRecord&) { return false; });
}

Result<JobRecord> JobStore::UpdateJob(uint64_t id, const RecordEdit& edit) {
  const auto edit_record = [&](StoredJobObject<JobRecord>& stored) -> Result<bool> {
    if (stored.etag.empty()) return MakeNoSuchJobError(id);
    ASSIGN_OR_RETURN(const bool is_changed, edit(stored.value));
    if (!is_changed) return false;
    ++stored.value.update_count;
    stored.value.update_time = engine_.GetContext().GetUnixMilliseconds();
    return true;
  };
  return UpdateJobObject<JobRecord>(engine_, GetJobKey(kJobRecordPrefix, id), edit_record);
}

Result<JobSpec> JobStore::ReadSpec(uint64_t id) {
  ASSIGN_OR_RETURN(const auto stored,
                   ReadJobObject<SpecObject>(engine_, GetJobKey(kJobSpecPrefix, id)));
  if (stored.etag.empty()) return MakeNoSuchJobError(id);
  const std::optional<JobKind> kind = ParseJobKind(stored.value.kind);
  if (!kind) return Status(StatusCode::kUnsupported, "a later release has created the job");
  return ParseJobSpec(*kind, stored.value.spec);
}

Result<std::string> JobStore::LoadNames(uint64_t id, const JobSpec& spec) {
  const std::string key = GetJobKey(kJobNamesPrefix, id);
  const auto list_names = [&](StoredJobObject<std::string>& stored) -> Result<bool> {
    if (!stored.etag.empty()) return false;
    ASSIGN_OR_RETURN(const JobRecord record, ReadJob(id));
    // The job's offset means nothing in another list.
    if (record.progress.is_listed) {
      return MakeError(StatusCode::kCorrupt, "{} is missing; start a new job", key);
    }
    ASSIGN_OR_RETURN(const std::vector<std::string> names, SelectDatabases(engine_, spec));
    for (const std::string& name : names) stored.value += name + '\n';
    return true;
  };
  return UpdateJobObject<std::string>(engine_, key, list_names);
}

Result<std::vector<JobRecord>> JobStore::RefreshActiveJobs(JobActivation& last_activation) {
  std::vector<JobRecord> records;
  const auto remove_stopped_jobs = [&](StoredJobObject<ActiveJobSet>& stored) -> Result<bool> {
    records.clear();
    const TimePoint now = engine_.GetRuntime().GetTime();
    if (last_activation.nonce != stored.value.nonce) last_activation = {stored.value.nonce, now};
    bool is_changed = false;
    for (const uint64_t id : std::exchange(stored.value.ids, {})) {
      Result<JobRecord> record = ReadJob(id);
      const bool is_final = record.ok() && record->state >= JobState::kCancelled;
      if (!record.ok() && record.status().code() != StatusCode::kNotFound) {
        GetLogger().warn("cannot read job {}: {}", FormatRunId(id), record.status().ToString());
      } else if (record.ok() && NeedsCoordinator(*record)) {
        records.push_back(*std::move(record));
      } else if (is_final || now >= last_activation.time + kJobActivationTimeout) {
        if (is_final || !record.ok())
          RETURN_IF_ERROR(DeleteJobObject(engine_, kJobNamesPrefix, id));
        is_changed = true;
        continue;
      }
      stored.value.ids.insert(id);
    }
    return is_changed;
  };
  RETURN_IF_ERROR(UpdateJobObject<ActiveJobSet>(engine_, kActiveJobsKey, remove_stopped_jobs));
  return records;
}

Result<uint64_t> JobStore::CreateRestoreRun(const RestoreRun& run) {
  const uint64_t id = GenerateRunId(engine_);
  RETURN_IF_ERROR(CreateJobObject(engine_, GetJobKey(kRestoreRunPrefix, id),
                                  RestoreRunObject{ConvertSpecToJson(run.spec), run.names}));
  if (const Status status = DeleteOldRestoreRuns(id); !status.ok()) {
    GetLogger().warn("cannot delete the oldest restore runs: {}", status.ToString());
  }
  return id;
}

Result<RestoreRun> JobStore::ReadRestoreRun(uint64_t id) {
  ASSIGN_OR_RETURN(auto stored,
                   ReadJobObject<RestoreRunObject>(engine_, GetJobKey(kRestoreRunPrefix, id)));
  if (stored.etag.empty()) {
    return MakeError(StatusCode::kNotFound,
                     "no run of `restore --all` in this store has the id {}; pass the id that the "
                     "run printed, or resume a job with `coldpage jobs resume`",
                     FormatRunId(id));
  }
  ASSIGN_OR_RETURN(JobSpec spec, ParseJobSpec(JobKind::kRestore, stored.value.spec));
  return RestoreRun{std::move(spec), std::move(stored.value.names)};
}

Status JobStore::CheckRestoreRunExists(uint64_t id) {
  const Result<JobRecord> job = ReadJob(id);
  if (job.ok() && job->kind_name == GetJobKindName(JobKind::kRestore)) return {};
  if (job.status().code() != StatusCode::kNotFound) RETURN_IF_ERROR(job);
  Status status = ReadRestoreRun(id).status();
  if (status.code() != StatusCode::kNotFound) return status;
  return MakeError(StatusCode::kNotFound,
                   "neither the store nor a selected database records a restore with the id {}",
                   FormatRunId(id));
}

Status JobStore::DeleteOldRestoreRuns(uint64_t newest_id) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, ListIds(kRestoreRunPrefix));
  for (const uint64_t id : ids) {
    if (GetRunStartTime(id) >= GetRunStartTime(newest_id) - kRestoreRunRetention) break;
    RETURN_IF_ERROR(DeleteJobObject(engine_, kRestoreRunPrefix, id));
  }
  return {};
}

Result<std::vector<uint64_t>> JobStore::ListIds(std::string_view prefix) {
  std::vector<uint64_t> ids;
  const auto add_ids = [&](const StoreResponse& page) {
    for (const ListedObject& object : page.objects) {
      const Result<uint64_t> id = ParseRunId(object.key.substr(object.key.rfind('/') + 1));
      if (id.ok()) ids.push_back(*id);
    }
    return Status();
  };
  RETURN_IF_ERROR(ListConfirmedPages(engine_.GetScheduler(),
                                     {.method = StoreMethod::kList, .key = std::string(prefix)},
                                     MakeJobFetchOptions(), nullptr, add_ids));
  return ids;
}

Status JobStore::ActivateJob(uint64_t id) {
  const auto add_id = [&](StoredJobObject<ActiveJobSet>& stored) -> Result<bool> {
    stored.value.ids.insert(id);
    stored.value.nonce = engine_.GetRuntime().GenerateRandom();
    return true;
  };
  return UpdateJobObject<ActiveJobSet>(engine_, kActiveJobsKey, add_id).status();
}

// The first activation can have timed out, and release 0.4.0 does not wait for that.
void JobStore::ReactivateJob(uint64_t id) {
  if (const Status status = ActivateJob(id); !status.ok()) {
    GetLogger().warn("cannot add job {} to {} again: {}", FormatRunId(id), kActiveJobsKey,
                     status.ToString());
  }
}

Status JobStore::DeleteOldJobs() {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, ListIds(kJobRecordPrefix));
  for (size_t index = 0; index + kRetainedJobCount < ids.size(); ++index) {
    ASSIGN_OR_RETURN(const JobRecord record, ReadJob(ids[index]));
    if (NeedsCoordinator(record) || record.state == JobState::kPaused) continue;
    for (const std::string_view prefix : {kJobNamesPrefix, kJobSpecPrefix, kJobRecordPrefix}) {
      RETURN_IF_ERROR(DeleteJobObject(engine_, prefix, record.id));
    }
  }
  return {};
}

}  // namespace coldpage
