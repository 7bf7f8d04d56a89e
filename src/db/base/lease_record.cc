#include "db/base/lease_record.h"

#include "util/checksum.h"
#include "util/coding.h"

namespace coldpage {
namespace {

constexpr uint8_t kLeaseFormatVersion = 1;

}  // namespace

bool LeaseRecord::CanBeNode() const {
  if (!url.empty()) return true;
  return had_url.value_or(state == LeaseState::kEnded &&
                          !node_id.starts_with(kCommandNodeIdPrefix) &&
                          !node_id.starts_with(kExtensionNodeIdPrefix));
}

Bytes EncodeLeaseRecord(const LeaseRecord& record, uint64_t nonce) {
  std::string payload;
  AppendFixed(payload, kLeaseFormatVersion);
  AppendFixed(payload, nonce);
  AppendFixed(payload, record.incarnation);
  AppendFixed<int64_t>(payload, record.duration.count());
  AppendFixed<uint8_t>(payload, record.state == LeaseState::kEnded ? 1 : 0);
  AppendLengthPrefixed(payload, record.node_id);
  AppendLengthPrefixed(payload, record.url);
  // Builds of store formats 1 and 2 neither write nor read the remaining fields, so kRevoked is
  // a renewal to them.
  AppendFixed(payload, record.build.max_format);
  AppendLengthPrefixed(payload, record.build.version);
  AppendFixed<int64_t>(payload, record.revocation_delay.count());
  AppendFixed<uint8_t>(payload, record.state == LeaseState::kRevoked ? 1 : 0);
  AppendVarint(payload, record.release_requests.size());
  for (const ReleaseRequest& request : record.release_requests) {
    AppendFixed(payload, request.nonce);
    AppendLengthPrefixed(payload, request.database_name);
  }
  if (record.had_url) AppendFixed<uint8_t>(payload, *record.had_url ? 1 : 0);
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
  if (reader.ReadFixed<uint8_t>() != 0) record.state = LeaseState::kEnded;
  record.node_id = reader.ReadLengthPrefixed();
  record.url = reader.ReadLengthPrefixed();
  if (!reader.IsAtEnd()) {
    record.build.max_format = reader.ReadFixed<StoreFormat>();
    record.build.version = reader.ReadLengthPrefixed();
    record.revocation_delay = Duration(reader.ReadFixed<int64_t>());
    if (reader.ReadFixed<uint8_t>() != 0) record.state = LeaseState::kRevoked;
    for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count) {
      record.release_requests.push_back(
          {reader.ReadFixed<uint64_t>(), std::string(reader.ReadLengthPrefixed())});
    }
    if (!reader.IsAtEnd()) record.had_url = reader.ReadFixed<uint8_t>() != 0;
  }
  if (!reader.ok() || record.duration <= Duration::zero() || record.duration > kMaxLeaseDuration ||
      record.revocation_delay < Duration::zero() || record.revocation_delay > kMaxLeaseDuration) {
    return Status(StatusCode::kCorrupt, "lease has invalid fields");
  }
  return record;
}

}  // namespace coldpage
