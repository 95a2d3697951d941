#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/per_guest.h"
#include "base/sparse_array.h"
#include "migration/transfer/message.h"
#include "proto/save_file.pb.h"

namespace caravan {

// What has gone into a file, and the file's half of the audit. It takes the hash of each page that
// is written, and works out what a guest would map and read if it were made from the file.
class SaveContents {
 public:
  explicit SaveContents(const wire::Offer& offer);

  // These two are thread-safe. Of two blocks, the one with the higher number has the newer bytes.
  void note(const wire::Map& map);
  void note(const wire::Frames& frames, uint32_t block, std::span<const uint64_t> hashes);

  // Once all has been noted: fills in the guest's table and digest, and the digests that an Audit
  // must have. Returns how many of its pages are private. Several guests may be closed at once.
  uint32_t close(GuestIndex guest, saved::Image& image, wire::Digests& digests);

 private:
  struct Written {
    uint32_t page;
    uint32_t block;
    uint64_t hash;
  };
  struct Guest {
    uint32_t pages = 0;
    std::vector<std::pair<uint32_t, std::string>> maps;  // Encoded, with their first pages.
    std::deque<Written> written;
  };

  static void keep_newest(std::deque<Written>& written, saved::Image& image);

  uint64_t zero_hash_;
  Mutex mutex_;  // For noting.
  SparseArray<ShareId, uint64_t> shares_;
  PerGuest<Guest> guests_;
};

// The digest of all of a guest's pages.
Digest sum_of(const wire::Digests& digests);

}  // namespace caravan
