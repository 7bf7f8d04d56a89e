#include "server/changes/turso_replication.h"

#include "db/manifest/history_identity.h"
#include "server/changes/replica_pages.h"
#include "server/changes/turso_sync.pb.h"
#include "server/query/push_records.h"
#include "util/coding.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr uint64_t kMaxPullRequestBytes = 64 * kKiB;
// Proxies close a connection that is idle for longer. The client then gets no pages.
constexpr Duration kMaxPullWaitTime = std::chrono::seconds(25);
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
  if (!request.AllowsWrites() || request.GetManifest().push_records().empty()) return {};
  return MakeError(StatusCode::kUnsupported,
                   "replicas push to database {:?}, and the client repeats a push that overlaps a "
                   "pull; remove longPollTimeoutMs and await each pull() and push(), or use a "
                   "read-only token",
                   request.GetDatabase()->GetName());
}

// The client repeats the changes that the pulled pages do not show as pushed.
Status PreparePullOfWriter(HistoryRequest& request, const TursoPullRequest& pull) {
  if (!request.AllowsWrites() || pull.client_revision().empty()) return {};
  if (!HasUnmergedPushRecords(request.GetManifest())) return {};
  if (const Status status = CommitPushRecords(request.GetEngine(), *request.GetDatabase());
      !status.ok()) {
    return status.AddContext(fmt::format("restore the rows of table {}", kPushTableName));
  }
  RETURN_IF_ERROR(request.RefreshManifest());
  if (!HasUnmergedPushRecords(request.GetManifest())) return {};
  return {StatusCode::kUnavailable, "the database was replaced during the pull; pull again"};
}

// Succeeds if the version of `revision` is no longer readable, since nothing is known of it.
Status CheckColumnsOfWriter(HistoryRequest& request, std::string_view revision,
                            const std::shared_ptr<Snapshot>& snapshot) {
  const Manifest& manifest = request.GetManifest();
  const uint64_t version = ParseRevisionVersion(revision);
  if (!request.AllowsWrites() || version == 0 || version > manifest.state_version()) return {};
  const auto base = LoadRetainedVersion(*request.GetDatabase(), manifest, version);
  const Result<ReplicaSchema> base_schema =
      base.ok() ? ReadReplicaSchema(*base) : Result<ReplicaSchema>(base.status());
  if (IsMissingVersion(base_schema.status())) return {};
  RETURN_IF_ERROR(base_schema);
  ASSIGN_OR_RETURN(const ReplicaSchema schema, ReadReplicaSchema(snapshot));
  return CheckColumnsKeepPositions(*base_schema, schema);
}

Status WriteMessage(const google::protobuf::MessageLite& message, const BodyConsumer& write) {
  std::string bytes;
  AppendVarint(bytes, message.ByteSizeLong());
  message.AppendToString(&bytes);
  return write(bytes);
}

}  // namespace

Status StreamTursoUpdates(HistoryRequest& request, const Task& record_export) {
  ASSIGN_OR_RETURN(const TursoPullRequest pull, ReadPullRequest(request.GetExchange()));
  const auto get_revision = [&request] {
    const Manifest& manifest = request.GetManifest();
    return FormatRevision(manifest, manifest.state_version(), manifest.state_time());
  };
  RETURN_IF_ERROR(request.RefreshManifest());
  if (ParseRevisionVersion(pull.client_revision()) > request.GetManifest().version()) {
    RETURN_IF_ERROR(ReloadManifest(*request.GetDatabase()));
    RETURN_IF_ERROR(request.RefreshManifest());
  }
  RETURN_IF_ERROR(PreparePullOfWriter(request, pull));
  if (pull.client_revision() == get_revision() && pull.wait_milliseconds() > 0) {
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
    RETURN_IF_ERROR(WriteMessage(header, write));
    if (pull.client_revision() == header.revision()) return {};
    ASSIGN_OR_RETURN(auto page_numbers, ListUpdatedPages(request, pull.client_revision()));
    ASSIGN_OR_RETURN(const auto snapshot, LoadCurrentVersion(request));
    RETURN_IF_ERROR(CheckColumnsOfWriter(request, pull.client_revision(), snapshot));
    if (!page_numbers) page_numbers = ListAllReplicaPages(*snapshot);
    record_export();
    TursoPage page;
    return ReadReplicaPages(request, ReplicaClient::kTurso, snapshot, *page_numbers,
                            [&](PageNumber page_number, const Bytes& image) {
                              page.set_page_index(page_number - 1);
                              page.set_image(image.data(), image.size());
                              return WriteMessage(page, write);
                            });
  };
  return request.StreamResponse("application/protobuf", [&](const auto& write) {
    return request.RunAdmitted([&] { return write_updates(write); });
  });
}

}  // namespace coldpage
