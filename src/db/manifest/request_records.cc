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

// A record under the key's own hash is a commit. Version 0.3.0 reads this one as a lost stream, so
// it also refuses the request.
uint64_t GetFailureIdentifier(const IdempotencyKey& key) {
  return ComputeChecksum(std::to_string(key.body_hash), key.key_hash);
}

}  // namespace

RequestRecords::RequestRecords(const Manifest& manifest)
    : ids_(DecodeRecords(manifest.request_log().id_records())),
      keys_(DecodeRecords(manifest.request_log().key_records())),
      min_request_time_(manifest.request_log().min_request_time()) {
  const auto& hash_highs = manifest.request_log().body_hash_highs();
  if (std::cmp_not_equal(hash_highs.size(), keys_.size())) return;
  for (int index = 0; index < hash_highs.size(); ++index)
    keys_[index].body_hash_high = hash_highs[index];
}

RequestLookup RequestRecords::LookUpRequest(const RequestIdentity& identity,
                                            bool is_admitted) const {
  using Kind = RequestLookup::Kind;
  const std::optional<IdempotencyKey>& key = identity.key;
  if (const Record* record = key ? FindRequestRecord(keys_, key->key_hash) : nullptr) {
    const bool has_same_body =
        key->HasSameBody({record->identifier, record->body_hash, record->body_hash_high});
    return {has_same_body ? Kind::kCommitted : Kind::kKeyReused, record->position};
  }
  if (key && FindRequestRecord(keys_, GetFailureIdentifier(*key)) != nullptr) {
    return {Kind::kKeyFailed};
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
    RETURN_IF_ERROR(
        InsertKeyRecord({now, key->key_hash, key->body_hash, position, key->body_hash_high}));
  }
  InsertRecord(ids_, {identity.id.time, identity.id.nonce, 0, position});
  return {};
}

Status RequestRecords::RecordFailure(const IdempotencyKey& key, uint64_t now) {
  return InsertKeyRecord({now, GetFailureIdentifier(key)});
}

Status RequestRecords::InsertKeyRecord(const Record& record) {
  if (keys_.size() >= kMaxKeyCount && FindRequestRecord(keys_, record.identifier) == nullptr) {
    return MakeError(StatusCode::kOverloaded,
                     "the database holds {} idempotency keys that have not expired", keys_.size());
  }
  InsertRecord(keys_, record);
  return {};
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
  RemoveExpiredKeys(/*is_empty=*/false, now);
  RemoveExpiredKeys(/*is_empty=*/true, now);
}

void RequestRecords::RemoveExpiredKeys(bool is_empty, uint64_t now) {
  const auto is_selected = [&](const Record& record) { return record.IsEmpty() == is_empty; };
  std::vector<uint64_t> times;
  for (const Record& record : keys_) {
    if (is_selected(record)) times.push_back(record.time);
  }
  size_t expired_count = 0;
  for (; expired_count < times.size(); ++expired_count) {
    const uint64_t time = times[expired_count];
    const size_t later_index = expired_count + kRetainedKeyCount;
    const uint64_t displaced_time = later_index < times.size() ? times[later_index] : UINT64_MAX;
    const uint64_t expiry_time =
        std::min(std::max(displaced_time, time + kMinKeyRetention), time + kMaxKeyRetention);
    // A repetition that was sent before `expiry_time` can arrive at any later time.
    if (expiry_time + kIdRetention >= now) break;
    min_request_time_ = std::max(min_request_time_, expiry_time + kIdRetention / 2);
  }
  for (auto key = keys_.begin(); expired_count > 0; --expired_count) {
    key = keys_.erase(std::find_if(key, keys_.end(), is_selected));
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
  for (const Record& record : keys_) log.add_body_hash_highs(record.body_hash_high);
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
