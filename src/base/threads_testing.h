#pragma once

#include <pthread.h>

#include <cstddef>

namespace caravan {

// While it lasts, no thread can be started, since none can have its stack.
class Shortage {
 public:
  Shortage() {
    ::pthread_getattr_default_np(&usual_);
    pthread_attr_t greedy;
    ::pthread_attr_init(&greedy);
    ::pthread_attr_setstacksize(&greedy, size_t{1} << 60);
    ::pthread_setattr_default_np(&greedy);
    ::pthread_attr_destroy(&greedy);
  }
  ~Shortage() {
    ::pthread_setattr_default_np(&usual_);
    ::pthread_attr_destroy(&usual_);
  }

 private:
  pthread_attr_t usual_;
};

}  // namespace caravan
