#include "hypervisor/disk/sparse_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <memory>

namespace caravan::disk {

Result<ChunkSource> chunks_of(const std::filesystem::path& path, uint64_t from_offset) {
  const auto file = std::make_shared<Fd>();
  ASSIGN_OR_RETURN(*file, open_file(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size, size_of(*file));
  return [file, size, next = std::min(from_offset, size)]() mutable -> Result<Chunk> {
    for (Chunk chunk;;) {
      const off_t data = ::lseek(file->get(), static_cast<off_t>(next), SEEK_DATA);
      if (data < 0 && errno == ENXIO) return Chunk{};
      if (data < 0) return os_error("cannot read a disk");
      chunk.offset = data / kChunkBytes * kChunkBytes;
      chunk.data.resize(std::min(kChunkBytes, size - chunk.offset));
      RETURN_IF_ERROR(read_at(*file, chunk.offset, std::as_writable_bytes(std::span(chunk.data))));
      next = chunk.offset + kChunkBytes;
      if (chunk.data.find_first_not_of('\0') != std::string::npos) return chunk;
    }
  };
}

Result<uint64_t> size_of(const Fd& file) {
  const off_t end = ::lseek(file.get(), 0, SEEK_END);
  if (end < 0) return os_error("cannot find the size of a disk");
  return end;
}

uint64_t stored_bytes(const std::filesystem::path& path) {
  struct stat file {};
  return ::stat(path.c_str(), &file) == 0 ? file.st_blocks * S_BLKSIZE : 0;
}

Status read_at(const Fd& file, uint64_t offset, std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t count =
        ::pread(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0) return os_error("cannot read a disk");
    if (count == 0) return error(Code::kDataLoss, "a disk's file is cut short");
    offset += count;
    bytes = bytes.subspan(count);
  }
  return ok();
}

Status write_at(const Fd& file, uint64_t offset, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t count =
        ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && (errno == ENOSPC || errno == EDQUOT))
      return error(Code::kResourceExhausted, "there is no space left for a disk");
    if (count <= 0) return os_error("cannot write a disk");
    offset += count;
    bytes = bytes.subspan(count);
  }
  return ok();
}

Status make_durable(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const Fd file, open_file(path, O_RDONLY));
  return ::fsync(file.get()) == 0 ? ok() : os_error("cannot sync {}", path.string());
}

}  // namespace caravan::disk
