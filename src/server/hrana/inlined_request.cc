#include "server/hrana/inlined_request.h"

#include <cstring>

namespace coldpage {
namespace {

constexpr std::string_view kInlinedSqlPrefix = R"(null,"sql":)";

}  // namespace

SqlJson::SqlJson(std::string_view json)
    : text(json),
      may_begin_transaction(strcasestr(text.c_str(), "begin") != nullptr ||
                            strcasestr(text.c_str(), "savepoint") != nullptr) {}

InlinedRequest::InlinedRequest(const WebSocketMessage& message, const SqlFinder& find_sql)
    : InlinedRequest(message.request_json) {
  for (const SqlIdField& field : message.sql_id_fields) {
    std::shared_ptr<const SqlJson> sql = find_sql(field.sql_id);
    if (!sql) continue;
    size_ += kInlinedSqlPrefix.size() + sql->text.size() - field.value_json.size();
    json_.may_begin_transaction |= sql->may_begin_transaction;
    const size_t offset = field.value_json.begin() - message.request_json.begin();
    replacements_.push_back({offset, offset + field.value_json.size(), std::move(sql)});
  }
}

void InlinedRequest::AppendJson(std::string& output) const {
  size_t offset = 0;
  for (const Replacement& replacement : replacements_) {
    output.append(json_.text, offset, replacement.offset - offset);
    output.append(kInlinedSqlPrefix).append(replacement.sql->text);
    offset = replacement.end_offset;
  }
  output.append(json_.text, offset);
}

}  // namespace coldpage
