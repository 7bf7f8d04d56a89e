#include "tools/store/shard_router.h"

#include <nlohmann/json.hpp>
#include <sstream>

#include "tools/store/s3_listing.h"
#include "tools/store/s3_xml.h"
#include "util/checksum.h"
#include "util/runtime.h"

namespace coldpage::rig {
namespace {

constexpr long kShardTimeoutMs = 30'000;
constexpr size_t kReplicaLoadConcurrency = 4;

std::string FormatTarget(std::string_view resource) { return "/" + EncodePercent(resource, true); }

ClientRequest MakeShardRequest(const Request& request, const S3Behavior& behavior) {
  ClientRequest output{.method = request.method,
                       .url = FormatTarget(request.bucket + "/" + request.key),
                       .body = request.body};
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    output.url += fmt::format("{}{}={}", std::exchange(separator, '&'), EncodePercent(name, false),
                              EncodePercent(value, false));
  }
  const bool omits_conditions = behavior.ignores_conditions && request.IsWrite();
  for (const auto& [name, value] : request.headers) {
    if (name == "range" || name == "x-amz-content-sha256" ||
        (name.starts_with("if-") && !omits_conditions)) {
      output.header_lines.push_back(fmt::format("{}: {}", name, value));
    }
  }
  return output;
}

Response ConvertReply(ClientResponse reply) {
  Response response{.status = static_cast<int>(reply.status), .body = std::move(reply.body)};
  for (const auto& [name, value] : reply.headers) {
    if (name == "content-length") {
      response.content_length = ParseUnsigned(value).value_or(0);
    } else if (name != "connection" && name != "date" && name != kOmittedBodyHeader) {
      response.AddHeader(name, value);
    }
  }
  return response;
}

Response MakeUnavailableResponse(const Status& error) {
  return MakeErrorResponse(503, "ServiceUnavailable", error.message());
}

// Returns the reply to a bucket request, which every shard has executed.
Response MergeReplies(const Request& request, const S3Behavior& behavior,
                      std::vector<ClientResponse> replies) {
  std::vector<pugi::xml_document> documents(replies.size());
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index].status != 200) return ConvertReply(std::move(replies[index]));
    documents[index].load_buffer_inplace(replies[index].body.data(), replies[index].body.size());
  }
  if (request.IsListing()) return MergeListings(request, documents, behavior.max_listed_key_count);
  // Each shard reports every key as deleted.
  return request.method == "POST" ? MakeXmlResponse(documents.front()) : Response();
}

}  // namespace

ShardRouter::ShardRouter(const std::vector<std::string>& shard_urls) {
  for (const std::string& url : shard_urls) shards_.emplace_back().url = url;
}

ShardRouter::Shard& ShardRouter::FindShard(std::string_view resource) {
  return shards_[ComputeChecksum(resource) % shards_.size()];
}

Result<ClientResponse> ShardRouter::SendToShard(Shard& shard, ClientRequest request,
                                                const HttpClient::BodyCallback& on_body) {
  std::unique_lock lock(shard.mutex);
  if (shard.idle_clients.empty()) shard.idle_clients.push_back(std::make_unique<HttpClient>());
  std::unique_ptr<HttpClient> client = std::move(shard.idle_clients.back());
  shard.idle_clients.pop_back();
  lock.unlock();
  request.url.insert(0, shard.url);
  request.header_lines.emplace_back("Expect:");  // Saves a round trip before a large body.
  request.timeout_ms = kShardTimeoutMs;
  Result<ClientResponse> reply = client->SendRequest(request, on_body);
  lock.lock();
  shard.idle_clients.push_back(std::move(client));
  return reply;
}

Result<std::vector<ClientResponse>> ShardRouter::SendToAllShards(const ClientRequest& request) {
  std::vector<ClientResponse> replies(shards_.size());
  RETURN_IF_ERROR(RunInParallel(
      GetSystemRuntime(), shards_.size(), shards_.size(), [&](size_t index) -> Status {
        ASSIGN_OR_RETURN(replies[index], SendToShard(shards_[index], request));
        return {};
      }));
  return replies;
}

Response ShardRouter::ExecuteRequest(const Request& request, const S3Behavior& behavior) {
  Status error;
  if (request.key.empty()) {
    ClientRequest shard_request = MakeShardRequest(request, behavior);
    Result<std::vector<ClientResponse>> replies = SendToAllShards(shard_request);
    if (replies.ok()) return MergeReplies(request, behavior, *std::move(replies));
    error = replies.status();
  } else {
    Result<ClientResponse> reply = RouteRequest(request, behavior);
    if (reply.ok()) return ConvertReply(*std::move(reply));
    error = reply.status();
  }
  return MakeUnavailableResponse(error);
}

void ShardRouter::StreamObject(const Request& request, const ResponseCallback& on_response) {
  if (!TryStreamObject(request, has_replicas_, on_response)) {
    TryStreamObject(request, /*uses_replicas=*/false, on_response);
  }
}

bool ShardRouter::TryStreamObject(const Request& request, bool uses_replicas,
                                  const ResponseCallback& on_response) {
  ClientRequest shard_request = MakeShardRequest(request, {});
  if (uses_replicas) shard_request.header_lines.push_back(fmt::format("{}: 1", kOmittedBodyHeader));
  std::shared_ptr<StreamedBody> stream;
  const auto on_body = [&](const ClientResponse& head, std::string_view bytes) {
    if (stream) return stream->AppendBytes(bytes);
    Response response = ConvertReply(head);
    stream = response.stream = std::make_shared<StreamedBody>(response.GetContentLength());
    stream->AppendBytes(bytes);
    on_response(std::move(response));
  };
  Result<ClientResponse> reply =
      SendToShard(FindShard(request.GetResource()), std::move(shard_request), on_body);
  if (stream) {
    stream->EndStream();
    return true;
  }
  Response response = reply.ok() ? ConvertReply(*reply) : MakeUnavailableResponse(reply.status());
  if (reply.ok() && reply->headers.contains(kOmittedBodyHeader)) {
    response.stream = FindReplica(reply->headers["etag"]);
    if (!response.stream) return false;
    std::istringstream(reply->headers.find(kOmittedBodyHeader)->second) >> response.blob_offset >>
        response.content_length.emplace();
  }
  on_response(std::move(response));
  return true;
}

