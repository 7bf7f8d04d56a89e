#include "fetch/confirmed_read.h"

#include <set>

namespace coldpage {
namespace {

constexpr int kMaxConfirmationReadCount = 20;
// An object of a few bytes is often damaged twice in the same way.
constexpr int kConfirmingReplyCount = 5;
// Some stores return another token with each reply.
constexpr size_t kMaxDistinctTokenCount = 3;

Status MakeDifferingRepliesError(std::string_view method, const std::string& key) {
  return MakeError(StatusCode::kUnavailable, "{} replies to {} {:?} were damaged or differed",
                   kMaxConfirmationReadCount, method, key);
}

}  // namespace

Result<StoreResponse> ReadConfirmedPage(FetchScheduler& scheduler, const StoreRequest& request,
                                        const FetchOptions& options,
                                        const IntegrityCheck& is_intact) {
  std::set<std::string> earlier_keys;
  std::set<std::string> earlier_tokens;
  std::optional<StoreResponse> previous_page;  // Set only if its token is confirmed.
  std::set<std::string> previous_new_keys;
  for (int read_count = 0; read_count < kMaxConfirmationReadCount; ++read_count) {
    ASSIGN_OR_RETURN(StoreResponse page, scheduler.Execute(request, options));
    std::set<std::string> new_keys;
    const auto add_key = [&](const std::string& key) {
      previous_new_keys.erase(key);
      if ((!is_intact || !is_intact(key)) && earlier_keys.insert(key).second) new_keys.insert(key);
    };
    for (const std::string& prefix : page.common_prefixes) add_key(prefix);
    for (const ListedObject& object : page.objects) add_key(object.key);
    const bool is_token_confirmed = page.continuation_token.empty() ||
                                    !earlier_tokens.insert(page.continuation_token).second ||
                                    earlier_tokens.size() >= kMaxDistinctTokenCount;
    if (new_keys.empty() && is_token_confirmed) return page;
    // During uploads, every reply has a new key.
    if (previous_page && previous_new_keys.empty()) return *std::move(previous_page);
    previous_page = is_token_confirmed ? std::optional(std::move(page)) : std::nullopt;
    previous_new_keys = std::move(new_keys);
  }
  return MakeDifferingRepliesError("LIST", request.key);
}

Result<StoreResponse> ReadConfirmedObject(FetchScheduler& scheduler, const std::string& key,
                                          const FetchOptions& options,
                                          const IntegrityCheck& is_intact) {
  return ReadConfirmedResponse(scheduler, {.key = key}, options, is_intact);
}

Result<StoreResponse> ReadConfirmedResponse(FetchScheduler& scheduler, const StoreRequest& request,
                                            const FetchOptions& options,
                                            const IntegrityCheck& is_intact) {
  StoreResponse previous;
  int equal_count = 0;
  for (int read_count = 0; read_count < kMaxConfirmationReadCount; ++read_count) {
    ASSIGN_OR_RETURN(StoreResponse response, scheduler.Execute(request, options));
    const bool is_equal = response.body.view() == previous.body.view() &&
                          response.ciphertext_checksum == previous.ciphertext_checksum;
    equal_count = is_equal ? equal_count + 1 : 1;
    if (equal_count == kConfirmingReplyCount || (is_intact && is_intact(response.body.view()))) {
      return response;
    }
    previous = std::move(response);
  }
  return MakeDifferingRepliesError("GET", request.key);
}

Status ListConfirmedPages(FetchScheduler& scheduler, StoreRequest request,
                          const FetchOptions& options, const IntegrityCheck& is_intact,
                          const std::function<Status(const StoreResponse&)>& visit_page) {
  request.method = StoreMethod::kList;
  do {
    ASSIGN_OR_RETURN(StoreResponse page, ReadConfirmedPage(scheduler, request, options, is_intact));
    RETURN_IF_ERROR(visit_page(page));
    request.continuation_token = std::move(page.continuation_token);
  } while (!request.continuation_token.empty());
  return {};
}

}  // namespace coldpage
