#include "snapshot/shared_request.h"

namespace coldpage {

Future<Status> SharedRequest::JoinAll(Runtime& runtime,
                                      const std::vector<std::shared_ptr<SharedRequest>>& requests) {
  Future<Status> joined(runtime);
  CallWhenFinished(requests, [joined](const Status& status) { joined.SetValue(status); });
  return joined;
}

void SharedRequest::CallWhenFinished(const std::vector<std::shared_ptr<SharedRequest>>& requests,
                                     std::function<void(const Status&)> callback) {
  struct Progress {
    std::function<void(const Status&)> callback;
    Mutex mutex;
    size_t finished_count GUARDED_BY(mutex) = 0;
    Status first_error GUARDED_BY(mutex);
  };
  if (requests.empty()) return callback({});
  const auto progress = std::make_shared<Progress>();
  progress->callback = std::move(callback);
  for (const auto& request : requests) {
    request->AddListener([progress, request_count = requests.size()](const Status& status) {
      const MutexLock lock(progress->mutex);
      if (progress->first_error.ok()) progress->first_error = status;
      if (++progress->finished_count == request_count) progress->callback(progress->first_error);
    });
  }
}

bool SharedRequest::HasListeners() {
  const MutexLock lock(mutex_);
  return !listeners_.empty();
}

void SharedRequest::Finish(Result<Bytes> result) {
  const Status status = result.status();
  const MutexLock lock(mutex_);
  result_.SetValue(std::move(result));
  for (const auto& listener : listeners_) listener(status);
  listeners_.clear();
}

void SharedRequest::AddListener(std::function<void(const Status&)> listener) {
  const MutexLock lock(mutex_);
  if (result_.IsReady()) {
    listener(result_.WaitForValue().status());
  } else {
    listeners_.push_back(std::move(listener));
  }
}

}  // namespace coldpage
