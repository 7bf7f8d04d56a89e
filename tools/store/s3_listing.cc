#include "tools/store/s3_listing.h"

#include <boost/algorithm/hex.hpp>

#include "tools/store/s3_xml.h"

namespace coldpage::rig {
namespace {

struct ListingItem {
  bool IsObject() const { return !etag.empty(); }

  std::string name;
  // These are empty for a common prefix.
  std::string etag;
  std::string size;
  std::string modification_time;
};

ListingItem MakeObjectItem(std::string name, const StoredObject& object) {
  return {std::move(name), object.blob->GetEtag(), std::to_string(object.blob->GetSize()),
          FormatXmlTime(object.modified_at_ms)};
}

// Returns a string above every key that `item` stands for, and below every later key.
std::string GetSuccessor(const ListingItem& item) {
  if (item.IsObject()) return item.name + '\0';
  std::string successor = item.name;
  while (!successor.empty() && successor.back() == '\xff') successor.pop_back();
  if (successor.empty()) return std::string(kMaxKeyBytes + 1, '\xff');
  ++successor.back();
  return successor;
}

// Returns up to `item_count` items from `first_key` on. Keys are relative to the bucket.
std::vector<ListingItem> CollectItems(const ObjectStorage& storage, const Request& request,
                                      std::string first_key, uint64_t item_count) {
  const std::string bucket_prefix = request.bucket + "/";
  const std::string full_prefix = request.GetResource();
  const std::string_view delimiter = request.GetParameter("delimiter");
  std::vector<ListingItem> items;
  bool should_seek = true;
  while (std::exchange(should_seek, false) && items.size() < item_count) {
    const std::string start = std::max(bucket_prefix + first_key, full_prefix);
    storage.VisitFrom(start, [&](std::string_view key, const StoredObject& object) {
      if (!key.starts_with(full_prefix)) return false;
      const size_t position = key.find(delimiter, full_prefix.size());
      should_seek = !delimiter.empty() && position != std::string_view::npos;
      if (should_seek) key = key.substr(0, position + delimiter.size());
      const std::string name(key.substr(bucket_prefix.size()));
      ListingItem item = should_seek ? ListingItem{name} : MakeObjectItem(name, object);
      // S3 omits a common prefix that is not above start-after.
      const bool is_listed = item.name >= first_key;
      first_key = GetSuccessor(item);
      if (is_listed) items.push_back(std::move(item));
      return !should_seek && items.size() < item_count;
    });
  }
  return items;
}

Response FormatListing(const Request& request, const std::vector<ListingItem>& items,
                       uint64_t max_key_count, bool is_truncated) {
  const bool encodes_keys = request.GetParameter("encoding-type") == "url";
  const auto encode_key = [&](std::string_view key) {
    return encodes_keys ? EncodePercent(key, true) : std::string(key);
  };
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("ListBucketResult");
  root.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
  AppendTextElement(root, "Name", request.bucket);
  AppendTextElement(root, "Prefix", encode_key(request.GetParameter("prefix")));
  AppendTextElement(root, "KeyCount", std::to_string(items.size()));
  AppendTextElement(root, "MaxKeys", std::to_string(max_key_count));
  if (encodes_keys) AppendTextElement(root, "EncodingType", "url");
  AppendTextElement(root, "IsTruncated", is_truncated ? "true" : "false");
  if (is_truncated) {
    AppendTextElement(root, "NextContinuationToken",
                      boost::algorithm::hex(GetSuccessor(items.back())));
  }
  for (const ListingItem& item : items) {
    if (!item.IsObject()) continue;
    const pugi::xml_node contents = root.append_child("Contents");
    AppendTextElement(contents, "Key", encode_key(item.name));
    AppendTextElement(contents, "LastModified", item.modification_time);
    AppendTextElement(contents, "ETag", item.etag);
    AppendTextElement(contents, "Size", item.size);
    AppendTextElement(contents, "StorageClass", "STANDARD");
  }
  for (const ListingItem& item : items) {
    if (item.IsObject()) continue;
    AppendTextElement(root.append_child("CommonPrefixes"), "Prefix", encode_key(item.name));
  }
  return MakeXmlResponse(document);
}

}  // namespace

Response ListObjects(const ObjectStorage& storage, const Request& request, uint64_t max_key_count) {
  if (request.query.contains("max-keys")) {
    const std::optional<uint64_t> max_keys = ParseUnsigned(request.GetParameter("max-keys"));
    if (!max_keys) return MakeErrorResponse(400, "InvalidArgument", "max-keys is not a number");
    max_key_count = std::min(max_key_count, *max_keys);
  }
  std::string first_key(request.GetParameter("start-after"));
  if (!first_key.empty()) first_key.push_back('\0');
  if (const std::string token(request.GetParameter("continuation-token")); !token.empty()) {
    try {
      first_key = boost::algorithm::unhex(token);
    } catch (const boost::algorithm::hex_decode_error&) {
      return MakeErrorResponse(400, "InvalidArgument", "continuation-token is malformed");
    }
  }
  std::vector<ListingItem> items = CollectItems(storage, request, first_key, max_key_count + 1);
  const bool is_truncated = items.size() > max_key_count && max_key_count > 0;
  items.resize(std::min<size_t>(items.size(), max_key_count));
  return FormatListing(request, items, max_key_count, is_truncated);
}

Response MergeListings(const Request& request, std::span<const pugi::xml_document> pages,
                       uint64_t max_key_count) {
  const bool decodes_keys = request.GetParameter("encoding-type") == "url";
  std::vector<ListingItem> items;
  bool is_truncated = false;
  for (const pugi::xml_document& page : pages) {
    const pugi::xml_node root = page.first_child();
    is_truncated |= root.child("IsTruncated").text().as_bool();
    max_key_count = std::min<uint64_t>(max_key_count, root.child("MaxKeys").text().as_ullong());
    for (const pugi::xml_node& node : root.children()) {
      const pugi::xml_node name = node.child("Key") ? node.child("Key") : node.child("Prefix");
      if (!name) continue;
      items.push_back({decodes_keys ? DecodePercent(name.child_value()) : name.child_value(),
                       node.child_value("ETag"), node.child_value("Size"),
                       node.child_value("LastModified")});
    }
  }
  std::ranges::sort(items, {}, &ListingItem::name);
  const auto has_same_name = [](auto& left, auto& right) { return left.name == right.name; };
  items.erase(std::unique(items.begin(), items.end(), has_same_name), items.end());
  is_truncated |= items.size() > max_key_count;
  items.resize(std::min<size_t>(items.size(), max_key_count));
  return FormatListing(request, items, max_key_count, is_truncated && !items.empty());
}

}  // namespace coldpage::rig
