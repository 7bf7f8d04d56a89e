#include "format/shared_content.h"

namespace coldpage {
namespace {

using google::protobuf::RepeatedPtrField;

template <typename T>
void BorrowElements(const RepeatedPtrField<T>& source, RepeatedPtrField<T>& destination) {
  destination.Reserve(destination.size() + source.size());
  for (const T& element : source) destination.UnsafeArenaAddAllocated(const_cast<T*>(&element));
}

template <typename T>
void ReleaseElements(RepeatedPtrField<T>& field) {
  field.UnsafeArenaExtractSubrange(0, field.size(), nullptr);
}

}  // namespace

void CopyDimensions(const Content& source, Content& destination) {
  destination.set_page_size(source.page_size());
  destination.set_page_count(source.page_count());
  destination.set_commit_number(source.commit_number());
}

SharedContent::SharedContent(Content content) : SharedContent() { AddPart(std::move(content)); }

SharedContent::SharedContent(const SharedContent& base, Content commit) : SharedContent() {
  parts_ = base.parts_;
  BorrowElements(base.content_.log(), *content_.mutable_log());
  BorrowElements(base.content_.objects(), *content_.mutable_objects());
  AddPart(std::move(commit));
}

SharedContent::~SharedContent() {
  ReleaseElements(*content_.mutable_log());
  ReleaseElements(*content_.mutable_objects());
}

void SharedContent::AddPart(Content part) {
  const Content& last = *parts_.emplace_back(std::make_shared<Content>(std::move(part)));
  const Content& first = *parts_.front();
  if (first.has_boot()) *content_.mutable_boot() = first.boot();
  if (first.has_overlay()) *content_.mutable_overlay() = first.overlay();
  CopyDimensions(last, content_);
  BorrowElements(last.log(), *content_.mutable_log());
  BorrowElements(last.objects(), *content_.mutable_objects());
}

}  // namespace coldpage
