#include "prefetch/fts5_schema.h"

#include <algorithm>

#include "sql/tokenizer.h"

namespace coldpage {
namespace {

constexpr size_t kMaxTermCount = 64;
// The porter tokenizer recurses for each argument, outside any call that bounds the stack.
constexpr size_t kMaxTokenizerArgumentCount = 32;
constexpr char kMainIndexByte = '0';

// Returns the text of the next phrase of a MATCH expression, with any quotes, and removes it and
// the white space after it from `query`. The expression is not SQL: FTS5 has its own syntax.
std::string_view ConsumePhrase(std::string_view& query) {
  const auto is_bare = [](char character) {
    return static_cast<unsigned char>(character) >= 0x80 || character == '_' ||
           IsDigit(character) || (FoldCase(character) >= 'a' && FoldCase(character) <= 'z');
  };
  while (!query.empty() && query[0] != '"' && !is_bare(query[0])) query.remove_prefix(1);
  const std::string_view phrase =
      query.starts_with('"')
          ? SqlTokenizer(query).ReadToken().text
          : std::string_view(query.begin(), std::ranges::find_if_not(query, is_bare));
  query.remove_prefix(std::min(query.find_first_not_of(" \t\r\n", phrase.size()), query.size()));
  return phrase;
}

void ApplyOption(const SqlToken& option, const std::string& value, Fts5Schema& schema,
                 std::string& content_name) {
  if (option.Matches("content")) {
    content_name = value;
    schema.has_external_content = true;
  }
  if (option.Matches("tokenize")) schema.tokenizer.clear();
  SqlTokenizer tokenizer(value);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (option.Matches("tokenize")) schema.tokenizer.push_back(token.GetUnquotedText());
    if (option.Matches("prefix") && token.kind == SqlTokenKind::kNumber) {
      schema.prefix_lengths.push_back(ParseUnsigned(token.text).value_or(0));
    }
  }
}

fts5_api* FindFts5Api(sqlite3* connection) {
  fts5_api* api = nullptr;
  sqlite3_stmt* raw_statement = nullptr;
  sqlite3_prepare_v2(connection, "SELECT fts5(?)", -1, &raw_statement, nullptr);
  if (const StatementHandle statement(raw_statement); statement) {
    sqlite3_bind_pointer(raw_statement, 1, static_cast<void*>(&api), "fts5_api_ptr", nullptr);
    sqlite3_step(raw_statement);
  }
  return api;
}

// A prefix query uses the prefix index of its length, if there is one.
void MakePrefixTerm(const Fts5Schema& schema, Fts5Term& term) {
  const size_t length =
      std::ranges::count_if(term.key, [](char byte) { return (byte & 0xc0) != 0x80; }) - 1;
  const auto index = std::ranges::find(schema.prefix_lengths, length);
  term.is_prefix = index == schema.prefix_lengths.end();
  if (!term.is_prefix) {
    term.key[0] = static_cast<char>(kMainIndexByte + 1 + (index - schema.prefix_lengths.begin()));
  }
}

}  // namespace

std::optional<Fts5Schema> ReadFts5Schema(const PlannerConnection& connection,
                                         const std::string& table_name) {
  const SchemaEntry* table = connection.FindSchemaEntry(table_name);
  if (table == nullptr) return std::nullopt;
  SqlTokenizer tokenizer(table->sql);
  if (ReadModuleName(tokenizer) != "fts5") return std::nullopt;
  Fts5Schema schema{.name = table->name, .tokenizer = {"unicode61"}};
  std::string content_name = table->name + "_content";
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (!token.MatchesAny({"(", ","})) continue;
    const SqlToken name = tokenizer.ReadToken();
    if (tokenizer.SkipToken("=")) {
      ApplyOption(name, tokenizer.ReadToken().GetUnquotedText(), schema, content_name);
    } else {
      schema.column_names.push_back(name.GetUnquotedText());
    }
  }
  const auto find_root = [&](const std::string& name) {
    const SchemaEntry* entry = connection.FindSchemaEntry(name);
    return entry == nullptr ? 0 : entry->root_page;
  };
  schema.data_root = find_root(table->name + "_data");
  schema.index_root = find_root(table->name + "_idx");
  schema.docsize_root = find_root(table->name + "_docsize");
  schema.content_root = find_root(content_name);
  if (schema.data_root == 0 || schema.index_root == 0) return std::nullopt;
  return schema;
}

std::vector<Fts5Term> ListFts5Terms(PlannerConnection& connection, const Fts5Schema& schema,
                                    std::string_view query) {
  fts5_api* api = FindFts5Api(connection.GetHandle());
  if (api == nullptr || schema.tokenizer.empty() ||
      schema.tokenizer.size() > kMaxTokenizerArgumentCount) {
    return {};
  }
  std::vector<const char*> arguments;
  arguments.reserve(schema.tokenizer.size());
  for (const std::string& argument : schema.tokenizer) arguments.push_back(argument.c_str());
  void* user_data = nullptr;
  fts5_tokenizer methods{};
  Fts5Tokenizer* tokenizer = nullptr;
  if (api->xFindTokenizer(api, arguments[0], &user_data, &methods) != SQLITE_OK ||
      methods.xCreate(user_data, arguments.data() + 1, static_cast<int>(arguments.size()) - 1,
                      &tokenizer) != SQLITE_OK) {
    return {};
  }
  std::vector<Fts5Term> terms;
  while (!query.empty() && terms.size() < kMaxTermCount) {
    const std::string_view phrase = ConsumePhrase(query);
    const bool is_operator =
        phrase == "AND" || phrase == "OR" || phrase == "NOT" || phrase == "NEAR";
    if (is_operator || query.starts_with(':')) continue;
    const std::string words = phrase.starts_with('"')
                                  ? SqlTokenizer(phrase).ReadToken().GetUnquotedText()
                                  : std::string(phrase);
    const bool is_prefix = query.starts_with('*');
    const size_t earlier_count = terms.size();
    methods.xTokenize(tokenizer, &terms,
                      FTS5_TOKENIZE_QUERY | (is_prefix ? FTS5_TOKENIZE_PREFIX : 0), words.data(),
                      static_cast<int>(words.size()),
                      [](void* context, int, const char* text, int size, int, int) {
                        auto& found_terms = *static_cast<std::vector<Fts5Term>*>(context);
                        found_terms.push_back({kMainIndexByte + std::string(text, size)});
                        return found_terms.size() < kMaxTermCount ? SQLITE_OK : SQLITE_DONE;
                      });
    if (is_prefix && terms.size() > earlier_count) MakePrefixTerm(schema, terms.back());
  }
  methods.xDelete(tokenizer);
  return terms;
}

}  // namespace coldpage
