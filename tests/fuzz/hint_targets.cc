// The decoders of data whose loss costs only time: the boot hint, the join index, fleet-wide state
// and cache files.

#include "btree/tree.h"
#include "cache/cache_file.h"
#include "db/base/feed_objects.h"
#include "fleet/join_column_table.h"
#include "fleet/section_table.h"
#include "fleet/size_table.h"
#include "fleet/statement_table.h"
#include "format/keys.h"
#include "join_index/builder/full_text_segments.h"
#include "join_index/format/directory.h"
#include "join_index/format/term_section.h"
#include "join_index/patches/patch.h"
#include "snapshot/boot_hint.h"
#include "tests/fuzz/sample_database.h"
#include "tests/support/assertions.h"
#include "tests/support/test_files.h"

namespace coldpage::fuzz {
namespace {

Inputs CreateBootHints() {
  PackedDatabase& database = GetSampleDatabase();
  BootHint hint{.content = database.GetContent()};
  hint.segments.push_back({hint.content.overlay(), Bytes(ListSampleSegments().back())});
  hint.frames[{.object_identity = 1, .offset = 2, .length = 5}] = Bytes("frame");
  return {std::string(EncodeBootHint(hint).view())};
}

bool FuzzBootHint(std::string_view input) {
  const Result<BootHint> hint = DecodeBootHint(Bytes(std::string(input)));
  COLDPAGE_CHECK(!hint.ok() || DecodeBootHint(EncodeBootHint(*hint)).ok());
  return hint.ok();
}

struct SampleJoinIndex {
  Bytes directory;
  std::vector<Bytes> patches;
  std::vector<LeafAddress> leaves;
};

const SampleJoinIndex& GetSampleJoinIndex() {
  static const SampleJoinIndex sample = [] {
    const std::shared_ptr<Snapshot>& snapshot = GetSampleDatabase().GetSnapshot();
    SampleJoinIndex index{snapshot->GetView().GetJoinIndexDirectory(),
                          snapshot->GetView().GetJoinIndexPatches()};
    const std::vector<PageNumber> changed_pages =
        GetValueOrThrow(snapshot->GetView().ListPagesChangedSinceBoot());
    const auto pages = CreatePageSource(snapshot, {});
    for (const TreeEntry& tree : DecodeDirectory(index.directory)) {
      const TreePages listed =
          GetValueOrThrow(ListTreePages(*pages, kSamplePageSize, tree.root_page));
      for (const TreeLeaf& leaf : listed.leaves) {
        // Reading every leaf would make the targets slow.
        const PageNumber page_number = leaf.page_number;
        const bool is_changed = std::ranges::binary_search(changed_pages, page_number);
        if (!is_changed && page_number % 32 != 0 && &leaf != &listed.leaves.front()) continue;
        index.leaves.push_back({tree.root_page, leaf.page_number, leaf.min_rowid, leaf.max_rowid});
      }
    }
    return index;
  }();
  return sample;
}

// Supplies `bytes` as the first part of every section.
struct FirstPartSource final : SectionSource {
  Bytes FindSection(const SectionInfo& section) override {
    return section.name.ends_with("-p0") ? bytes : Bytes();
  }

