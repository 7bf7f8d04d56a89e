#include "server/changes/turso_replication.h"

#include "btree/writable_page_source.h"
#include "db/manifest/history_identity.h"
#include "server/changes/replica_pages.h"
#include "server/changes/turso_sync.pb.h"
#include "server/query/push_tracker.h"
#include "util/coding.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr uint64_t kMaxPullRequestBytes = 64 * kKiB;
// Proxies close a connection that is idle for longer. The client then gets no pages.
constexpr Duration kMaxPullWaitTime = std::chrono::seconds(25);
constexpr Duration kRunningPushTimeout = std::chrono::seconds(10);
constexpr Duration kRunningPushPollInterval = std::chrono::milliseconds(5);
// In a revision, it precedes the number of each page that MergePushRecords has changed.
constexpr char kMergedPageSeparator = '+';
// Replaying a commit costs about as much as sending a few pages.
constexpr uint64_t kMinReplayedVersionCount = 1000;

Result<TursoPullRequest> ReadPullRequest(HttpExchange& exchange) {
  std::string body;
  RETURN_IF_ERROR(exchange.ReadBody(kMaxPullRequestBytes, [&body](std::string_view bytes) {
    body.append(bytes);
    return Status();
  }));
  TursoPullRequest pull;
  if (!pull.ParseFromString(body)) {
    return Status(StatusCode::kInvalidArgument, "the body is not a pull request in protobuf");
  }
  if (!pull.target_revision().empty() || !pull.page_selector().empty() ||
      !pull.query_selector().empty() || pull.stream_kind() != 0) {
    return Status(StatusCode::kUnsupported,
                  "nodes replicate only whole databases, by pages; remove the client's options "
                  "partialSyncExperimental, pullBytesThreshold and logicalMvccPull");
  }
  return pull;
}

// A store that was rolled back repeats version numbers, but not their times.
std::string FormatRevision(const Manifest& manifest, uint64_t version, uint64_t time) {
  return fmt::format("{}-{:x}-{}", version, ComputeHistoryIdentity(manifest), time);
}

uint64_t ParseRevisionVersion(std::string_view revision) {
  return ParseUnsigned(revision.substr(0, revision.find('-'))).value_or(0);
}

std::string_view RemoveMergedPages(std::string_view revision) {
  return revision.substr(0, revision.find(kMergedPageSeparator));
}

// Returns nullopt if the replica needs all pages.
Result<std::optional<std::vector<PageNumber>>> ListUpdatedPages(HistoryRequest& request,
                                                                std::string_view revision) {
  const Manifest& manifest = request.GetManifest();
  const uint32_t page_count = manifest.content().page_count();
  const uint64_t version = ParseRevisionVersion(revision);
  if (version == 0 || version >= manifest.state_version() ||
      manifest.state_version() - version > kMinReplayedVersionCount + page_count) {
    return std::nullopt;
  }
  std::vector<bool> is_updated(size_t{page_count} + 2);
  for (size_t offset = revision.rfind(kMergedPageSeparator); offset != std::string_view::npos;
       offset = revision.rfind(kMergedPageSeparator)) {
    const uint64_t page = ParseUnsigned(revision.substr(offset + 1)).value_or(0);
    if (page <= page_count) is_updated[page] = true;
    revision = revision.substr(0, offset);
  }
  bool is_first = true;
  const Status status =
      VisitCommits(*request.GetDatabase(), manifest, version, [&](const VersionChange& change) {
        if (!change.base || (std::exchange(is_first, false) &&
                             revision != FormatRevision(manifest, version, change.base_time))) {
          return Status(StatusCode::kSnapshotExpired, "the replica has other pages");
        }
        for (const PageNumber page : ListReplicatedPages(change)) {
          if (page <= std::max(page_count, 1U)) is_updated[page] = true;
        }
        RETURN_IF_ERROR(request.ReserveSnapshot(*change.pages));
        return request.CheckProgress();
      });
  if (status.code() == StatusCode::kSnapshotExpired || status.code() == StatusCode::kCorrupt) {
    return std::nullopt;
  }
  RETURN_IF_ERROR(status);
  std::vector<PageNumber> page_numbers;
  for (PageNumber page = 1; page < is_updated.size(); ++page) {
    if (is_updated[page]) page_numbers.push_back(page);
  }
  return std::optional(std::move(page_numbers));
}

