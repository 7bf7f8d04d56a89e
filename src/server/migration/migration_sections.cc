#include "server/migration/migration_sections.h"

#include <regex>

#include "server/migration/migration_directives.h"
#include "server/migration/migration_reversal.h"
#include "server/migration/script_validation.h"
#include "sql/analysis.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// The rest of a comment line is not searched, since std::regex recurses for each character.
constexpr size_t kMaxSectionMarkerLength = 200;

struct CommentLine {
  size_t offset = 0;
  std::string text;  // In lower case, with a space for each byte outside ASCII.
  bool follows_token = false;
  bool follows_words = false;      // The previous line is a comment that this one can continue.
  bool has_other_letters = false;  // Outside ASCII.
};

enum class MarkerStyle {
  kNamesTool,  // "-- migrate:down"
  kBare,       // "-- Down"
  kPossible,   // "-- 1 down", "-- Undo the above"
};

struct SectionMarker {
  size_t offset = 0;
  bool is_up = false;
  MarkerStyle style = MarkerStyle::kPossible;
  bool follows_words = false;
  bool has_down_keyword = false;
};

std::vector<CommentLine> ListCommentLines(std::string_view sql) {
  std::vector<CommentLine> lines;
  SqlTokenizer tokenizer(sql);
  for (bool has_token = true; has_token;) {
    const size_t start = tokenizer.GetRemainingText().data() - sql.data();
    const SqlToken token = tokenizer.ReadToken();
    has_token = static_cast<bool>(token);
    const std::string_view prefix = sql.substr(0, token.text.data() - sql.data());
    bool follows_words = false;
    for (size_t offset = start; offset < prefix.size();) {
      const size_t end = std::min(prefix.find_first_of("\r\n", offset), prefix.size());
      std::string text = ConvertToLowerCase(
          prefix.substr(offset, std::min(end - offset, kMaxSectionMarkerLength)));
      // The other lead bytes start spaces, symbols and the byte order mark.
      const bool has_other_letters = std::ranges::any_of(
          text, [](unsigned char byte) { return byte > 0xC2 && byte < 0xEF && byte != 0xE2; });
      std::ranges::replace_if(
          text, [](unsigned char byte) { return byte >= 0x80; }, ' ');
      const bool has_words = std::ranges::any_of(
          text, [](char character) { return character >= 'a' && character <= 'z'; });
      const bool follows_token = offset == start && start != 0;
      if (has_words) {
        lines.push_back({offset, std::move(text), follows_token, follows_words, has_other_letters});
      }
      follows_words = has_words && !follows_token;
      offset = end + (prefix.substr(end).starts_with("\r\n") ? 2 : 1);
    }
  }
  return lines;
}

std::optional<SectionMarker> ParseSectionMarker(const CommentLine& line, bool follows_up_marker) {
  using enum MarkerStyle;
  static const std::regex kToolPattern(
      R"(^\s*--\W*?(?:migrate:|\+goose|\+migrate|//@)\s*(up|down|undo)\b)");
  static const std::regex kBarePattern(R"(^\s*--\W*(up|down)s?(?: +migration)?\W*$)");
  // The keyword is the first word of a line, or is in a line of at most three words.
  static const std::regex kPossiblePattern(
      R"(^[\W_]*(?:(?!(?:[a-z\d]+[\W_]+){3}[a-z\d])(?:[a-z\d]+[\W_]+){1,2})??)"
      R"((up|down|undo|roll ?back|revert)(?:s|grade)?(?![a-z\d]))");
  static const std::regex kSentencePattern(R"(\b(down) (?:migration|section|script))");
  // These words also occur in ordinary comments, so the line must have no others.
  static const std::regex kWholeLinePattern(
      R"(^[\W_]*(reverse|backwards?|teardown|create above\W+drop below)(?: +migration)?[\W_]*$)");
  std::smatch match;
  const auto make_marker = [&](MarkerStyle style) {
    return SectionMarker{line.offset, match.str(1) == "up", style, line.follows_words,
                         match.str(1) == "down"};
  };
  if (std::regex_search(line.text, match, kToolPattern)) {
    return make_marker(line.follows_token ? kPossible : kNamesTool);
  }
  if (line.follows_token && !follows_up_marker) return std::nullopt;
  if (std::regex_search(line.text, match, kBarePattern)) {
    return make_marker(line.follows_token || line.has_other_letters ? kPossible : kBare);
  }
  if (std::regex_search(line.text, match, kPossiblePattern) ||
      std::regex_search(line.text, match, kSentencePattern) ||
      std::regex_search(line.text, match, kWholeLinePattern)) {
    return make_marker(kPossible);
  }
  return std::nullopt;
}

