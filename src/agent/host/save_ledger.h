#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/per_guest.h"
#include "base/sparse_array.h"
#include "migration/transfer/message.h"
#include "proto/save_file.pb.h"

namespace caravan {

// A file's half of the audit. It takes the hash of each page that is written, and works out what a
// guest would read if it were made from those.
class SaveLedger {
 public:
  explicit SaveLedger(const wire::Offer& offer);

  // These two are thread-safe.
  void note(const wire::Map& map);
  void note(const wire::Frames& frames, std::span<const uint64_t> hashes);

  // Once all has been noted: fills in the guest's maps and digests, and returns how many of its
  // pages are private. Several guests may be closed at once.
  uint32_t close(GuestIndex guest, saved::Image& image);

 private:
  struct Written {
    uint32_t page;
    uint32_t stamp;
    uint64_t hash;
  };
  struct Guest {
    uint32_t pages = 0;
    std::vector<std::string> maps;
    std::vector<Written> written;
  };

  uint64_t zero_hash_;
  Mutex mutex_;  // For noting.
  SparseArray<ShareId, uint64_t> shares_;
  PerGuest<Guest> guests_;
};

}  // namespace caravan
