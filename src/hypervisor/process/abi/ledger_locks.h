#pragma once

// Locks on single bytes of the ledger's file, by which a guest can tell who looks after its arena.
// Each lasts as long as the description of the file that it was taken through.

#include <fcntl.h>

namespace caravan {

enum class LedgerLock {
  kSweeper,  // From before it is started.
  kKeeper,   // Whoever counts the frames: an agent, or for moments a sweeper.
};

inline struct flock byte_of(LedgerLock lock) {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(lock), .l_len = 1};
}

inline bool try_to_take(LedgerLock lock, int ledger) {
  struct flock byte = byte_of(lock);
  return ::fcntl(ledger, F_OFD_SETLK, &byte) == 0;
}

// Also if that cannot be found out.
inline bool is_taken(LedgerLock lock, int ledger) {
  struct flock byte = byte_of(lock);
  return ::fcntl(ledger, F_OFD_GETLK, &byte) != 0 || byte.l_type != F_UNLCK;
}

}  // namespace caravan
