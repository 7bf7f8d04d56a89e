#include "snapshot/shared_request.h"

namespace coldpage {

Future<Status> SharedRequest::JoinAll(Runtime& runtime,
                                      const std::vector<std::shared_ptr<SharedRequest>>& requests) {
  struct Progress {
    Mutex mutex;
    size_t finished_count GUARDED_BY(mutex) = 0;
    Status first_error GUARDED_BY(mutex);
  };
  Future<Status> joined(runtime);
  if (requests.empty()) joined.SetValue({});
  const auto progress = std::make_shared<Progress>();
  for (const auto& request : requests) {
    request->AddListener([progress, joined, request_count = requests.size()](const Status& status) {
      const MutexLock lock(progress->mutex);
      if (progress->first_error.ok()) progress->first_error = status;
      if (++progress->finished_count == request_count) joined.SetValue(progress->first_error);
    });
  }
  return joined;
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
