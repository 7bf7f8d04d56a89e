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

// Returns a length-prefixed head, followed by its only part.
Inputs CreateSplitSegments() {
  const std::vector<PageNumber> page_numbers = {2, 3, 300};
  SegmentBuilder part_builder(kSamplePageSize, 0);
  part_builder.AddFrame({kObjectIdentity, 0, 100}, page_numbers);
  part_builder.AddEmbeddedPage(5, EncodePage(GetSamplePages()[1]));
  const std::string part = GetValueOrThrow(std::move(part_builder).Build());
  SegmentBuilder head_builder(kSamplePageSize, 0);
  head_builder.AddEmbeddedPage(1, EncodePage(GetSamplePages()[0]));
  head_builder.SetBootParts({{}, DescribeSegment(kObjectIdentity, 100, part), {}});
  std::string input;
  AppendLengthPrefixed(input, GetValueOrThrow(std::move(head_builder).Build()));
  return {input + part};
}

bool FuzzSplitSegment(std::string_view input) {
  ByteReader reader(input);
  const std::string_view head_bytes = reader.ReadLengthPrefixed();
  const auto head = Segment::Parse(Bytes(std::string(head_bytes)));
  if (!reader.ok() || !head.ok() || (*head)->GetBootParts() == nullptr) return false;
  const BootParts& parts = *(*head)->GetBootParts();
  const Bytes part(std::string(head_bytes.end(), input.end()));
  for (size_t index = 0; index < parts.GetReferences().size(); ++index) {
    const bool is_installed = parts.InstallPart(index, part).ok();
    COLDPAGE_CHECK(!is_installed || !parts.ListMissingParts()[index]);
  }
  const bool has_all_parts = parts.ListMissingParts(TableBucketSet().set(1).set(200)).none() &&
                             parts.ListMissingParts().none();
  for (const PageNumber page_number : {1U, 2U, 4U, 5U, 256U, 300U, UINT32_MAX}) {
    const Result<PagePlacement> placement = (*head)->GetPlacement(page_number);
    COLDPAGE_CHECK(has_all_parts ? placement.ok() || !IsMissingPartError(placement.status())
                                 : !placement.ok() || !placement->IsHole());
    const Result<Bytes> page = (*head)->ReadEmbeddedPage(page_number, nullptr);
    COLDPAGE_CHECK(!page.ok() || page->empty() || page->size() == (*head)->GetPageSize());
  }
  return has_all_parts;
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
          {"split_segment", CreateSplitSegments, FuzzSplitSegment},
          {"log", [] { return Inputs{GetSampleDatabase().GetContent().SerializeAsString()}; },
           FuzzLog}};
}

}  // namespace coldpage::fuzz
