#include "prefetch/fts5_schema.h"

#include <algorithm>
#include <cctype>

namespace coldpage {
namespace {

constexpr size_t kMaxTermCount = 64;
constexpr char kMainIndexByte = '0';

struct Token {
  std::string text;  // Without quotes.
  bool is_word = false;
  bool is_quoted = false;

  bool Equals(const char* other) const {
    return !is_quoted && sqlite3_stricmp(text.c_str(), other) == 0;
  }
};

bool IsWordCharacter(char character) {
  const auto byte = static_cast<unsigned char>(character);
  return byte >= 0x80 || byte == '_' || std::isalnum(byte) != 0;
}

// Splits SQL or a MATCH expression into words, quoted strings and single other characters.
std::vector<Token> SplitTokens(std::string_view text) {
  std::vector<Token> tokens;
  for (size_t index = 0; index < text.size();) {
    const char first = text[index++];
    if (std::isspace(static_cast<unsigned char>(first)) != 0) continue;
    Token& token = tokens.emplace_back();
    token.is_quoted = std::string_view("'\"`[").find(first) != std::string_view::npos;
    token.is_word = token.is_quoted || IsWordCharacter(first);
    if (!token.is_quoted) {
      token.text = first;
      while (token.is_word && index < text.size() && IsWordCharacter(text[index])) {
        token.text += text[index++];
      }
      continue;
    }
    const char quote = first == '[' ? ']' : first;
    for (; index < text.size(); token.text += text[index++]) {
      // A doubled quote stands for one.
      if (text[index] == quote && (++index == text.size() || text[index] != quote)) break;
    }
  }
  return tokens;
}

void ApplyOption(const Token& option, const std::string& value, Fts5Schema& schema,
                 std::string& content_name) {
  if (option.Equals("content")) {
    content_name = value;
    schema.has_external_content = true;
  }
  if (option.Equals("tokenize")) schema.tokenizer.clear();
  for (const Token& token : SplitTokens(value)) {
    if (option.Equals("tokenize")) schema.tokenizer.push_back(token.text);
    if (option.Equals("prefix") && token.is_word) {
      schema.prefix_lengths.push_back(std::strtoul(token.text.c_str(), nullptr, 10));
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

std::optional<Fts5Schema> ReadFts5Schema(const SideConnection& connection,
                                         const std::string& table_name) {
  const SchemaEntry* table = connection.FindSchemaEntry(table_name);
  if (table == nullptr) return std::nullopt;
  const std::vector<Token> tokens = SplitTokens(table->sql);
  const auto module = std::ranges::adjacent_find(tokens, [](const Token& left, const Token& right) {
    return left.Equals("using") && sqlite3_stricmp(right.text.c_str(), "fts5") == 0;
  });
  if (module == tokens.end()) return std::nullopt;
  Fts5Schema schema{.name = table->name, .tokenizer = {"unicode61"}};
  std::string content_name = table->name + "_content";
  for (size_t index = module - tokens.begin() + 2; index + 2 < tokens.size(); ++index) {
    if (!tokens[index].Equals("(") && !tokens[index].Equals(",")) continue;
    if (!tokens[index + 2].Equals("=")) {
      schema.column_names.push_back(tokens[index + 1].text);
    } else if (index + 3 < tokens.size()) {
      ApplyOption(tokens[index + 1], tokens[index + 3].text, schema, content_name);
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

std::vector<Fts5Term> ListFts5Terms(SideConnection& connection, const Fts5Schema& schema,
                                    std::string_view query) {
  fts5_api* api = FindFts5Api(connection.GetHandle());
  if (api == nullptr || schema.tokenizer.empty()) return {};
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
  const std::vector<Token> tokens = SplitTokens(query);
  for (size_t index = 0; index < tokens.size() && terms.size() < kMaxTermCount; ++index) {
    const Token& token = tokens[index];
    const Token next = index + 1 < tokens.size() ? tokens[index + 1] : Token();
    const bool is_operator = !token.is_quoted && (token.text == "AND" || token.text == "OR" ||
                                                  token.text == "NOT" || token.text == "NEAR");
    if (!token.is_word || is_operator || next.Equals(":")) continue;
    const size_t earlier_count = terms.size();
    methods.xTokenize(tokenizer, &terms,
                      FTS5_TOKENIZE_QUERY | (next.Equals("*") ? FTS5_TOKENIZE_PREFIX : 0),
                      token.text.data(), static_cast<int>(token.text.size()),
                      [](void* context, int, const char* text, int size, int, int) {
                        auto& found_terms = *static_cast<std::vector<Fts5Term>*>(context);
                        found_terms.push_back({kMainIndexByte + std::string(text, size)});
                        return found_terms.size() < kMaxTermCount ? SQLITE_OK : SQLITE_DONE;
                      });
    if (next.Equals("*") && terms.size() > earlier_count) MakePrefixTerm(schema, terms.back());
  }
  methods.xDelete(tokenizer);
  return terms;
}

}  // namespace coldpage