  Bytes bytes;
};

// Returns whether any leaf has a summary.
bool ReadJoinIndex(const Bytes& directory, const std::vector<Bytes>& patches, Bytes part = {}) {
  constexpr size_t kMaxReadCellCount = 8;
  FirstPartSource sections;
  sections.bytes = std::move(part);
  const auto reader = JoinIndexReader::Create(directory, patches, sections);
  std::ignore = reader->ListSections();
  std::string text;
  bool has_summary = false;
  for (const LeafAddress& leaf : GetSampleJoinIndex().leaves) {
    std::ignore = reader->FindOverflowChains(leaf, std::nullopt);
    LeafSummary* summary = reader->FindLeafSummary(leaf);
    if (summary == nullptr) continue;
    has_summary = true;
    const size_t cell_count = summary->GetCellCount();
    for (size_t cell = 0; cell < cell_count; cell += 1 + cell_count / kMaxReadCellCount) {
      for (int column = kRowidColumn; column < 3; ++column) {
        text = summary->GetColumn(cell, column).bytes;
      }
    }
  }
  return has_summary;
}

bool FuzzDirectory(std::string_view input) {
  return ReadJoinIndex(Bytes(std::string(input)), GetSampleJoinIndex().patches);
}

// The first byte of an input selects the section that the rest replaces.
Inputs CreateSections() {
  Inputs inputs;
  for (const TreeEntry& tree : DecodeDirectory(GetSampleJoinIndex().directory)) {
    for (const SectionEntry& section : tree.sections) {
      inputs.push_back(static_cast<char>(inputs.size()) + std::string(section.bytes.view()));
    }
  }
  return inputs;
}

bool FuzzSection(std::string_view input) {
  if (input.size() < 2) return false;
  int section_index = 0;
  for (TreeEntry& tree : DecodeDirectory(GetSampleJoinIndex().directory)) {
    for (SectionEntry& section : tree.sections) {
      if (section_index++ != input[0]) continue;
      section.bytes = Bytes(std::string(input.substr(1)));
      section.size = section.bytes.size();
      ReadJoinIndex(Bytes(EncodeDirectory({tree})), GetSampleJoinIndex().patches);
      const Bytes part = std::exchange(section.bytes, {});
      section.layout.part_count = 2;
      section.objects.resize(2);
      return ReadJoinIndex(Bytes(EncodeDirectory({tree})), GetSampleJoinIndex().patches, part);
    }
  }
  return false;
}

Inputs CreatePatches() {
  Inputs inputs = {CreateInvalidatingPatch(std::vector<PageNumber>{20, 21, 40})};
  for (const Bytes& patch : GetSampleJoinIndex().patches) inputs.emplace_back(patch.view());
  return inputs;
}

bool FuzzPatch(std::string_view input) {
  const Bytes patch{std::string(input)};
  const std::vector<Bytes> patches = {GetSampleJoinIndex().patches.front(), patch, patch,
                                      GetSampleJoinIndex().patches.back()};
  ReadJoinIndex(GetSampleJoinIndex().directory, {Bytes(ComposeJoinIndexPatches(patches))});
  return ReadJoinIndex(GetSampleJoinIndex().directory, patches);
}

Inputs CreateTermParts() {
  TermPartEncoder encoder;
  encoder.AddTerm("apple", std::vector<Posting>{{0, 0, 1}, {2, 0, 5}, {1, 1, 1}});
  encoder.AddTerm("apply", std::vector<Posting>{{2, 1, 2}});
  return {std::move(encoder).Finish(), EncodeDocumentPart({{-4, 7, 900}, {1, 1, 7}})};
}

bool FuzzTermPart(std::string_view input) {
  constexpr size_t kDocumentCount = 10'000;
  const auto postings = FindPostings(input, "ap", true, kDocumentCount, kDocumentCount);
  for (const Posting& posting : postings.value_or(std::vector<Posting>())) {
    COLDPAGE_CHECK(posting.document_index < kDocumentCount);
  }
  const std::optional<DocumentList> documents = DecodeDocumentPart(input);
  COLDPAGE_CHECK(!documents || documents->rowids.size() == documents->token_counts.size());
  return postings || documents;
}

Inputs CreateFullTextFiles() {
  Inputs files;
  for (const char* module : {"fts4(a, b)", "fts5(a, b)", "fts5(a, b, detail = none)"}) {
    const TemporaryDirectory directory;
    RunSqlOnFile(directory.GetPath("search.db"),
                 fmt::format("PRAGMA page_size = 512; CREATE VIRTUAL TABLE t USING {};"
                             "INSERT INTO t VALUES ('one two', 'two'), (hex(zeroblob(300)), 'x');"
                             "INSERT INTO t SELECT b, replace(a, '00', 'y ') FROM t;"
                             "DELETE FROM t WHERE rowid = 1;",
                             module));
    files.push_back(ReadTestFile(directory.GetPath("search.db")));
  }
  return files;
}

bool FuzzFullTextSegments(std::string_view input) {
  struct RowCounter final : DoclistConsumer {
    void StartTerm(std::string_view, uint32_t) override {}
    void AddRow(int64_t, std::span<const uint32_t>) override { ++row_count; }
    size_t row_count = 0;
  } counter;
  MemoryPageChanges pages = MemoryPageChanges::CompareFiles(
      "", input.substr(0, input.size() / kSamplePageSize * kSamplePageSize), kSamplePageSize);
  if (pages.page_count == 0 || pages.pages.size() != pages.page_count) return false;
  const Result<DatabaseHeader> header = ReadDatabaseHeader(pages);
  if (!header.ok()) return false;
  const Result<std::vector<SchemaEntry>> schema = ReadSchema(pages, *header);
  if (!schema.ok() || schema->empty()) return false;
  std::map<std::string, SourceTree> trees;
  for (const SchemaEntry& entry : *schema) {
    const Result<TreePages> tree = ListTreePages(pages, header->usable_size, entry.root_page);
    if (tree.ok()) trees[entry.name].leaves = tree->leaves;
  }
  const VirtualTableDefinition definition(schema->front());
  const FullTextSource source{definition, &trees[definition.IsFts5() ? "t_data" : "t_segments"],
                              definition.IsFts5() ? nullptr : &trees["t_segdir"]};
  return ReadFullTextSegments(pages, header->usable_size, source, counter).ok() &&
         counter.row_count > 0;
}

Inputs CreateFleetTables() {
  SizeTable sizes;
  StatementTable statements;
  SectionTable sections;
  JoinColumnTable columns;
  for (uint64_t index = 1; index <= 3; ++index) {
    sizes.SetEntry(index << 60, {.database_size = 100, .boot_segment_size = 50});
    const SectionUse use{.section = {.name = "a", .size = kMiB, .layout = {4, 8, 1}},
                         .access = {1, 1}};
    statements.RecordStatement(index, 100, {&use, 1}, 20'000);
    sections.RecordSections({&use.section, 1}, 100, 20'000);
  }
  columns.RecordColumn({"a", 1});
  return {sizes.Encode(), statements.Encode(), sections.Encode(), columns.Encode()};
}

bool FuzzFleetTables(std::string_view input) {
  SizeTable sizes = SizeTable::Decode(input);
  const bool has_size = sizes.FindEntry(uint64_t{1} << 60) != SizeEntry();
  sizes.SetEntry(5, {.database_size = 1});
  COLDPAGE_CHECK(SizeTable::Decode(sizes.Encode()).FindEntry(5).database_size == 1);

  StatementTable statements;
  statements.Merge(StatementTable::Decode(input));
  SectionTable sections;
  sections.Merge(SectionTable::Decode(input));
  ObjectSizes objects;
  bool has_statement = false;
  for (const SizeCode size : {0, 100, 255}) {
    has_statement |= statements.PredictSections(1, size, 20'000).has_value();
    sections.PredictObjects("a", size, 1, std::vector<std::string>{"key"}, objects);
  }
  COLDPAGE_CHECK(statements.Encode().size() <= StatementTable::kMaxEncodedBytes);
  const bool has_column = !JoinColumnTable::Decode(input).GetColumns().empty();
  return has_size || has_statement || has_column || !objects.empty();
}

const std::string& GetCachePath() {
  static const TemporaryDirectory directory;
  static const std::string path = directory.GetPath("cache");
  return path;
}

Inputs CreateCacheFiles() {
  WriteTestFile(GetCachePath(), "");
  const std::vector<CacheFile::KeyedValue> values = {{{.identity = 1}, Bytes("first")},
                                                     {{.identity = 2}, Bytes("second")}};
  CacheFile::Open(GetCachePath())->AppendRecords(values);
  return {ReadTestFile(GetCachePath())};
}

bool FuzzCacheFile(std::string_view input) {
  WriteTestFile(GetCachePath(), input);
  const std::shared_ptr<CacheFile> file = CacheFile::Open(GetCachePath());
  return std::ranges::count_if(file->ScanRecords(), [&](const CacheFile::Record& record) {
           return file->ReadRecord(record).has_value();
         }) > 0;
}

Inputs CreateFeedObjects() {
  const std::vector<DatabaseChange> changes = {{"a", 3, ChangeKind::kCommit, 1000},
                                               {"b", 1, ChangeKind::kDelete, 900}};
  const FeedSegment segment{0, 1000, std::vector(FeedHead::kSegmentEntryCount, changes[0])};
  return {EncodeFeedRecord({2000, {"a", "b"}, changes}), EncodeFeedSegment(segment),
          EncodeFeedHead({1, 0, 0, {5, 6}, {FeedHead::kSegmentEntryCount, 1000, changes}}),
          FormatFeedRecordKey({1, 2, 2000, true, false})};
}

bool FuzzFeedObjects(std::string_view input) {
  const auto check_round_trip = [input](const auto& decode, const auto& encode) {
    const auto object = decode(input);
    COLDPAGE_CHECK(!object || decode(encode(*object)) == object);
    return object.has_value() ? 1 : 0;
  };
  if (auto record = DecodeFeedRecord(input)) MergeCommits(record->changes);
  return check_round_trip(DecodeFeedRecord, EncodeFeedRecord) +
             check_round_trip(DecodeFeedSegment, EncodeFeedSegment) +
             check_round_trip(DecodeFeedHead, EncodeFeedHead) +
             check_round_trip(ParseFeedRecordKey, FormatFeedRecordKey) >
         0;
}

}  // namespace

std::vector<FuzzTarget> ListHintTargets() {
  return {
      {"boot_hint", CreateBootHints, FuzzBootHint},
      {"join_index_directory",
       [] { return Inputs{std::string(GetSampleJoinIndex().directory.view())}; }, FuzzDirectory},
      {"join_index_section", CreateSections, FuzzSection},
      {"join_index_patch", CreatePatches, FuzzPatch},
      {"term_part", CreateTermParts, FuzzTermPart},
      {"full_text_segments", CreateFullTextFiles, FuzzFullTextSegments},
      {"fleet_tables", CreateFleetTables, FuzzFleetTables},
      {"feed_objects", CreateFeedObjects, FuzzFeedObjects},
      {"cache_file", CreateCacheFiles, FuzzCacheFile}};
}

}  // namespace coldpage::fuzz
