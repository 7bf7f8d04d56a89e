#pragma once

#include <memory>
#include <string>

#include "db/base/peer_client.h"

namespace coldpage {

struct PeerCredentials {
  std::string token;    // Sent as a bearer token, unless it is empty.
  std::string ca_file;  // Certificates to trust for https. Empty for those of the system.
};

// Reads COLDPAGE_TOKEN and COLDPAGE_CA_FILE.
PeerCredentials GetPeerCredentialsFromEnvironment();

// Returns a client that sends `POST <node_url>/internal/release/<database_name>`.
std::shared_ptr<PeerClient> CreateHttpPeerClient(PeerCredentials credentials);

}  // namespace coldpage
