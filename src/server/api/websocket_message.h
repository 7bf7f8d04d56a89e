#pragma once

// The envelope of a message of Hrana over WebSocket. Statements and batches stay JSON text, which
// ParsePipeline reads on the node that runs them.

#include <optional>
#include <vector>

#include "util/status.h"

namespace coldpage {

struct SqlIdField {
  int32_t sql_id = 0;
  std::string_view value_json;
};

// The views point into the parsed text.
struct WebSocketMessage {
  bool is_hello = false;  // Otherwise it is a request.
  std::string token;
  int32_t request_id = 0;
  std::string request_type;
  std::string_view request_json;
  std::optional<int32_t> stream_id;
  std::optional<int32_t> cursor_id;
  std::optional<int32_t> sql_id;
  std::string_view sql_json;  // The field "sql" of the request itself, in quotes.
  uint32_t max_entry_count = 0;
  // The references to stored SQL in `request_json`, in the order of their offsets.
  std::vector<SqlIdField> sql_id_fields;
};

// Changes only the capacity of `text`. The error is kInvalidArgument.
Result<WebSocketMessage> ParseWebSocketMessage(std::string& text);

}  // namespace coldpage
