#include "join_index/format/term_section.h"

#include <algorithm>
#include <utility>

#include "join_index/format/integer_stream.h"
#include "util/bytes.h"

namespace coldpage {
namespace {

// A chunk ends with the list that reaches this many postings. A lookup decodes whole chunks.
constexpr size_t kMinChunkPostingCount = 4096;
constexpr size_t kMaxTermDictionaryBytes = 16 * kMiB;

// The postings of one term in one column, by their position in a chunk.
struct PostingList {
  uint32_t column = 0;
  size_t first_index = 0;
  size_t posting_count = 0;
};

bool AppendPostings(std::string_view chunk, size_t chunk_posting_count,
                    std::span<const PostingList> lists, size_t document_count,
                    std::vector<Posting>& postings) {
  ByteReader reader(chunk);
  const std::vector<int64_t> gaps = ReadIntegerStream(reader, chunk_posting_count);
  const std::vector<int64_t> token_counts = ReadIntegerStream(reader, chunk_posting_count);
  if (!reader.ok()) return false;
  for (const PostingList& list : lists) {
    uint64_t document_index = 0;
    for (size_t index = list.first_index; index < list.first_index + list.posting_count; ++index) {
      document_index += static_cast<uint64_t>(gaps[index]);
      if (document_index >= document_count) return false;
      postings.push_back({static_cast<uint32_t>(document_index), list.column,
                          static_cast<uint32_t>(token_counts[index])});
    }
  }
  return true;
}

}  // namespace

std::string EncodeDocumentPart(const DocumentList& documents) {
  std::string part;
  AppendVarint(part, documents.rowids.size());
  AppendIntegerStream(part, documents.rowids);
  AppendIntegerStream(part, documents.token_counts);
  return part;
}

std::optional<DocumentList> DecodeDocumentPart(std::string_view part) {
  ByteReader reader(part);
  const uint64_t document_count = reader.ReadVarint();
  if (document_count == 0 || document_count > kMaxTermSectionDocumentCount) return std::nullopt;
  DocumentList documents{ReadIntegerStream(reader, document_count),
                         ReadIntegerStream(reader, document_count)};
  if (!reader.ok() || !std::ranges::is_sorted(documents.rowids)) return std::nullopt;
  return documents;
}

void TermPartEncoder::AddTerm(std::string_view term, std::span<const Posting> postings) {
  while (!postings.empty()) {
    const uint32_t column = postings[0].column;
    size_t count = 0;
    for (uint32_t previous_index = 0; count < postings.size() && postings[count].column == column;
         previous_index = postings[count++].document_index) {
      document_gaps_.push_back(postings[count].document_index - previous_index);
      token_counts_.push_back(postings[count].token_count);
    }
    postings = postings.subspan(count);
    const size_t shared_size = std::ranges::mismatch(term, previous_term_).in1 - term.begin();
    AppendVarint(dictionary_, shared_size);
    AppendLengthPrefixed(dictionary_, term.substr(shared_size));
    AppendVarint(dictionary_, column);
    AppendVarint(dictionary_, count);
    previous_term_ = term;
    if (document_gaps_.size() >= kMinChunkPostingCount) FlushChunk();
  }
}

void TermPartEncoder::FlushChunk() {
  std::string chunk;
  AppendIntegerStream(chunk, std::exchange(document_gaps_, {}));
  AppendIntegerStream(chunk, std::exchange(token_counts_, {}));
  AppendLengthPrefixed(chunks_, chunk);
}

std::string TermPartEncoder::Finish() && {
  if (!document_gaps_.empty()) FlushChunk();
  std::string part;
  AppendCompressedBytes(part, dictionary_);
  return part + chunks_;
}

std::optional<std::vector<Posting>> FindPostings(std::string_view part, std::string_view term,
                                                 bool is_prefix, size_t document_count,
                                                 size_t max_posting_count) {
  ByteReader chunks(part);
  const std::string dictionary = ReadCompressedBytes(chunks, kMaxTermDictionaryBytes);
  ByteReader entries(dictionary);
  std::vector<Posting> postings;
  std::string entry_term;
  for (size_t found_count = 0; !entries.IsAtEnd() && chunks.ok();) {
    std::vector<PostingList> lists;
    size_t chunk_posting_count = 0;
    while (chunk_posting_count < kMinChunkPostingCount && !entries.IsAtEnd()) {
      entry_term.resize(std::min<uint64_t>(entries.ReadVarint(), entry_term.size()));
      entry_term += entries.ReadLengthPrefixed();
      const PostingList list{static_cast<uint32_t>(entries.ReadVarint()), chunk_posting_count,
                             entries.ReadVarint()};
      if (list.posting_count == 0 || list.posting_count > document_count) return std::nullopt;
      chunk_posting_count += list.posting_count;
      if (is_prefix ? !entry_term.starts_with(term) : entry_term != term) continue;
      if ((found_count += list.posting_count) > max_posting_count) return std::nullopt;
      lists.push_back(list);
    }
    const std::string_view chunk = chunks.ReadLengthPrefixed();
    if (!lists.empty() &&
        !AppendPostings(chunk, chunk_posting_count, lists, document_count, postings)) {
      return std::nullopt;
    }
    if (entry_term.compare(0, term.size(), term) > 0) break;
  }
  if (!entries.ok() || !chunks.ok()) return std::nullopt;
  return postings;
}

}  // namespace coldpage
