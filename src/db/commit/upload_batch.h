#pragma once

// Names and uploads the immutable objects of one epoch (P4).
//
// Invariants:
//  1. A name has the writer's epoch, a sequence above every sealed one, and a random nonce.
//  2. The sealed sequence stays below every upload of an open batch. A batch closes when the
//     manifest that references it is built, or when it is abandoned.
//  3. Invariants 1 and 2 hold for copies too. One that passes through memory matches its checksum.
//  4. No upload uses a data key that a destruction has added since the start of its batch.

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
  // Gives the objects of `content` names of this batch. They keep their nonces, and in a new epoch
  // their sequences.
  void AllocateCopyNames(Content& content);
  // `object` is the result of AllocateCopyNames for the object at `source_key`.
  Status CopyObject(const std::string& source_key, const ObjectRef& object);
  // Requires that no upload runs.
  void ClearUploadCallback() { before_upload_ = nullptr; }

  bool HasUploads() const;
  void Close();

 private:
  // Returns the sequence that precedes the allocated ones.
  uint64_t AllocateSequences(uint64_t sequence_count);
  ObjectName AllocateName();
  Status CheckFence() const;
  Status SendRequest(StoreRequest request, const ObjectName& name);

  EngineContext& engine_;
  const std::string database_name_;
  const std::shared_ptr<UploadSequencer> sequencer_;
  const FetchContext context_;
  const std::optional<uint32_t> writer_key_id_;
  Task before_upload_;
  CancellationCheck is_fenced_;
  uint64_t first_sequence_ GUARDED_BY(sequencer_->mutex_) = 0;
};

}  // namespace coldpage
