#pragma once

#include <functional>
#include <map>

#include "fetch/fetch_scheduler.h"

namespace coldpage {

// The checksummed objects under fleet/. Each change also overwrites fleet/changed, so a reader
// learns with one conditional GET that nothing changed. Thread-safe. Every function blocks.
class FleetObjects {
 public:
  // Receives the payload of a missing or damaged object as an empty string.
  using PayloadVisitor = std::function<void(const std::string& name, std::string_view payload)>;
  // Returns the payload to store, or nullopt to leave the object unchanged.
  using PayloadUpdater = std::function<std::optional<std::string>(std::string_view payload)>;

  explicit FleetObjects(FetchScheduler& scheduler) : scheduler_(scheduler) {}

  // Calls `visit`, from several tasks at once, for each object that changed since the last call.
  Status LoadChangedObjects(const PayloadVisitor& visit);
  // Reads the object and replaces it by conditional write, again after each conflict. Returns
  // whether it wrote.
  Result<bool> UpdateObject(const std::string& name, const PayloadUpdater& update);
  Status AnnounceChanges();

 private:
  FetchScheduler& scheduler_;
  Mutex mutex_;
  std::map<std::string, std::string> etags_by_name_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
