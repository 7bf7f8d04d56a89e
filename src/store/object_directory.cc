#include "store/object_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "store/object_semantics.h"
#include "util/checksum.h"
#include "util/file_descriptor.h"

namespace coldpage {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStagingDirectoryName = ".staging";
// The writer of a staged file with this extension locks it from before its first byte.
constexpr const char* kLockedFileExtension = ".locked";
// A staged link shares its file with the source and other copies, so its writer has a shared lock.
constexpr const char* kLinkExtension = ".link";
constexpr auto kAbandonedFileAge = std::chrono::hours(24);
// A change takes microseconds, unless its process is suspended.
constexpr auto kLockTimeout = std::chrono::seconds(2);
constexpr auto kLockRetryInterval = std::chrono::microseconds(200);
// The kernel dates files with a clock that advances once for each timer interrupt.
constexpr Duration kFileTimeResolution = std::chrono::milliseconds(10);

using FileHeader = std::array<uint64_t, 2>;

std::string FormatEtag(const FileHeader& header) {
  return fmt::format("\"{:016x}{:016x}\"", header[0], header[1]);
}

// Describes errno.
Status MakeFileError(std::string_view operation, const fs::path& path) {
  const std::error_code error(errno, std::generic_category());
  const bool is_denied = errno == EACCES || errno == EPERM || errno == EROFS;
  return MakeError(is_denied ? StatusCode::kPermissionDenied : StatusCode::kIoError,
                   "cannot {} {}: {}", operation, path.native(), error.message());
}

bool IsMissingFileError(int error) {
  return error == ENOENT || error == ENOTDIR || error == ENAMETOOLONG;
}

Status MakeNotFoundError(const fs::path& path) {
  return MakeError(StatusCode::kNotFound, "the object {} does not exist", path.native());
}

FileDescriptor OpenFile(const fs::path& path, int flags) {
  return FileDescriptor(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

// Transfers `size` bytes with pread or pwrite. Returns false and sets errno on failure.
template <typename Function, typename Byte>
bool TransferAll(const FileDescriptor& file, Function transfer, Byte* buffer, size_t size,
                 uint64_t offset) {
  for (size_t done = 0; done < size;) {
    const ssize_t count = transfer(file.get(), buffer + done, size - done, offset + done);
    if (count == 0) errno = ENODATA;
    if (count <= 0 && errno != EINTR) return false;
    done += std::max<ssize_t>(count, 0);
  }
  return true;
}

// Reads the metadata of the object in `file`, which was opened from `path` by the previous call.
Result<ListedObject> ReadMetadata(const FileDescriptor& file, const fs::path& path) {
  if (!file.IsOpen()) {
    return IsMissingFileError(errno) ? MakeNotFoundError(path) : MakeFileError("open", path);
  }
  struct stat attributes {};
  if (fstat(file.get(), &attributes) != 0) return MakeFileError("stat", path);
  if (!S_ISREG(attributes.st_mode)) return MakeNotFoundError(path);
  // A file that was truncated inside its header is an empty object, so that it can be replaced.
  FileHeader header{};
  const uint64_t header_size = std::min<uint64_t>(sizeof(header), attributes.st_size);
  if (!TransferAll(file, pread, reinterpret_cast<char*>(&header), header_size, 0)) {
    return MakeFileError("read", path);
  }
  const Duration time =
      std::chrono::seconds(attributes.st_mtim.tv_sec) + Duration(attributes.st_mtim.tv_nsec);
  return ListedObject{"", FormatEtag(header), attributes.st_size - header_size, WallTime(time)};
}

Result<ListedObject> ReadMetadata(const fs::path& path) {
  return ReadMetadata(OpenFile(path, O_RDONLY | O_NONBLOCK), path);
}

Status SyncDirectory(const fs::path& path) {
  const FileDescriptor directory = OpenFile(path, O_RDONLY | O_DIRECTORY);
  if (directory.IsOpen() && fsync(directory.get()) == 0) return {};
  return MakeFileError("sync", path);
}

Status CreateDirectories(const fs::path& path) {
  if (access(path.c_str(), F_OK) == 0) return {};
  RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) return MakeFileError("create", path);
  return SyncDirectory(path.parent_path());
}

// The file is locked while the returned descriptor is open.
Result<FileDescriptor> WriteNewFile(const fs::path& path, std::string_view body) {
  Runtime& runtime = GetSystemRuntime();
  const FileHeader header{runtime.GenerateRandom(), runtime.GenerateRandom()};
  FileDescriptor file = OpenFile(path, O_WRONLY | O_CREAT | O_EXCL);
  if (file.IsOpen() && flock(file.get(), LOCK_EX | LOCK_NB) == 0 &&
      TransferAll(file, pwrite, reinterpret_cast<const char*>(&header), sizeof(header), 0) &&
      TransferAll(file, pwrite, body.data(), body.size(), sizeof(header)) &&
      fsync(file.get()) == 0) {
    return file;
  }
  return MakeFileError("write", path);
}

// The file is locked while the returned descriptor is open. That is closed if there is no link.
FileDescriptor CreateLockedLink(const fs::path& source_path, const fs::path& link_path) {
  FileDescriptor file = OpenFile(source_path, O_RDONLY | O_NONBLOCK);
  const bool is_linked = file.IsOpen() && flock(file.get(), LOCK_SH | LOCK_NB) == 0 &&
                         link(source_path.c_str(), link_path.c_str()) == 0;
  return is_linked ? std::move(file) : FileDescriptor();
}

bool HasWriterEnded(const fs::path& staged_path, uint64_t file_size) {
  const bool is_link = staged_path.extension() == kLinkExtension;
  return (is_link || staged_path.extension() == kLockedFileExtension) && file_size > 0 &&
         flock(OpenFile(staged_path, O_RDONLY | O_NONBLOCK).get(),
               (is_link ? LOCK_EX : LOCK_SH) | LOCK_NB) == 0;
}

// Orders the changes of one object without a lock, which a paused process would keep.
//
// Invariants:
//  1. A writer gives its staged file a pending name, cancels the other pending files of the object
//     by renaming them back, checks its condition, and renames its pending file to the object. That
//     fails if it was cancelled. Of two overlapping writers, at least one sees the other's file.
//  2. A delete locks the object's byte of the directory before it cancels the pending files. No
//     writer checks its condition while that byte is locked.
//  3. Both hold a shared flock on the directory, which earlier releases lock exclusively.
class ObjectChange {
 public:
  ObjectChange(const fs::path& root_path, const std::string& key)
      : path_(root_path / key),
        staging_path_(root_path / kStagingDirectoryName),
        key_hash_(static_cast<off_t>(ComputeChecksum(key) >> 2)),
        pending_prefix_(fmt::format("{:x}-", key_hash_)),
        directory_(OpenFile(path_.parent_path(), O_RDONLY | O_DIRECTORY)) {}

  // Closing would not release the locks while a forked child has a copy of the descriptor.
  ~ObjectChange() {
    ControlDeleteLock(F_OFD_SETLK, F_UNLCK);
    flock(directory_.get(), LOCK_UN);
  }

  Status ReplaceObject(const fs::path& staged_path,
                       const std::function<Status()>& check_condition) {
    RETURN_IF_ERROR(LockDirectory());
    const fs::path pending_path =
        staging_path_ / (pending_prefix_ + staged_path.filename().native());
    Status status;
    while (status.ok()) {
      if (rename(staged_path.c_str(), pending_path.c_str()) != 0)
        return MakeFileError("write", path_);
      status = WaitForDeletes();
      if (status.ok()) status = CancelPendingFiles(pending_path);
      if (status.ok()) status = check_condition();
      if (!status.ok() || rename(pending_path.c_str(), path_.c_str()) == 0) break;
      status = errno == ENOENT ? WaitBeforeRetry() : MakeFileError("write", path_);
    }
    unlink(pending_path.c_str());
    return status;
  }

  Status RemoveObject() {
    RETURN_IF_ERROR(LockDirectory());
    if (ControlDeleteLock(F_OFD_SETLK, F_RDLCK) < 0) return MakeFileError("lock", path_);
    RETURN_IF_ERROR(CancelPendingFiles({}));
    return unlink(path_.c_str()) == 0 || errno == ENOENT ? Status()
                                                         : MakeFileError("delete", path_);
  }

 private:
  // Returns the resulting lock type, or -1.
  int ControlDeleteLock(int command, short type) const {
    struct flock range = {.l_type = type, .l_whence = SEEK_SET, .l_start = key_hash_, .l_len = 1};
    return fcntl(directory_.get(), command, &range) == 0 ? range.l_type : -1;
  }

  // The delay is random, because two writers can cancel each other.
  Status WaitBeforeRetry() {
    if (runtime_.GetTime() > deadline_) {
      return MakeError(StatusCode::kUnavailable, "another process is changing {}", path_.native());
    }
    const Duration max_delay = ++retry_count_ * kLockRetryInterval;
    runtime_.SleepFor(Duration(runtime_.GenerateRandom() % max_delay.count()));
    return {};
  }

  Status LockDirectory() {
    if (!directory_.IsOpen()) return MakeFileError("open", path_.parent_path());
    while (flock(directory_.get(), LOCK_SH | LOCK_NB) != 0) {
      if (errno != EWOULDBLOCK && errno != EINTR) return MakeFileError("lock", path_.parent_path());
      RETURN_IF_ERROR(WaitBeforeRetry());
    }
    return {};
  }

  Status WaitForDeletes() {
    for (;;) {
      const int type = ControlDeleteLock(F_OFD_GETLK, F_WRLCK);
      if (type == F_UNLCK) return {};
      RETURN_IF_ERROR(type < 0 ? MakeFileError("lock", path_) : WaitBeforeRetry());
    }
  }

  Status CancelPendingFiles(const fs::path& own_path) const {
    std::error_code error;
    for (fs::directory_iterator entry(staging_path_, error), end; !error && entry != end;
         entry.increment(error)) {
      const std::string name = entry->path().filename();
      if (!name.starts_with(pending_prefix_) || entry->path() == own_path) continue;
      const fs::path staged_path = staging_path_ / name.substr(pending_prefix_.size());
      if (rename(entry->path().c_str(), staged_path.c_str()) != 0 && errno != ENOENT) {
        return MakeFileError("rename", entry->path());
      }
    }
    errno = error.value();
    return !error || errno == ENOENT ? Status() : MakeFileError("list", staging_path_);
  }

  Runtime& runtime_ = GetSystemRuntime();
  const TimePoint deadline_ = runtime_.GetTime() + kLockTimeout;
  const fs::path path_;
  const fs::path staging_path_;
  const off_t key_hash_;
  const std::string pending_prefix_;
  const FileDescriptor directory_;
  int retry_count_ = 0;
};

// Returns the sorted keys of the entries of a directory, with a "/" after those of directories.
Result<std::vector<std::string>> ReadEntryKeys(const fs::path& path,
                                               const std::string& directory_key,
                                               const std::string& lower_bound) {
  std::vector<std::string> keys;
  std::error_code error;
  for (fs::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    std::string key = directory_key + entry->path().filename().native();
    if (key == kStagingDirectoryName) continue;
    std::error_code type_error;
    if (entry->is_directory(type_error)) key += '/';
    if (key >= lower_bound || (key.ends_with('/') && lower_bound.starts_with(key))) {
      keys.push_back(std::move(key));
    }
  }
  errno = error.value();
  if (error && !IsMissingFileError(error.value())) return MakeFileError("list", path);
  std::ranges::sort(keys);
  return keys;
}

}  // namespace

ObjectDirectory::ObjectDirectory(const std::string& root_path)
    : root_path_(root_path), staging_path_(root_path_ / kStagingDirectoryName) {}

Result<StoreResponse> ObjectDirectory::ApplyRequest(const StoreRequest& request) const {
  RETURN_IF_ERROR(ValidateRequest(request));
  if (request.key.starts_with(kStagingDirectoryName)) {
    return MakeError(StatusCode::kInvalidArgument, "keys that start with {} are reserved",
                     kStagingDirectoryName);
  }
  if (request.method == StoreMethod::kGet) return ReadObject(request);
  if (request.method == StoreMethod::kDelete) {
    RETURN_IF_ERROR(DeleteObject(request.key));
    return StoreResponse{};
  }
  if (request.method != StoreMethod::kList) return WriteObject(request);
  RemoveAbandonedFiles();  // Every cleanup starts with a listing.
  ListPageBuilder builder(request);
  const std::string directory_key = request.key.substr(0, request.key.rfind('/') + 1);
  RETURN_IF_ERROR(ListDirectory(directory_key, request.key, builder));
  return builder.TakePage();
}

Result<StoreResponse> ObjectDirectory::ReadObject(const StoreRequest& request) const {
  const fs::path path = root_path_ / request.key;
  const FileDescriptor file = OpenFile(path, O_RDONLY | O_NONBLOCK);
  ASSIGN_OR_RETURN(const ListedObject object, ReadMetadata(file, path));
  if (request.if_none_match == object.etag) {
    return StoreResponse{.etag = object.etag, .is_not_modified = true};
  }
  ASSIGN_OR_RETURN(const ByteRange range, ResolveRange(request, object.size));
  if (range.length > kMaxResponseBytes) {
    return MakeError(StatusCode::kLimitExceeded, "GET {}: {} bytes exceed the limit of {}",
                     request.key, range.length, kMaxResponseBytes);
  }
  std::string body(range.length, '\0');
  if (!TransferAll(file, pread, body.data(), body.size(), sizeof(FileHeader) + range.offset)) {
    return MakeFileError("read", path);
  }
  return StoreResponse{.body = Bytes(std::move(body)),
                       .etag = object.etag,
                       .object_size = object.size,
                       .last_modified = object.last_modified};
}

Result<StoreResponse> ObjectDirectory::WriteObject(const StoreRequest& request) const {
  RETURN_IF_ERROR(CreateDirectories(staging_path_));
  std::call_once(abandoned_files_removed_, [this] { RemoveAbandonedFiles(); });
  fs::path staged_path =
      staging_path_ /
      fmt::format("{:016x}{}", GetSystemRuntime().GenerateRandom(),
                  request.method == StoreMethod::kPut ? kLockedFileExtension : kLinkExtension);
  const auto stage_and_publish = [&]() -> Result<StoreResponse> {
    FileDescriptor locked_file;
    if (request.method == StoreMethod::kPut) {
      ASSIGN_OR_RETURN(locked_file, WriteNewFile(staged_path, request.body.view()));
    } else if (locked_file = CreateLockedLink(root_path_ / request.source_key, staged_path);
               !locked_file.IsOpen()) {
      // The link count of a file is limited, to 65,000 on ext4.
      ASSIGN_OR_RETURN(const StoreResponse source, ReadObject({.key = request.source_key}));
      staged_path.replace_extension(kLockedFileExtension);
      ASSIGN_OR_RETURN(locked_file, WriteNewFile(staged_path, source.body.view()));
    }
    ASSIGN_OR_RETURN(const ListedObject staged, ReadMetadata(staged_path));
    RETURN_IF_ERROR(PublishFile(request, staged_path));
    // A copy is a link, which keeps the modification time of its source.
    if (request.method != StoreMethod::kPut) return StoreResponse{.etag = staged.etag};
    return StoreResponse{.etag = staged.etag,
                         .store_time = StoreTime{staged.last_modified, kFileTimeResolution}};
  };
  Result<StoreResponse> result = stage_and_publish();
  unlink(staged_path.c_str());
  return result;
}

Status ObjectDirectory::PublishFile(const StoreRequest& request,
                                    const fs::path& staged_path) const {
  const fs::path path = root_path_ / request.key;
  RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
  bool is_new_object = false;
  Status outcome =
      ObjectChange(root_path_, request.key).ReplaceObject(staged_path, [&]() -> Status {
        const Result<ListedObject> current = ReadMetadata(path);
        is_new_object = current.status().code() == StatusCode::kNotFound;
        if (!is_new_object) RETURN_IF_ERROR(current);
        return CheckWriteConditions(request, is_new_object ? "" : current->etag);
      });
  // The refusal of a repeated write tells its sender to look for the first copy, so that must be
  // durable.
  const bool is_refused = outcome.code() == StatusCode::kPreconditionFailed;
  if (!is_refused) RETURN_IF_ERROR(outcome);
  // Another writer may have created a parent directory and not synced it yet.
  fs::path directory_key = request.key;
  do {
    directory_key = directory_key.parent_path();
    const Status status = SyncDirectory(root_path_ / directory_key);
    if (!status.ok()) return {StatusCode::kUnavailable, status.message()};
  } while ((is_new_object || is_refused) && !directory_key.empty());
  return outcome;
}

Status ObjectDirectory::DeleteObject(const std::string& key) const {
  const fs::path path = root_path_ / key;
  if (ReadMetadata(path).status().code() == StatusCode::kNotFound) return {};
  RETURN_IF_ERROR(ObjectChange(root_path_, key).RemoveObject());
  const Status status = SyncDirectory(path.parent_path());
  return status.ok() ? status : Status(StatusCode::kUnavailable, status.message());
}

Result<bool> ObjectDirectory::ListDirectory(const std::string& directory_key,
                                            const std::string& prefix,
                                            ListPageBuilder& builder) const {
  const std::string& lower_bound = builder.GetLowerBound();
  ASSIGN_OR_RETURN(const std::vector<std::string> keys,
                   ReadEntryKeys(root_path_ / directory_key, directory_key, lower_bound));
  for (const std::string& key : keys) {
    if (!key.starts_with(prefix)) continue;
    if (key.ends_with('/')) {
      if (key < lower_bound && !lower_bound.starts_with(key)) continue;
      ASSIGN_OR_RETURN(const bool is_page_full, ListDirectory(key, prefix, builder));
      if (is_page_full) return true;
    } else if (key >= lower_bound) {
      Result<ListedObject> object = ReadMetadata(root_path_ / key);
      if (object.status().code() == StatusCode::kNotFound) continue;
      RETURN_IF_ERROR(object);
      object->key = key;
      if (!builder.AddObject(*std::move(object))) return true;
    }
  }
  return false;
}

// A writer that crashed leaves its staged file. Removing that of a live writer fails its write.
void ObjectDirectory::RemoveAbandonedFiles() const {
  const time_t oldest_time =
      std::chrono::system_clock::to_time_t(GetSystemRuntime().GetWallTime() - kAbandonedFileAge);
  std::error_code error;
  for (fs::directory_iterator entry(staging_path_, error), end; !error && entry != end;
       entry.increment(error)) {
    struct stat attributes {};
    if (stat(entry->path().c_str(), &attributes) == 0 &&
        (attributes.st_ctime < oldest_time || HasWriterEnded(entry->path(), attributes.st_size))) {
      unlink(entry->path().c_str());
    }
  }
}

}  // namespace coldpage
