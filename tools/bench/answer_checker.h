#pragma once

#include <span>

#include "tools/bench/reference_database.h"
#include "tools/bench/session.h"

namespace coldpage::bench {

// Compares outcomes with stock SQLite, and keeps the state of every database that was written.
class AnswerChecker {
 public:
  // `source` is the initial content of each database that is a fork of the template.
  void SetTemplate(const std::string& template_name, FileSource source);
  const FileSource& GetTemplate(const std::string& template_name) const;
  // Returns the content of `database_name`, or nullopt if it was not written.
  std::optional<FileSource> FindWrittenContent(const std::string& database_name) const;

  // Sets the verdict of every outcome. The requests to one database are replayed in the order in
  // which they ended, after those of earlier calls.
  Status CheckAnswers(std::span<Session> sessions);
  // Applies the writes of `session`, which another process has run and checked.
  Status ApplyWrites(const Session& session);

 private:
  struct DatabaseState {
    std::optional<FileSource> written_content;
    bool is_unknown = false;  // Whether a write may or may not have been saved.
  };

  Status CheckDatabase(std::vector<Outcome*>& outcomes, DatabaseState& state) const;

  std::map<std::string, FileSource> templates_;
  std::map<std::string, DatabaseState> databases_;
};

}  // namespace coldpage::bench
