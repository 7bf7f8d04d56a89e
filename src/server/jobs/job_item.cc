#include "server/jobs/job_item.h"

#include <nlohmann/json.hpp>

#include "server/api/api_error.h"
#include "server/jobs/cbor_decoder.h"
#include "util/backoff.h"

namespace coldpage {
namespace {

constexpr int kMaxItemAttemptCount = 12;
constexpr Backoff kItemBackoff{std::chrono::milliseconds(500), std::chrono::seconds(10)};

nlohmann::json ConvertColumnToCbor(sqlite3_stmt* statement, int column) {
  switch (sqlite3_column_type(statement, column)) {
    case SQLITE_INTEGER:
      return int64_t{sqlite3_column_int64(statement, column)};
    case SQLITE_FLOAT:
      return sqlite3_column_double(statement, column);
    case SQLITE_TEXT: {
      const auto* const text = sqlite3_column_text(statement, column);
      return std::string(text, text + sqlite3_column_bytes(statement, column));
    }
    case SQLITE_BLOB: {
      const auto* const bytes = static_cast<const uint8_t*>(sqlite3_column_blob(statement, column));
      return nlohmann::json::binary(
          std::vector<uint8_t>(bytes, bytes + sqlite3_column_bytes(statement, column)));
    }
    default:
      return nullptr;
  }
}

}  // namespace

std::string EncodedRows::EncodeRow(sqlite3_stmt* statement, std::string_view database_name) {
  auto row = nlohmann::json::array();
  row.push_back(nlohmann::json::array({"_database", database_name}));
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    const char* const name = sqlite3_column_name(statement, column);
    row.push_back(nlohmann::json::array(
        {name != nullptr ? name : "", ConvertColumnToCbor(statement, column)}));
  }
  std::string bytes;
  nlohmann::json::to_cbor(row, bytes);
  return bytes;
}

void EncodedRows::AddRow(std::string_view row) { nlohmann::json::to_cbor(row, body_); }

HttpResponse EncodedRows::EncodeReply(const Result<ItemOutcome>& outcome) && {
  body_ += '\xff';  // Ends the array.
  const auto add_member = [this](const char* name, const nlohmann::json& value) {
    nlohmann::json::to_cbor(name, body_);
    nlohmann::json::to_cbor(value, body_);
  };
  add_member("code", GetStatusCodeName(outcome.status().code()));
  add_member("message", outcome.status().message());
  add_member("is_skipped", outcome.ok() && *outcome == ItemOutcome::kSkipped);
  return {.content_type = "application/cbor", .body = std::move(body_)};
}

Result<ItemOutcome> DecodeItemReply(const HttpResponse& response, RowSink& rows) try {
  if (response.status_code != 200) {
    const bool is_refused = response.status_code == 401 || response.status_code == 403;
    return MakeError(is_refused ? StatusCode::kPermissionDenied : StatusCode::kUnavailable,
                     "a node replied with HTTP status {}: {:.200}", response.status_code,
                     response.body);
  }
  ASSIGN_OR_RETURN(const nlohmann::json reply,
                   DecodeJobCbor(response.body, /*allows_floats=*/false));
  // The numbers of the codes can differ between builds.
  auto code = StatusCode::kOk;
  while (code != StatusCode::kInternal &&
         GetStatusCodeName(code) != reply.at("code").get<std::string>()) {
    code = static_cast<StatusCode>(static_cast<int>(code) + 1);
  }
  if (code != StatusCode::kOk) return Status(code, reply.at("message"));
  for (const auto& row : reply.at("rows")) rows.AddRow(row.get_ref<const std::string&>());
  return reply.at("is_skipped").get<bool>() ? ItemOutcome::kSkipped : ItemOutcome::kDone;
} catch (const nlohmann::json::exception& exception) {
  return MakeError(StatusCode::kUnsupported, "cannot decode a node's reply: {}", exception.what());
}

bool CanHaveSavedWrites(const Status& error) {
  return error.code() == StatusCode::kCommitUnknown || error.code() == StatusCode::kPartiallySaved;
}

std::optional<Duration> ItemRetryPolicy::ChooseDelay(const Status& error, Runtime& runtime) {
  const StatusCode code = error.code();
  const bool is_transient =
      IsRetryableByClient(code) || CanHaveSavedWrites(error) || code == StatusCode::kCancelled;
  if (error.message() != MakeDeferredItemError().message()) ++failure_count_;
  if (!is_transient || failure_count_ == kMaxItemAttemptCount) return std::nullopt;
  return kItemBackoff.ComputeDelay(failure_count_, runtime.GenerateRandom());
}

Status MakeDeferredItemError() {
  return {StatusCode::kOverloaded, "the node defers jobs while queries need it"};
}

}  // namespace coldpage
