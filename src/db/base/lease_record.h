#pragma once

// The content of a lease object. See docs/internals/storage-format.md.

#include <optional>
#include <string>
#include <vector>

#include "db/base/store_format.h"
#include "util/bytes.h"
#include "util/runtime.h"

namespace coldpage {

// Lease objects are nodes/<node_id>.
inline constexpr std::string_view kLeasePrefix = "nodes/";
// The ids that commands and the extension generate, in every release.
inline constexpr std::string_view kCommandNodeIdPrefix = "coldpage-command-";
inline constexpr std::string_view kExtensionNodeIdPrefix = "embedded-";
inline constexpr Duration kMaxLeaseDuration = std::chrono::hours(1);
// Every release ends a lease that it cannot decode by overwriting it once its ETag has stayed the
// same for the first time, and then waiting for the second. So a longer revocation delay is safe
// only within their sum of the holder's last write.
inline constexpr Duration kDamagedLeaseWatchTime = std::chrono::milliseconds(3500);
inline constexpr Duration kMaxRevocationDelay = std::chrono::seconds(1);

enum class LeaseState {
  kLive,
  kRevoked,  // The holder can still serve lease reads for the revocation delay.
  kEnded,
};

struct ReleaseRequest {
  uint64_t nonce = 0;
  std::string database_name;  // Empty for a request that only checks that the holder runs.

  bool operator==(const ReleaseRequest&) const = default;
};

struct LeaseRecord {
  // False for a holder of release 0.1.0, which only renews its lease.
  bool IsPolled() const { return revocation_delay > Duration::zero(); }
  // Returns false only if the holder is known to be a command or a program.
  bool CanBeNode() const;

  std::string node_id;
  std::string url;  // Empty for a program that holds a lease and serves no requests.
  uint64_t incarnation = 0;
  Duration duration{0};  // The holder's lease reads end within this time of its last write.
  LeaseState state = LeaseState::kLive;
  BuildInfo build;
  Duration revocation_delay{0};  // They also end within this time of a revocation.
  std::vector<ReleaseRequest> release_requests;
  // Whether the holder is a node, which clears `url` when it ends. Omitted before 0.3.0.
  std::optional<bool> had_url;
};

Bytes EncodeLeaseRecord(const LeaseRecord& record, uint64_t nonce);
Result<LeaseRecord> DecodeLeaseRecord(std::string_view bytes);

}  // namespace coldpage
