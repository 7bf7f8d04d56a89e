// The decoders of jobs: their stored objects, their requests, and the replies of their items.

#include <nlohmann/json.hpp>

#include "server/api/json_writer.h"
#include "server/jobs/job_item.h"
#include "server/jobs/job_operation.h"
#include "server/jobs/job_store.h"
#include "tests/fuzz/fuzz_target.h"

namespace coldpage::fuzz {
namespace {

std::string EncodeCbor(const nlohmann::json& json) {
  std::string bytes;
  nlohmann::json::to_cbor(json, bytes);
  return bytes;
}

Inputs CreateJobRecords() {
  return {EncodeCbor(ConvertRecordToJson(
      {.id = uint64_t{1} << 60,
       .kind_name = "sql",
       .state = JobState::kPaused,
       .coordinator_id = 1,
       .update_time = uint64_t{1} << 40,
       .progress = {.is_listed = true, .pending_names = {"a"}, .failures = {{"b", "error"}}}}))};
}

bool FuzzJobRecord(std::string_view input) {
  const Result<JobRecord> record = DecodeJobRecord(input);
  if (!record.ok()) return false;
  const Result<JobRecord> copy = DecodeJobRecord(EncodeCbor(ConvertRecordToJson(*record)));
  COLDPAGE_CHECK(copy.ok() &&
                 FormatJson(DescribeJob(*copy, true)) == FormatJson(DescribeJob(*record, true)));
  return true;
}

Inputs CreateJobSpecs() {
  JobSpec directory_spec{.name_patterns = {"a*"}};
  directory_spec.migration.migrations = {
      {.id = "1", .alternative_ids = {"01"}, .sql_hashes = {"0"}, .sql = "DROP TABLE t"}};
  directory_spec.migration.baseline_id = "1";
  JobSpec script_spec;
  script_spec.migration.sql = "UPDATE t SET a = 1";
  const JobSpec restore_spec{.kind = JobKind::kRestore, .restore = {"2030-01-31T12:00:00Z"}};
  Inputs inputs;
  for (const JobSpec& spec : {directory_spec, script_spec, restore_spec}) {
    inputs.push_back(ConvertSpecToJson(spec).dump());
  }
  return inputs;
}

bool FuzzJobSpec(std::string_view input) {
  const auto json = nlohmann::json::parse(input, nullptr, /*allow_exceptions=*/false);
  bool is_accepted = false;
  for (const JobKind kind : {JobKind::kSql, JobKind::kRestore}) {
    const Result<JobSpec> spec = ParseJobSpec(kind, json);
    if (!spec.ok()) continue;
    const Result<JobSpec> copy = ParseJobSpec(kind, ConvertSpecToJson(*spec));
    COLDPAGE_CHECK(copy.ok() && ConvertSpecToJson(*copy) == ConvertSpecToJson(*spec));
    COLDPAGE_CHECK(JobOperation::Create(*copy, 1).ok());
    is_accepted = true;
  }
  return is_accepted;
}

Inputs CreateItemReplies() {
  EncodedRows rows;
  rows.AddRow("row");
  return {std::move(rows).EncodeReply(ItemOutcome::kDone).body,
          EncodeItemReply(ItemOutcome::kSkipped).body};
}

bool FuzzItemReply(std::string_view input) {
  EncodedRows rows;
  return DecodeItemReply({.body = std::string(input)}, rows).ok();
}

}  // namespace

std::vector<FuzzTarget> ListJobTargets() {
  return {{"job_record", CreateJobRecords, FuzzJobRecord},
          {"job_spec", CreateJobSpecs, FuzzJobSpec},
          {"job_item_reply", CreateItemReplies, FuzzItemReply}};
}

}  // namespace coldpage::fuzz
