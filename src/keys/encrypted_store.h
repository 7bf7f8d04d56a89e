#pragma once

#include <map>
#include <unordered_map>
#include <unordered_set>

#include "keys/key_ring_cache.h"
#include "store/object_store.h"

namespace coldpage {

// Encrypts every object that has a key ring (FindRingName). Ranges and sizes are those of the
// plaintext, so the layers above do not depend on an object's encoding.
//
// Invariants:
//  1. A ring is read beside the first request that needs it, and again if a reply disagrees with
//     it. So a process that has read a manifest writes with that manifest's key, or a later one.
//  2. A block that fails authentication reads as zeros, and so does plaintext that the ring does
//     not allow. The checksum around every stored byte then fails, as after any other damage.
//  3. A manifest whose key is missing is kUnsupported, which no caller replaces or cleans up.
//  4. A plain PUT succeeds only if its database had no ring afterwards, so the listing of a
//     rotation has it. The manifest needs no such check, because the rotation changes its ETag.
//  5. A plain PUT under objects/ is conditional, so an abandoned one that arrives late replaces no
//     ciphertext.
//  6. A writer's own refresh never moves it past a destruction, so a fenced writer encrypts nothing
//     with the key that survives.
//  7. Once a reply has shown that the key store lacks the writer's key, each PUT is kUnsupported
//     and is not sent, until the key store has that key again. Reads continue.
class EncryptedStore final : public ObjectStore {
 public:
  EncryptedStore(Runtime& runtime, std::shared_ptr<ObjectStore> store,
                 std::shared_ptr<ObjectStore> key_store, std::vector<BranchKey> branch_keys,
                 std::shared_ptr<KeyRingCache> rings);
  ~EncryptedStore() override;

  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override;
  void Cancel(StoreRequestId request_id) override;
  void OpenConnections(size_t request_count) override { store_->OpenConnections(request_count); }
  void CloseConnections() override;
  StoreTraits GetTraits() const override;
  std::string GetEndpoint() const override { return store_->GetEndpoint(); }

 private:
  struct Operation;
  struct Read;
  using OperationPointer = std::shared_ptr<Operation>;
  using RingCallback = std::function<void(const KeyRing&)>;

  struct SentRequest {
    ObjectStore* store = nullptr;
    StoreRequestId id = 0;
  };

  // Exists from a request for a ring until the first reply.
  struct RingLoad {
    TimePoint last_request_time;
    std::vector<Task> waiters;
  };

  OperationPointer CreateOperation(StoreCallback callback);
  void FinishOperation(const OperationPointer& operation, Result<StoreResponse> result);
  void SendRequest(const OperationPointer& operation, ObjectStore& store, StoreRequest request,
                   StoreCallback callback);
  void SpawnTask(Task task);
  void EndPendingCall();

  // These end `operation` after an error. LoadRing always sends a request.
  void LoadRing(const OperationPointer& operation, const std::string& ring_name,
                RingCallback callback, int attempt_count = 1);
  void WaitForRing(const OperationPointer& operation, const std::string& ring_name,
                   RingCallback callback);
  void StartRingRefresh(const std::string& ring_name);
  void ApplyRefreshReply(const std::string& ring_name, uint64_t request_sequence,
                         const Result<StoreResponse>& reply);

  void StartRead(const OperationPointer& operation, const std::shared_ptr<Read>& read);
  void HandleRead(const OperationPointer& operation, const std::shared_ptr<Read>& read,
                  Result<StoreResponse> response, const KeyRing& ring, bool is_ring_current);
  void StartWrite(const OperationPointer& operation, const std::string& ring_name,
                  const StoreRequest& request);
  void WriteIfRingIsRecovered(const OperationPointer& operation, const std::string& ring_name,
                              const StoreRequest& request);
  // `replaced_etag` is that of the object at a time without a ring, or empty if there was none.
  void WriteObject(const OperationPointer& operation, const std::string& ring_name,
                   const StoreRequest& request, const std::string& replaced_etag,
                   const KeyRing& ring);
  void RepeatWrite(const OperationPointer& operation, const std::string& ring_name,
                   const StoreRequest& request);
  void WriteCiphertext(const OperationPointer& operation, const DataKey& key, StoreRequest request);
  void StartListing(const OperationPointer& operation, const std::string& ring_name,
                    StoreRequest request);
  void ConvertListedSizes(const OperationPointer& operation, StoreResponse page,
                          const KeyRing& ring);

  Runtime& runtime_;
  const std::shared_ptr<ObjectStore> store_;
  const std::shared_ptr<ObjectStore> key_store_;
  const std::vector<BranchKey> branch_keys_;
  const std::shared_ptr<KeyRingCache> rings_;

  Mutex mutex_;
  const std::unique_ptr<Condition> pending_call_ended_;
  size_t pending_call_count_ GUARDED_BY(mutex_) = 0;  // Callbacks and tasks that use this object.
  uint64_t last_id_ GUARDED_BY(mutex_) = 0;
  bool is_closing_ GUARDED_BY(mutex_) = false;
  std::unordered_map<StoreRequestId, OperationPointer> operations_ GUARDED_BY(mutex_);
  // By the id of the operation, and a sequence number.
  std::map<std::pair<StoreRequestId, uint64_t>, SentRequest> sent_requests_ GUARDED_BY(mutex_);
  std::unordered_map<std::string, RingLoad> ring_loads_ GUARDED_BY(mutex_);
  std::unordered_set<std::string> refreshing_ring_names_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