// A pull that waits runs beside the replica's pushes, and names no replica.
Status CheckPullCanWait(const HistoryRequest& request) {
  if (!request.AllowsWrites() || !HasPushInLineage(request.GetManifest())) return {};
  return MakeError(StatusCode::kUnsupported,
                   "replicas push to database {:?}, and the client repeats a push that overlaps a "
                   "pull; remove longPollTimeoutMs and await each pull() and push(), or use a "
                   "read-only token",
                   request.GetDatabase()->GetName());
}

// A push whose request has timed out can still commit. The client would send its changes again
// after a pull that lacks them.
Status WaitForRunningPushes(const HistoryRequest& request) {
  const std::string& name = request.GetDatabase()->GetName();
  Runtime& runtime = GetSystemRuntime();
  const TimePoint deadline = runtime.GetTime() + kRunningPushTimeout;
  for (const std::weak_ptr<void>& push : GetPushTracker().ListRunningPushes(name)) {
    while (!push.expired() && runtime.GetTime() < deadline) {
      runtime.SleepFor(kRunningPushPollInterval);
    }
    if (push.expired()) continue;
    return MakeError(StatusCode::kUnavailable,
                     "a push to database {:?} is still running, and the client would repeat it "
                     "after this pull; pull again",
                     name);
  }
  return {};
}

// The client repeats the changes that the pulled pages do not show as pushed. It numbers them
// again during each pull, so only its first pull after a replacement needs the records.
Status MergePushRecordsIfReplaced(const HistoryRequest& request, std::string_view revision,
                                  WritablePageSource& pages) {
  const Manifest& manifest = request.GetManifest();
  const uint64_t version = ParseRevisionVersion(revision);
  if (version == 0 || manifest.push_records().empty() || !MayBeReplacedSince(manifest, version)) {
    return {};
  }
  const Status status = MergePushRecords(manifest.push_records(), pages);
  return status.ok()
             ? status
             : status.AddContext(fmt::format("restore the rows of table {}", kPushTableName));
}

// Returns nullopt if the version of `revision` is not readable.
Result<std::optional<ReplicaSchema>> ReadBaseSchema(HistoryRequest& request,
                                                    std::string_view revision) {
  const Manifest& manifest = request.GetManifest();
  const uint64_t version = ParseRevisionVersion(revision);
  if (version == 0 || version > manifest.state_version()) return std::nullopt;
  const auto base = LoadRetainedVersion(*request.GetDatabase(), manifest, version);
  Result<ReplicaSchema> schema =
      base.ok() ? ReadReplicaSchema(*base) : Result<ReplicaSchema>(base.status());
  if (IsMissingVersion(schema.status())) return std::nullopt;
  RETURN_IF_ERROR(schema);
  return std::optional(*std::move(schema));
}

// `is_incremental` states that the pull repeats the commits since `revision`.
Status CheckColumns(HistoryRequest& request, std::string_view revision, bool is_incremental,
                    const std::string& database_name, PageSource& pages) {
  ASSIGN_OR_RETURN(const ReplicaSchema schema, ReadReplicaSchema(database_name, pages));
  const std::vector<MisreadDefault> defaults = ListMisreadDefaults(schema);
  if (!request.AllowsWrites() && defaults.empty()) return {};
  ASSIGN_OR_RETURN(const std::optional<ReplicaSchema> base, ReadBaseSchema(request, revision));
  if (base && request.AllowsWrites()) RETURN_IF_ERROR(CheckColumnsKeepPositions(*base, schema));
  const bool continues_base =
      base && is_incremental && base->header.schema_cookie == schema.header.schema_cookie &&
      !MayBeReplacedSince(request.GetManifest(), ParseRevisionVersion(revision));
  for (const MisreadDefault& column : defaults) {
    // An earlier pull has scanned this table, and SQLite writes each row with all columns. DROP and
    // ADD COLUMN can reproduce a schema entry, so the schema cookie must be unchanged too.
    if (continues_base && std::ranges::count(base->entries, *column.table) != 0) continue;
    RETURN_IF_ERROR(CheckDefaultIsUnused(
        schema, column, pages, std::bind_front(&HistoryRequest::CheckProgress, &request)));
  }
  return {};
}

Status WriteMessage(const google::protobuf::MessageLite& message, const BodyConsumer& write) {
  std::string bytes;
  AppendVarint(bytes, message.ByteSizeLong());
  message.AppendToString(&bytes);
  return write(bytes);
}

