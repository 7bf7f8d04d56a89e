#pragma once

#include <pthread.h>

#include "util/status.h"

namespace coldpage {

// Returns the calling thread's instance of T.
//
// It replaces a thread_local object with a destructor, which would be destroyed before the host
// program's older thread_local and static objects, whose destructors can still call this library.
// The instance is destroyed after all of those, and is created again if it is used even later.
template <typename T>
T& GetThreadInstance() {
  static constinit thread_local T* instance = nullptr;
  if (instance != nullptr) return *instance;
  static const pthread_key_t key = [] {
    const auto destroy_instance = [](void* pointer) {
      instance = nullptr;
      delete static_cast<T*>(pointer);
    };
    pthread_key_t created_key = 0;
    COLDPAGE_CHECK(pthread_key_create(&created_key, destroy_instance) == 0);
    return created_key;
  }();
  instance = new T();
  pthread_setspecific(key, instance);
  return *instance;
}

}  // namespace coldpage
