#include "server/http/internal_request.h"

#include "server/api/api_error.h"
#include "util/exceptions.h"

namespace coldpage {

void InternalRequest::Run(const HttpService& service) {
  const Status status = CatchExceptions([&]() -> Status {
    HttpRouteOrResponse result = service.route_request(exchange_);
    if (const auto* const route = std::get_if<HttpRoute>(&result)) {
      RETURN_IF_ERROR(exchange_.BufferBody(*service.memory_budget, route->tenant));
      if (make_body_) {
        RETURN_IF_ERROR(exchange_.GetAccount().Add(deferred_byte_count_));
        exchange_.GetBody() = std::exchange(make_body_, nullptr)();
      }
      response_ = route->handle(exchange_);
    } else {
      response_ = std::get<HttpResponse>(std::move(result));
    }
    return {};
  });
  make_body_ = nullptr;
  if (!status.ok()) response_ = MakeErrorResponse(status);
  exchange_.ReleaseMemory(/*kept_bytes=*/response_.body.size());
}

HttpResponse InternalRequest::TakeResponse(MemoryAccount& account) {
  exchange_.ReleaseMemory(/*kept_bytes=*/0);
  account.TryAdd(static_cast<int64_t>(response_.body.size()));
  return std::move(response_);
}

}  // namespace coldpage
