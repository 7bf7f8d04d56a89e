#include "sqlite_compat/index_version.h"

#include "btree/database_header.h"
#include "btree/sqlite_coding.h"

namespace coldpage {

uint32_t ParseIndexVersion(std::string_view header) {
  const char* field = &header[kIndexVersionFieldOffset];
  const bool is_valid =
      LoadBigEndian32(field + 4) == LoadBigEndian32(&header[kChangeCounterOffset]);
  return is_valid ? LoadBigEndian32(field) : 0;
}

std::string FormatIndexVersionField(std::string_view header, uint32_t version_number) {
  std::string field(kIndexVersionFieldSize, '\0');
  StoreBigEndian32(field.data(), version_number);
  if (version_number != 0) header.copy(&field[4], 4, kChangeCounterOffset);
  return field;
}

}  // namespace coldpage
