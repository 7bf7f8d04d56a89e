#pragma once

#include <functional>
#include <memory>

#include "server/api/websocket_message.h"

namespace coldpage {

// A JSON text that holds SQL.
struct SqlJson {
  explicit SqlJson(std::string_view json);

  std::string text;
  bool may_begin_transaction = false;
};

// The request of a WebSocket message, with stored SQL in place of each known sql_id. The result can
// be a thousand times the message, so only AppendJson takes time in proportion to it.
class InlinedRequest {
 public:
  // Returns null for an unknown id, which then fails only its statement.
  using SqlFinder = std::function<std::shared_ptr<const SqlJson>(int32_t sql_id)>;

  InlinedRequest() : InlinedRequest("") {}
  explicit InlinedRequest(std::string_view json) : json_(json), size_(json.size()) {}
  InlinedRequest(const WebSocketMessage& message, const SqlFinder& find_sql);

  uint64_t GetSize() const { return size_; }
  bool MayBeginTransaction() const { return json_.may_begin_transaction; }
  void AppendJson(std::string& output) const;

 private:
  struct Replacement {
    size_t offset = 0;  // Of the id in `json_`.
    size_t end_offset = 0;
    std::shared_ptr<const SqlJson> sql;
  };

  SqlJson json_;
  uint64_t size_ = 0;
  std::vector<Replacement> replacements_;
};

}  // namespace coldpage
