#pragma once

#include <array>
#include <fstream>
#include <functional>
#include <optional>
#include <string>

#include "util/status.h"

namespace coldpage::rig {

struct BlobExtent {
  uint64_t offset = 0;  // In the data file.
  uint64_t size = 0;
  std::array<unsigned char, 16> md5{};
};

struct LogRecord {
  std::string_view key;
  std::optional<BlobExtent> extent;  // Nullopt for a deletion.
  uint64_t modified_at_ms = 0;
};

// The append-only file from which the key index is rebuilt at start-up. It is never synced, so it
// survives a crash of the process, but not of the machine. Not thread-safe.
class IndexLog {
 public:
  using RecordVisitor = std::function<void(const LogRecord&)>;

  // Replays the file at `path`, and discards an incomplete last record.
  Status Open(const std::string& path, const RecordVisitor& visit);
  Status AppendRecord(const LogRecord& record);
  // Atomically replaces the log with the records that `produce_records` passes to its argument.
  Status Rewrite(const std::function<void(const RecordVisitor&)>& produce_records);

  uint64_t GetRecordCount() const { return record_count_; }

 private:
  std::string path_;
  std::ofstream output_;
  uint64_t record_count_ = 0;
};

}  // namespace coldpage::rig
