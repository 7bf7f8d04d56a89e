#include "keys/encrypted_store.h"

#include <algorithm>
#include <atomic>

#include "format/keys.h"
#include "format/manifest.h"
#include "keys/block_codec.h"
#include "util/checksum.h"
#include "util/coding.h"
#include "util/exceptions.h"
#include "util/log.h"

namespace coldpage {
namespace {

// A reply can be damaged in transit, and a rotation can change an object's encoding between two.
constexpr int kMaxReadAttemptCount = 4;
// Submit runs under the scheduler's lock, so a larger body is encrypted by a task.
constexpr uint64_t kMaxInlineEncryptionBytes = 64 * kKiB;
// After this time, an operation no longer relies on the ring request of another.
constexpr Duration kSharedLoadTimeout = std::chrono::milliseconds(250);
// A writer that leaves a rotation no time to rewrite the manifest finds the new key by itself.
constexpr Duration kWriterRefreshInterval = std::chrono::seconds(2);
// Each has a connection until its timeout while the key store gives no reply.
constexpr size_t kMaxConcurrentRefreshCount = 64;

Status MakeCancellationError() { return {StatusCode::kCancelled, "the request was cancelled"}; }

// Tells a manifest with a damaged header from one that is plain, or whose key is missing.
bool HasDamagedHeader(const KeyRing& ring, const std::string& object_key,
                      const StoreResponse& response) {
  const std::string_view bytes = response.body.view();
  if (!bytes.starts_with(kManifestMagic)) return true;
  return std::ranges::any_of(ring.keys, [&](const DataKey& key) {
    std::string prefix(kManifestMagic);
    AppendFixed(prefix, kEncryptedFormatVersion);
    AppendFixed(prefix, key.id);
    std::string block(bytes.substr(0, kStoredBlockBytes));
    block.replace(0, prefix.size(), prefix);
    return DecryptBlocks(ring, object_key, block, 0, response.object_size).is_authentic;
  });
}

Status MakeManifestKeyError(const std::string& database_name, const KeyRing& ring,
                            std::optional<KeyId> key_id) {
  if (!key_id && !ring.IsEncrypted()) {
    return MakeError(StatusCode::kUnsupported,
                     "database {0:?} is not encrypted, but COLDPAGE_REQUIRE_ENCRYPTION is set; if "
                     "you trust it, run `coldpage key rotate {0}` without that variable",
                     database_name);
  }
  if (!key_id) {
    return MakeError(StatusCode::kUnsupported,
                     "database {0:?} has a key, but its manifest is not encrypted; if a process "
                     "without COLDPAGE_MASTER_KEY wrote it, run `coldpage key rotate {0} --force`",
                     database_name);
  }
  if (ring.IsMarked(*key_id)) {
    return MakeError(StatusCode::kUnsupported,
                     "database {:?} is encrypted with a key that has been destroyed",
                     database_name);
  }
  return MakeError(StatusCode::kUnsupported,
                   "database {:?} is encrypted, but its key {:08x} is missing from the object {} "
                   "of the key store; check COLDPAGE_KEY_STORE",
                   database_name, *key_id, GetKeyRingKey(database_name));
}

}  // namespace

struct EncryptedStore::Operation {
  StoreRequestId id = 0;
  StoreCallback callback;
  bool is_control = false;
  std::atomic<bool> is_cancelled = false;
};

struct EncryptedStore::Read {
  ByteRange GetRequestedRange() const {
    return GetStoredRange(request.range.value_or(ByteRange()), expects_ciphertext);
  }