class SectionParser {
 public:
  explicit SectionParser(std::string_view sql) : sql_(sql), lines_(ListCommentLines(sql)) {
    for (const CommentLine& line : lines_) {
      if (const std::optional<SectionMarker> marker =
              ParseSectionMarker(line, !up_markers_.empty())) {
        (marker->is_up ? up_markers_ : down_markers_).push_back(*marker);
      }
    }
  }

  Result<UpSection> ParseUpSection() const {
    // The first marker of the most definite style.
    const auto down = std::ranges::min_element(down_markers_, {}, &SectionMarker::style);
    const SectionMarker end = down == down_markers_.end() || down->style == MarkerStyle::kPossible
                                  ? SectionMarker{.offset = sql_.size()}
                                  : *down;
    if (!FollowsUpSection(end) && HasStatementBetween(end.offset, sql_.size())) {
      return MakeError(StatusCode::kInvalidArgument,
                       "line {} starts a down section, which must follow the up section; put the "
                       "migration first, after the line \"-- Up\", or reword the comment",
                       GetLineNumber(sql_, end.offset));
    }
    // A heading above the marker belongs to the down section, which the recorded hash omits.
    const auto heading = std::ranges::find_if(down_markers_, [&](const SectionMarker& marker) {
      return marker.style == MarkerStyle::kBare && marker.offset < end.offset &&
             !HasStatementBetween(marker.offset, end.offset);
    });
    return UpSection{heading == down_markers_.end() ? end.offset : heading->offset,
                     CheckIsUnambiguous(end)};
  }

 private:
  bool HasStatementBetween(size_t start, size_t end) const {
    return start < end && HasStatement(sql_.substr(start, end - start));
  }

  bool FollowsUpSection(const SectionMarker& down) const {
    bool has_up_section = down.style == MarkerStyle::kNamesTool;
    for (const SectionMarker& up : up_markers_) {
      if (up.style == MarkerStyle::kPossible) continue;
      if (up.offset > down.offset) return false;
      has_up_section |= !HasStatementBetween(0, up.offset);
    }
    return has_up_section;
  }

  bool CanBeOrdinaryComment(const SectionMarker& bare_down) const {
    std::string_view down_sql = sql_.substr(bare_down.offset);
    return bare_down.follows_words || ConsumeStatement(down_sql).kind == StatementKind::kInvalid ||
           std::ranges::count(up_markers_, MarkerStyle::kBare, &SectionMarker::style) == 0;
  }

  // Returns whether another reading of `marker` would select other statements than those before
  // `end`.
  bool IsAmbiguous(const SectionMarker& marker, const SectionMarker& end) const {
    if (marker.offset >= end.offset) {
      if (end.style != MarkerStyle::kBare || !marker.has_down_keyword) return false;
      return HasStatementBetween(end.offset,
                                 CanBeOrdinaryComment(end) ? sql_.size() : marker.offset);
    }
    if (!HasStatementBetween(marker.offset, end.offset)) return false;
    if (marker.style == MarkerStyle::kBare) return true;
    const bool precedes_up_marker =
        !up_markers_.empty() && HasStatementBetween(marker.offset, up_markers_.back().offset);
    const bool follows_up_marker = !up_markers_.empty() &&
                                   up_markers_.front().offset < marker.offset &&
                                   end.offset == sql_.size();
    return end.style != MarkerStyle::kNamesTool &&
           (HasStatementBetween(0, marker.offset) || precedes_up_marker || follows_up_marker);
  }

  Status CheckIsUnambiguous(const SectionMarker& end) const {
    for (const SectionMarker& marker : down_markers_) {
      if (!IsAmbiguous(marker, end)) continue;
      return MakeError(StatusCode::kInvalidArgument,
                       "line {} may start a down section; replace the comment by "
                       "\"-- migrate:down\" if it does, and reword it otherwise",
                       GetLineNumber(sql_, marker.offset));
    }
    std::vector<size_t> offsets;
    for (const CommentLine& line : lines_) offsets.push_back(line.offset);
    RETURN_IF_ERROR(CheckHasNoDirective(sql_, offsets, end.offset));
    return end.offset == sql_.size() ? CheckHasNoReversal(sql_) : Status();
  }

  const std::string_view sql_;
  const std::vector<CommentLine> lines_;
  std::vector<SectionMarker> up_markers_;
  std::vector<SectionMarker> down_markers_;
};

}  // namespace

Result<UpSection> FindUpSection(std::string_view sql) {
  return SectionParser(sql).ParseUpSection();
}

}  // namespace coldpage
