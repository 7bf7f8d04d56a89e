#pragma once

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

  // As ExecuteS3Request. An unreachable shard gives 503.
  Response ExecuteRequest(const Request& request, const S3Behavior& behavior);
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
  static Result<ClientResponse> SendToShard(Shard& shard, ClientRequest request);
  Result<std::vector<ClientResponse>> SendToAllShards(const ClientRequest& request);
  Result<ClientResponse> RouteRequest(const Request& request, const S3Behavior& behavior);
  Result<ClientResponse> CopyObject(const Request& request, ClientRequest copy_request);

  std::deque<Shard> shards_;
};

}  // namespace coldpage::rig
