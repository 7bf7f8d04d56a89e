#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace coldpage {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

// An immutable, reference-counted byte range. Copies and slices share one buffer.
class Bytes {
 public:
  Bytes() = default;
  explicit Bytes(std::string buffer) {
    auto owner = std::make_shared<const std::string>(std::move(buffer));
    view_ = *owner;
    owner_ = std::move(owner);
  }
  // `owner` keeps the memory of `view` valid.
  Bytes(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}

  std::string_view view() const { return view_; }
  const char* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }

  // Requires offset <= size(). The slice ends at the end of this range at the latest.
  Bytes Slice(size_t offset, size_t length = std::string_view::npos) const {
    return {owner_, view_.substr(offset, length)};
  }
  // Requires that `part` lies inside this range.
  Bytes Slice(std::string_view part) const { return {owner_, part}; }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

struct ByteRange {
  static constexpr uint64_t kToEnd = UINT64_MAX;

  uint64_t offset = 0;
  uint64_t length = kToEnd;

  bool operator==(const ByteRange&) const = default;
};

}  // namespace coldpage
