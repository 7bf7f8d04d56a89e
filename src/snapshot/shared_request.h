#pragma once

#include <functional>
#include <vector>

#include "util/bytes.h"
#include "util/future.h"

namespace coldpage {

// A fetch in flight, which several readers can wait for. Thread-safe.
class SharedRequest {
 public:
  explicit SharedRequest(Runtime& runtime, uint64_t offset = 0)
      : offset_(offset), result_(runtime) {}

  // Returns a future that is set, to the first error if any, when all `requests` have finished.
  static Future<Status> JoinAll(Runtime& runtime,
                                const std::vector<std::shared_ptr<SharedRequest>>& requests);
  // As JoinAll. `callback` runs once, possibly inside this call, and must not block.
  static void CallWhenFinished(const std::vector<std::shared_ptr<SharedRequest>>& requests,
                               std::function<void(const Status&)> callback);

  // The position of the fetched bytes in their object.
  uint64_t GetOffset() const { return offset_; }
  const Result<Bytes>& WaitForResult() const { return result_.WaitForValue(); }
  // Returns whether JoinAll or CallWhenFinished waits for this request.
  bool HasListeners();
  void Finish(Result<Bytes> result);

 private:
  void AddListener(std::function<void(const Status&)> listener);

  const uint64_t offset_;
  const Future<Result<Bytes>> result_;
  Mutex mutex_;
  std::vector<std::function<void(const Status&)>> listeners_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
