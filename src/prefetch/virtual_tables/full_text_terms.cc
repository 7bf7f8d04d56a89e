#include "prefetch/virtual_tables/full_text_terms.h"

#include <algorithm>
#include <cstring>

#include "btree/page_source_connection.h"

namespace coldpage {
namespace {

// Bounds the work for one query. A trigram query has a term for each character.
constexpr size_t kMaxTermCount = 256;
// The porter tokenizer recurses for each argument, outside any call that bounds the stack.
constexpr size_t kMaxTokenizerArgumentCount = 32;
// unicode61 takes quadratic time for a list of characters, also outside any call that can stop.
constexpr size_t kMaxTokenizerArgumentBytes = 4096;

// The binary interface of FTS3 tokenizers, whose header SQLite does not install. The first member
// of a tokenizer points to its methods and that of a cursor to its tokenizer. The caller sets both.
struct Fts3TokenizerObject {
  const void* owner;
};
struct Fts3TokenizerMethods {
  int version;
  int (*create)(int argument_count, const char* const* arguments, Fts3TokenizerObject** tokenizer);
  int (*destroy)(Fts3TokenizerObject* tokenizer);
  int (*open)(Fts3TokenizerObject* tokenizer, const char* text, int size,
              Fts3TokenizerObject** cursor);
  int (*close)(Fts3TokenizerObject* cursor);
  int (*next)(Fts3TokenizerObject* cursor, const char** token, int* size, int* start_offset,
              int* end_offset, int* position);
};

StatementHandle PrepareModuleQuery(sqlite3* connection, const char* sql) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, sql, -1, &statement, nullptr);
  return StatementHandle(statement);
}

// SQLite returns the address of a registered tokenizer if its name is a bound parameter.
const Fts3TokenizerMethods* FindFts3Tokenizer(sqlite3* connection, const std::string& name) {
  const StatementHandle statement = PrepareModuleQuery(connection, "SELECT fts3_tokenizer(?)");
  if (!statement) return nullptr;
  sqlite3_bind_text(statement.get(), 1, name.c_str(), -1, SQLITE_STATIC);
  const void* address = nullptr;
  if (sqlite3_step(statement.get()) == SQLITE_ROW &&
      sqlite3_column_bytes(statement.get(), 0) == sizeof(address)) {
    std::memcpy(&address, sqlite3_column_blob(statement.get(), 0), sizeof(address));
  }
  return static_cast<const Fts3TokenizerMethods*>(address);
}

fts5_api* FindFts5Api(sqlite3* connection) {
  fts5_api* api = nullptr;
  if (const StatementHandle statement = PrepareModuleQuery(connection, "SELECT fts5(?)")) {
    sqlite3_bind_pointer(statement.get(), 1, static_cast<void*>(&api), "fts5_api_ptr", nullptr);
    sqlite3_step(statement.get());
  }
  return api;
}

std::vector<const char*> ListTokenizerArguments(const FullTextSchema& schema) {
  std::vector<const char*> arguments;
  size_t byte_count = 0;
  for (const std::string& argument : std::span(schema.tokenizer).subspan(1)) {
    byte_count += argument.size();
    if (arguments.size() == kMaxTokenizerArgumentCount || byte_count > kMaxTokenizerArgumentBytes) {
      break;
    }
    arguments.push_back(argument.c_str());
  }
  return arguments;
}

bool StartsUtf8Character(char byte) { return (byte & 0xc0) != 0x80; }

bool IsQueryOperator(std::string_view word) {
  return word == "AND" || word == "OR" || word == "NOT" || word == "NEAR";
}

struct Fts5Phrase {
  std::string text;
  bool is_prefix = false;
};

// Removes the next word or string from a MATCH expression, which is not SQL: FTS5 has its own
// syntax. The phrase is empty for an operator or a column name.
Fts5Phrase ConsumeMatchPhrase(std::string_view& query) {
  const auto is_bare = [](char character) {
    return static_cast<unsigned char>(character) >= 0x80 || character == '_' ||
           IsDigit(character) || (FoldCase(character) >= 'a' && FoldCase(character) <= 'z');
  };
  while (!query.empty() && query[0] != '"' && !is_bare(query[0])) {
    query.remove_prefix(query[0] == '{' ? std::min(query.find('}'), query.size()) : 1);
  }
  const bool is_quoted = query.starts_with('"');
  const SqlToken token =
      is_quoted ? SqlTokenizer(query).ReadToken()
                : SqlToken{.text = {query.begin(), std::ranges::find_if_not(query, is_bare)}};
  query.remove_prefix(
      std::min(query.find_first_not_of(" \t\r\n", token.text.size()), query.size()));
  if (IsQueryOperator(token.text) || query.starts_with(':')) return {};
  return {token.GetUnquotedText(), query.starts_with('*')};
}

// A prefix is one term of the prefix index of its length. In the index of the next length it is a
// range, which lacks only the term that equals the prefix. FTS3 measures the length in bytes.
std::vector<FullTextTerm> SelectIndexes(const FullTextSchema& schema,
                                        std::vector<FullTextTerm> terms, bool counts_bytes) {
  const std::vector<size_t>& lengths = schema.prefix_lengths;
  for (size_t index = 0, term_count = terms.size(); index < term_count; ++index) {
    FullTextTerm& term = terms[index];
    const size_t length = std::ranges::count_if(
        term.text, [&](char byte) { return counts_bytes || StartsUtf8Character(byte); });
    auto entry = std::ranges::find(lengths, length);
    if (entry == lengths.end()) entry = std::ranges::find(lengths, length + 1);
    if (!term.is_prefix || entry == lengths.end()) continue;
    term.index_number = entry - lengths.begin() + 1;
    term.is_prefix = *entry != length;
    if (term.is_prefix) terms.push_back({term.text});
  }
  return terms;
}

}  // namespace

