// Compares the CPU time of cached reads through libcoldpage.so with SQLite on a local file.
//
// Usage: cached_reads FILE URI TABLE
// FILE is the file that was imported as the database of URI. TABLE is one of its rowid tables.

#include <coldpage/store.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <random>
#include <vector>

namespace {

constexpr int kRepeatCount = 9;

struct Query {
  const char* label;
  std::string sql;
  int execution_count;
  int64_t max_key;  // The parameter is uniform from 1 to this.
};

struct Measurement {
  double microseconds = 0;  // For each execution.
  int64_t checksum = 0;
};

void CheckResult(sqlite3* connection, bool has_succeeded) {
  if (has_succeeded) return;
  std::fprintf(stderr, "%s\n", sqlite3_errmsg(connection));
  std::exit(1);
}

coldpage::ConnectionHandle BeginTransaction(const char* name) {
  sqlite3* connection = nullptr;
  const int flags = SQLITE_OPEN_READONLY | SQLITE_OPEN_URI;
  const int result_code = sqlite3_open_v2(name, &connection, flags, nullptr);
  CheckResult(connection, result_code == SQLITE_OK);
  sqlite3_exec(connection, "BEGIN", nullptr, nullptr, nullptr);
  return coldpage::ConnectionHandle(connection);
}

Measurement MeasureQuery(sqlite3* connection, const Query& query) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, query.sql.c_str(), -1, &statement, nullptr);
  CheckResult(connection, statement != nullptr);
  std::mt19937_64 random(1);
  Measurement measurement;
  const std::clock_t start_time = std::clock();
  for (int index = 0; index < query.execution_count; ++index) {
    sqlite3_bind_int64(statement, 1, 1 + static_cast<int64_t>(random() % query.max_key));
    while (sqlite3_step(statement) == SQLITE_ROW) {
      measurement.checksum += sqlite3_column_int64(statement, 0);
    }
    CheckResult(connection, sqlite3_reset(statement) == SQLITE_OK);
  }
  measurement.microseconds =
      1e6 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC / query.execution_count;
  sqlite3_finalize(statement);
  return measurement;
}

// Alternates the two connections, and prints the median ratio and its range.
void CompareQuery(sqlite3* stock, sqlite3* coldpage, const Query& query) {
  MeasureQuery(stock, query);
  MeasureQuery(coldpage, query);
  std::vector<std::pair<double, double>> ratios_and_times;
  for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
    const Measurement expected = MeasureQuery(stock, query);
    const Measurement actual = MeasureQuery(coldpage, query);
    if (actual.checksum != expected.checksum) {
      std::fprintf(stderr, "%s: wrong answer\n", query.label);
      std::exit(1);
    }
    ratios_and_times.emplace_back(actual.microseconds / expected.microseconds,
                                  expected.microseconds);
  }
  std::sort(ratios_and_times.begin(), ratios_and_times.end());
  const auto [ratio, stock_microseconds] = ratios_and_times[kRepeatCount / 2];
  std::printf("%-20s stock %10.2f us, ratio %.2f (%.2f to %.2f)\n", query.label, stock_microseconds,
              ratio, ratios_and_times.front().first, ratios_and_times.back().first);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) {
    std::fprintf(stderr, "usage: cached_reads FILE URI TABLE\n");
    return 2;
  }
  coldpage_initialize();
  const coldpage::ConnectionHandle stock = BeginTransaction(argv[1]);
  const coldpage::ConnectionHandle coldpage = BeginTransaction(argv[2]);
  const std::string from = std::string(" FROM ") + argv[3];
  const int64_t max_key = std::max<int64_t>(
      1, MeasureQuery(stock.get(), {"", "SELECT max(rowid)" + from, 1, 1}).checksum);
  const std::string lookup_sql = "SELECT rowid, *" + from + " WHERE rowid = ?";
  for (const Query& query : {Query{"scan", "SELECT rowid, *" + from, 2, 1},
                             Query{"lookups, 100 rows", lookup_sql, 100'000, 100},
                             Query{"lookups, all rows", lookup_sql, 100'000, max_key}}) {
    CompareQuery(stock.get(), coldpage.get(), query);
  }
}
