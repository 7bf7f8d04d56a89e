#pragma once

// The fixed limits of a node. docs/reference/limits.md lists them.

#include "util/bytes.h"
#include "util/runtime.h"

namespace coldpage {

inline constexpr uint64_t kMaxRequestBodyBytes = 32 * kMiB;
inline constexpr int kMaxJsonDepth = 64;
inline constexpr size_t kMaxStatementCount = 100'000;  // Also limits a pipeline's requests.
// The SQL of one pipeline, after each sql_id is replaced by its text.
inline constexpr uint64_t kMaxPipelineSqlBytes = 64 * kMiB;
inline constexpr uint64_t kMaxResultBytes = 64 * kMiB;  // The JSON of one pipeline's results.

inline constexpr size_t kMaxStoredSqlCount = kMaxStatementCount;  // In one stream.
inline constexpr uint64_t kMaxStoredSqlBytes = kMaxRequestBodyBytes;
inline constexpr size_t kMaxOpenStreamCount = 4096;
inline constexpr size_t kMaxOpenStreamCountPerDatabase = 512;
inline constexpr Duration kStreamIdleTimeout = std::chrono::seconds(60);
// For a stream that holds the writer lock while another request waits for it.
inline constexpr Duration kContendedIdleTimeout = std::chrono::seconds(2);
// Each time that this much of its next request has arrived, a stream's idle timeouts restart.
inline constexpr size_t kStreamRenewalBytes = kKiB;
inline constexpr Duration kWriterLockTimeout = std::chrono::seconds(20);

inline constexpr size_t kMaxClientConnectionCount = 20'000;
inline constexpr Duration kConnectionIdleTimeout = std::chrono::minutes(5);
// The longest time without progress in a request body or a response.
inline constexpr Duration kTransferProgressTimeout = std::chrono::seconds(10);

}  // namespace coldpage
