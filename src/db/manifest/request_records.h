#pragma once

// The requests and idempotency keys that have recently committed to one database (P1). See
// models/request.pml.
//
// Invariants:
//  1. A record is saved by the same manifest write as its commit.
//  2. A request whose id or key has another request's record does not commit.
//  3. Removing a record raises `min_request_time` above the id of every request that it refuses. A
//     request below that time commits only in a commit queue that admitted it before.
//  4. All commits of a request are in one commit queue, so a saved takeover makes a record final.
//  5. The empty record of a key and body, called a failure, refuses both together. It follows every
//     final reply without a commit, including the success of a write that changes nothing.

#include <deque>
#include <memory>
#include <optional>

#include "format/manifest.pb.h"
#include "util/runtime.h"

namespace coldpage {

// Chosen by the node that receives the request from its client.
struct RequestId {
  uint64_t time = 0;  // In the unit of the manifest.
  uint64_t nonce = 0;
};

struct IdempotencyKey {
  bool HasSameBody(const IdempotencyKey& other) const {
    return body_hash == other.body_hash && (body_hash_high == other.body_hash_high ||
                                            body_hash_high == 0 || other.body_hash_high == 0);
  }

  uint64_t key_hash = 0;
  uint32_t body_hash = 0;       // The low half of a 64-bit hash.
  uint32_t body_hash_high = 0;  // Zero if release 0.4.0 has forwarded or stored the key.
};

struct RequestIdentity {
  RequestId id;
  std::optional<IdempotencyKey> key;
  bool is_resent = false;   // Another copy with this id may have run, or may run later.
  TimePoint creation_time;  // Only on the node that chose the id.
};

// The position of a commit in a pipeline.
struct SavedPosition {
  size_t request_index = 0;
  size_t statement_count = 0;  // Of that batch or sequence, through the one that committed.
  uint32_t error_count = 0;    // Only in a record: the earlier statements that failed.
};

struct RequestLookup {
  enum class Kind {
    kAbsent,
    kExpired,    // The id is below `min_request_time`, so its record may have been removed.
    kAborted,    // The id has an empty record, so no copy of it commits.
    kCommitted,  // Another copy, or a request with the same key and body, has committed.
    kKeyReused,  // A request with the same key and another body has committed.
    kKeyFailed,  // A request with the same key and body has ended without a commit.
  };

  Kind kind = Kind::kAbsent;
  SavedPosition position;   // With kCommitted: of the last commit.
  uint64_t retry_time = 0;  // With kExpired: a time that is above all records.
};

// One run of one copy of a request. Not thread-safe.
struct TrackedRequest {
  RequestIdentity identity;
  SavedPosition position;           // Of the running statement.
  RequestLookup lookup;             // The last result of the commit queue.
  std::weak_ptr<const void> queue;  // The commit queue that admitted it.
  // Stands for this run in a commit queue that is created while it runs.
  std::shared_ptr<const RequestIdentity> registration;
  // It has no commit, and its reply will promise that no request with its key and body commits.
  bool has_final_reply = false;
};

using RequestRegistrations = std::vector<std::weak_ptr<const RequestIdentity>>;

// Not thread-safe. Times are in the unit of the manifest.
class RequestRecords {
 public:
  static constexpr uint64_t kIdRetention = 30'000;
  static constexpr size_t kMaxIdCount = 2048;
  // A key is retained for the maximum time, or until this many later keys and the minimum time.
  // Commits and failures are counted separately.
  static constexpr uint64_t kMinKeyRetention = 120'000;
  static constexpr uint64_t kMaxKeyRetention = 86'400'000;
  static constexpr size_t kRetainedKeyCount = 4096;
  static constexpr size_t kMaxKeyCount = 65'536;

  explicit RequestRecords(const Manifest& manifest);

  RequestLookup LookUpRequest(const RequestIdentity& identity, bool is_admitted) const;
  // Adds or updates the records of the id and the key. Returns kOverloaded at kMaxKeyCount.
  Status RecordCommit(const RequestIdentity& identity, SavedPosition position, uint64_t now);
  void RecordAbort(const RequestId& id) { InsertRecord(ids_, {id.time, id.nonce}); }
  // Keeps every request with this key and body from committing.
  // Returns kOverloaded at kMaxKeyCount.
  Status RecordFailure(const IdempotencyKey& key, uint64_t now);
  void RemoveExpiredRecords(uint64_t now);
  // Lowers the times of the keys that a wrong clock has dated after `max_time`.
  void LimitKeyTimes(uint64_t max_time);
  RequestLog EncodeLog() const;

 private:
  struct Record {
    uint64_t time = 0;
    uint64_t identifier = 0;  // RequestId::nonce or IdempotencyKey::key_hash.
    uint32_t body_hash = 0;
    SavedPosition position;  // Zero in an empty record.
    uint32_t body_hash_high = 0;

    bool IsEmpty() const { return position.statement_count == 0; }
  };
  using RecordList = std::deque<Record>;  // Sorted by time.

  static RecordList DecodeRecords(std::string_view bytes);
  static std::string EncodeRecords(const RecordList& records);
  static void InsertRecord(RecordList& records, const Record& record);
  Status InsertKeyRecord(const Record& record);
  // Considers only the keys whose Record::IsEmpty equals `is_empty`.
  void RemoveExpiredKeys(bool is_empty, uint64_t now);

  RecordList ids_;
  RecordList keys_;
  uint64_t min_request_time_;
};

}  // namespace coldpage
