#pragma once

// Little-endian integers, LEB128 varints and length-prefixed strings for the stored formats.

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace coldpage {

static_assert(std::endian::native == std::endian::little);

template <typename T>
void AppendFixed(std::string& output, T value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

inline void AppendVarint(std::string& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

inline uint64_t EncodeZigzag(int64_t value) {
  return (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63);
}

inline int64_t DecodeZigzag(uint64_t value) {
  return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
}

inline void AppendLengthPrefixed(std::string& output, std::string_view value) {
  AppendVarint(output, value.size());
  output.append(value);
}

// Reads untrusted bytes. A read past the end returns zero or an empty string and makes ok() false,
// so a decoder checks ok() in each loop condition and once at its end.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : input_(input) {}

  bool ok() const { return ok_; }
  bool IsAtEnd() const { return input_.empty(); }
  std::string_view GetRemaining() const { return input_; }

  std::string_view ReadBytes(uint64_t length) {
    if (length > input_.size()) {
      SetFailed();
      return {};
    }
    const std::string_view bytes = input_.substr(0, length);
    input_.remove_prefix(length);
    return bytes;
  }

  template <typename T>
  T ReadFixed() {
    T value{};
    const std::string_view bytes = ReadBytes(sizeof(T));
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), sizeof(T));
    return value;
  }

  uint64_t ReadVarint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && !input_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(input_.front());
      input_.remove_prefix(1);
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    SetFailed();
    return 0;
  }

  std::string_view ReadLengthPrefixed() { return ReadBytes(ReadVarint()); }

  void SetFailed() {
    ok_ = false;
    input_ = {};
  }

 private:
  std::string_view input_;
  bool ok_ = true;
};

}  // namespace coldpage
