#pragma once

#include <string>
#include <utility>

namespace coldpage {

// Names the database for which this thread and the items of its RunInParallel calls work, so that a
// crash there counts against that database.
class DatabaseScope {
 public:
  // `database_name` can be null, and must outlive the scope.
  explicit DatabaseScope(const std::string* database_name)
      : previous_name_(std::exchange(current_name, database_name)) {}
  DatabaseScope(const DatabaseScope&) = delete;
  DatabaseScope& operator=(const DatabaseScope&) = delete;
  ~DatabaseScope() { current_name = previous_name_; }

  // Async-signal-safe.
  static const std::string* GetCurrentName() { return current_name; }

 private:
  static inline constinit thread_local const std::string* current_name = nullptr;

  const std::string* const previous_name_;
};

}  // namespace coldpage
