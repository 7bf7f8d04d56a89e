#pragma once

// Names and uploads the immutable objects of one epoch (P4).
//
// Invariants:
//  1. A name has the writer's epoch, a sequence above every sealed one, and a random nonce.
//  2. The sealed sequence stays below every upload of an open batch. A batch closes when the
//     manifest that references it is built, or when it is abandoned.

#include <set>

#include "db/commit/engine_context.h"
#include "util/cancellation.h"

namespace coldpage {

// Thread-safe.
class UploadSequencer {
 public:
  UploadSequencer(uint64_t epoch, uint64_t sealed_sequence)
      : epoch_(epoch), last_sequence_(sealed_sequence) {}

  // Returns the highest sequence up to which every upload is published or abandoned.
  uint64_t GetSealedSequence() const;
  // Treats the sequences that an earlier open of the database used, up to `sequence`, as abandoned.
  void SkipSequences(uint64_t sequence);

 private:
  friend class UploadBatch;

  const uint64_t epoch_;
  mutable Mutex mutex_;
  uint64_t last_sequence_ GUARDED_BY(mutex_);
  std::set<uint64_t> open_batches_ GUARDED_BY(mutex_);  // The first sequence of each.
};

// The uploads that one manifest change will reference. Thread-safe.
class UploadBatch final : public ObjectUploader {
 public:
  // `before_upload` is optional, and is called before each request.
  UploadBatch(EngineContext& engine, std::string database_name,
              std::shared_ptr<UploadSequencer> sequencer, FetchContext context, Task before_upload);
  ~UploadBatch() override { Close(); }

  // Once `is_fenced` returns true, running and later uploads end with kFenced, though the store may
  // still apply the former. Call it before the first upload.
  void SetFenceCheck(CancellationCheck is_fenced) { is_fenced_ = std::move(is_fenced); }

  Result<ObjectName> UploadObject(Bytes body) override;
  Result<ObjectName> UploadManifestCopy(Manifest manifest, bool keeps_labels = false);
  Result<ArchiveUploads> UploadArchiveNodes(const Manifest& source);
  // The caller keeps `name` unique and unsealed: it holds exclusive access in a new epoch.
  Status CopyObject(const std::string& source_key, const ObjectName& name);

  bool HasUploads() const;
  void Close();

 private:
  ObjectName AllocateName();
  Status CheckFence() const;
  Status SendRequest(StoreRequest request, const ObjectName& name);

  EngineContext& engine_;
  const std::string database_name_;
  const std::shared_ptr<UploadSequencer> sequencer_;
  const FetchContext context_;
  const Task before_upload_;
  CancellationCheck is_fenced_;
  uint64_t first_sequence_ GUARDED_BY(sequencer_->mutex_) = 0;
};

}  // namespace coldpage
