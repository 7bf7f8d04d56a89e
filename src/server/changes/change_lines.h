#pragma once

// Writes the JSON lines of a row feed. docs/guides/change-feeds.md describes them.

#include "btree/row_diff.h"
#include "net/http_connection.h"
#include "util/runtime.h"

namespace coldpage {

struct SchemaObjectChange {
  const SchemaEntry* entry = nullptr;
  std::optional<bool> keeps_rows;  // Set for an ordinary table after the change.
};

// The lines of one version. Not thread-safe.
class ChangeLineWriter {
 public:
  ChangeLineWriter(uint64_t version, WallTime time, TextEncoding encoding,
                   const BodyConsumer& write);

  Status WriteReset();
  Status WriteSchemaChange(std::span<const SchemaObjectChange> before,
                           std::span<const SchemaObjectChange> after);
  Status WriteRowChange(const std::string& table_name, const TableLayout& layout,
                        const TableRow* before, const TableRow* after);
  // Ends the last line, which says that it is the last.
  Status FinishVersion();

 private:
  // Ends the previous line.
  Status StartLine(std::string_view operation);
  void AppendSchemaObjects(std::string_view field_name,
                           std::span<const SchemaObjectChange> objects);
  void AppendKey(const TableLayout& layout, const TableRow& row);
  void AppendRow(std::string_view field_name, const TableLayout& layout, const TableRow* row);
  void AppendMember(std::string_view name, const Value& value);
  void AppendValue(const Value& value);
  // Replaces a trailing comma, if any.
  void CloseList(char bracket);

  const std::string line_prefix_;
  const TextEncoding encoding_;
  const BodyConsumer& write_;
  std::string line_;
};

}  // namespace coldpage
