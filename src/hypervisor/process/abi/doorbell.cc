#include "hypervisor/process/abi/doorbell.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

namespace caravan {

Result<Doorbell> Doorbell::create() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return os_error("cannot make a pipe");
  const Fd reader(ends[0]);
  const Fd writer(ends[1]);
  ASSIGN_OR_RETURN(Fd both,
                   open_file(fmt::format("/proc/self/fd/{}", ends[0]), O_RDWR | O_NONBLOCK));
  return Doorbell(std::move(both));
}

void Doorbell::ring() const {
  // A full pipe is a bell that is already ringing.
  [[maybe_unused]] const ssize_t written = ::write(fd(), "!", 1);
}

void Doorbell::reset(int pipe) {
  std::array<char, 256> rings{};
  while (::read(pipe, rings.data(), rings.size()) == ssize_t{rings.size()}) {
  }
}

}  // namespace caravan
