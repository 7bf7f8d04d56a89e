#include "server/streams/moved_stream.h"

#include <map>

#include "server/admission/limits.h"
#include "server/api/json_writer.h"

namespace coldpage {

bool CanMoveStoredSql(const StoredSql& stored_sql, size_t body_bytes) {
  constexpr uint64_t kMaxEscapeBytes = 6;  // As in \u0001.
  constexpr uint64_t kMaxBatonFieldBytes = 4 * kKiB;
  return body_bytes + kMaxBatonFieldBytes + kMaxEscapeBytes * stored_sql.GetMemoryBytes() <=
         kMaxRequestBodyBytes;
}

void AppendMovedStream(std::string& body, const Pipeline& pipeline, const StoredSql& stored_sql,
                       std::string_view stateless_baton) {
  std::map<int32_t, std::string_view> texts(stored_sql.texts.begin(), stored_sql.texts.end());
  for (size_t index = pipeline.requests.size(); index-- > 0;) {
    const StreamRequest& request = pipeline.requests[index];
    if (request.type == RequestType::kStoreSql && !request.error) texts.erase(request.sql_id);
    if (request.has_closed_sql) texts[request.sql_id] = request.sql;
  }
  body.resize(body.rfind('}'));
  body += R"(,"moved_stream":{"baton":)";
  AppendJsonString(body, stateless_baton);
  body += R"(,"stored_sql":[)";
  for (const auto& [sql_id, sql] : texts) {
    body += fmt::format(R"({}{{"sql_id":{},"sql":)", body.ends_with('[') ? "" : ",", sql_id);
    AppendJsonString(body, sql);
    body += '}';
  }
  body += "]}}";
}

}  // namespace coldpage
