#include "format/page_codec.h"

#include <random>

#include "format/integer_column.h"
#include "format/interior_codec.h"
#include "tests/support/assertions.h"
#include "tests/support/test_files.h"
#include "util/compression.h"

namespace coldpage {
namespace {

constexpr uint32_t kPageSize = 1024;

std::vector<std::string> CreateInteriorPages() {
  const TemporaryDirectory directory;
  RunSqlOnFile(directory.GetPath("db"), R"(
      PRAGMA page_size=1024;
      CREATE TABLE item(id INTEGER PRIMARY KEY, value, name);
      CREATE INDEX item_value ON item(value, name);
      WITH RECURSIVE n(i) AS (SELECT -3000 UNION ALL SELECT i + 1 FROM n WHERE i < 9000)
      INSERT INTO item SELECT i, CASE i % 5 WHEN 0 THEN NULL WHEN 1 THEN i * 0.5
          WHEN 2 THEN 'key' || i WHEN 3 THEN i * i * i * -977 ELSE i END, 'name' || (i % 97) FROM n;
      DELETE FROM item WHERE id % 1000 < 200;)");
  const std::string file = ReadTestFile(directory.GetPath("db"));
  std::vector<std::string> pages;
  for (size_t offset = kPageSize; offset < file.size(); offset += kPageSize) {
    if (file[offset] == 2 || file[offset] == 5) pages.push_back(file.substr(offset, kPageSize));
  }
  return pages;
}

TEST(PageCodecTest, InteriorPagesRoundTripInColumnsAndBeatZstd) {
  size_t columnar_bytes = 0;
  size_t zstd_bytes = 0;
  for (const std::string& page : CreateInteriorPages()) {
    EXPECT_TRUE(EncodeInteriorPage(page).has_value());
    const std::string encoded = EncodePage(page);
    EXPECT_EQ(GetValueOrThrow(DecodePage(encoded, kPageSize)), page);
    columnar_bytes += encoded.size();
    zstd_bytes += Compress(page, 3).size();
  }
  EXPECT_LT(columnar_bytes, zstd_bytes * 0.85);
}

TEST(PageCodecTest, DamagedInteriorPagesRoundTrip) {
  std::mt19937 random(1);
  for (std::string& page : CreateInteriorPages()) {
    for (int count = 0; count < 30; ++count) {
      page[random() % kPageSize] = static_cast<char>(random());
      ASSERT_EQ(GetValueOrThrow(DecodePage(EncodePage(page), kPageSize)), page);
    }
  }
}

TEST(PageCodecTest, DamagedEncodingsGiveAnErrorOrAWholePage) {
  std::mt19937 random(2);
  for (const std::string& page : CreateInteriorPages()) {
    const std::string encoded = EncodePage(page);
    for (size_t offset = 0; offset < encoded.size(); ++offset) {
      std::string damaged = encoded;
      damaged[offset] = static_cast<char>(random());
      const Result<std::string> decoded = DecodePage(damaged, kPageSize);
      ASSERT_TRUE(decoded.ok() ? decoded->size() == kPageSize
                               : decoded.status().code() == StatusCode::kCorrupt);
      EXPECT_STATUS(DecodePage(encoded.substr(0, offset), kPageSize), kCorrupt);
    }
  }
}

TEST(PageCodecTest, DiffIsSmallAndDetectsAWrongBase) {
  std::string base_page = CreateInteriorPages().back();
  std::string page = base_page;
  page[500] ^= 1;
  const std::string diff = EncodePageDiff(page, base_page);
  EXPECT_LT(diff.size(), 64);
  EXPECT_EQ(GetValueOrThrow(DecodePage(diff, kPageSize, base_page)), page);
  base_page[kPageSize - 20] ^= 1;
  EXPECT_STATUS(DecodePage(diff, kPageSize, base_page), kCorrupt);
  EXPECT_STATUS(DecodePage(diff, kPageSize), kCorrupt);
}

TEST(IntegerColumnTest, GeometricValuesTakeAboutTheirEntropy) {
  std::mt19937_64 random(4);
  std::vector<uint64_t> values(800);
  for (uint64_t& value : values) value = 1000 + std::countr_zero(random());  // 2 bits of entropy.
  std::string encoded;
  AppendIntegerColumn(encoded, values);
  EXPECT_LT(encoded.size() * 8, values.size() * 2.25);
  ByteReader reader(encoded);
  EXPECT_EQ(ReadIntegerColumn(reader, values.size()), values);
  for (const size_t wrong_count : {values.size() - 1, values.size() + 1}) {
    reader = ByteReader(encoded);
    ReadIntegerColumn(reader, wrong_count);
    EXPECT_FALSE(reader.ok());
  }
}

TEST(IntegerColumnTest, RoundTripsValuesOfEveryWidth) {
  std::mt19937_64 random(3);
  for (int shift = 0; shift < 64; ++shift) {
    std::vector<uint64_t> values = {0, UINT64_MAX, uint64_t{1} << 63};
    for (int count = 0; count < shift * 3; ++count) values.push_back(random() >> shift);
    std::string encoded;
    AppendIntegerColumn(encoded, values);
    ByteReader reader(encoded);
    EXPECT_EQ(ReadIntegerColumn(reader, values.size()), values);
    EXPECT_TRUE(reader.ok() && reader.IsAtEnd());
  }
}

}  // namespace
}  // namespace coldpage
