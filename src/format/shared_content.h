#pragma once

#include <memory>
#include <vector>

#include "format/content.pb.h"

namespace coldpage {

// Copies the page size, the page count and the commit number.
void CopyDimensions(const Content& source, Content& destination);

// An immutable Content that shares its records and objects with earlier versions. Copying a log of
// 1,000 records for each commit would take most of the time under the writer lock. Thread-safe.
class SharedContent {
 public:
  explicit SharedContent(Content content);
  // `base` with the dimensions of `commit`, and with its records and objects appended.
  SharedContent(const SharedContent& base, Content commit);
  SharedContent(const SharedContent&) = delete;
  SharedContent& operator=(const SharedContent&) = delete;
  ~SharedContent();

  const Content& GetContent() const { return content_; }

 private:
  // The other constructors delegate to this one, so that their exceptions run the destructor.
  SharedContent() = default;

  void AddPart(Content part);

  std::vector<std::shared_ptr<Content>> parts_;
  Content content_;  // Borrows the elements of `log` and `objects` from `parts_`.
};

}  // namespace coldpage
