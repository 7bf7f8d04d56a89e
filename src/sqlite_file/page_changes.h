#pragma once

#include <vector>

#include "btree/page_source.h"

namespace coldpage {

// The result of a write transaction. The page size and page count are those after it, and ReadPage
// is valid for the changed pages only. If the page size changed, every page is a changed page.
class PageChanges : public PageSource {
 public:
  // In ascending order, none above the page count. A page above the old page count that is not
  // listed reads as zeros.
  virtual std::vector<PageNumber> ListChangedPages() const = 0;
};

}  // namespace coldpage
