#include "migration/save/save_file.h"

#include <array>

#include "base/check.h"
#include "base/random.h"

namespace caravan {
namespace {

constexpr uint32_t kVersion = 1;
constexpr std::array<char, 16> kMagic = {"caravan save\n"};

struct HeadPage {
  std::array<char, 16> magic = kMagic;
  uint64_t checksum = 0;  // Of the whole page, with this as 0.
  uint64_t bytes = 0;
  std::array<char, kPageBytes - 32> head{};

  std::span<std::byte> whole() { return std::as_writable_bytes(std::span(this, 1)); }
};

Status damaged(const saved::Extent& extent) {
  return error(Code::kDataLoss, "the {} bytes from byte {} on are not as they were written",
               extent.bytes(), extent.offset());
}

uint64_t checksum_of(std::span<const uint64_t> hashes) { return hash_bytes(std::as_bytes(hashes)); }

}  // namespace

std::vector<uint64_t> SaveFile::hash_pages(const Payload& payload, uint64_t seed) {
  std::vector<uint64_t> hashes(payload.size() / kPageBytes);
  for (size_t i = 0; i < hashes.size(); ++i) hashes[i] = hash_bytes(payload.pages(i, 1), seed);
  return hashes;
}

Result<saved::Extent> SaveFile::append(std::span<const std::byte> bytes, uint64_t checksum) {
  saved::Extent extent;
  extent.set_offset(end_.fetch_add(whole_pages(bytes.size())));
  extent.set_bytes(bytes.size());
  extent.set_checksum(checksum);
  ++writing_;
  const Status written = file_->write(extent.offset(), bytes);
  --writing_;
  RETURN_IF_ERROR(written);
  return extent;
}

Result<saved::Extent> SaveFile::append(const google::protobuf::MessageLite& part) {
  const std::string encoded = part.SerializeAsString();
  return append(std::as_bytes(std::span(encoded)), hash_text(encoded));
}

Status SaveFile::append(Buffers& buffers, std::span<const uint64_t> hashes, bool pack,
                        saved::Block& block) {
  const std::span<const std::byte> plain = buffers.message.payload.bytes();
  const auto packed = pack ? buffers.compressor.compress(plain) : std::nullopt;
  block.set_packed(packed.has_value());
  ASSIGN_OR_RETURN(*block.mutable_payload(), append(packed.value_or(plain), checksum_of(hashes)));
  return ok();
}

Status SaveFile::finish(saved::Head head, size_t guests) {
  head.set_version(kVersion);
  HeadPage page{.bytes = head.ByteSizeLong()};
  CHECK(head.SerializeToArray(page.head.data(), page.head.size()));
  page.checksum = hash_bytes(page.whole());
  RETURN_IF_ERROR(file_->write(0, page.whole()));
  RETURN_IF_ERROR(file_->truncate(end_));
  return write_marks(std::string(guests, kUnused));
}

Status SaveFile::write_marks(const std::string& marks) {
  RETURN_IF_ERROR(file_->write(kPageBytes, std::as_bytes(std::span(marks))));
  return file_->sync();
}

Result<saved::Head> SaveFile::read_head() const {
  HeadPage page;
  RETURN_IF_ERROR(file_->read(0, page.whole()));
  const uint64_t checksum = std::exchange(page.checksum, 0);
  saved::Head head;
  if (page.magic != kMagic || checksum != hash_bytes(page.whole()) ||
      page.bytes > page.head.size() ||
      !head.ParseFromArray(page.head.data(), static_cast<int>(page.bytes)))
    return error(Code::kDataLoss, "its first page is not as it was written");
  if (head.version() == kVersion) return head;
  return error(Code::kFailedPrecondition, "a later release has written it; upgrade this host");
}

Result<std::string> SaveFile::read_marks(size_t guests) const {
  std::string marks(guests, kSpent);
  RETURN_IF_ERROR(file_->read(kPageBytes, std::as_writable_bytes(std::span(marks))));
  return marks;
}

Status SaveFile::read(const saved::Extent& extent, google::protobuf::MessageLite& part) const {
  std::string encoded(extent.bytes(), '\0');
  RETURN_IF_ERROR(file_->read(extent.offset(), std::as_writable_bytes(std::span(encoded))));
  const bool sound = hash_text(encoded) == extent.checksum() && part.ParseFromString(encoded);
  return sound ? ok() : damaged(extent);
}

Status SaveFile::read(const saved::Block& block, uint64_t hash_seed, Buffers& buffers) const {
  const saved::Extent& extent = block.payload();
  Payload& plain = buffers.message.payload;
  Payload& stored = block.packed() ? buffers.packed : plain;
  stored.resize(extent.bytes());
  RETURN_IF_ERROR(file_->read(extent.offset(), stored.bytes()));
  if (block.packed() && !buffers.decompressor.decompress(stored.bytes(), plain).ok())
    return damaged(extent);
  return checksum_of(hash_pages(plain, hash_seed)) == extent.checksum() ? ok() : damaged(extent);
}

}  // namespace caravan
