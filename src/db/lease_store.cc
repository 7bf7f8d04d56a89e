#include "db/lease_store.h"

#include "util/checksum.h"
#include "util/coding.h"

namespace coldpage {
namespace {

constexpr uint8_t kLeaseFormatVersion = 1;
constexpr int kMaxLeaseReadCount = 3;
constexpr Duration kReadTimeout = std::chrono::seconds(5);
constexpr Duration kWriteTimeout = std::chrono::milliseconds(1500);

std::string GetLeaseKey(const std::string& node_id) { return std::string(kLeasePrefix) + node_id; }

}  // namespace

Bytes EncodeLeaseRecord(const LeaseRecord& record, uint64_t nonce) {
  std::string payload;
  AppendFixed(payload, kLeaseFormatVersion);
  AppendFixed(payload, nonce);
  AppendFixed(payload, record.incarnation);
  AppendFixed<int64_t>(payload, record.duration.count());
  AppendFixed<uint8_t>(payload, record.is_revoked ? 1 : 0);
  AppendLengthPrefixed(payload, record.node_id);
  AppendLengthPrefixed(payload, record.url);
  // Builds of store formats 1 and 2 neither write nor read the remaining fields.
  AppendFixed(payload, record.build.max_format);
  AppendLengthPrefixed(payload, record.build.version);
  std::string bytes;
  AppendFixed(bytes, ComputeChecksum(payload));
  return Bytes(bytes + payload);
}

Result<LeaseRecord> DecodeLeaseRecord(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto checksum = reader.ReadFixed<uint64_t>();
  if (checksum != ComputeChecksum(reader.GetRemaining())) {
    return Status(StatusCode::kCorrupt, "lease has a checksum mismatch");
  }
  if (const auto version = reader.ReadFixed<uint8_t>(); version > kLeaseFormatVersion) {
    return MakeError(StatusCode::kUnsupported,
                     "lease has format version {}, but this build reads up to version {}", version,
                     kLeaseFormatVersion);
  }
  reader.ReadFixed<uint64_t>();  // The nonce.
  LeaseRecord record;
  record.incarnation = reader.ReadFixed<uint64_t>();
  record.duration = Duration(reader.ReadFixed<int64_t>());
  record.is_revoked = reader.ReadFixed<uint8_t>() != 0;
  record.node_id = reader.ReadLengthPrefixed();
  record.url = reader.ReadLengthPrefixed();
  if (!reader.IsAtEnd()) {
    record.build.max_format = reader.ReadFixed<StoreFormat>();
    record.build.version = reader.ReadLengthPrefixed();
  }
  if (!reader.ok() || record.duration <= Duration::zero() || record.duration > kMaxLeaseDuration) {
    return Status(StatusCode::kCorrupt, "lease has invalid fields");
  }
  return record;
}

Result<std::vector<ListedObject>> ListLeases(FetchScheduler& scheduler,
                                             const FetchOptions& options) {
  std::vector<ListedObject> leases;
  RETURN_IF_ERROR(scheduler.ListAll(
      {.key = std::string(kLeasePrefix)}, options, [&](const StoreResponse& page) {
        leases.insert(leases.end(), page.objects.begin(), page.objects.end());
        return Status();
      }));
  return leases;
}

Result<ObservedLease> ReadLease(FetchScheduler& scheduler, const std::string& node_id) {
  for (int read_count = 1;; ++read_count) {
    const Result<StoreResponse> response = scheduler.Execute(
        {.key = GetLeaseKey(node_id)},
        {.context = {.priority = Priority::kControl, .reason = "lease"}, .timeout = kReadTimeout});
    ObservedLease lease{.reply_time = scheduler.GetRuntime().GetTime()};
    if (response.status().code() == StatusCode::kNotFound) return lease;
    RETURN_IF_ERROR(response);
    lease.etag = response->etag;
    lease.body = response->body;
    Result<LeaseRecord> record = DecodeLeaseRecord(lease.body.view());
    if (record.status().code() == StatusCode::kUnsupported) return record.status();
    if (record.ok() && record->node_id == node_id) lease.record = *std::move(record);
    if (lease.record || read_count == kMaxLeaseReadCount) return lease;
  }
}

Result<std::string> WriteLease(FetchScheduler& scheduler, const std::string& node_id,
                               const std::string& etag, Bytes body) {
  ASSIGN_OR_RETURN(
      StoreResponse response,
      scheduler.Execute({.method = StoreMethod::kPut,
                         .key = GetLeaseKey(node_id),
                         .if_match = etag,
                         .if_none_match = etag.empty() ? "*" : "",
                         .body = std::move(body)},
                        {.context = {.priority = Priority::kControl, .reason = "lease"},
                         .should_retry = false,
                         .timeout = kWriteTimeout}));
  return std::move(response.etag);
}

}  // namespace coldpage
