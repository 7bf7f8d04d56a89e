#include "server/changes/change_lines.h"

#include <simdjson.h>

#include <algorithm>

#include "btree/text_encoding.h"
#include "db/manifest/version_selector.h"
#include "server/api/json_writer.h"
#include "util/text.h"

namespace coldpage {
namespace {

// JavaScript's JSON.parse rounds a larger integer.
constexpr int64_t kMaxSafeInteger = (int64_t{1} << 53) - 1;

// A column can have a name of the rowid.
std::string_view ChooseRowidName(const TableLayout& layout) {
  for (const std::string_view name : {"rowid", "_rowid_", "oid"}) {
    if (std::ranges::none_of(layout.columns, [&](const TableLayout::Column& column) {
          return ConvertToLowerCase(column.name) == name;
        })) {
      return name;
    }
  }
  return "";
}

void AppendEncodedBytes(std::string& output, std::string_view type, std::string_view bytes) {
  output.append(R"({"type":")").append(type).append(R"(","base64":")");
  AppendBase64(output, bytes);
  output.append((3 - bytes.size() % 3) % 3, '=').append(R"("})");
}

}  // namespace

ChangeLineWriter::ChangeLineWriter(uint64_t version, WallTime time, TextEncoding encoding,
                                   const BodyConsumer& write)
    : line_prefix_(fmt::format(R"({{"version":{},"time":"{}","operation":")", version,
                               FormatWallTime(time))),
      encoding_(encoding),
      write_(write) {}

Status ChangeLineWriter::WriteReset() { return StartLine("reset"); }

Status ChangeLineWriter::WriteSchemaChange(std::span<const SchemaObjectChange> before,
                                           std::span<const SchemaObjectChange> after) {
  RETURN_IF_ERROR(StartLine("schema"));
  AppendSchemaObjects("before", before);
  AppendSchemaObjects("after", after);
  return {};
}

Status ChangeLineWriter::WriteRowChange(const std::string& table_name, const TableLayout& layout,
                                        const TableRow* before, const TableRow* after) {
  const std::string_view operation = after == nullptr ? "delete" : "update";
  RETURN_IF_ERROR(StartLine(before == nullptr ? "insert" : operation));
  line_ += R"(,"table":)";
  AppendJsonString(line_, table_name);
  const TableRow& row = *(after != nullptr ? after : before);
  AppendKey(layout, row);
  if (!layout.is_without_rowid && !layout.has_rowid_alias) {
    line_ += R"(,"rowid":)";
    AppendValue(Value::CreateInteger(row.rowid));
  }
  AppendRow("before", layout, before);
  AppendRow("after", layout, after);
  return {};
}

Status ChangeLineWriter::FinishVersion() {
  return line_.empty() ? Status() : write_(line_.append(",\"is_last\":true}\n"));
}

Status ChangeLineWriter::StartLine(std::string_view operation) {
  if (!line_.empty()) RETURN_IF_ERROR(write_(line_.append("}\n")));
  line_.assign(line_prefix_).append(operation) += '"';
  return {};
}

void ChangeLineWriter::AppendSchemaObjects(std::string_view field_name,
                                           std::span<const SchemaObjectChange> objects) {
  line_.append(",\"").append(field_name).append("\":[");
  for (const auto& [entry, keeps_rows] : objects) {
    line_ += '{';
    for (const auto& [name, text] : {std::pair("type", &entry->type),
                                     {"name", &entry->name},
                                     {"table_name", &entry->table_name},
                                     {"sql", &entry->sql}}) {
      line_.append("\"").append(name).append("\":");
      AppendJsonString(line_, *text);
      line_ += ',';
    }
    if (keeps_rows) line_ += fmt::format(R"("keeps_rows":{})", *keeps_rows);
    CloseList('}');
    line_ += ',';
  }
  CloseList(']');
}

void ChangeLineWriter::AppendKey(const TableLayout& layout, const TableRow& row) {
  line_ += R"(,"key":{)";
  // The primary key of a rowid table can be NULL in many rows.
  bool needs_rowid = layout.primary_key.empty();
  for (const TableLayout::KeyColumn& key : layout.primary_key) {
    AppendMember(layout.columns[key.column_index].name, row.values[key.column_index]);
    needs_rowid |= row.values[key.column_index].type == ValueType::kNull;
  }
  if (needs_rowid) AppendMember(ChooseRowidName(layout), Value::CreateInteger(row.rowid));
  CloseList('}');
}

void ChangeLineWriter::AppendRow(std::string_view field_name, const TableLayout& layout,
                                 const TableRow* row) {
  line_.append(",\"").append(field_name).append(row == nullptr ? "\":null" : "\":{");
  if (row == nullptr) return;
  for (size_t index = 0; index < layout.columns.size(); ++index) {
    AppendMember(layout.columns[index].name, row->values[index]);
  }
  CloseList('}');
}

void ChangeLineWriter::AppendMember(std::string_view name, const Value& value) {
  AppendJsonString(line_, name);
  line_ += ':';
  AppendValue(value);
  line_ += ',';
}

void ChangeLineWriter::AppendValue(const Value& value) {
  if (value.type == ValueType::kInteger) {
    const bool is_safe = value.integer >= -kMaxSafeInteger && value.integer <= kMaxSafeInteger;
    if (!is_safe) line_ += R"({"type":"integer","value":")";
    AppendInteger(line_, value.integer);
    if (!is_safe) line_ += R"("})";
  } else if (value.type == ValueType::kReal) {
    AppendJsonNumber(line_, value.real);
  } else if (value.type == ValueType::kBlob) {
    AppendEncodedBytes(line_, "blob", value.bytes);
  } else if (value.type == ValueType::kText) {
    const bool is_utf8 = encoding_ == TextEncoding::kUtf8;
    const std::string converted_text = is_utf8 ? "" : ConvertToUtf8(value.bytes, encoding_);
    const std::string_view text = is_utf8 ? value.bytes : converted_text;
    if (simdjson::validate_utf8(text.data(), text.size())) {
      AppendJsonString(line_, text);
    } else {
      AppendEncodedBytes(line_, "text", text);
    }
  } else {
    line_ += "null";
  }
}

void ChangeLineWriter::CloseList(char bracket) {
  if (line_.ends_with(',')) line_.pop_back();
  line_ += bracket;
}

}  // namespace coldpage
