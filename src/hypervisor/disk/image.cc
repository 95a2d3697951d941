#include "hypervisor/disk/image.h"

#include <fcntl.h>

#include <vector>

#include "hypervisor/disk/overlay.h"

namespace caravan::disk {

Status write_all(const Fd& file, const ChunkSource& chunks,
                 const std::function<Status()>& progress) {
  while (true) {
    ASSIGN_OR_RETURN(const Chunk chunk, chunks());
    RETURN_IF_ERROR(progress());
    if (chunk.data.empty()) return ok();
    RETURN_IF_ERROR(write_at(file, chunk.offset, chunk.bytes()));
  }
}

Status read_image(const std::filesystem::path& folder,
                  absl::FunctionRef<Status(const Chunk&)> see) {
  ASSIGN_OR_RETURN(Fd base, open_file(folder / kBaseFile, O_RDONLY));
  ASSIGN_OR_RETURN(Fd file, open_file(folder / kOverlayFile, O_RDWR));
  ASSIGN_OR_RETURN(const uint64_t bytes, size_of(base));
  const auto state = std::make_unique<Overlay::State>();
  std::vector<BlockSet::Word> blocks(BlockSet::words_for(bytes / Overlay::kBlockBytes));
  ASSIGN_OR_RETURN(const Overlay overlay, Overlay::open(std::move(base), std::move(file), bytes,
                                                        *state, BlockSet(blocks)));

  // A chunk that is zeros in both files is zeros on the disk, so holes cost nothing.
  std::vector<bool> has_data(bytes / kChunkBytes);
  for (const char* const name : {kBaseFile, kOverlayFile}) {
    ASSIGN_OR_RETURN(const ChunkSource chunks, chunks_of(folder / name));
    while (true) {
      ASSIGN_OR_RETURN(const Chunk chunk, chunks());
      if (chunk.data.empty() || chunk.offset >= bytes) break;
      has_data[chunk.offset / kChunkBytes] = true;
    }
  }
  for (Chunk chunk{0, std::string(kChunkBytes, 0)}; chunk.offset < bytes;
       chunk.offset += kChunkBytes) {
    if (!has_data[chunk.offset / kChunkBytes]) continue;
    RETURN_IF_ERROR(overlay.read(chunk.offset, std::as_writable_bytes(std::span(chunk.data))));
    if (chunk.data.find_first_not_of('\0') != std::string::npos) RETURN_IF_ERROR(see(chunk));
  }
  return see({bytes, ""});
}

}  // namespace caravan::disk
