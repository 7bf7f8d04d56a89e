#pragma once

// One database of a job, as a request to the node that owns it.

#include "net/http_connection.h"
#include "server/migration/migration_runner.h"

namespace coldpage {

// Followed by JOB_ID/NAME, or by kQueryJobName/NAME with the JobSpec of a query in MessagePack.
inline constexpr std::string_view kJobItemPathPrefix = "/internal/jobs/";
inline constexpr std::string_view kQueryJobName = "query";

// Collects the rows of one database. A row is a CBOR array of pairs of a name and a value.
// Not thread-safe.
class EncodedRows final : public RowSink {
 public:
  static std::string EncodeRow(sqlite3_stmt* statement, std::string_view database_name);

  std::string FormatRow(sqlite3_stmt* statement, std::string_view database_name) const override {
    return EncodeRow(statement, database_name);
  }
  void AddRow(std::string_view row) override;
  Status FlushRows() override { return {}; }
  // Returns the reply with these rows, without another copy of them.
  HttpResponse EncodeReply(const Result<ItemOutcome>& outcome) &&;

 private:
  // The start of a CBOR map of four members, the first of which is an array of indefinite length.
  std::string body_ = "\xa4\x64rows\x9f";
};

inline HttpResponse EncodeItemReply(const Result<ItemOutcome>& outcome) {
  return EncodedRows().EncodeReply(outcome);
}
// Passes the rows to `rows`. An HTTP error is kUnavailable, or kPermissionDenied for a token.
Result<ItemOutcome> DecodeItemReply(const HttpResponse& response, RowSink& rows);

// Returns whether an attempt that ended with `error` has saved a write, or can still save one.
bool CanHaveSavedWrites(const Status& error);

// Counts the attempts of one item.
class ItemRetryPolicy {
 public:
  // Returns nullopt if `error` is final. A node that defers the item to queries uses no attempt.
  std::optional<Duration> ChooseDelay(const Status& error, Runtime& runtime);

 private:
  int failure_count_ = 0;
};

Status MakeDeferredItemError();

}  // namespace coldpage