  StoreRequest request;
  std::string ring_name;
  StoreCallback callback;
  bool expects_ciphertext = true;
  int attempt_count = 0;
};

EncryptedStore::EncryptedStore(Runtime& runtime, std::shared_ptr<ObjectStore> store,
                               std::shared_ptr<ObjectStore> key_store,
                               std::vector<BranchKey> branch_keys,
                               std::shared_ptr<KeyRingCache> rings)
    : runtime_(runtime),
      store_(std::move(store)),
      key_store_(std::move(key_store)),
      branch_keys_(std::move(branch_keys)),
      rings_(std::move(rings)),
      pending_call_ended_(runtime.CreateCondition()) {}

EncryptedStore::~EncryptedStore() {
  MutexLock lock(mutex_);
  is_closing_ = true;
  for (const auto& [key, sent] : sent_requests_) sent.store->Cancel(sent.id);
  while (pending_call_count_ > 0) pending_call_ended_->WaitOnce(lock);
}

void EncryptedStore::CloseConnections() {
  store_->CloseConnections();
  if (key_store_ != store_) key_store_->CloseConnections();
}

StoreTraits EncryptedStore::GetTraits() const {
  StoreTraits traits = store_->GetTraits();
  traits.can_copy = false;
  return traits;
}

StoreRequestId EncryptedStore::Submit(StoreRequest request, StoreCallback callback) {
  const OperationPointer operation = CreateOperation(std::move(callback));
  operation->is_control = request.is_control;
  const auto finish = std::bind_front(&EncryptedStore::FinishOperation, this, operation);
  const std::optional<std::string> ring_name = FindRingName(request.key);
  // The readers of fleet-wide objects do not use their listed sizes.
  const bool is_fleet_listing = request.method == StoreMethod::kList && ring_name == kFleetRingName;
  if (!ring_name || is_fleet_listing || request.method == StoreMethod::kDelete ||
      !ValidateRequest(request).ok()) {
    SendRequest(operation, *store_, std::move(request), finish);
  } else if (request.method == StoreMethod::kGet) {
    const auto cached = rings_->FindRing(*ring_name);
    // Each copy of a manifest request has its own ring request, so both are hedged alike.
    if (!cached && request.key == GetManifestKey(*ring_name)) {
      LoadRing(operation, *ring_name, [](const KeyRing&) {});
    } else if (!cached) {
      WaitForRing(operation, *ring_name, [](const KeyRing&) {});
    }
    StartRead(operation, std::make_shared<Read>(Read{std::move(request), *ring_name, finish,
                                                     !cached || cached->ring.IsEncrypted()}));
  } else if (request.method == StoreMethod::kPut) {
    StartWrite(operation, *ring_name, request);
  } else if (request.method == StoreMethod::kList) {
    StartListing(operation, *ring_name, std::move(request));
  } else {
    SpawnTask([finish] {
      finish(Status(StatusCode::kUnsupported, "ciphertext is bound to its object key"));
    });
  }
  return operation->id;
}

void EncryptedStore::Cancel(StoreRequestId request_id) {
  MutexLock lock(mutex_);
  const auto found = operations_.find(request_id);
  if (found == operations_.end()) return;
  const OperationPointer operation = found->second;
  operation->is_cancelled = true;
  const auto first = sent_requests_.lower_bound({request_id, 0});
  const auto end = sent_requests_.lower_bound({request_id + 1, 0});
  for (auto sent = first; sent != end; ++sent) sent->second.store->Cancel(sent->second.id);
  if (first != end) return;
  lock.unlock();
  SpawnTask([this, operation] { FinishOperation(operation, MakeCancellationError()); });
}

EncryptedStore::OperationPointer EncryptedStore::CreateOperation(StoreCallback callback) {
  auto operation = std::make_shared<Operation>();
  operation->callback = std::move(callback);
  const MutexLock lock(mutex_);
  operation->id = ++last_id_;
  return operations_[operation->id] = operation;
}

void EncryptedStore::FinishOperation(const OperationPointer& operation,
                                     Result<StoreResponse> result) {
  MutexLock lock(mutex_);
  if (operations_.erase(operation->id) == 0) return;
  lock.unlock();
  std::exchange(operation->callback, nullptr)(std::move(result));
}

void EncryptedStore::SendRequest(const OperationPointer& operation, ObjectStore& store,
                                 StoreRequest request, StoreCallback callback) {
  MutexLock lock(mutex_);
  if (operation->is_cancelled || is_closing_) {
    lock.unlock();
    return SpawnTask([callback = std::move(callback)] { callback(MakeCancellationError()); });
  }
  const std::pair key(operation->id, ++last_id_);
  const auto handle_reply = [this, operation, key,
                             callback = std::move(callback)](Result<StoreResponse> result) {
    {
      const MutexLock reply_lock(mutex_);
      sent_requests_.erase(key);
    }
    const Status status = CatchExceptions([&] {
      callback(std::move(result));
      return Status();
    });
    if (!status.ok())
      FinishOperation(operation, Status(StatusCode::kUnavailable, status.message()));
    if (operation->is_cancelled) FinishOperation(operation, MakeCancellationError());
    EndPendingCall();
  };
  sent_requests_[key] = {&store, store.Submit(std::move(request), handle_reply)};
  ++pending_call_count_;
}

void EncryptedStore::SpawnTask(Task task) {
  {
    const MutexLock lock(mutex_);
    ++pending_call_count_;
  }
  runtime_.Spawn([this, task = std::move(task)] {
    task();
    EndPendingCall();
  });
}

void EncryptedStore::EndPendingCall() {
  const MutexLock lock(mutex_);
  if (--pending_call_count_ == 0 && is_closing_) pending_call_ended_->NotifyAll();
}

void EncryptedStore::LoadRing(const OperationPointer& operation, const std::string& ring_name,
                              RingCallback callback, int attempt_count) {
  const uint64_t request_sequence = rings_->AllocateSequence();
  {
    const MutexLock lock(mutex_);
    ring_loads_[ring_name].last_request_time = runtime_.GetTime();
  }
  const auto handle_reply =
      [=, this, callback = std::move(callback)](const Result<StoreResponse>& response) {
        Result<KeyRing> ring = KeyRing();
        if (response.ok()) {
          ring = DecodeKeyRing(response->body.view(), ring_name, branch_keys_);
        } else if (response.status().code() != StatusCode::kNotFound) {
          ring = response.status().AddContext("key store");
        }
        if (ring.status().code() == StatusCode::kCorrupt) {
          if (attempt_count < kMaxReadAttemptCount) {
            return LoadRing(operation, ring_name, callback, attempt_count + 1);
          }
          ring = Status(StatusCode::kUnsupported, ring.status().message());
        }
        KeyRingCache::EntryPointer entry;
        if (ring.ok()) {
          entry = rings_->InsertRing({ring_name, *ring, runtime_.GetTime()}, request_sequence);
          if (!entry) return LoadRing(operation, ring_name, callback, attempt_count);
        }
        MutexLock lock(mutex_);
        const auto load = ring_loads_.extract(ring_name);
        lock.unlock();
        if (!entry) FinishOperation(operation, ring.status());
        if (load)
          std::ranges::for_each(load.mapped().waiters, [](const Task& resume) { resume(); });
        if (entry) callback(entry->ring);
      };
  SendRequest(operation, *key_store_,
              {.key = GetKeyRingKey(ring_name), .is_control = operation->is_control}, handle_reply);
}

void EncryptedStore::WaitForRing(const OperationPointer& operation, const std::string& ring_name,
                                 RingCallback callback) {
  MutexLock lock(mutex_);
  if (!operations_.contains(operation->id)) return;
  if (const auto cached = rings_->FindRing(ring_name)) {
    lock.unlock();
    return callback(cached->ring);
  }
  const auto load = ring_loads_.find(ring_name);
  if (load != ring_loads_.end() &&
      runtime_.GetTime() < load->second.last_request_time + kSharedLoadTimeout) {
    load->second.waiters.emplace_back([=, this] { WaitForRing(operation, ring_name, callback); });
    return;
  }
  lock.unlock();
  LoadRing(operation, ring_name, std::move(callback));
}

void EncryptedStore::StartRingRefresh(const std::string& ring_name) {
  {
    const MutexLock lock(mutex_);
    if (refreshing_ring_names_.size() >= kMaxConcurrentRefreshCount ||
        !refreshing_ring_names_.insert(ring_name).second) {
      return;
    }
  }
  const uint64_t request_sequence = rings_->AllocateSequence();
  const OperationPointer refresh = CreateOperation([=, this](const Result<StoreResponse>& reply) {
    {
      const MutexLock lock(mutex_);
      refreshing_ring_names_.erase(ring_name);
    }
    ApplyRefreshReply(ring_name, request_sequence, reply);
  });
  SendRequest(refresh, *key_store_, {.key = GetKeyRingKey(ring_name)},
              std::bind_front(&EncryptedStore::FinishOperation, this, refresh));
}

void EncryptedStore::ApplyRefreshReply(const std::string& ring_name, uint64_t request_sequence,
                                       const Result<StoreResponse>& reply) {
  const auto cached = rings_->FindRing(ring_name);
  if (!cached || (!reply.ok() && reply.status().code() != StatusCode::kNotFound)) return;
  Result<KeyRing> ring =
      reply.ok() ? DecodeKeyRing(reply->body.view(), ring_name, branch_keys_) : KeyRing();
  if (!ring.ok()) return;
  if (cached->ring.IsEncrypted()) {
    const KeyId key_id = cached->ring.keys.back().id;
    if (ring->IsMarked(key_id)) return;
    // A recovery has stored a ring from before a rotation, so the current key is still lost.
    if (ring->FindKey(key_id) == nullptr) ring = KeyRing();
  }
  rings_->InsertRing({ring_name, *ring, runtime_.GetTime()}, request_sequence);
}

void EncryptedStore::StartRead(const OperationPointer& operation,
                               const std::shared_ptr<Read>& read) {
  StoreRequest request = read->request;
  if (request.range) request.range = read->GetRequestedRange();
  if (++read->attempt_count > 1) {
    request.on_headers = nullptr;
    request.on_progress = nullptr;
  } else if (request.on_headers && !rings_->FindRing(read->ring_name)) {
    // The scheduler would end its hedging, and take the wait for the ring for a slow transfer.
    request.on_headers = [rings = rings_, read](uint64_t body_size) {
      if (rings->FindRing(read->ring_name)) read->request.on_headers(body_size);
    };
  }
  SendRequest(operation, *store_, std::move(request), [=, this](Result<StoreResponse> response) {
    if (response.ok() ? response->is_not_modified
                      : response.status().code() != StatusCode::kOutOfRange) {
      return read->callback(std::move(response));
    }
    WaitForRing(operation, read->ring_name, [=, this](const KeyRing& ring) {
      HandleRead(operation, read, response, ring, /*is_ring_current=*/false);
    });
  });
}

void EncryptedStore::HandleRead(const OperationPointer& operation,
                                const std::shared_ptr<Read>& read, Result<StoreResponse> response,
                                const KeyRing& ring, bool is_ring_current) {
  const std::string& object_key = read->request.key;
  const bool can_repeat = read->attempt_count < kMaxReadAttemptCount;
  if (!response.ok()) {
    // A plain object is shorter than its ciphertext.
    if (!can_repeat || !ring.AllowsPlaintext() || !std::exchange(read->expects_ciphertext, false)) {
      return read->callback(std::move(response));
    }
    return StartRead(operation, read);
  }
  const std::optional<KeyId> key_id = ParseKeyId(response->body.view());
  const bool has_key = ring.FindKey(key_id) != nullptr;
  if (!key_id && IsJobDefinition(object_key)) {
    if (can_repeat) return StartRead(operation, read);
    return read->callback(MakeError(
        StatusCode::kUnsupported,
        "{} is not encrypted, so it is not trusted; start the job again with COLDPAGE_MASTER_KEY",
        object_key));
  }
  const bool agrees_with_ring = key_id ? has_key : ring.AllowsPlaintext();
  if (!agrees_with_ring && !is_ring_current) {
    return LoadRing(operation, read->ring_name, [=, this](const KeyRing& current_ring) {
      HandleRead(operation, read, response, current_ring, /*is_ring_current=*/true);
    });
  }
  if (!agrees_with_ring && object_key == GetManifestKey(read->ring_name)) {
    if (can_repeat) return StartRead(operation, read);
    const bool is_accepted =
        read->request.accepts_destroyed_key && key_id && ring.IsMarked(*key_id);
    if (!is_accepted && (!ring.IsEncrypted() || !HasDamagedHeader(ring, object_key, *response))) {
      return read->callback(MakeManifestKeyError(read->ring_name, ring, key_id));
    }
  }

  // A tenant's plain bytes can look like the header of a block, but cannot name one of its keys.
  const bool is_encrypted = has_key || !ring.AllowsPlaintext() ||
                            (key_id && object_key == GetManifestKey(read->ring_name));
  const ByteRange range = read->request.range.value_or(ByteRange());
  const uint64_t stored_offset = read->GetRequestedRange().offset;
  const uint64_t object_size =
      is_encrypted ? GetPlaintextSize(response->object_size) : response->object_size;
  if (read->request.range && range.offset >= object_size) {
    return read->callback(MakeError(StatusCode::kOutOfRange, "offset {} is past the end of {}",
                                    range.offset, object_key));
  }
  const bool is_whole_object = stored_offset == 0 && response->body.size() == response->object_size;
  if (is_encrypted != read->expects_ciphertext && !is_whole_object) {
    read->expects_ciphertext = is_encrypted;
    if (can_repeat) return StartRead(operation, read);
    return read->callback(
        MakeError(StatusCode::kUnavailable, "the encoding of {} keeps changing", object_key));
  }
  if (has_key && read->request.defers_decryption) {
    const std::string_view stored_bytes = response->body.view();
    response->decryptor = std::make_shared<const BodyDecryptor>(
        [=, keys = KeyRing{.keys = {*ring.FindKey(key_id)}},
         stored_size = response->object_size](std::string_view part) {
          return DecryptRange(
              keys, object_key, stored_bytes, stored_offset, stored_size,
              {static_cast<uint64_t>(part.data() - stored_bytes.data()), part.size()});
        });
    response->body = response->body.Slice(0, GetPlaintextSize(stored_bytes.size()));
  } else if (is_encrypted) {
    DecryptedBlocks blocks = DecryptBlocks(ring, object_key, response->body.view(), stored_offset,
                                           response->object_size);
    if (!blocks.is_authentic) {
      GetLogger().warn("a block of object {} fails authentication", object_key);
      response->ciphertext_checksum = ComputeChecksum(response->body.view());
    }
    response->body = std::move(blocks.plaintext);
  }
  const uint64_t skipped_bytes =
      range.offset - (is_encrypted ? GetPlaintextSize(stored_offset) : stored_offset);
  response->body =
      response->body.Slice(std::min(skipped_bytes, response->body.size()), range.length);
  response->object_size = object_size;
  read->callback(std::move(response));
}

void EncryptedStore::StartWrite(const OperationPointer& operation, const std::string& ring_name,
                                const StoreRequest& request) {
  if (const auto cached = rings_->FindRing(ring_name);
      cached && runtime_.GetTime() > cached->reply_time + kWriterRefreshInterval) {
    StartRingRefresh(ring_name);
  }
  WaitForRing(operation, ring_name, [=, this](const KeyRing& ring) {
    if (const auto cached = rings_->FindRing(ring_name); cached && cached->is_lost) {
      return WriteIfRingIsRecovered(operation, ring_name, request);
    }
    WriteObject(operation, ring_name, request, "", ring);
  });
}

void EncryptedStore::WriteIfRingIsRecovered(const OperationPointer& operation,
                                            const std::string& ring_name,
                                            const StoreRequest& request) {
  const uint64_t request_sequence = rings_->AllocateSequence();
  SendRequest(operation, *key_store_,
              {.key = GetKeyRingKey(ring_name), .is_control = operation->is_control},
              [=, this](const Result<StoreResponse>& reply) {
                ApplyRefreshReply(ring_name, request_sequence, reply);
                const auto cached = rings_->FindRing(ring_name);
                if (!cached) return StartWrite(operation, ring_name, request);
                if (cached->is_lost)
                  return FinishOperation(operation, MakeLostRingError(ring_name));
                WriteObject(operation, ring_name, request, "", cached->ring);
              });
}

void EncryptedStore::WriteObject(const OperationPointer& operation, const std::string& ring_name,
                                 const StoreRequest& request, const std::string& replaced_etag,
                                 const KeyRing& ring) {
  if (const std::optional<KeyId> key_id = request.writer_key_id;
      key_id && ring.IsMarked(*key_id) && ring.IsEncrypted() && ring.keys.back().id != key_id) {
    return SpawnTask([this, operation] {
      FinishOperation(operation, Status(StatusCode::kFenced, "the writer's key is destroyed"));
    });
  }
  if (ring.IsEncrypted()) return WriteCiphertext(operation, ring.keys.back(), request);
  const bool is_conditional = !request.if_match.empty() || !request.if_none_match.empty();
  const bool adds_condition = !is_conditional && ParseObjectKey(ring_name, request.key);
  StoreRequest plain = request;
  if (adds_condition) {
    plain.if_match = replaced_etag;
    plain.if_none_match = replaced_etag.empty() ? "*" : "";
  }
  SendRequest(operation, *store_, std::move(plain), [=, this](Result<StoreResponse> response) {
    if (adds_condition && response.status().code() == StatusCode::kPreconditionFailed) {
      return RepeatWrite(operation, ring_name, request);
    }
    if (!response.ok() || request.key == GetManifestKey(ring_name)) {
      return FinishOperation(operation, std::move(response));
    }
    LoadRing(operation, ring_name, [=, this](const KeyRing& current_ring) {
      if (!current_ring.IsEncrypted()) return FinishOperation(operation, response);
      StoreRequest repeated = request;
      if (is_conditional) {
        repeated.if_match = response->etag;
        repeated.if_none_match.clear();
      }
      WriteCiphertext(operation, current_ring.keys.back(), std::move(repeated));
    });
  });
}

void EncryptedStore::RepeatWrite(const OperationPointer& operation, const std::string& ring_name,
                                 const StoreRequest& request) {
  // A range would fail for an object that was truncated to zero bytes.
  SendRequest(operation, *store_, {.key = request.key}, [=, this](Result<StoreResponse> existing) {
    if (!existing.ok() && existing.status().code() != StatusCode::kNotFound) {
      return FinishOperation(operation, std::move(existing));
    }
    LoadRing(operation, ring_name,
             std::bind_front(&EncryptedStore::WriteObject, this, operation, ring_name, request,
                             existing.ok() ? existing->etag : ""));
  });
}

void EncryptedStore::WriteCiphertext(const OperationPointer& operation, const DataKey& key,
                                     StoreRequest request) {
  const bool is_small = request.body.size() <= kMaxInlineEncryptionBytes;
  const auto write = [this, operation, key, request = std::move(request)] {
    StoreRequest encrypted = request;
    encrypted.body = EncryptObject(key, request.key, request.body.view());
    SendRequest(operation, *store_, std::move(encrypted),
                std::bind_front(&EncryptedStore::FinishOperation, this, operation));
  };
  if (is_small) return write();
  SpawnTask([this, operation, write] {
    if (Status status = CatchExceptions(write); !status.ok()) FinishOperation(operation, status);
  });
}

void EncryptedStore::StartListing(const OperationPointer& operation, const std::string& ring_name,
                                  StoreRequest request) {
  SendRequest(operation, *store_, std::move(request), [=, this](Result<StoreResponse> page) {
    if (!page.ok() || page->objects.empty()) return FinishOperation(operation, std::move(page));
    const auto convert =
        std::bind_front(&EncryptedStore::ConvertListedSizes, this, operation, *page);
    const auto cached = rings_->FindRing(ring_name);
    if (cached && !cached->ring.AllowsPlaintext()) return convert(cached->ring);
    LoadRing(operation, ring_name, convert);
  });
}

void EncryptedStore::ConvertListedSizes(const OperationPointer& operation, StoreResponse page,
                                        const KeyRing& ring) {
  if (!ring.IsEncrypted()) return FinishOperation(operation, std::move(page));
  if (!ring.AllowsPlaintext()) {
    for (ListedObject& object : page.objects) object.size = GetPlaintextSize(object.size);
    return FinishOperation(operation, std::move(page));
  }
  // Only an object's first bytes show its encoding.
  const auto shared_page = std::make_shared<StoreResponse>(std::move(page));
  const auto remaining_count = std::make_shared<std::atomic<size_t>>(shared_page->objects.size());
  for (ListedObject& object : shared_page->objects) {
    SendRequest(operation, *store_,
                {.key = object.key, .range = {{0, kBlockHeaderBytes}}, .is_bulk = true},
                [=, this, size = &object.size](const Result<StoreResponse>& header) {
                  const StatusCode code = header.status().code();
                  if (header.ok()) {
                    *size = ParseKeyId(header->body.view()) ? GetPlaintextSize(header->object_size)
                                                            : header->object_size;
                  } else if (code != StatusCode::kNotFound && code != StatusCode::kOutOfRange) {
                    return FinishOperation(operation, header.status());
                  }
                  if (--*remaining_count == 0) FinishOperation(operation, *shared_page);
                });
  }
}

}  // namespace coldpage
