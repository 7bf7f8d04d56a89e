#pragma once

#include <map>

#include "store/object_store.h"
#include "tests/support/assertions.h"
#include "util/environment.h"
#include "util/future.h"

namespace coldpage {

// Returns an environment that holds only `variables`.
inline Environment MakeEnvironment(std::map<std::string, std::string> variables) {
  return [variables](const char* name) {
    const auto variable = variables.find(name);
    return variable == variables.end() ? "" : variable->second;
  };
}

inline StoreRequest MakePutRequest(std::string key, std::string body, std::string if_match = "",
                                   std::string if_none_match = "") {
  return {.method = StoreMethod::kPut,
          .key = std::move(key),
          .if_match = std::move(if_match),
          .if_none_match = std::move(if_none_match),
          .body = Bytes(std::move(body))};
}

inline Future<Result<StoreResponse>> SubmitRequest(ObjectStore& store, StoreRequest request) {
  Future<Result<StoreResponse>> future(GetSystemRuntime());
  store.Submit(std::move(request),
               [future](Result<StoreResponse> result) { future.SetValue(std::move(result)); });
  return future;
}

// Makes one attempt, without a FetchScheduler.
inline Result<StoreResponse> ExecuteRequest(ObjectStore& store, StoreRequest request) {
  return SubmitRequest(store, std::move(request)).WaitForValue();
}

}  // namespace coldpage
