#pragma once

// A group of VMs in a file. Each part begins at a page, and proto/save_file.proto describes it.
//
//   | head | marks | roster | payloads, as the Sender packed them ... | images | chapters | index |
//
// The head is written last. It holds the checksums of the roster and the index, and the index leads
// to those of all else. Only the marks change afterwards.

#include <atomic>

#include "base/ids.h"
#include "migration/save/save_folder.h"
#include "migration/transport/compressor.h"
#include "proto/save_file.pb.h"

namespace caravan {

// Thread-safe, and it blocks.
class SaveFile {
 public:
  // A mark is a byte for each guest. Any other value counts as kSpent.
  static constexpr char kUnused = 'S';
  static constexpr char kSpent = 'r';  // It may have run since.
  static constexpr char kGone = '-';   // It has been seen to run since, or has been deleted.

  // What one thread needs to write or read a block. It is kept from one to the next.
  struct Buffers {
    Message message;
    Payload packed;
    Compressor compressor;
    Decompressor decompressor;
  };

  static uint64_t whole_pages(uint64_t bytes) {
    return (bytes + kPageBytes - 1) / kPageBytes * kPageBytes;
  }
  static std::vector<uint64_t> hash_pages(const Payload& payload, uint64_t seed);

  // For a new file, `guests` says where the parts begin.
  explicit SaveFile(std::unique_ptr<SaveFolder::File> file, size_t guests = 0)
      : file_(std::move(file)), end_(kPageBytes + whole_pages(guests)) {}

  uint64_t identity() const { return file_->identity(); }
  uint64_t size() const { return end_; }  // Of a new file.
  unsigned writes_under_way() const { return writing_; }

  Result<saved::Extent> append(const google::protobuf::MessageLite& part);
  // Writes the message's payload, whose pages have these hashes, and notes in `block` where it is.
  Status append(Buffers& buffers, std::span<const uint64_t> hashes, bool pack, saved::Block& block);
  // These three make the file durable.
  Status sync() { return file_->sync(); }
  Status finish(saved::Head head, size_t guests);
  Status write_marks(const std::string& marks);

  // Damage is DATA_LOSS.
  Result<saved::Head> read_head() const;
  Result<std::string> read_marks(size_t guests) const;
  Status read(const saved::Extent& extent, google::protobuf::MessageLite& part) const;
  // Into the message's payload.
  Status read(const saved::Block& block, uint64_t hash_seed, Buffers& buffers) const;

 private:
  Result<saved::Extent> append(std::span<const std::byte> bytes, uint64_t checksum);

  const std::unique_ptr<SaveFolder::File> file_;
  std::atomic<uint64_t> end_;
  std::atomic<unsigned> writing_ = 0;
};

}  // namespace caravan
