#include "store/file_store.h"

#include <map>

#include "store/object_directory.h"

namespace coldpage {
namespace {

constexpr size_t kMaxWorkerCount = 64;

// Runs the blocking operations of an ObjectDirectory on a bounded number of tasks.
class FileStore final : public ObjectStore {
 public:
  explicit FileStore(const std::string& directory) : directory_(directory) {}

  ~FileStore() override {
    MutexLock lock(mutex_);
    while (!queue_.empty()) CancelQueuedRequest(queue_.begin()->first);
    workers_ended_->WaitUntil(lock, kNoDeadline, [&] { return worker_count_ == 0; });
  }

  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override {
    const MutexLock lock(mutex_);
    queue_.emplace(next_request_id_, QueuedRequest{std::move(request), std::move(callback)});
    if (worker_count_ < kMaxWorkerCount) {
      ++worker_count_;
      GetSystemRuntime().Spawn([this] { RunWorker(); });
    }
    return next_request_id_++;
  }

  void Cancel(StoreRequestId request_id) override {
    const MutexLock lock(mutex_);
    CancelQueuedRequest(request_id);
  }

 private:
  struct QueuedRequest {
    StoreRequest request;
    StoreCallback callback;
  };

  // Requires `mutex_`.
  void CancelQueuedRequest(StoreRequestId request_id) {
    auto entry = queue_.extract(request_id);
    if (!entry) return;
    GetSystemRuntime().StartTimer({}, [callback = std::move(entry.mapped().callback)] {
      callback(Status(StatusCode::kCancelled, "the request was cancelled"));
    });
  }

  void RunRequest(QueuedRequest queued) const {
    Result<StoreResponse> result = directory_.ApplyRequest(queued.request);
    if (result.ok() && !result->is_not_modified && queued.request.on_headers) {
      queued.request.on_headers(result->body.size());
    }
    queued.callback(std::move(result));
  }

  void RunWorker() {
    MutexLock lock(mutex_);
    while (!queue_.empty()) {
      auto entry = queue_.extract(queue_.begin());
      lock.unlock();
      RunRequest(std::move(entry.mapped()));
      lock.lock();
    }
    if (--worker_count_ == 0) workers_ended_->NotifyAll();
  }

  const ObjectDirectory directory_;
  Mutex mutex_;
  const std::unique_ptr<Condition> workers_ended_ = GetSystemRuntime().CreateCondition();
  std::map<StoreRequestId, QueuedRequest> queue_;
  StoreRequestId next_request_id_ = 1;
  size_t worker_count_ = 0;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> OpenFileStore(const std::string& directory) {
  std::error_code error;
  const auto type = std::filesystem::status(directory, error).type();
  if (type != std::filesystem::file_type::directory &&
      error != std::errc::no_such_file_or_directory) {
    return MakeError(StatusCode::kInvalidArgument, "cannot use {} as the store directory: {}",
                     directory, error ? error.message() : "it is not a directory");
  }
  return std::make_shared<FileStore>(directory);
}

}  // namespace coldpage
