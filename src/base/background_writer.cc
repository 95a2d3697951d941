#include "base/background_writer.h"

#include <utility>
#include "base/threads.h"

namespace caravan {

BackgroundWriter::BackgroundWriter(std::function<void()> write)
    : write_(std::move(write)), thread_(own_thread([this] { run(); })) {}

BackgroundWriter::~BackgroundWriter() {
  {
    const MutexLock lock(mutex_);
    ending_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void BackgroundWriter::request() {
  const MutexLock lock(mutex_);
  if (requested_++ == written_) busy_since_ = Clock::now();
  changed_.notify_all();
}

void BackgroundWriter::flush(Duration patience) {
  MutexLock lock(mutex_);
  const uint64_t wanted = requested_;
  changed_.wait_for(lock, busy_since_ + patience - Clock::now(),
                    [&]() REQUIRES(mutex_) { return written_ >= wanted; });
}

void BackgroundWriter::run() {
  MutexLock lock(mutex_);
  while (true) {
    changed_.wait(lock, [&]() REQUIRES(mutex_) { return requested_ != written_ || ending_; });
    if (requested_ == written_) return;
    const uint64_t requested = requested_;
    lock.unlock();
    write_();
    lock.lock();
    written_ = requested;
    busy_since_ = Clock::now();
    changed_.notify_all();
  }
}

}  // namespace caravan
