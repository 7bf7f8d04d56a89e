#include "db/manifest/request_records.h"

#include <algorithm>

#include "util/checksum.h"
#include "util/coding.h"

namespace coldpage {
namespace {

template <typename Records>
auto* FindRequestRecord(Records& records, uint64_t identifier) {
  const auto record = std::ranges::find_if(
      records, [&](const auto& candidate) { return candidate.identifier == identifier; });
  return record == records.end() ? nullptr : &*record;
}

// Earlier builds read a record under the key's own hash as a commit, and never look this one up.
uint64_t GetLostStreamIdentifier(const IdempotencyKey& key) {
  return ComputeChecksum(std::to_string(key.body_hash), key.key_hash);
}

}  // namespace

RequestRecords::RequestRecords(const Manifest& manifest)
    : ids_(DecodeRecords(manifest.request_log().id_records())),
      keys_(DecodeRecords(manifest.request_log().key_records())),
      min_request_time_(manifest.request_log().min_request_time()) {}

RequestLookup RequestRecords::LookUpRequest(const RequestIdentity& identity,
                                            bool is_admitted) const {
  using Kind = RequestLookup::Kind;
  const std::optional<IdempotencyKey>& key = identity.key;
  if (const Record* record = key ? FindRequestRecord(keys_, key->key_hash) : nullptr) {
    return {record->body_hash == key->body_hash ? Kind::kCommitted : Kind::kKeyReused,
            record->position};
  }
  if (key && FindRequestRecord(keys_, GetLostStreamIdentifier(*key)) != nullptr) {
    return {Kind::kStreamLost};
  }
  if (const Record* record = FindRequestRecord(ids_, identity.id.nonce)) {
    return {record->IsEmpty() ? Kind::kAborted : Kind::kCommitted, record->position};
  }
  if (is_admitted || identity.id.time >= min_request_time_) return {};
  return {.kind = Kind::kExpired,
          .retry_time = std::max(min_request_time_, ids_.empty() ? 0 : ids_.back().time + 1)};
}

Status RequestRecords::RecordCommit(const RequestIdentity& identity, SavedPosition position,
                                    uint64_t now) {
  if (const std::optional<IdempotencyKey>& key = identity.key) {
    RETURN_IF_ERROR(InsertKeyRecord({now, key->key_hash, key->body_hash, position}));
  }
  InsertRecord(ids_, {identity.id.time, identity.id.nonce, 0, position});
  return {};
}

Status RequestRecords::RecordLostStream(const IdempotencyKey& key, uint64_t now) {
  return InsertKeyRecord({now, GetLostStreamIdentifier(key)});
}

Status RequestRecords::InsertKeyRecord(const Record& record) {
  if (keys_.size() >= kMaxKeyCount && FindRequestRecord(keys_, record.identifier) == nullptr) {
    return MakeError(StatusCode::kOverloaded,
                     "the database holds {} idempotency keys that have not expired", keys_.size());
  }
  InsertRecord(keys_, record);
  return {};
}

uint64_t RequestRecords::FindDisplacementTime() const {
  size_t key_count = 0;
  for (const Record& record : keys_) {
    if (!record.IsEmpty() && key_count++ == kRetainedKeyCount) return record.time;
  }
  return UINT64_MAX;
}

void RequestRecords::InsertRecord(RecordList& records, const Record& record) {
  if (Record* existing = FindRequestRecord(records, record.identifier)) {
    existing->position = record.position;
  } else {
    records.insert(std::ranges::upper_bound(records, record.time, {}, &Record::time), record);
  }
}

void RequestRecords::RemoveExpiredRecords(uint64_t now) {
  while (!ids_.empty() && (ids_.size() > kMaxIdCount || ids_.front().time + kIdRetention < now)) {
    min_request_time_ = std::max(min_request_time_, ids_.front().time + 1);
    ids_.pop_front();
  }
  for (; !keys_.empty(); keys_.pop_front()) {
    const uint64_t time = keys_.front().time;
    const uint64_t displaced_time = keys_.front().IsEmpty() ? 0 : FindDisplacementTime();
    const uint64_t expiry_time =
        std::min(std::max(displaced_time, time + kMinKeyRetention), time + kMaxKeyRetention);
    // A repetition that was sent before `expiry_time` can arrive at any later time.
    if (expiry_time + kIdRetention >= now) break;
    min_request_time_ = std::max(min_request_time_, expiry_time + kIdRetention / 2);
  }
}

void RequestRecords::LimitKeyTimes(uint64_t max_time) {
  for (auto key = keys_.rbegin(); key != keys_.rend() && key->time > max_time; ++key) {
    key->time = max_time;
  }
}

RequestLog RequestRecords::EncodeLog() const {
  RequestLog log;
  log.set_id_records(EncodeRecords(ids_));
  log.set_key_records(EncodeRecords(keys_));
  log.set_min_request_time(min_request_time_);
  return log;
}

std::string RequestRecords::EncodeRecords(const RecordList& records) {
  std::string bytes;
  uint64_t previous_time = 0;
  for (const Record& record : records) {
    AppendVarint(bytes, record.time - std::exchange(previous_time, record.time));
    AppendFixed(bytes, record.identifier);
    // Earlier builds ignore the upper half.
    AppendVarint(bytes, uint64_t{record.position.error_count} << 32 | record.body_hash);
    AppendVarint(bytes, record.position.request_index);
    AppendVarint(bytes, record.position.statement_count);
  }
  return bytes;
}

RequestRecords::RecordList RequestRecords::DecodeRecords(std::string_view bytes) {
  RecordList records;
  Record record;
  for (ByteReader reader(bytes); !reader.IsAtEnd();) {
    record.time += reader.ReadVarint();
    record.identifier = reader.ReadFixed<uint64_t>();
    const uint64_t count_and_hash = reader.ReadVarint();
    record.body_hash = static_cast<uint32_t>(count_and_hash);
    record.position.error_count = static_cast<uint32_t>(count_and_hash >> 32);
    record.position.request_index = reader.ReadVarint();
    record.position.statement_count = reader.ReadVarint();
    if (reader.ok()) records.push_back(record);
  }
  return records;
}

}  // namespace coldpage