// `header` describes the request's manifest, which the replica with `revision` lacks.
Status WriteUpdatedPages(HistoryRequest& request, std::string_view revision, TursoPullHeader header,
                         const Task& record_export, const BodyConsumer& write) {
  ASSIGN_OR_RETURN(auto updated_pages, ListUpdatedPages(request, revision));
  ASSIGN_OR_RETURN(const auto snapshot, LoadCurrentVersion(request));
  RETURN_IF_ERROR(request.ReserveSnapshot(*snapshot));
  const std::unique_ptr<PageSource> stored_pages = CreatePageSource(snapshot, GetHistoryContext());
  RETURN_IF_ERROR(CheckReplicaPageSize(snapshot->GetDatabaseName(), *stored_pages));
  RETURN_IF_ERROR(CheckColumns(request, revision, updated_pages.has_value(),
                               snapshot->GetDatabaseName(), *stored_pages));
  WritablePageSource pages(*stored_pages, kReplicaPageSize);
  RETURN_IF_ERROR(MergePushRecordsIfReplaced(request, revision, pages));
  std::vector<PageNumber> page_numbers =
      updated_pages ? *std::move(updated_pages) : ListAllReplicaPages(*snapshot);
  for (const auto& [page_number, image] : pages.GetWrittenPages()) {
    *header.mutable_revision() += fmt::format("{}{}", kMergedPageSeparator, page_number);
    const auto next = std::ranges::lower_bound(page_numbers, page_number);
    if (next == page_numbers.end() || *next != page_number) page_numbers.insert(next, page_number);
  }
  header.set_page_count(std::max(pages.GetPageCount(), 1U));
  RETURN_IF_ERROR(WriteMessage(header, write));
  record_export();
  TursoPage page;
  return ReadReplicaPages(request, ReplicaClient::kTurso, pages, page_numbers,
                          [&](PageNumber page_number, const Bytes& image) {
                            page.set_page_index(page_number - 1);
                            page.set_image(image.data(), image.size());
                            return WriteMessage(page, write);
                          });
}

}  // namespace

Status StreamTursoUpdates(HistoryRequest& request, const Task& record_export) {
  ASSIGN_OR_RETURN(const TursoPullRequest pull, ReadPullRequest(request.GetExchange()));
  const auto get_revision = [&request] {
    const Manifest& manifest = request.GetManifest();
    return FormatRevision(manifest, manifest.state_version(), manifest.state_time());
  };
  const std::string_view base_revision = RemoveMergedPages(pull.client_revision());
  if (request.AllowsWrites() && !base_revision.empty()) {
    RETURN_IF_ERROR(WaitForRunningPushes(request));
  }
  RETURN_IF_ERROR(request.RefreshManifest());
  if (ParseRevisionVersion(pull.client_revision()) > request.GetManifest().version()) {
    RETURN_IF_ERROR(ReloadManifest(*request.GetDatabase()));
    RETURN_IF_ERROR(request.RefreshManifest());
  }
  if (base_revision == get_revision() && pull.wait_milliseconds() > 0) {
    RETURN_IF_ERROR(CheckPullCanWait(request));
    RETURN_IF_ERROR(request.StartFollowing());
    const Duration wait_time = std::chrono::milliseconds(pull.wait_milliseconds());
    if (!request.WaitForChange(GetSystemRuntime().GetTime() +
                               std::min(wait_time, kMaxPullWaitTime))) {
      RETURN_IF_ERROR(request.RefreshManifest());
    }
    RETURN_IF_ERROR(CheckPullCanWait(request));
  }
  const Manifest& manifest = request.GetManifest();
  TursoPullHeader header;
  header.set_revision(get_revision());
  header.set_page_count(std::max(manifest.content().page_count(), 1U));
  header.mutable_raw_encoding();
  header.set_protocol(1);
  const auto write_updates = [&](const BodyConsumer& write) -> Status {
    if (base_revision != header.revision()) {
      return WriteUpdatedPages(request, pull.client_revision(), header, record_export, write);
    }
    header.set_revision(pull.client_revision());
    return WriteMessage(header, write);
  };
  return request.StreamResponse("application/protobuf", [&](const auto& write) {
    return request.RunAdmitted([&] { return write_updates(write); });
  });
}

}  // namespace coldpage
