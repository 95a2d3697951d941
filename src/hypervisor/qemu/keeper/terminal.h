#pragma once

#include <sys/socket.h>

#include <array>
#include <string>

#include "hypervisor/qemu/abi/annex.h"

namespace caravan::qemu {

// Joins a guest's serial console to the two scrollbacks in its annex.
class Terminal {
 public:
  explicit Terminal(const Annex& annex) : annex_(annex) {}

  // They are typed before any more of the agent's.
  std::string& keys() { return keys_; }

  void listen(const Fd& console) {
    std::array<char, 4096> buffer;
    const ssize_t bytes = ::recv(console.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (bytes > 0) annex_->printed.append({buffer.data(), static_cast<size_t>(bytes)});
  }

  // Gives the time at which to go on.
  Instant type(const Fd& console, Instant now) {
    if (keys_.empty()) {
      uint64_t position = annex_->keys_taken;
      keys_ = annex_->typed.read(position);
      annex_->keys_taken = position;
    }
    if (keys_.empty()) return kNever;
    const ssize_t bytes =
        ::send(console.get(), keys_.data(), keys_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    keys_.erase(0, std::max<ssize_t>(bytes, 0));
    return now + 10ms;
  }

 private:
  const Annex annex_;
  std::string keys_;
};

}  // namespace caravan::qemu
