#pragma once

// Reads the name of the object that a statement changes, without a schema.

#include <string>

#include "sql/tokenizer.h"

namespace coldpage {

// Names are in lower case.
struct SchemaTarget {
  std::string schema_name;  // Empty if the statement names none.
  std::string name;
  std::string table_name;       // That of a created index or trigger, and otherwise `name`.
  bool is_conditional = false;  // The statement has IF EXISTS or IF NOT EXISTS.
  bool is_index_or_trigger = false;
};

// `tokenizer` is behind the keyword CREATE or DROP.
SchemaTarget ReadSchemaTarget(SqlTokenizer tokenizer);

// Returns the table of an INSERT, REPLACE, UPDATE or DELETE, which can follow a WITH clause. Its
// name is empty for any other statement. `tokenizer` is at the start of the statement.
SchemaTarget ReadRowChangeTarget(SqlTokenizer tokenizer);

}  // namespace coldpage
