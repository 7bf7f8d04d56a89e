#include "db/manifest/import_record.h"

#include "fetch/conditional_object.h"
#include "format/keys.h"
#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

FetchOptions MakeImportRecordOptions(const std::string& database_name) {
  return {.context = {.reason = "import record"}, .tenant = database_name};
}

}  // namespace

// The cleanup of earlier releases deletes every unknown key under "sections/".
std::string GetImportRecordKey(std::string_view database_name) {
  return GetDatabasePrefix(database_name) + "import";
}

void RequestImportRecord(FetchScheduler& scheduler, const std::string& database_name,
                         const Future<Result<StoreResponse>>& reply) {
  scheduler.Submit(
      {.key = GetImportRecordKey(database_name)}, MakeImportRecordOptions(database_name),
      [reply](Result<StoreResponse> response) { reply.SetValue(std::move(response)); });
}

Result<ImportRecord> DecodeImportRecord(const Result<StoreResponse>& reply, uint64_t state_id) {
  ImportRecord record{.state_id = state_id};
  if (reply.status().code() == StatusCode::kNotFound) return record;
  RETURN_IF_ERROR(reply);
  record.etag = reply->etag;
  ByteReader reader = OpenChecksummedPayload(reply->body.view(), 0);
  if (reader.ReadFixed<uint64_t>() == state_id) {
    record.has_changes = reader.ReadVarint() != 0;
    record.metadata_hash = reader.ReadFixed<uint64_t>();
  }
  record.has_changes |= !reader.ok();
  return record;
}

Status ReplaceImportRecord(FetchScheduler& scheduler, const std::string& database_name,
                           const ImportRecord& record) {
  std::string payload;
  AppendFixed(payload, record.state_id);
  AppendVarint(payload, record.has_changes ? 1 : 0);
  AppendFixed(payload, record.metadata_hash);
  AppendFixed(payload, scheduler.GetRuntime().GenerateRandom());  // No ETag repeats.
  const ConditionalObject object(scheduler, GetImportRecordKey(database_name),
                                 MakeImportRecordOptions(database_name));
  Status status = object.WriteObject(record.etag, Bytes(PrependChecksum(payload, 0))).status();
  const StatusCode code = status.code();
  if (code != StatusCode::kPreconditionFailed && code != StatusCode::kNotFound) return status;
  return {StatusCode::kStaleSnapshot, "another update has read the file"};
}

}  // namespace coldpage
