#include "tools/store/key_index.h"

#include <algorithm>

#include "util/coding.h"

namespace coldpage::rig {
namespace {

constexpr size_t kMaxBlockBytes = 1536;

// Appends an entry, without the prefix that `key` shares with `previous_key`.
void AppendEntry(std::string& block, std::string_view previous_key, std::string_view key,
                 const IndexEntry& entry) {
  const size_t shared_length = std::ranges::mismatch(key, previous_key).in1 - key.begin();
  AppendVarint(block, shared_length);
  AppendLengthPrefixed(block, key.substr(shared_length));
  AppendVarint(block, entry.blob_id);
  AppendVarint(block, entry.modified_at_ms);
}

struct BlockCursor {
  explicit BlockCursor(std::string_view block) : reader(block) {}

  bool ReadNextEntry() {
    if (reader.IsAtEnd()) return false;
    key.resize(reader.ReadVarint());
    key.append(reader.ReadLengthPrefixed());
    entry.blob_id = reader.ReadVarint();
    entry.modified_at_ms = reader.ReadVarint();
    return true;
  }

  ByteReader reader;
  std::string key;
  IndexEntry entry;
};

}  // namespace

std::optional<IndexEntry> KeyIndex::FindEntry(std::string_view key) const {
  BlockCursor cursor(std::prev(blocks_.upper_bound(key))->second);
  while (cursor.ReadNextEntry()) {
    if (cursor.key == key) return cursor.entry;
  }
  return std::nullopt;
}

std::optional<IndexEntry> KeyIndex::ExchangeEntry(std::string_view key,
                                                  std::optional<IndexEntry> entry) {
  const auto block = std::prev(blocks_.upper_bound(key));
  BlockCursor cursor(block->second);
  std::string previous_key;
  size_t suffix_bytes = block->second.size();
  bool has_successor = cursor.ReadNextEntry();
  for (; has_successor && cursor.key < key; has_successor = cursor.ReadNextEntry()) {
    previous_key = cursor.key;
    suffix_bytes = cursor.reader.GetRemaining().size();
  }
  std::optional<IndexEntry> previous_entry;
  if (has_successor && cursor.key == key) {
    previous_entry = cursor.entry;
    has_successor = cursor.ReadNextEntry();
  }

  // Only the encodings of `key` and of its successor change.
  std::string edited = block->second.substr(0, block->second.size() - suffix_bytes);
  if (entry) AppendEntry(edited, previous_key, key, *entry);
  if (has_successor) AppendEntry(edited, entry ? key : previous_key, cursor.key, cursor.entry);
  edited.append(cursor.reader.GetRemaining());
  edited.shrink_to_fit();
  block->second.swap(edited);

  key_count_ = key_count_ + entry.has_value() - previous_entry.has_value();
  if (block->second.size() > kMaxBlockBytes) {
    SplitBlock(block);
  } else if (block->second.empty() && block != blocks_.begin()) {
    blocks_.erase(block);
  }
  return previous_entry;
}

void KeyIndex::SplitBlock(BlockMap::iterator block) {
  BlockCursor cursor(block->second);
  while (cursor.reader.GetRemaining().size() > block->second.size() / 2) cursor.ReadNextEntry();
  const size_t left_bytes = block->second.size() - cursor.reader.GetRemaining().size();
  if (!cursor.ReadNextEntry()) return;
  std::string right_block;
  AppendEntry(right_block, "", cursor.key, cursor.entry);
  right_block.append(cursor.reader.GetRemaining());
  blocks_.emplace_hint(std::next(block), cursor.key, std::move(right_block));
  block->second.resize(left_bytes);
  block->second.shrink_to_fit();
}

void KeyIndex::VisitFrom(std::string_view first_key, const Visitor& visit) const {
  for (auto block = std::prev(blocks_.upper_bound(first_key)); block != blocks_.end(); ++block) {
    for (BlockCursor cursor(block->second); cursor.ReadNextEntry();) {
      if (cursor.key >= first_key && !visit(cursor.key, cursor.entry)) return;
    }
  }
}

}  // namespace coldpage::rig