std::shared_ptr<StreamedBody> ShardRouter::FindReplica(const std::string& etag) {
  const std::lock_guard lock(replica_mutex_);
  const auto entry = replicas_.find(etag);
  return entry == replicas_.end() ? nullptr : entry->second;
}

Result<std::vector<std::string>> ShardRouter::ListReplicaEtags(Shard& shard) {
  std::vector<std::string> etags;
  for (bool is_truncated = true; is_truncated;) {
    const std::string url = fmt::format("/{}?list-type=2&start-after={}", kReplicaBucket,
                                        EncodePercent(etags.empty() ? "" : etags.back(), false));
    ASSIGN_OR_RETURN(const ClientResponse page, SendToShard(shard, {.url = url}));
    pugi::xml_document document;
    document.load_string(page.body.c_str());
    for (const pugi::xml_node& object : document.first_child().children("Contents")) {
      etags.emplace_back(object.child_value("Key"));
    }
    is_truncated = document.first_child().child("IsTruncated").text().as_bool();
  }
  return etags;
}

Result<uint64_t> ShardRouter::LoadReplicas() {
  std::map<std::string, std::vector<Shard*>> shards_by_etag;
  for (Shard& shard : shards_) {
    ASSIGN_OR_RETURN(const std::vector<std::string> etags, ListReplicaEtags(shard));
    for (const std::string& etag : etags) {
      if (!FindReplica(etag)) shards_by_etag[etag].push_back(&shard);
    }
  }
  const std::vector missing_replicas(shards_by_etag.begin(), shards_by_etag.end());
  std::atomic<uint64_t> byte_count = 0;
  const auto load_replica = [&](size_t index) -> Status {
    const auto& [etag, shards] = missing_replicas[index];
    Shard& shard = *shards[GetSystemRuntime().GenerateRandom() % shards.size()];
    ASSIGN_OR_RETURN(const ClientResponse reply,
                     SendToShard(shard, {.url = FormatTarget(GetReplicaResource(etag))}));
    if (reply.status != 200) {
      return MakeError(StatusCode::kUnavailable, "replica {} of {}: HTTP {}", etag, shard.url,
                       reply.status);
    }
    auto body = std::make_shared<StreamedBody>(reply.body.size());
    body->AppendBytes(reply.body);
    body->EndStream();
    byte_count += reply.body.size();
    const std::lock_guard lock(replica_mutex_);
    replicas_[etag] = std::move(body);
    return {};
  };
  RETURN_IF_ERROR(RunInParallel(GetSystemRuntime(), missing_replicas.size(),
                                kReplicaLoadConcurrency, load_replica));
  has_replicas_ = true;
  return byte_count.load();
}

Result<ClientResponse> ShardRouter::RouteRequest(const Request& request,
                                                 const S3Behavior& behavior) {
  ClientRequest shard_request = MakeShardRequest(request, behavior);
  if (request.IsCopy()) return CopyObject(request, std::move(shard_request));
  return SendToShard(FindShard(request.GetResource()), std::move(shard_request));
}

// The source's bytes cross the network once for each shard, so that forks share them as on one rig.
Result<ClientResponse> ShardRouter::CopyObject(const Request& request, ClientRequest copy_request) {
  const std::string source = request.GetCopySource();
  Shard& source_shard = FindShard(source);
  Shard& shard = FindShard(request.GetResource());
  const auto get_replica_target = [](ClientResponse& reply) {
    return FormatTarget(GetReplicaResource(reply.headers["etag"]));
  };
  copy_request.header_lines.emplace_back();
  const auto copy_replica = [&](ClientResponse& source_reply) {
    copy_request.header_lines.back() = "x-amz-copy-source: " + get_replica_target(source_reply);
    return SendToShard(shard, copy_request);
  };

  ASSIGN_OR_RETURN(ClientResponse head, SendToShard(source_shard, {"HEAD", FormatTarget(source)}));
  if (head.status == 200) {
    ASSIGN_OR_RETURN(ClientResponse reply, copy_replica(head));
    if (reply.status != 404) return reply;
  }
  ASSIGN_OR_RETURN(ClientResponse object, SendToShard(source_shard, {"GET", FormatTarget(source)}));
  if (object.status != 200) return object;
  // The condition keeps concurrent copies from each storing the bytes.
  RETURN_IF_ERROR(SendToShard(
      shard, {"PUT", get_replica_target(object), {"If-None-Match: *"}, std::move(object.body)}));
  return copy_replica(object);
}

Result<StorageStats> ShardRouter::ReadStats() {
  StorageStats total;
  for (const Shard& shard : shards_) {
    ASSIGN_OR_RETURN(const nlohmann::json stats, CallJsonApi({.url = shard.url + "/_rig/stats"}));
    total.object_count += stats.value("object_count", uint64_t{0});
    total.stored_bytes += stats.value("stored_bytes", uint64_t{0});
    total.disk_bytes += stats.value("disk_bytes", uint64_t{0});
  }
  return total;
}

}  // namespace coldpage::rig
