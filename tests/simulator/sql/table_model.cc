#include "tests/simulator/sql/table_model.h"

#include <algorithm>

namespace coldpage::simulator {

void TableModel::RecordPublication(const std::vector<Row>& rows) {
  const auto lost_row = std::ranges::mismatch(saved_rows_, rows).in1;
  if (lost_row != saved_rows_.end()) {
    recorder_.ReportViolation("P1", "a manifest drops the saved token {}", lost_row->token);
  }
  for (size_t index = saved_rows_.size(); index < rows.size(); ++index) {
    const Row& row = rows[index];
    recorder_.LogEvent("  row {} is saved: token={} key={}", index + 1, row.token, row.key);
    recorder_.CountEvent("path: saved row");
    if (!row_indexes_.emplace(row.token, index).second) {
      recorder_.ReportViolation("single execution", "token {} is saved twice", row.token);
    }
    saved_rows_.push_back(row);
  }
}

void TableModel::RecordAcknowledgement(const StreamRecord& stream) {
  for (const ClientRequest& request : stream) {
    VisitWrites(request, [this](const Statement& write) {
      const auto entry = row_indexes_.find(write.row.token);
      if (entry == row_indexes_.end()) return;
      acknowledged_row_count_ = std::max(acknowledged_row_count_, entry->second + 1);
    });
  }
}

}  // namespace coldpage::simulator
