#pragma once

// Files with holes, as disks are kept. Everything here blocks.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>

#include "base/file.h"
#include "base/units.h"

namespace caravan::disk {

inline constexpr uint64_t kChunkBytes = 64 * kKiB;

// An aligned piece of a file that is not all zeros. One without data ends the file.
struct Chunk {
  uint64_t offset = 0;
  std::string data;

  std::span<const std::byte> bytes() const { return std::as_bytes(std::span(data)); }
};
// Gives them in order.
using ChunkSource = std::function<Result<Chunk>()>;

Result<ChunkSource> chunks_of(const std::filesystem::path& path, uint64_t from_offset = 0);

Result<uint64_t> size_of(const Fd& file);
uint64_t stored_bytes(const std::filesystem::path& path);  // 0 if it is missing.
Status read_at(const Fd& file, uint64_t offset, std::span<std::byte> bytes);
// RESOURCE_EXHAUSTED if the file system is full.
Status write_at(const Fd& file, uint64_t offset, std::span<const std::byte> bytes);
// Of a file, or of a folder's entries.
Status make_durable(const std::filesystem::path& path);

}  // namespace caravan::disk
