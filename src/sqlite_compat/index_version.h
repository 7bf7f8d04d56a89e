#pragma once

// The index version in the database header names the functions that all computed indexes are known
// to agree with. Its lower 22 bits are a SQLite version number, or zero if none is known. The upper
// 10 bits are nonzero if the application has replaced a built-in function: see ComputeIndexVersion.

#include <cstdint>
#include <string>
#include <string_view>

namespace coldpage {

inline constexpr int kSqliteVersionBitCount = 22;
inline constexpr uint32_t kReplacedFunctionMask = UINT32_MAX << kSqliteVersionBitCount;
// The upper bits for an application that can have replaced any function.
inline constexpr uint32_t kUnlistedFunctionBits = 2 << kSqliteVersionBitCount;

// The field is valid for one change counter, so a commit by a build that ignores it resets it to
// zero.
uint32_t ParseIndexVersion(std::string_view header);
// Returns the bytes at kIndexVersionFieldOffset that state `version_number` for `header`.
std::string FormatIndexVersionField(std::string_view header, uint32_t version_number);

}  // namespace coldpage
