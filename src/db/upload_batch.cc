#include "db/upload_batch.h"

#include "db/manifest_store.h"
#include "format/keys.h"

namespace coldpage {
namespace {

constexpr Duration kBaseUploadTimeout = std::chrono::seconds(60);
constexpr uint64_t kMinUploadBytesPerSecond = 256 * kKiB;

}  // namespace

uint64_t UploadSequencer::GetSealedSequence() const {
  const MutexLock lock(mutex_);
  return open_batches_.empty() ? last_sequence_ : *open_batches_.begin() - 1;
}

void UploadSequencer::SkipSequences(uint64_t sequence) {
  const MutexLock lock(mutex_);
  last_sequence_ = std::max(last_sequence_, sequence);
}

UploadBatch::UploadBatch(EngineContext& engine, std::string database_name,
                         std::shared_ptr<UploadSequencer> sequencer, FetchContext context)
    : engine_(engine),
      database_name_(std::move(database_name)),
      sequencer_(std::move(sequencer)),
      context_(std::move(context)) {}

ObjectName UploadBatch::AllocateName() {
  ObjectName name;
  name.set_epoch(sequencer_->epoch_);
  name.set_nonce(engine_.runtime.GenerateRandom());
  const MutexLock lock(sequencer_->mutex_);
  name.set_sequence(++sequencer_->last_sequence_);
  if (first_sequence_ == 0) {
    first_sequence_ = name.sequence();
    sequencer_->open_batches_.insert(first_sequence_);
  }
  return name;
}

Result<ObjectName> UploadBatch::UploadObject(Bytes body) {
  ObjectName name = AllocateName();
  RETURN_IF_ERROR(SendRequest({.method = StoreMethod::kPut, .body = std::move(body)}, name));
  return name;
}

Result<ObjectName> UploadBatch::UploadManifestCopy(const Manifest& manifest) {
  ObjectName name = AllocateName();
  ASSIGN_OR_RETURN(std::string body, EncodeManifestCopy(manifest, name));
  RETURN_IF_ERROR(SendRequest({.method = StoreMethod::kPut, .body = Bytes(std::move(body))}, name));
  return name;
}

Status UploadBatch::CopyObject(const std::string& source_key, const ObjectName& name) {
  return SendRequest({.method = StoreMethod::kCopy, .source_key = source_key}, name);
}

Status UploadBatch::SendRequest(StoreRequest request, const ObjectName& name) {
  request.key = GetObjectKey(database_name_, name);
  const Duration timeout =
      kBaseUploadTimeout + std::chrono::seconds(request.body.size() / kMinUploadBytesPerSecond);
  return engine_.scheduler
      .Execute(std::move(request),
               {.context = context_, .tenant = database_name_, .timeout = timeout})
      .status();
}

bool UploadBatch::HasUploads() const {
  const MutexLock lock(sequencer_->mutex_);
  return first_sequence_ != 0;
}

void UploadBatch::Close() {
  const MutexLock lock(sequencer_->mutex_);
  sequencer_->open_batches_.erase(first_sequence_);
}

}  // namespace coldpage
