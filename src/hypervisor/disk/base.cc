#include "hypervisor/disk/base.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include "base/random.h"
#include "base/sha256/sha256.h"

namespace caravan::disk {
namespace {

namespace fs = std::filesystem;

Status expect_digest(const Base& base, const ChunkSource& chunks) {
  ASSIGN_OR_RETURN(const std::string digest, digest_of(base.bytes, chunks));
  if (digest == base.digest) return ok();
  return error(Code::kDataLoss, "the bytes of the disk {} do not have that digest", base.digest);
}

}  // namespace

Status Base::check() const {
  if (digest.size() != Sha256::kHexDigits ||
      digest.find_first_not_of("0123456789abcdef") != std::string::npos)
    return invalid("a disk's digest has {} hexadecimal digits", Sha256::kHexDigits);
  if (bytes == 0 || bytes > kMaxBytes || bytes % kChunkBytes != 0) {
    return invalid("a disk has up to {}, in whole chunks of {}", format_bytes(kMaxBytes),
                   format_bytes(kChunkBytes));
  }
  return ok();
}

Result<std::string> digest_of(uint64_t bytes, const ChunkSource& chunks) {
  Sha256 digest;
  digest.add(std::as_bytes(std::span(&bytes, 1)));
  while (true) {
    ASSIGN_OR_RETURN(const Chunk chunk, chunks());
    if (chunk.data.empty()) return digest.finish();
    digest.add(std::as_bytes(std::span(&chunk.offset, 1)));
    digest.add(chunk.bytes());
  }
}

Bases::Hold Bases::hold(const std::string& digest) {
  const MutexLock lock(mutex_);
  once_used_.insert(digest);
  Hold hold = holds_[digest].lock();
  if (!hold) holds_[digest] = hold = std::make_shared<char>();
  return hold;
}

bool Bases::has(const Base& base) const {
  std::error_code ignored;
  return base.check().ok() && fs::file_size(folder_ / base.digest, ignored) == base.bytes;
}

Result<ChunkSource> Bases::read(const Base& base) const {
  RETURN_IF_ERROR(base.check());
  const fs::path path = folder_ / base.digest;
  if (!has(base))
    return error(Code::kDataLoss, "the disk {} is missing or cut short", path.string());
  return chunks_of(path);
}

Status Bases::check(const Base& base, const std::function<Status()>& progress) const {
  ASSIGN_OR_RETURN(const ChunkSource chunks, read(base));
  const fs::file_time_type at = changed_at(base);
  Status sound = expect_digest(base, [&]() -> Result<Chunk> {
    RETURN_IF_ERROR(progress());
    return chunks();
  });
  note_sound(base, sound.ok() ? at : fs::file_time_type::max());
  return sound;
}

Status Bases::check_once(const Base& base, const std::function<Status()>& progress) const {
  if (has(base)) {
    const fs::file_time_type at = changed_at(base);
    const MutexLock lock(mutex_);
    if (sound_.contains(base.digest) && sound_.at(base.digest) == at) return ok();
  }
  return check(base, progress);
}

fs::file_time_type Bases::changed_at(const Base& base) const {
  std::error_code ignored;
  return fs::last_write_time(folder_ / base.digest, ignored);
}

void Bases::note_sound(const Base& base, fs::file_time_type at) const {
  const MutexLock lock(mutex_);
  sound_[base.digest] = at;
}

Status Bases::receive(const Base& base, const ChunkSource& chunks) const {
  RETURN_IF_ERROR(base.check());
  RETURN_IF_ERROR(make_folder(folder_));
  const fs::path draft = folder_ / fmt::format("{}.{:x}", base.digest, fresh_seed());
  ASSIGN_OR_RETURN(const Fd file, open_file(draft, O_WRONLY | O_CREAT | O_EXCL, 0400));
  const absl::Cleanup tidy = [&] { ::unlink(draft.c_str()); };
  uint64_t end = 0;
  uint64_t written = 0;
  RETURN_IF_ERROR(expect_digest(base, [&]() -> Result<Chunk> {
    ASSIGN_OR_RETURN(Chunk chunk, chunks());
    if (chunk.data.empty()) return chunk;
    if (chunk.offset < end || chunk.offset >= base.bytes || chunk.offset % kChunkBytes != 0 ||
        chunk.data.size() != kChunkBytes || chunk.data.find_first_not_of('\0') == std::string::npos)
      return error(Code::kDataLoss,
                   "a disk must come in order, in whole chunks that are not zeros");
    end = chunk.offset + kChunkBytes;
    RETURN_IF_ERROR(write_at(file, chunk.offset, chunk.bytes()));
    // One long wait at the end would be taken for silence by the sender.
    if ((written += kChunkBytes) % (32 * kMiB) == 0) RETURN_IF_ERROR(make_durable(draft));
    return chunk;
  }));
  if (::ftruncate(file.get(), static_cast<off_t>(base.bytes)) != 0 || ::fsync(file.get()) != 0 ||
      ::rename(draft.c_str(), (folder_ / base.digest).c_str()) != 0)
    return os_error("cannot write {}", draft.string());
  RETURN_IF_ERROR(make_durable(folder_));
  note_sound(base, changed_at(base));
  return make_durable(folder_ / "..");
}

Status Bases::link(const std::string& digest, const fs::path& to) const {
  if (::link((folder_ / digest).c_str(), to.c_str()) == 0) return ok();
  return os_error("cannot use the template's disk, {}", (folder_ / digest).string());
}

// A hold that ends while `wanted` is asked may have made its base wanted, so it still counts.
void Bases::keep_only(const std::function<std::set<std::string>()>& wanted) {
  {
    const MutexLock lock(mutex_);
    std::erase_if(holds_, [](const auto& each) { return each.second.expired(); });
  }
  const std::set<std::string> kept = wanted();
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_, ignored)) {
    const MutexLock lock(mutex_);
    const std::string digest = entry.path().stem();
    if (holds_.contains(digest) || !Base{digest, kChunkBytes}.check().ok()) continue;
    if (kept.contains(entry.path().filename()) || entry.hard_link_count(ignored) != 1) {
      once_used_.insert(digest);
    } else if (once_used_.contains(digest) || entry.path().has_extension()) {  // Or a draft.
      fs::remove(entry.path(), ignored);
    }
  }
}

}  // namespace caravan::disk
