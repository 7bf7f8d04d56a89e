#include "db/commit/upload_batch.h"

#include "db/base/key_store.h"
#include "db/manifest/manifest_store.h"
#include "fetch/object_copy.h"
#include "format/keys.h"
#include "util/future.h"

namespace coldpage {
namespace {

constexpr Duration kBaseUploadTimeout = std::chrono::seconds(60);
constexpr uint64_t kMinUploadBytesPerSecond = 256 * kKiB;

std::optional<KeyId> FindCurrentKeyId(const EngineContext& engine,
                                      const std::string& database_name) {
  if (!engine.options.keys) return std::nullopt;
  const auto cached = engine.options.keys->GetRingCache()->FindRing(database_name);
  if (!cached || !cached->ring.IsEncrypted()) return std::nullopt;
  return cached->ring.keys.back().id;
}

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
                         std::shared_ptr<UploadSequencer> sequencer, FetchContext context,
                         Task before_upload)
    : engine_(engine),
      database_name_(std::move(database_name)),
      sequencer_(std::move(sequencer)),
      context_(std::move(context)),
      writer_key_id_(FindCurrentKeyId(engine, database_name_)),
      before_upload_(std::move(before_upload)) {}

uint64_t UploadBatch::AllocateSequences(uint64_t sequence_count) {
  const MutexLock lock(sequencer_->mutex_);
  // Invariant 2: cleanup could delete an upload of a closed batch before a manifest references it.
  COLDPAGE_CHECK(first_sequence_ == 0 || sequencer_->open_batches_.contains(first_sequence_));
  const uint64_t previous_sequence = sequencer_->last_sequence_;
  sequencer_->last_sequence_ += sequence_count;
  if (first_sequence_ == 0 && sequence_count > 0) {
    first_sequence_ = previous_sequence + 1;
    sequencer_->open_batches_.insert(first_sequence_);
  }
  return previous_sequence;
}

ObjectName UploadBatch::AllocateName() {
  ObjectName name;
  name.set_epoch(sequencer_->epoch_);
  name.set_nonce(engine_.runtime.GenerateRandom());
  name.set_sequence(AllocateSequences(1) + 1);
  return name;
}

void UploadBatch::AllocateCopyNames(Content& content) {
  uint64_t max_sequence = 0;
  for (const ObjectRef& object : content.objects()) {
    max_sequence = std::max(max_sequence, object.name().sequence());
  }
  const uint64_t previous_sequence = AllocateSequences(max_sequence);
  for (ObjectRef& object : *content.mutable_objects()) {
    object.mutable_name()->set_epoch(sequencer_->epoch_);
    object.mutable_name()->set_sequence(previous_sequence + object.name().sequence());
  }
}

Result<ObjectName> UploadBatch::UploadObject(Bytes body) {
  ObjectName name = AllocateName();
  RETURN_IF_ERROR(SendRequest({.method = StoreMethod::kPut, .body = std::move(body)}, name));
  return name;
}

Result<ObjectName> UploadBatch::UploadManifestCopy(Manifest manifest, bool keeps_labels) {
  ObjectName name = AllocateName();
  ASSIGN_OR_RETURN(std::string body, EncodeManifestCopy(std::move(manifest), name, keeps_labels));
  RETURN_IF_ERROR(SendRequest({.method = StoreMethod::kPut, .body = Bytes(std::move(body))}, name));
  return name;
}

Result<ArchiveUploads> UploadBatch::UploadArchiveNodes(const Manifest& source) {
  ArchiveUploads uploads;
  const std::optional<Manifest> index_node =
      BuildIndexNode(source, engine_.options.limits.index_node_entry_count);
  RETURN_IF_ERROR(
      RunInParallel(engine_.runtime, index_node ? 2 : 1, 2, [&](size_t index) -> Status {
        if (index == 0) {
          Manifest leaf = source;
          leaf.clear_archive();
          ASSIGN_OR_RETURN(uploads.copy, UploadManifestCopy(std::move(leaf)));
        } else {
          ASSIGN_OR_RETURN(const ObjectName name, UploadManifestCopy(*index_node));
          uploads.index_entry = DescribeIndexNode(*index_node, name);
        }
        return {};
      }));
  return uploads;
}

Status UploadBatch::CopyObject(const std::string& source_key, const ObjectRef& object) {
  if (engine_.scheduler.CanCopyInStore()) {
    return SendRequest({.method = StoreMethod::kCopy, .source_key = source_key}, object.name());
  }
  const FetchOptions options{.context = context_,
                             .tenant = database_name_,
                             .expected_bytes = object.size(),
                             .timeout = kBaseUploadTimeout};
  ASSIGN_OR_RETURN(Bytes body, ReadObjectWithChecksum(engine_.scheduler, source_key, options,
                                                      object.checksum()));
  return SendRequest({.method = StoreMethod::kPut, .body = std::move(body)}, object.name());
}

Status UploadBatch::CheckFence() const {
  if (!is_fenced_ || !is_fenced_()) return {};
  return {StatusCode::kFenced, "another writer took the database over"};
}

Status UploadBatch::SendRequest(StoreRequest request, const ObjectName& name) {
  if (before_upload_) before_upload_();
  RETURN_IF_ERROR(CheckFence());
  request.key = GetObjectKey(database_name_, name);
  request.writer_key_id = writer_key_id_;
  const Duration timeout =
      kBaseUploadTimeout + std::chrono::seconds(request.body.size() / kMinUploadBytesPerSecond);
  const Future<Status> outcome(engine_.runtime);
  const FetchId fetch_id = engine_.scheduler.Submit(
      std::move(request), {.context = context_, .tenant = database_name_, .timeout = timeout},
      [outcome](const Result<StoreResponse>& response) { outcome.SetValue(response.status()); });
  while (is_fenced_ && !outcome.WaitUntil(engine_.runtime.GetTime() + kCancellationCheckInterval)) {
    if (Status status = CheckFence(); !status.ok()) {
      engine_.scheduler.Cancel(fetch_id);
      return status;
    }
  }
  return outcome.WaitForValue();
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
