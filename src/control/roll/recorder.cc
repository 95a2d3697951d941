#include "control/roll/recorder.h"

#include <utility>

#include "base/threads.h"

namespace caravan {

Recorder::Recorder(const Client& client)
    : client_(client), writer_(own_thread([this] {
        while (more_.wait(1h)) write();
        write();
      })) {}

void Recorder::add(const std::vector<Deed>& deeds) {
  const MutexLock lock(mutex_);
  waiting_.insert(waiting_.end(), deeds.begin(), deeds.end());
  added_ += deeds.size();
  more_.signal();  // Even for none, since the client may have kept some that met silence.
}

uint64_t Recorder::added() const {
  const MutexLock lock(mutex_);
  return added_;
}

void Recorder::await(uint64_t deeds) const {
  MutexLock lock(mutex_);
  progressed_.wait(lock, [&]() REQUIRES(mutex_) { return tried_ >= deeds; });
}

void Recorder::write() {
  MutexLock lock(mutex_);
  const std::vector<Deed> deeds = std::exchange(waiting_, {});
  lock.unlock();
  client_.record(deeds).IgnoreError();
  lock.lock();
  tried_ += deeds.size();
  progressed_.notify_all();
}

}  // namespace caravan
