#include "tests/simulator/page_states.h"

#include <cstring>

#include "btree/database_header.h"

namespace coldpage::simulator {
namespace {

constexpr uint32_t kPageSize = 512;
constexpr size_t kMaxPageCount = 10;
constexpr size_t kImportedPageCount = 4;
// After the database header and the header of an empty schema page.
constexpr size_t kStateIdOffset = kDatabaseHeaderSize + 8;

const Bytes& GetZeroPage() {
  static const Bytes page(std::string(kPageSize, '\0'));
  return page;
}

Bytes SetStateId(std::string page, StateId state) {
  page.replace(kStateIdOffset, sizeof(state), reinterpret_cast<const char*>(&state), sizeof(state));
  return Bytes(std::move(page));
}

// The rest of the page stays, so a diff that is applied to a wrong base gives a wrong page.
Bytes OverwriteRange(const Bytes& page, Random& random) {
  std::string image(page.view());
  const size_t length = random.DrawOneOf<size_t>({8, 8, 40, 400});
  const size_t offset = random.DrawInteger(0, kPageSize - length);
  for (size_t index = 0; index < length; index += sizeof(uint64_t)) {
    const uint64_t bits = random.DrawBits();
    std::memcpy(&image[offset + index], &bits, sizeof(bits));
  }
  return Bytes(std::move(image));
}

std::vector<Bytes> CreateImportedPages() {
  using namespace std::string_view_literals;
  // Page size 512, rollback journal, no reserved bytes, and the fixed payload fractions.
  std::string first_page("SQLite format 3\0\x02\x00\x01\x01\x00\x40\x20\x20"sv);
  first_page.resize(kDatabaseHeaderSize);
  first_page += "\x0d\0\0\0\0\x02\0\0"sv;  // A table leaf without cells.
  first_page.resize(kPageSize);
  std::vector<Bytes> pages = {SetStateId(std::move(first_page), kImportedState)};
  Random random(0);
  while (pages.size() < kImportedPageCount) pages.push_back(OverwriteRange(GetZeroPage(), random));
  return pages;
}

class StateChanges final : public PageChanges {
 public:
  StateChanges(const std::vector<Bytes>& old_pages, const std::vector<Bytes>& new_pages)
      : old_pages_(old_pages), new_pages_(new_pages) {}

  uint32_t GetPageSize() const override { return kPageSize; }
  uint32_t GetPageCount() const override { return new_pages_.size(); }
  Result<Bytes> ReadPage(PageNumber page_number) override { return new_pages_[page_number - 1]; }

  std::vector<PageNumber> ListChangedPages() const override {
    std::vector<PageNumber> page_numbers;
    for (size_t index = 0; index < new_pages_.size(); ++index) {
      const Bytes& old_page = index < old_pages_.size() ? old_pages_[index] : GetZeroPage();
      if (new_pages_[index].view() != old_page.view()) page_numbers.push_back(index + 1);
    }
    return page_numbers;
  }

 private:
  const std::vector<Bytes>& old_pages_;
  const std::vector<Bytes>& new_pages_;
};

}  // namespace

PageStates::PageStates(Recorder& recorder) : recorder_(recorder) {
  static const std::vector<Bytes> imported_pages = CreateImportedPages();
  states_ = {{}, imported_pages};
}

std::string PageStates::CreateImportFile() {
  std::string file;
  for (const Bytes& page : CreateImportedPages()) file += page.view();
  return file;
}

StateId PageStates::CreateSuccessor(StateId parent, Random& random) {
  const StateId state = states_.size();
  std::vector<Bytes> pages = states_[parent];
  if (pages.empty() || random.DrawChance(0.2)) {
    pages.resize(random.DrawInteger(2, kMaxPageCount), GetZeroPage());
  }
  pages[0] = SetStateId(std::string(pages[0].view()), state);
  for (int change_count = random.DrawOneOf({1, 1, 2, 6}); change_count > 0; --change_count) {
    Bytes& page = pages[random.DrawInteger(1, pages.size() - 1)];
    page = OverwriteRange(page, random);
  }
  states_.push_back(std::move(pages));
  return state;
}

std::unique_ptr<PageChanges> PageStates::CreateChanges(StateId parent, StateId successor) const {
  return std::make_unique<StateChanges>(states_[parent], states_[successor]);
}

Result<StateId> PageStates::ReadStateId(Snapshot& snapshot) const {
  if (snapshot.GetPageCount() == 0) return kEmptyState;
  ASSIGN_OR_RETURN(const Bytes first_page, snapshot.ReadPage(1, {}));
  StateId state = 0;
  std::memcpy(&state, first_page.data() + kStateIdOffset, sizeof(state));
  if (state >= states_.size() || states_[state].size() != snapshot.GetPageCount()) {
    recorder_.ReportViolation("P2", "no client wrote state {} with page_count={}", state,
                              snapshot.GetPageCount());
  }
  CheckPage(state, 1, first_page.view());
  return state;
}

Result<StateId> PageStates::ReadAllPages(Snapshot& snapshot) const {
  ASSIGN_OR_RETURN(const StateId state, ReadStateId(snapshot));
  for (PageNumber page_number = 2; page_number <= snapshot.GetPageCount(); ++page_number) {
    ASSIGN_OR_RETURN(const Bytes page, snapshot.ReadPage(page_number, {}));
    CheckPage(state, page_number, page.view());
  }
  return state;
}

void PageStates::CheckPage(StateId state, PageNumber page_number, std::string_view image) const {
  // A restore advances the counters of the database header.
  const size_t offset = page_number == 1 ? kDatabaseHeaderSize : 0;
  if (image.substr(offset) != states_[state][page_number - 1].view().substr(offset)) {
    recorder_.ReportViolation("P2", "page {} differs from that of state {}", page_number, state);
  }
}

}  // namespace coldpage::simulator