std::string ConvertPatternToQuery(std::string_view pattern, bool is_glob) {
  const std::string_view wildcards = is_glob ? "*?[" : "%_";
  std::string query;
  std::vector<size_t> starts;  // Of the characters since the last wildcard.
  for (size_t offset = 0; offset < pattern.size(); ++offset) {
    if (wildcards.find(pattern[offset]) != std::string_view::npos) {
      starts.clear();
      if (pattern[offset] == '[') offset = std::min(pattern.find(']', offset + 2), pattern.size());
      continue;
    }
    starts.push_back(offset);
    while (offset + 1 < pattern.size() && !StartsUtf8Character(pattern[offset + 1])) ++offset;
    if (starts.size() < 3) continue;
    query += QuoteIdentifier(pattern.substr(starts[0], offset + 1 - starts[0])) + " ";
    starts.erase(starts.begin());
  }
  return query;
}

std::optional<std::vector<FullTextTerm>> ListFts3Terms(sqlite3* connection,
                                                       const FullTextSchema& schema,
                                                       std::string_view query) {
  const Fts3TokenizerMethods* methods = FindFts3Tokenizer(connection, schema.tokenizer[0]);
  // On a UTF-16 database the name is converted, after which it no longer counts as bound.
  SqliteHandle utf8_connection;
  if (sqlite3* handle = nullptr; methods == nullptr) {
    const int code = sqlite3_open_v2(":memory:", &handle, SQLITE_OPEN_READONLY, kPageSourceVfsName);
    utf8_connection.reset(handle);
    if (code == SQLITE_OK) methods = FindFts3Tokenizer(handle, schema.tokenizer[0]);
  }
  const std::vector<const char*> arguments = ListTokenizerArguments(schema);
  using ObjectHandle = std::unique_ptr<Fts3TokenizerObject, int (*)(Fts3TokenizerObject*)>;
  Fts3TokenizerObject* object = nullptr;
  if (methods == nullptr ||
      methods->create(static_cast<int>(arguments.size()), arguments.data(), &object) != SQLITE_OK) {
    return std::nullopt;
  }
  const ObjectHandle tokenizer(object, methods->destroy);
  tokenizer->owner = methods;
  if (methods->open(tokenizer.get(), query.data(), static_cast<int>(query.size()), &object) !=
      SQLITE_OK) {
    return std::nullopt;
  }
  const ObjectHandle cursor(object, methods->close);
  cursor->owner = tokenizer.get();
  std::vector<FullTextTerm> terms;
  const char* token = nullptr;
  for (int size = 0, start = 0, end = 0, position = 0;
       terms.size() < kMaxTermCount &&
       methods->next(cursor.get(), &token, &size, &start, &end, &position) == SQLITE_OK;) {
    const std::string word(query.substr(start, end - start));
    const bool is_column = query.substr(end).starts_with(':') &&
                           std::ranges::any_of(schema.columns, [&](const FullTextColumn& column) {
                             return sqlite3_stricmp(column.name.c_str(), word.c_str()) == 0;
                           });
    if (is_column || IsQueryOperator(word) || query.substr(0, start).ends_with("NEAR/")) continue;
    const bool is_prefix = query.substr(end).starts_with('*');
    terms.push_back({.text = std::string(token, size),
                     .is_prefix = is_prefix,
                     .query_text = fmt::format("\"{}{}\"", word, is_prefix ? "*" : "")});
  }
  return SelectIndexes(schema, std::move(terms), true);
}

std::optional<std::vector<FullTextTerm>> ListFts5Terms(sqlite3* connection,
                                                       const FullTextSchema& schema,
                                                       std::string_view query) {
  fts5_api* api = FindFts5Api(connection);
  std::vector<const char*> arguments = ListTokenizerArguments(schema);
  void* user_data = nullptr;
  fts5_tokenizer methods{};
  Fts5Tokenizer* object = nullptr;
  if (api == nullptr ||
      api->xFindTokenizer(api, schema.tokenizer[0].c_str(), &user_data, &methods) != SQLITE_OK ||
      methods.xCreate(user_data, arguments.data(), static_cast<int>(arguments.size()), &object) !=
          SQLITE_OK) {
    return std::nullopt;
  }
  const std::unique_ptr<Fts5Tokenizer, void (*)(Fts5Tokenizer*)> tokenizer(object, methods.xDelete);
  const auto add_term = [](void* context, int, const char* text, int size, int, int) {
    auto& found_terms = *static_cast<std::vector<FullTextTerm>*>(context);
    found_terms.push_back({std::string(text, size)});
    return found_terms.size() < kMaxTermCount ? SQLITE_OK : SQLITE_DONE;
  };
  std::vector<FullTextTerm> terms;
  while (!query.empty() && terms.size() < kMaxTermCount) {
    const auto [text, is_prefix] = ConsumeMatchPhrase(query);
    const size_t earlier_count = terms.size();
    methods.xTokenize(tokenizer.get(), &terms,
                      FTS5_TOKENIZE_QUERY | (is_prefix ? FTS5_TOKENIZE_PREFIX : 0), text.data(),
                      static_cast<int>(text.size()), add_term);
    if (terms.size() > earlier_count) terms.back().is_prefix = is_prefix;
  }
  return SelectIndexes(schema, std::move(terms), false);
}

}  // namespace coldpage
