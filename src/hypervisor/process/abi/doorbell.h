#pragma once

#include "base/file.h"
#include "base/status.h"

namespace caravan {

// Wakes another process. Rings may merge, and never block.
//
// It is a pipe and not an eventfd because a pipe can be opened again through /proc, which is how a
// restarted agent gets it back. One descriptor serves as both ends.
class Doorbell {
 public:
  static Result<Doorbell> create();
  explicit Doorbell(Fd pipe) : pipe_(std::move(pipe)) {}

  int fd() const { return pipe_.get(); }  // Readable once rung.
  void ring() const;
  void reset() const { reset(fd()); }  // Call this before looking at what it rang for.
  static void reset(int pipe);

 private:
  Fd pipe_;
};

}  // namespace caravan
