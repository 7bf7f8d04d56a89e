#pragma once

#include <string>

#include "util/runtime.h"
#include "util/status.h"

namespace coldpage {

// Requests to other nodes. Thread-safe.
class PeerClient {
 public:
  virtual ~PeerClient() = default;

  // Asks the node at `node_url` to run Engine::ReleaseDatabase. Blocks for at most `timeout`. The
  // reply proves nothing: the caller reads the manifest again.
  virtual Status RequestRelease(const std::string& node_url, const std::string& database_name,
                                Duration timeout) = 0;
  // Returns true if the node at `node_url` replies within `timeout` as one that reads only store
  // format 1.
  virtual bool IsObsoleteNode(const std::string& /*node_url*/, Duration /*timeout*/) {
    return false;
  }
};

}  // namespace coldpage
