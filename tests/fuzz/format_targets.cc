// The decoders of src/format.

#include "format/keys.h"
#include "format/page_codec.h"
#include "format/segment.h"
#include "tests/fuzz/sample_database.h"
#include "tests/support/assertions.h"

namespace coldpage::fuzz {
namespace {

constexpr uint64_t kObjectIdentity = 7;

const Inputs& GetSamplePages() {
  static const Inputs pages = [] {
    const std::string file = ReadAllPages(GetSampleDatabase().GetSnapshot());
    Inputs selected;
    for (size_t offset = 0; offset < file.size(); offset += kSamplePageSize) {
      const bool is_interior = file[offset] == 2 || file[offset] == 5;
      if (is_interior || offset / kSamplePageSize % 50 == 0) {
        selected.push_back(file.substr(offset, kSamplePageSize));
      }
    }
    return selected;
  }();
  return pages;
}

Inputs CreateFrames() {
  std::string frame;
  const std::vector<PageNumber> page_numbers = {9, 3};
  AppendFrame(frame, kObjectIdentity,
              EncodeFramePayload(page_numbers, GetSamplePages()[1] + GetSamplePages()[2], 1));
  return {frame};
}

bool FuzzFrame(std::string_view input) {
  const Result<Frame> frame =
      DecodeFrame(input, {kObjectIdentity, 0, static_cast<uint32_t>(input.size())});
  if (!frame.ok()) return false;
  for (const PageNumber page_number : frame->page_numbers) {
    COLDPAGE_CHECK(IsValidPageSize(frame->FindPage(page_number).size()));
  }
  return true;
}

Inputs CreateEncodedPages() {
  Inputs inputs = {EncodePageDiff(GetSamplePages()[1], GetSamplePages()[0])};
  for (const std::string& page : GetSamplePages()) inputs.push_back(EncodePage(page));
  return inputs;
}

bool FuzzPageDecoder(std::string_view input) {
  const Result<std::string> page = DecodePage(input, kSamplePageSize, GetSamplePages()[0]);
  COLDPAGE_CHECK(!page.ok() || page->size() == kSamplePageSize);
  return page.ok();
}

bool FuzzPageEncoder(std::string_view input) {
  std::string page(input);
  page.resize(kSamplePageSize);
  const std::string& base = GetSamplePages()[0];
  COLDPAGE_CHECK(GetValueOrThrow(DecodePage(EncodePage(page), kSamplePageSize)) == page);
  COLDPAGE_CHECK(GetValueOrThrow(DecodePage(EncodePageDiff(page, base), kSamplePageSize, base)) ==
                 page);
  return true;
}

const std::vector<std::shared_ptr<const Segment>>& GetDecodedSegments() {
  static const auto segments = [] {
    std::vector<std::shared_ptr<const Segment>> decoded;
    for (const std::string& bytes : ListSampleSegments()) {
      decoded.push_back(GetValueOrThrow(Segment::Parse(Bytes(bytes))));
    }
    return decoded;
  }();
  return segments;
}

Inputs CreateSegments() {
  // The last frame takes several entries of the frame table.
  const std::vector<PageNumber> page_numbers = {1, 2, 3, 4, 5, 6};
  SegmentBuilder builder(kSamplePageSize, 0);
  builder.AddFrame({kObjectIdentity, 0, 100}, std::span(page_numbers).first(1));
  builder.AddFrame({kObjectIdentity, 100, 90}, std::span(page_numbers).subspan(1, 1));
  builder.AddFrame({kObjectIdentity, 190, 400}, std::span(page_numbers).last(4));
  Inputs inputs = ListSampleSegments();
  inputs.push_back(GetValueOrThrow(std::move(builder).Build()));
  return inputs;
}

bool FuzzSegment(std::string_view input) {
  const auto segment = Segment::Parse(Bytes(std::string(input)));
  if (!segment.ok()) return false;
  const Result<std::vector<PageNumber>> listed_pages = (*segment)->ListPages();
  std::vector<PageNumber> page_numbers = {1, 2, 255, 256, 257, UINT32_MAX};
  if (listed_pages.ok()) std::ranges::copy(*listed_pages, std::back_inserter(page_numbers));
  for (const PageNumber page_number : page_numbers) {
    std::ignore = (*segment)->GetPlacement(page_number);
    const Result<Bytes> page =
        (*segment)->ReadEmbeddedPage(page_number, GetDecodedSegments().front().get());
    COLDPAGE_CHECK(!page.ok() || page->empty() || page->size() == (*segment)->GetPageSize());
  }
  return listed_pages.ok();
}

// The input is a Content, with its log records, over valid segments and frames.
bool FuzzLog(std::string_view input) {
  Content content;
  if (!content.ParseFromArray(input.data(), static_cast<int>(input.size()))) return false;
  std::vector<std::shared_ptr<const Segment>> segments = GetDecodedSegments();
  segments.resize(ListSegments(content).size(), segments.back());
  Snapshot& sample = *GetSampleDatabase().GetSnapshot();
  const auto view =
      ContentView::Create(content, segments, input.size() % 2 == 0 ? &sample.GetView() : nullptr);
  if (!view.ok()) return false;
  const Result<std::vector<PageNumber>> changed_pages = (*view)->ListPagesChangedSinceBoot();
  if (!changed_pages.ok()) return false;
  for (const PageNumber page_number : *changed_pages) {
    const auto location = (*view)->FindFrame(page_number);
    if (!location.ok()) continue;
    const Frame frame{{page_number}, Bytes(GetSamplePages()[1])};
    const Result<Bytes> page = (*view)->ReadPage(page_number, *location ? &frame : nullptr);
    COLDPAGE_CHECK(!page.ok() || page->size() == content.page_size());
  }
  return !(*view)->GetJoinIndexPatches().empty();
}

}  // namespace

std::vector<FuzzTarget> ListFormatTargets() {
  return {{"frame", CreateFrames, FuzzFrame},
          {"page_decoder", CreateEncodedPages, FuzzPageDecoder},
          {"page_encoder", GetSamplePages, FuzzPageEncoder},
          {"segment", CreateSegments, FuzzSegment},
          {"log", [] { return Inputs{GetSampleDatabase().GetContent().SerializeAsString()}; },
           FuzzLog}};
}

}  // namespace coldpage::fuzz
