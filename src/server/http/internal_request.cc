#include "server/http/internal_request.h"

#include "server/api/api_error.h"
#include "util/exceptions.h"

namespace coldpage {

Status InternalRequest::RunHandler(const HttpService& service) {
  if (!exchange_.GetWait()) route_ = service.route_request(exchange_);
  const auto* const route = std::get_if<HttpRoute>(&route_);
  if (route == nullptr) {
    response_ = std::get<HttpResponse>(std::move(route_));
    return {};
  }
  RETURN_IF_ERROR(exchange_.BufferBody(*service.memory_budget, route->tenant));
  if (make_body_) {
    RETURN_IF_ERROR(exchange_.GetAccount().Add(deferred_byte_count_));
    exchange_.GetBody() = std::exchange(make_body_, nullptr)();
  }
  if (allows_suspension_ && route->buffers_body) exchange_.AllowSuspension();
  response_ = route->handle(exchange_);
  return {};
}

std::optional<InputWait> InternalRequest::RunUntilWait(const HttpService& service) {
  allows_suspension_ = true;
  Run(service);
  return exchange_.GetWait();
}

void InternalRequest::Run(const HttpService& service) {
  const Status status = CatchExceptions([&] { return RunHandler(service); });
  if (exchange_.GetWait()) return;
  make_body_ = nullptr;
  if (!status.ok()) response_ = MakeErrorResponse(status);
  exchange_.ReleaseMemory(/*kept_bytes=*/response_.body.size());
}

HttpResponse InternalRequest::TakeResponse(MemoryAccount& account) {
  exchange_.ReleaseMemory(/*kept_bytes=*/0);
  account.ForceAdd(response_.body.size());
  return std::move(response_);
}

}  // namespace coldpage
