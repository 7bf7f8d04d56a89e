#include "join_index/reader/join_index.h"

#include "btree/compare.h"
#include "tests/support/indexed_database.h"

namespace coldpage {
namespace {

constexpr char kUuid[] =
    "printf('%08x-%04x-4000-8000-%012x', rand(1 << 32), rand(65536), rand(1 << 48))";

std::string InsertAccounts(int count) {
  return RepeatSql(count, fmt::format("INSERT INTO accounts(id, email, balance) SELECT {}, 'Üser' "
                                      "|| rand(100000) || '@Example.com', rand(1000) / 7.0",
                                      kUuid));
}

std::string InsertOrders(int count) {
  return RepeatSql(count, R"(INSERT OR REPLACE INTO orders(id, account_id, state, deleted_at, body)
      SELECT rand(6000) - 1000, (SELECT id FROM accounts WHERE rowid = 1 + (i * 7919) % 300),
        'state ' || rand(4),
        iif(rand(10) = 0, rand(1 << 40), NULL), filler(iif(rand(25) = 0, rand(9000), rand(90))))");
}

std::string InsertLabels(int count) {
  return RepeatSql(count, R"(INSERT OR IGNORE INTO labels SELECT rand(9), rand(5000),
      filler(iif(rand(40) = 0, rand(3000), 3)))");
}

std::string CreateShop(int page_size = 1024, const char* encoding = "UTF-8") {
  return fmt::format(R"(PRAGMA page_size={}; PRAGMA encoding='{}';
    CREATE TABLE accounts(id TEXT PRIMARY KEY, email TEXT, balance REAL);
    CREATE INDEX accounts_email ON accounts(email COLLATE NOCASE DESC, balance);
    CREATE TABLE orders(id INTEGER PRIMARY KEY, twice AS (id * 2), account_id REFERENCES accounts,
                        state TEXT, deleted_at INTEGER, body TEXT);
    CREATE INDEX orders_account ON orders(account_id);
    CREATE INDEX orders_duplicate ON orders(account_id);
    CREATE INDEX orders_open ON orders(state, length(body)) WHERE deleted_at IS NULL;
    CREATE TABLE labels(kind, order_id, label TEXT, PRIMARY KEY(order_id, kind)) WITHOUT ROWID;
    CREATE INDEX labels_label ON labels(label);)",
                     page_size, encoding) +
         InsertAccounts(400) + InsertOrders(1200) + InsertLabels(800);
}

std::string GenerateTransaction(std::mt19937& random) {
  const int count = 1 + static_cast<int>(random() % (random() % 4 == 0 ? 120 : 3));
  const std::string range = fmt::format("BETWEEN {0} AND {0} + 4 * {1}", random() % 5000, count);
  switch (random() % 8) {
    case 0:
      return InsertAccounts(count);
    case 1:
      return InsertLabels(count);
    case 2:
      return "DELETE FROM orders WHERE id " + range;
    case 3:
      return "DELETE FROM labels WHERE order_id " + range;
    case 4:
      return "UPDATE orders SET state = 'state ' || rand(4), deleted_at = NULL WHERE id " + range;
    case 5:
      return "UPDATE orders SET body = filler(rand(3000)) WHERE id " + range;
    default:
      return InsertOrders(count) + InsertLabels(1);
  }
}

class JoinIndexFormatTest : public testing::TestWithParam<std::pair<int, const char*>> {};

TEST_P(JoinIndexFormatTest, StaysExactThroughCommitsCompositionAndRebuilds) {
  IndexedDatabase database(CreateShop(GetParam().first, GetParam().second));
  database.Build();
  ASSERT_NO_FATAL_FAILURE(ExpectExactSummaries(database));
  const std::map<int, std::string> schema_changes = {
      {20, "ALTER TABLE orders ADD COLUMN referrer_id INTEGER DEFAULT 7"},
      {50, "CREATE INDEX orders_state ON orders(state, deleted_at)"},
      {70, "DROP INDEX orders_open"},
      {110, "CREATE TABLE copies AS SELECT * FROM orders LIMIT 300"},
      {140, "DELETE FROM labels"}};
  std::mt19937 random(GetParam().first);
  for (int commit = 1; commit <= 200; ++commit) {
    SCOPED_TRACE(fmt::format("commit={}", commit));
    database.Commit(schema_changes.contains(commit) ? schema_changes.at(commit)
                                                    : GenerateTransaction(random));
    if (commit % 35 == 0) database.patches = {Bytes(ComposeJoinIndexPatches(database.patches))};
    if (commit % 80 == 0) database.Build(true);
    if (commit % 20 == 0 || commit % 80 == 79) {
      ASSERT_NO_FATAL_FAILURE(ExpectExactSummaries(database));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, JoinIndexFormatTest,
                         testing::Values(std::pair(512, "UTF-8"), std::pair(1024, "UTF-16be"),
                                         std::pair(4096, "UTF-8"), std::pair(65536, "UTF-16le")));

// Returns the entries of an index, in key order and without those on interior pages.
std::vector<Value> ListSummaryValues(IndexedDatabase& database, JoinIndexReader& reader,
                                     const std::string& name, int column) {
  std::vector<Value> values;
  for (const LeafAddress& leaf : database.ListLeaves(database.GetRoot(name))) {
    LeafSummary* summary = reader.FindLeafSummary(leaf);
    for (size_t index = 0; summary != nullptr && index < summary->GetCellCount(); ++index)
      values.push_back(summary->GetColumn(index, column));
  }
  return values;
}

TEST(JoinIndexTest, PrefixesOrderKeysAndFindParentRows) {
  IndexedDatabase database(CreateShop(4096));
  database.Build();
  const auto reader = database.CreateReader();
  const std::vector<Value> emails = ListSummaryValues(database, *reader, "accounts_email", 0);
  ASSERT_GT(emails.size(), 390U);
  for (size_t index = 1; index < emails.size(); ++index) {
    ASSERT_TRUE(std::is_gteq(
        CompareValues(emails[index - 1], emails[index], Collation::kNoCase, TextEncoding::kUtf8)));
  }
  const std::vector<Value> keys =
      ListSummaryValues(database, *reader, "sqlite_autoindex_accounts_1", 0);
  const std::vector<Value> foreign_keys = ListSummaryValues(database, *reader, "orders", 1);
  ASSERT_GT(foreign_keys.size(), 1000U);
  for (const Value& foreign_key : foreign_keys) {
    ASSERT_LE(foreign_key.bytes.size(), 8U);
    const auto can_match = [&](const Value& key) {
      return CompareValues(key, foreign_key, Collation::kBinary, TextEncoding::kUtf8) ==
             std::partial_ordering::unordered;
    };
    ASSERT_LE(std::ranges::count_if(keys, can_match), 1);
  }
}

TEST(JoinIndexTest, RowKeepsItsChainWhenOverwrittenInPlace) {
  IndexedDatabase database("CREATE TABLE posts(id INTEGER PRIMARY KEY, topic_id, body);" +
                           RepeatSql(40, "INSERT INTO posts SELECT i, 50, filler(20000)"));
  database.Build();
  database.Commit("INSERT INTO posts VALUES(41, 50, filler(20000))");
  for (int round = 0; round < 2; ++round) {
    database.Commit("UPDATE posts SET topic_id = topic_id + 1 WHERE id IN (7, 41)");
    ExpectExactSummaries(database);
    database.patches = {Bytes(ComposeJoinIndexPatches(database.patches))};
    ExpectExactSummaries(database);
  }
}

TEST(JoinIndexTest, RowKeepsItsChainWhenItsLeafIsFreed) {
  IndexedDatabase database(
      "PRAGMA secure_delete=OFF; CREATE TABLE posts(id INTEGER PRIMARY KEY, body);" +
      RepeatSql(80, "INSERT INTO posts SELECT i, filler(8700)"));
  database.Build();
  for (int id = 1; id <= 80; ++id) {
    if (id % 4 != 0) database.Commit(fmt::format("DELETE FROM posts WHERE id = {}", id));
  }
  ExpectExactSummaries(database);
}

TEST(JoinIndexTest, ResidentTreesKeepSummariesWhenTheyGrow) {
  IndexedDatabase database("CREATE TABLE one_leaf(owner_id); CREATE TABLE few_leaves(owner_id);" +
                           RepeatSql(10, "INSERT INTO one_leaf SELECT rand(99)") +
                           RepeatSql(1500, "INSERT INTO few_leaves SELECT rand(99)"));
  database.options.resident_roots = {database.GetRoot("one_leaf"), database.GetRoot("few_leaves")};
  database.options.observed_columns = {{"few_leaves", 0}};
  database.Build();
  EXPECT_THAT(database.ListIndexedColumns("one_leaf"), testing::IsEmpty());
  for (int commit = 0; commit < 8; ++commit) {
    database.Commit(RepeatSql(300, "INSERT INTO one_leaf SELECT rand(99)") +
                    RepeatSql(300, "INSERT INTO few_leaves SELECT rand(99)"));
  }
  const auto reader = database.CreateReader();
  for (const char* name : {"one_leaf", "few_leaves"}) {
    for (const LeafAddress& leaf : database.ListLeaves(database.GetRoot(name)))
      ExpectExactLeaf(*database.pages, *reader, leaf, {kRowidColumn, 0});
  }
}

TEST(JoinIndexTest, InvalidationSurvivesLaterCommitsAndComposition) {
  IndexedDatabase database(CreateShop(4096));
  database.Build();
  const std::vector<LeafAddress> leaves = database.ListLeaves(database.GetRoot("accounts"));
  database.patches.emplace_back(CreateInvalidatingPatch({&leaves[0].leaf_page, 1}));
  database.Commit("UPDATE accounts SET balance = 0.5 WHERE rowid = 1");
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(database.CreateReader()->FindLeafSummary(leaves[0]), nullptr);
    EXPECT_NE(database.CreateReader()->FindLeafSummary(leaves[1]), nullptr);
    database.patches = {Bytes(ComposeJoinIndexPatches(database.patches))};
  }
  database.Build(true);
  ExpectExactSummaries(database);
}

TEST(JoinIndexTest, PatchOfSmallCommitIsSmall) {
  IndexedDatabase database(
      "CREATE TABLE notes(id INTEGER PRIMARY KEY, contact_id, body); CREATE INDEX notes_contact ON "
      "notes(contact_id);" +
      RepeatSql(5000, "INSERT INTO notes SELECT NULL, rand(900), filler(200)"));
  database.Build();
  size_t total_bytes = 0;
  for (int commit = 0; commit < 300; ++commit) {
    database.Commit("INSERT INTO notes SELECT NULL, rand(900), filler(200)");
    total_bytes += database.patches.back().size();
  }
  EXPECT_LT(total_bytes, 300 * 45U);
  EXPECT_LT(ComposeJoinIndexPatches(database.patches).size(), 300 * 28U);
  ExpectExactSummaries(database);
}

Bytes DamageBytes(const Bytes& bytes, std::mt19937& random) {
  std::string damaged(bytes.view());
  for (int count = 0; count < 3 && !damaged.empty(); ++count)
    damaged[random() % damaged.size()] = static_cast<char>(random());
  if (random() % 10 == 0) damaged.resize(damaged.size() / 2);
  return Bytes(std::move(damaged));
}

// Returns the number of known values.
size_t ReadAllSummaries(JoinIndexReader& reader, const std::vector<LeafAddress>& leaves) {
  size_t known_count = 0;
  reader.ListSections();
  for (const LeafAddress& leaf : leaves) {
    reader.FindOverflowChains(leaf, std::nullopt);
    LeafSummary* summary = reader.FindLeafSummary(leaf);
    for (size_t index = 0; summary != nullptr && index < summary->GetCellCount(); index += 5) {
      for (int column = kOverflowColumn; column < 4; ++column) {
        const Value value = summary->GetColumn(index, column);
        known_count +=
            std::is_eq(CompareValues(value, value, Collation::kBinary, TextEncoding::kUtf8));
      }
    }
  }
  return known_count;
}

TEST(JoinIndexTest, DamagedBytesGiveFewerSummaries) {
  IndexedDatabase database(CreateShop(4096));
  database.Build();
  std::mt19937 random(1);
  for (int commit = 0; commit < 12; ++commit) database.Commit(GenerateTransaction(random));
  std::vector<LeafAddress> leaves;
  for (const SchemaEntry& tree : database.ListTrees())
    std::ranges::copy(database.ListLeaves(tree.root_page), std::back_inserter(leaves));
  const size_t intact_count = ReadAllSummaries(*database.CreateReader(), leaves);
  int reduced_count = 0;
  for (int trial = 0; trial < 600; ++trial) {
    Bytes directory = database.directory;
    std::vector<Bytes> patches = database.patches;
    Bytes& damaged = trial % 2 == 0 ? directory : patches[random() % patches.size()];
    damaged = DamageBytes(damaged, random);
    if (trial % 4 == 1) patches = {Bytes(ComposeJoinIndexPatches(patches))};
    reduced_count += ReadAllSummaries(*JoinIndexReader::Create(directory, patches, database.store),
                                      leaves) < intact_count;
  }
  EXPECT_GT(reduced_count, 100);
}

TEST(JoinIndexTest, DamagedDatabaseStillBuildsAndPatches) {
  IndexedDatabase database(CreateShop());
  std::mt19937 random(1);
  for (int trial = 0; trial < 40; ++trial) {
    std::string file;
    std::vector<ChangedPage> changes;
    for (PageNumber page_number = 1; page_number <= database.pages->GetPageCount(); ++page_number) {
      const Bytes image = *database.pages->ReadPage(page_number);
      const bool is_damaged = page_number > 1 && random() % 8 == 0;
      changes.push_back({page_number, image, is_damaged ? DamageBytes(image, random) : image});
      file.append(changes.back().new_image.view()).resize(page_number * image.size());
    }
    EXPECT_FALSE(ComputeJoinIndexPatch(changes, 1024).empty());
    MemoryPageSource pages(std::move(file));
    EXPECT_OK(BuildJoinIndex(GetSystemRuntime(), pages, {}));
  }
}

}  // namespace
}  // namespace coldpage
