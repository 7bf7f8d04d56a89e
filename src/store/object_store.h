#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "util/bytes.h"
#include "util/runtime.h"
#include "util/status.h"

namespace coldpage {

enum class StoreMethod { kGet, kPut, kCopy, kDelete, kList };

// Returns "GET", "PUT", "COPY", "DELETE" or "LIST".
std::string_view GetMethodName(StoreMethod method);

inline constexpr size_t kMaxKeyBytes = 1024;
inline constexpr uint32_t kMaxListKeyCount = 1000;
inline constexpr uint64_t kMaxResponseBytes = 2 * kGiB;  // Read larger objects in ranges.

// Keys are relative to the prefix of the store URL.
struct StoreRequest {
  StoreMethod method = StoreMethod::kGet;
  std::string key;                 // kList: the key prefix. kCopy: the destination.
  std::optional<ByteRange> range;  // kGet. A range that overruns the object is shortened.
  std::string if_match;            // kPut: an ETag.
  std::string if_none_match;       // kGet: an ETag. kPut: "*".
  Bytes body;                      // kPut.
  std::string source_key;          // kCopy.
  std::string delimiter;           // kList.
  std::string start_after;         // kList.
  std::string continuation_token;  // kList.
  uint32_t max_key_count = 1000;   // kList.
  bool is_bulk = false;            // Kept apart from the transfers that queries wait for.
  bool is_control = false;         // Waits for no other transfer or handshake.
  bool is_saturated = false;       // The sender has no CPU time for avoidable handshakes.
  // kGet: the sender will read few of the bytes, and so accepts StoreResponse::decryptor.
  bool defers_decryption = false;
  // kGet: called at most once, when the headers of a 2xx reply arrive, with the size of its body
  // (UINT64_MAX if it is not declared). Must not block. FetchScheduler replaces it with its own.
  std::function<void(uint64_t body_size)> on_headers;
  // kGet: a remote store calls it after `on_headers` whenever it has read all of the body that has
  // arrived, and waits for more. Must not block. FetchScheduler sets it.
  std::function<void(uint64_t received_bytes)> on_progress;
  // kList: Azure also lists the versions, snapshots and soft-deleted blobs of each key.
  bool lists_old_versions = false;
  // kGet: a manifest whose data key is destroyed reads as damaged bytes, instead of an error.
  bool accepts_destroyed_key = false;
  // kPut: the current data key when the writer started. The result is kFenced if a destruction has
  // replaced that key.
  std::optional<uint32_t> writer_key_id;
};

// Returns kInvalidArgument for a request that the stores would treat differently: an empty range, a
// key with an empty, "." or ".." segment or a control character, or an unsupported condition.
Status ValidateRequest(const StoreRequest& request);

struct ListedObject {
  std::string key;
  std::string etag;
  uint64_t size = 0;
  WallTime last_modified;
};

// At some moment of a request, the store's clock was between `time` and `time + resolution`.
struct StoreTime {
  WallTime time;
  Duration resolution = std::chrono::seconds(1);
};

// Returns the plaintext at the position of `part` in the body of a reply, which must still exist.
using BodyDecryptor = std::function<Bytes(std::string_view part)>;

struct StoreResponse {
  Bytes body;
  std::string etag;              // kGet and kPut. Opaque.
  uint64_t object_size = 0;      // kGet: the size of the whole object.
  bool is_not_modified = false;  // kGet: `if_none_match` matched, and `body` is empty.
  std::vector<ListedObject> objects;
  std::vector<std::string> common_prefixes;
  std::string continuation_token;  // Empty on the last page of a listing.
  std::optional<StoreTime> store_time;
  std::optional<WallTime> last_modified;  // kGet without a range. Can be truncated to seconds.
  // kGet with `on_progress`: from the headers to the last byte. Zero if the store is not remote.
  Duration transfer_time{0};
  // If set, `body` has the size of the plaintext, but only this returns its bytes.
  std::shared_ptr<const BodyDecryptor> decryptor;
  // Of the received bytes, if a block failed authentication. Every such block is zeros in `body`.
  uint64_t ciphertext_checksum = 0;
};

using StoreCallback = std::function<void(Result<StoreResponse>)>;
using StoreRequestId = uint64_t;

struct StoreTraits {
  // False if a request has no latency that a duplicate could avoid.
  bool is_remote = false;
  // Receiving an unneeded reply of up to this size costs less than cancelling its request.
  uint64_t max_drain_bytes = 16 * kKiB;
  // Further requests would each need a connection that costs more time than a duplicate saves.
  size_t ready_connection_count = SIZE_MAX;
  // The time by which the handshake of each further connection delays the requests sent with it.
  Duration connection_setup_time{0};
  // False until the first reply of any kind. Until then, the address may be wrong.
  bool has_replied = true;
  // False if kCopy is kUnsupported, because an object's stored bytes depend on its key.
  bool can_copy = true;
};

// Asynchronous access to an object store. Thread-safe.
//
// Each Submit is one attempt: FetchScheduler adds retries. A write may still apply after
// kUnavailable, kThrottled or kCancelled, and kUnsupported, which can be a reply with status 501.
// It was not applied after kNotFound, kOutOfRange, kPreconditionFailed, kPermissionDenied,
// kInvalidArgument, kLimitExceeded or kIoError. Deleting a missing key succeeds.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // `callback` runs exactly once, never inside Submit or Cancel, and must not block.
  virtual StoreRequestId Submit(StoreRequest request, StoreCallback callback) = 0;
  // Ends the request early with kCancelled, unless it completes first. A write may still apply.
  virtual void Cancel(StoreRequestId request_id) = 0;

  // Starts the handshakes that a coming round of `request_count` requests would otherwise wait for.
  // Sends no request, and does not block.
  virtual void OpenConnections(size_t /*request_count*/) {}
  // Ends all network activity, so that the process can exit without destroying the store. Later
  // requests may be cancelled. Blocks.
  virtual void CloseConnections() {}

  virtual StoreTraits GetTraits() const { return {}; }
  // Returns the URL of the bucket, or an empty string for a local store.
  virtual std::string GetEndpoint() const { return {}; }
};

struct StoreOptions {
  std::string user_agent = "coldpage";
  // Connections that are kept open without requests, so that a cold query waits for no handshake.
  // Without TLS, at most 64 are.
  size_t idle_connection_count = 0;
  // Threads for the transfers that queries wait for.
  size_t transfer_thread_count = 1;
  // If set, this profile replaces the variables for credentials, the region and the endpoint.
  std::string profile_name;
};

// Returns the options of a process that keeps no connection pool, such as the CLI or the extension.
StoreOptions GetUnpooledStoreOptions();

// Returns `url`, or if it is empty COLDPAGE_STORE, or else the URL of the embedded store under the
// XDG data directory.
Result<std::string> ResolveStoreUrl(const std::string& url);

// Opens ResolveStoreUrl(url): s3://BUCKET/PREFIX, az://CONTAINER/PREFIX or file:///DIRECTORY. Sends
// no store request, but blocks while it obtains temporary credentials.
Result<std::shared_ptr<ObjectStore>> OpenObjectStore(const std::string& url,
                                                     const StoreOptions& options = {});

}  // namespace coldpage
