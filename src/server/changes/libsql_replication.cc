#include "server/changes/libsql_replication.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <span>

#include "btree/sqlite_coding.h"
#include "db/commit/time_barrier.h"
#include "db/manifest/history_identity.h"
#include "db/manifest/manifest_ancestry.h"
#include "db/manifest/manifest_times.h"
#include "db/manifest/version_history.h"
#include "db/manifest/version_selector.h"
#include "server/api/api_error.h"
#include "server/changes/replica_pages.h"
#include "util/text.h"

namespace coldpage {
namespace {

// A generation's number has 32 bits. The low ones count intervals since 1970, which lasts until
// 2089. The others are the tag of the history, so that a replica of another one is refused.
constexpr uint32_t kIntervalCount = 1U << 22;

constexpr size_t kFrameHeaderSize = 24;
constexpr uint64_t kMaxResponseFrameCount = 1024;
constexpr size_t kPrefetchedFrameCount = 2048;
constexpr size_t kMaxCachedPositionCount = 16384;
constexpr int kMaxRestartAttemptCount = 8;

uint32_t GetGeneration(const Manifest& manifest, uint64_t time) {
  const uint64_t tag = 1 + ComputeHistoryIdentity(manifest) % kIdentityTagCount;
  return static_cast<uint32_t>(tag * kIntervalCount +
                               time / kReplicaIntervalMilliseconds % kIntervalCount);
}

// No later commit belongs to an earlier generation than this one.
uint32_t GetCurrentGeneration(const Manifest& manifest) {
  return GetGeneration(manifest, GetClosedTimestamp(manifest));
}

Status MakeReplicaError(const Manifest& manifest, std::string_view cause) {
  return MakeError(StatusCode::kSnapshotExpired,
                   "the replica {} database {:?}; delete its file and those beside it that start "
                   "with its name, and connect again",
                   cause, manifest.database_name());
}

// Returns the oldest version that was not replaced at the time `start`, which can be empty.
Result<RetainedVersion> FindFirstVersion(ArchiveReader& reader, const Manifest& manifest,
                                         const std::string& start) {
  RetainedVersion first;
  RETURN_IF_ERROR(VisitVersions(reader, manifest, start, 1, [&](const RetainedVersion& version) {
    first = version;
    return Status();
  }));
  return first;
}

// Returns the version at the start of `generation`. If the database did not exist then, that is its
// creation in that generation, or its undelete, which has the pages of its last version.
// It is never before the `replica_start_version`.
Result<uint64_t> FindBaseVersion(DatabaseHandle& database, const Manifest& manifest,
                                 uint32_t generation) {
  const uint64_t base_time = generation % kIntervalCount * kReplicaIntervalMilliseconds - 1;
  const std::string time = FormatWallTime(ToWallTime(base_time));
  ArchiveReader reader(database.GetEngine().scheduler, GetHistoryContext(), /*caches_nodes=*/true);
  if (manifest.replica_start_version() != 0 && base_time < manifest.replica_start_time()) {
    const Result<FoundVersion> start =
        FindVersion(reader, manifest, std::to_string(manifest.replica_start_version()));
    if (start.ok()) return start->retained.version();
    if (start.status().code() != StatusCode::kNotFound) return start.status();
    return MakeReplicaError(manifest, "is older than the retained history of");
  }
  const Result<FoundVersion> found = FindVersion(reader, manifest, time);
  if (found.ok()) return found->retained.version();
  if (found.status().code() != StatusCode::kNotFound) return found.status();
  ASSIGN_OR_RETURN(const RetainedVersion first, FindFirstVersion(reader, manifest, time));
  ASSIGN_OR_RETURN(const RetainedVersion oldest, FindFirstVersion(reader, manifest, ""));
  const bool is_creation = first.version() == GetCreationVersion(manifest) &&
                           GetGeneration(manifest, first.time()) == generation;
  const bool is_undelete =
      oldest.version() < first.version() && manifest.expired_through_time() < base_time;
  if (is_creation || is_undelete) return first.version();
  if (generation == GetCurrentGeneration(manifest)) {
    return MakeError(StatusCode::kSnapshotExpired,
                     "database {:?} no longer retains its version of {}; libSQL's replicas need a "
                     "--restore-window of more than {} minutes",
                     manifest.database_name(), time, kReplicaIntervalMilliseconds / 60'000);
  }
  return MakeReplicaError(manifest, "is older than the retained history of");
}

Status StreamBaseFile(HistoryRequest& request, uint32_t generation, const Task& record_export) {
  DatabaseHandle& database = *request.GetDatabase();
  const Manifest& manifest = request.GetManifest();
  ASSIGN_OR_RETURN(const uint64_t version, FindBaseVersion(database, manifest, generation));
  ASSIGN_OR_RETURN(const auto snapshot, LoadRetainedVersion(database, manifest, version));
  record_export();
  return request.StreamResponse("application/octet-stream", [&](const auto& write) {
    return ReadReplicaPages(request, ReplicaClient::kLibsql, snapshot,
                            ListAllReplicaPages(*snapshot),
                            [&](PageNumber, const Bytes& page) { return write(page.view()); });
  });
}

Status CheckSnapshotsHaveSameEncoding(const std::shared_ptr<Snapshot>& base,
                                      const std::shared_ptr<Snapshot>& next) {
  return CheckEncodingIsUnchanged(base->GetDatabaseName(),
                                  *CreatePageSource(base, GetHistoryContext()),
                                  *CreatePageSource(next, GetHistoryContext()));
}

// Collects the frames of one generation from the index `first_index` on.
class FrameReader {
 public:
  FrameReader(HistoryRequest& request, FramePositionCache& positions, uint32_t generation,
              uint64_t first_index, uint64_t max_frame_count)
      : request_(request),
        positions_(positions),
        key_{ComputeHistoryIdentity(manifest_), generation},
        next_index_(first_index),
        end_index_(first_index + max_frame_count) {}

  // The result is empty if the replica has all frames.
  Result<std::string> ReadFrames() && {
    DatabaseHandle& database = *request_.GetDatabase();
    if (const auto known_position = positions_.FindPosition(key_, next_index_)) {
      position_ = *known_position;
    } else {
      ASSIGN_OR_RETURN(position_.version, FindBaseVersion(database, manifest_, key_.generation));
    }
    const Status status = VisitCommits(database, manifest_, position_.version,
                                       std::bind_front(&FrameReader::AddCommit, this));
    if (status.code() == StatusCode::kSnapshotExpired) {
      return MakeReplicaError(manifest_, "is older than the retained history of");
    }
    if (!is_finished_) RETURN_IF_ERROR(status);
    positions_.AddPosition(key_, position_);
    if (frames_.empty() && next_index_ != position_.frame_count) {
      return MakeReplicaError(manifest_, "has frames that are not those of");
    }
    return std::move(frames_);
  }

 private:
  Status FinishReading() {
    is_finished_ = true;
    return {StatusCode::kCancelled, "the frames are complete"};
  }

  // `change` follows `position_`.
  Status CheckEncoding(const VersionChange& change) {
    DatabaseHandle& database = *request_.GetDatabase();
    const Result<std::shared_ptr<Snapshot>> base =
        change.base ? change.base : LoadRetainedVersion(database, manifest_, position_.version);
    const Status status =
        base.ok() ? CheckSnapshotsHaveSameEncoding(*base, change.pages) : base.status();
    return IsMissingVersion(status) ? Status() : status;
  }

  Status AddCommit(const VersionChange& change) {
    if (GetGeneration(manifest_, change.time) > key_.generation) return FinishReading();
    RETURN_IF_ERROR(request_.ReserveSnapshot(*change.pages, frames_.size()));
    const std::vector<PageNumber> page_numbers = ListReplicatedPages(change);
    const uint64_t commit_end_index = position_.frame_count + page_numbers.size();
    if (next_index_ < commit_end_index) {
      if (next_index_ == position_.frame_count) RETURN_IF_ERROR(CheckEncoding(change));
      const auto remaining = std::span(page_numbers).subspan(next_index_ - position_.frame_count);
      const auto batch = remaining.first(std::min(remaining.size(), end_index_ - next_index_));
      // The client requests a large commit in many small parts.
      CreatePageSource(change.pages, GetHistoryContext())
          ->PrefetchPages(remaining.first(std::min(remaining.size(), kPrefetchedFrameCount)));
      RETURN_IF_ERROR(ReadReplicaPages(
          request_, ReplicaClient::kLibsql, change.pages, batch,
          [&](PageNumber page_number, const Bytes& page) {
            const bool ends_commit = ++next_index_ == commit_end_index;
            AppendFrame(page_number, ends_commit ? GetReplicaPageCount(*change.pages) : 0, page);
            return Status();
          }));
    }
    if (next_index_ >= commit_end_index) position_ = {commit_end_index, change.version};
    return next_index_ == end_index_ ? FinishReading() : request_.CheckProgress();
  }

  // The client computes the salts and checksums of its WAL itself.
  void AppendFrame(PageNumber page_number, uint32_t committed_page_count, const Bytes& page) {
    std::array<char, kFrameHeaderSize> header{};
    StoreBigEndian32(header.data(), page_number);
    StoreBigEndian32(header.data() + sizeof(PageNumber), committed_page_count);
    frames_.append(header.data(), header.size()).append(page.view());
  }

  HistoryRequest& request_;
  FramePositionCache& positions_;
  const Manifest& manifest_ = request_.GetManifest();
  const FramePositionCache::Key key_;
  uint64_t next_index_;
  const uint64_t end_index_;
  FramePositionCache::Position position_;  // After the last commit whose frames are all counted.
  std::string frames_;
  bool is_finished_ = false;
};

// Returns the numbers after the endpoint's name.
Result<std::vector<uint32_t>> ParseReplicationPath(std::string_view endpoint) {
  std::vector<uint32_t> numbers;
  bool is_valid = true;
  std::vector<std::string> parts;
  boost::split(parts, endpoint.substr(1), boost::is_any_of("/"));
  for (const std::string& part : std::span(parts).subspan(1)) {
    const auto number = ParseNumber<uint32_t>(part);
    is_valid &= number > 0U;
    numbers.push_back(number.value_or(0));
  }
  if (is_valid && (endpoint.starts_with("/sync/") ? numbers.size() == 3 && numbers[1] < numbers[2]
                                                  : numbers.size() <= 1)) {
    return numbers;
  }
  return Status(StatusCode::kInvalidArgument,
                "the paths are /export/GENERATION and /sync/GENERATION/FIRST_FRAME/END_FRAME, with "
                "numbers from 1");
}

// Answers /export or /sync.
Result<HttpResponse> SendPages(HistoryRequest& request, std::span<const uint32_t> numbers,
                               FramePositionCache& positions, const Task& record_export) {
  const Manifest& manifest = request.GetManifest();
  const uint32_t current_generation = GetCurrentGeneration(manifest);
  const uint32_t generation = numbers[0];
  if (generation > current_generation || generation <= GetGeneration(manifest, 0) ||
      generation < GetGeneration(manifest, manifest.replica_start_time())) {
    return MakeReplicaError(manifest, "was not made from");
  }
  HttpResponse response;
  RETURN_IF_ERROR(request.RunAdmitted([&]() -> Status {
    if (numbers.size() == 1) return StreamBaseFile(request, generation, record_export);
    const uint64_t frame_count =
        std::min<uint64_t>(numbers[2] - numbers[1], kMaxResponseFrameCount);
    RETURN_IF_ERROR(request.ReserveMemory(frame_count * kReplicaPageSize));
    ASSIGN_OR_RETURN(
        response.body,
        FrameReader(request, positions, generation, numbers[1] - 1, frame_count).ReadFrames());
    if (response.body.empty()) {
      response = {.status_code = 400,
                  .body = fmt::format(R"({{"generation":{}}})", current_generation)};
    } else {
      response.content_type = "application/octet-stream";
      record_export();
    }
    return {};
  }));
  return response;
}

// Returns whether `status` shows a version from `generation` on that the client would misread, or a
// damaged one that has been replaced. Until then, a replica can have the only copy of a page.
bool IsUnreadableVersion(HistoryRequest& request, uint32_t generation, const Status& status) {
  if (status.code() != StatusCode::kCorrupt) return status.code() == StatusCode::kUnsupported;
  const Manifest& manifest = request.GetManifest();
  const Result<uint64_t> base = FindBaseVersion(*request.GetDatabase(), manifest, generation);
  return MayBeReplacedSince(manifest, base.ok() ? *base : GetCreationVersion(manifest));
}

// Reads the header and the schema as a replica gets them.
Status CheckVersionIsReadable(HistoryRequest& request, uint64_t version) {
  return request.RunAdmitted([&]() -> Status {
    ASSIGN_OR_RETURN(const auto snapshot,
                     LoadRetainedVersion(*request.GetDatabase(), request.GetManifest(), version));
    ASSIGN_OR_RETURN(const auto current, LoadCurrentVersion(request));
    RETURN_IF_ERROR(CheckSnapshotsHaveSameEncoding(snapshot, current));
    return ReadReplicaPages(request, ReplicaClient::kLibsql, snapshot, std::array<PageNumber, 1>{1},
                            [](PageNumber, const Bytes&) { return Status(); });
  });
}

// Returns whether a new history would need fewer versions, and start with a readable one.
bool CanSkipPastVersions(HistoryRequest& request) {
  const Manifest& manifest = request.GetManifest();
  return manifest.replica_start_version() < manifest.state_version() &&
         CheckVersionIsReadable(request, manifest.state_version()).ok();
}

// Ends the identity of the request's manifest. Replicas of the next one start at the current
// version.
Status StartNewHistory(HistoryRequest& request, uint64_t settled_time) {
  DatabaseHandle& database = *request.GetDatabase();
  ManifestTracker& tracker = database.GetReader().GetTracker();
  const uint64_t identity = ComputeHistoryIdentity(request.GetManifest());
  for (int attempt_count = 0; attempt_count < kMaxRestartAttemptCount; ++attempt_count) {
    ASSIGN_OR_RETURN(const ManifestPointer stored, tracker.Refresh());
    RETURN_IF_ERROR(CheckIsLive(stored->manifest));
    if (ComputeHistoryIdentity(stored->manifest) == identity) {
      const bool is_recovery = stored->manifest.owner().id() == kBackupOwnerId;
      const Result<ManifestPointer> barrier =
          WriteBarrier(database.GetEngine(), *stored, /*restarts_replicas=*/!is_recovery);
      if (barrier.status().code() == StatusCode::kPreconditionFailed) continue;
      RETURN_IF_ERROR(barrier);
      tracker.Install(*barrier);
    }
    return request.RefreshManifest(settled_time);
  }
  return MakeError(StatusCode::kUnavailable,
                   "other writes kept replacing the manifest of database {:?}; connect again",
                   database.GetName());
}

// Answers /info. The client keeps this generation, so an unreadable base must be skipped now.
Result<HttpResponse> DescribeCurrentGeneration(HistoryRequest& request, uint64_t settled_time) {
  const auto check_base = [&]() -> Status {
    const Manifest& manifest = request.GetManifest();
    ASSIGN_OR_RETURN(const uint64_t version, FindBaseVersion(*request.GetDatabase(), manifest,
                                                             GetCurrentGeneration(manifest)));
    return version == manifest.state_version() ? Status()
                                               : CheckVersionIsReadable(request, version);
  };
  // The client hides an error of /info, and /export reports the same one.
  if (IsUnreadableVersion(request, GetCurrentGeneration(request.GetManifest()), check_base()) &&
      CanSkipPastVersions(request)) {
    RETURN_IF_ERROR(StartNewHistory(request, settled_time));
  }
  return HttpResponse{.body = fmt::format(R"({{"current_generation":{}}})",
                                          GetCurrentGeneration(request.GetManifest()))};
}

Result<HttpResponse> AnswerLibsqlRequest(HistoryRequest& request, std::string_view endpoint,
                                         FramePositionCache& positions, const Task& record_export) {
  ASSIGN_OR_RETURN(const std::vector<uint32_t> numbers, ParseReplicationPath(endpoint));
  uint64_t interval =
      request.GetDatabase()->GetEngine().GetUnixMilliseconds() / kReplicaIntervalMilliseconds;
  // A node whose clock is slightly ahead can have started the next generation.
  if (!numbers.empty() && numbers[0] % kIntervalCount == interval + 1) ++interval;
  const uint64_t settled_time = interval * kReplicaIntervalMilliseconds;
  RETURN_IF_ERROR(request.RefreshManifest(settled_time));
  // The first write after a recovery changes the identity, so it must precede every replica.
  if (request.GetManifest().owner().id() == kBackupOwnerId) {
    RETURN_IF_ERROR(StartNewHistory(request, settled_time));
  }
  if (numbers.empty()) return DescribeCurrentGeneration(request, settled_time);

  Result<HttpResponse> response = SendPages(request, numbers, positions, record_export);
  if (response.status().code() == StatusCode::kSnapshotExpired &&
      !request.GetExchange().IsResponseStreamed()) {
    RETURN_IF_ERROR(ReloadManifest(*request.GetDatabase()));
    RETURN_IF_ERROR(request.RefreshManifest(settled_time));
    response = SendPages(request, numbers, positions, record_export);
  }
  if (!IsUnreadableVersion(request, numbers[0], response.status()) ||
      !CanSkipPastVersions(request)) {
    return response;
  }
  const Status error =
      MakeReplicaError(request.GetManifest(), "needs an unreadable past version of");
  // Otherwise a new replica would need that version too.
  if (numbers[0] == GetCurrentGeneration(request.GetManifest())) {
    RETURN_IF_ERROR(StartNewHistory(request, settled_time));
  }
  return error;
}

}  // namespace

std::optional<FramePositionCache::Position> FramePositionCache::FindPosition(
    const Key& key, uint64_t max_frame_count) {
  const MutexLock lock(mutex_);
  const auto following = versions_.upper_bound({key, max_frame_count});
  if (following == versions_.begin()) return std::nullopt;
  const auto& [entry_key, version] = *std::prev(following);
  return entry_key.first == key ? std::optional(Position{entry_key.second, version}) : std::nullopt;
}

void FramePositionCache::AddPosition(const Key& key, const Position& position) {
  const MutexLock lock(mutex_);
  if (versions_.size() == kMaxCachedPositionCount) versions_.clear();
  versions_[{key, position.frame_count}] = position.version;
}

Result<HttpResponse> HandleLibsqlReplication(HistoryRequest& request, std::string_view endpoint,
                                             FramePositionCache& positions,
                                             const Task& record_export) {
  Result<HttpResponse> result = AnswerLibsqlRequest(request, endpoint, positions, record_export);
  if (result.ok() || request.GetExchange().IsResponseStreamed()) return result;
  HttpResponse response = MakeQueryErrorResponse(result.status());
  // After any status but 200 and 401, the client selects an older protocol, whose files block every
  // later connection. A body without a generation fails only this sync.
  if (endpoint == "/info" && response.status_code != 401) response.status_code = 200;
  return response;
}

}  // namespace coldpage
