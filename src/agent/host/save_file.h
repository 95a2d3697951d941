#pragma once

// A group of VMs in a file. Each part begins at a page, and proto/save_file.proto describes it.
//
//   | head | marks | roster | payloads, as the Sender packed them ... | images | chapters | index |
//
// The head is written last. It holds the checksums of the roster and the index, and the index holds
// those of all else. Only the marks change afterwards.

#include <atomic>

#include "agent/host/save_folder.h"
#include "base/ids.h"
#include "proto/save_file.pb.h"

namespace caravan {

// Thread-safe, and it blocks.
class SaveFile {
 public:
  // A byte for each guest. Any other value counts as kSpent.
  static constexpr char kSaved = 'S';
  static constexpr char kSpent = 'r';  // It may have run since.
  static constexpr char kGone = '-';   // It has been seen to run since, or has been deleted.

  static uint64_t whole_pages(uint64_t bytes) {
    return (bytes + kPageBytes - 1) / kPageBytes * kPageBytes;
  }
  // The checksum of a payload whose pages have these hashes.
  static uint64_t checksum_of(std::span<const uint64_t> hashes);

  // For a new file, `guests` says where the parts begin.
  explicit SaveFile(std::unique_ptr<SaveFolder::File> file, size_t guests = 0)
      : file_(std::move(file)), end_(kPageBytes + whole_pages(guests)) {}

  uint64_t size() const { return end_; }  // Of a new file.
  Result<saved::Extent> append(std::span<const std::byte> bytes, uint64_t checksum);
  Result<saved::Extent> append(const google::protobuf::MessageLite& part);
  // These two make the file durable.
  Status seal(saved::Head head, size_t guests);
  Status write_marks(const std::string& marks);

  // Damage is DATA_LOSS.
  Result<saved::Head> read_head() const;
  Result<std::string> read_marks(size_t guests) const;
  Status read(const saved::Extent& extent, google::protobuf::MessageLite& part) const;
  Status read_payload(const saved::Extent& extent, uint64_t audit_seed,
                      std::span<std::byte> bytes) const;

 private:
  const std::unique_ptr<SaveFolder::File> file_;
  std::atomic<uint64_t> end_;
};

}  // namespace caravan
