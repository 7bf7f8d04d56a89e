#include "server/sessions/statement_cache.h"

#include <algorithm>

namespace coldpage {
namespace {

constexpr size_t kMaxCachedStatementCount = 64;
constexpr size_t kMaxCachedSqlBytes = 16 * kKiB;

}  // namespace

PreparedStatement* StatementCache::FindStatement(const std::string& sql) {
  if (std::exchange(is_invalid_, false)) entries_.clear();
  const auto entry = entries_.find(sql);
  if (entry == entries_.end()) return nullptr;
  entry->second.last_use_number = ++use_count_;
  return &entry->second.statement;
}

void StatementCache::AddStatement(const std::string& sql, PreparedStatement statement) {
  if (!statement.is_cacheable || sql.size() > kMaxCachedSqlBytes) return;
  if (entries_.size() >= kMaxCachedStatementCount) {
    entries_.erase(std::ranges::min_element(
        entries_, {}, [](const auto& entry) { return entry.second.last_use_number; }));
  }
  entries_.emplace(sql, Entry{std::move(statement), ++use_count_});
}

void StatementCache::SelectVersion(const DatabaseVersion& version) {
  if (!version.snapshot || std::exchange(state_id_, version.state_id) == version.state_id) return;
  const std::optional<SchemaId> previous_id = std::exchange(schema_id_, FindSchemaId(version));
  is_invalid_ |= !schema_id_ || schema_id_ != previous_id;
}

}  // namespace coldpage
