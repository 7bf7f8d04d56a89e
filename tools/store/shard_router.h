#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <nlohmann/json_fwd.hpp>

#include "tools/store/http_client.h"
#include "tools/store/s3_api.h"

namespace coldpage::rig {

// Keeps a gateway's objects in other rigs, its shards, by the hash of each key. All gateways of a
// store must list the same shards in the same order. Thread-safe. Every method blocks.
class ShardRouter {
 public:
  explicit ShardRouter(const std::vector<std::string>& shard_urls);

  using ResponseCallback = std::function<void(Response)>;

  // As ExecuteS3Request. An unreachable shard gives 503.
  Response ExecuteRequest(const Request& request, const S3Behavior& behavior);
  // As ExecuteRequest for the GET of an object. Calls `on_response` once, as soon as the shard's
  // headers have arrived, and returns at the end of the body.
  void StreamObject(const Request& request, const ResponseCallback& on_response);
  // Copies the shards' replicas into memory, and returns the size of the new ones. A shard then
  // still decides each GET, but does not send a body that equals one of them.
  Result<uint64_t> LoadReplicas();
  // Returns the sums over the shards, which include the replicas of copy sources.
  Result<StorageStats> ReadStats();

 private:
  struct Shard {
    std::string url;
    std::mutex mutex;
    std::vector<std::unique_ptr<HttpClient>> idle_clients;
  };

  Shard& FindShard(std::string_view resource);
  // `request.url` is relative to the shard.
  static Result<ClientResponse> SendToShard(Shard& shard, ClientRequest request,
                                            const HttpClient::BodyCallback& on_body = nullptr);
  Result<std::vector<ClientResponse>> SendToAllShards(const ClientRequest& request);
  Result<ClientResponse> RouteRequest(const Request& request, const S3Behavior& behavior);
  Result<ClientResponse> CopyObject(const Request& request, ClientRequest copy_request);
  // Returns false, without a call of `on_response`, if the shard omitted a body that is not loaded.
  bool TryStreamObject(const Request& request, bool uses_replicas,
                       const ResponseCallback& on_response);
  static Result<std::vector<std::string>> ListReplicaEtags(Shard& shard);
  std::shared_ptr<StreamedBody> FindReplica(const std::string& etag);

  std::deque<Shard> shards_;
  std::atomic<bool> has_replicas_ = false;
  std::mutex replica_mutex_;
  std::map<std::string, std::shared_ptr<StreamedBody>> replicas_;  // By ETag.
};

}  // namespace coldpage::rig
