#pragma once

// A term section lists the rows that have each term of a full-text index, without positions. Its
// first part has the documents, and each other one the terms that GetTermPartIndex assigns to it.
// See journal/term-sections.md.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace coldpage {

inline constexpr size_t kMaxTermSectionDocumentCount = 2'000'000;

// The rows of a full-text table that have any term. A document's index is its position here.
struct DocumentList {
  std::vector<int64_t> rowids;        // Ascending.
  std::vector<int64_t> token_counts;  // Corresponds to `rowids`.
};

// The occurrences of a term in one column of one document.
struct Posting {
  uint32_t document_index = 0;
  uint32_t column = 0;
  uint32_t token_count = 0;

  bool operator==(const Posting&) const = default;
};

std::string EncodeDocumentPart(const DocumentList& documents);
// Returns nullopt if `part` is malformed.
std::optional<DocumentList> DecodeDocumentPart(std::string_view part);

class TermPartEncoder {
 public:
  // Terms are added in ascending order. `postings` are ordered by column, and then by document.
  void AddTerm(std::string_view term, std::span<const Posting> postings);
  std::string Finish() &&;

 private:
  void FlushChunk();

  std::string previous_term_;
  std::string dictionary_;
  std::string chunks_;
  std::vector<int64_t> document_gaps_;  // Of the current chunk.
  std::vector<int64_t> token_counts_;
};

// Returns the postings of `term`, or with `is_prefix` of all terms that start with it. Returns
// nullopt if `part` is malformed, or if there are more than `max_posting_count`.
std::optional<std::vector<Posting>> FindPostings(std::string_view part, std::string_view term,
                                                 bool is_prefix, size_t document_count,
                                                 size_t max_posting_count);

}  // namespace coldpage
