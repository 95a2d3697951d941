#include "agent/daemon/move_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "agent/daemon/native_folder.h"
#include "base/file.h"
#include "base/random.h"
#include "base/units.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSealBytes = 16;

Result<std::string> seal_of(const fs::path& path, const std::string& bytes) {
  struct statx file {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &file) != 0)
    return os_error("cannot look at {}", path.string());
  if ((file.stx_mask & STATX_BTIME) == 0) file.stx_btime = {};
  const uint64_t identity = mix(file.stx_ino, mix(file.stx_btime.tv_sec, file.stx_btime.tv_nsec));
  return fmt::format("{:016x}", hash_text(bytes, identity));
}

fs::path draft_of(const fs::path& path) { return path.string() + "~"; }

Status write(const fs::path& path, const std::string& bytes) {
  const fs::path draft = draft_of(path);
  ::unlink(draft.c_str());
  ASSIGN_OR_RETURN(const Fd file, open_file(draft, O_WRONLY | O_CREAT | O_EXCL));
  ASSIGN_OR_RETURN(std::string text, seal_of(draft, bytes));
  text += bytes;
  for (std::string_view rest = text; !rest.empty();) {
    const ssize_t count = ::write(file.get(), rest.data(), rest.size());
    if (count <= 0) return os_error("cannot write {}", path.string());
    rest.remove_prefix(count);
  }
  if (::fsync(file.get()) != 0 || ::rename(draft.c_str(), path.c_str()) != 0)
    return os_error("cannot write {}", path.string());
  return sync_folder(path.parent_path());
}

}  // namespace

std::optional<calls::LocalMove> MoveFile::read(const fs::path& path) {
  const std::string text = read_file(path, 256 * kMiB).value_or("");
  if (text.size() < kSealBytes) return std::nullopt;
  const std::string bytes = text.substr(kSealBytes);
  calls::LocalMove note;
  if (!note.ParseFromString(bytes) || note.status().id() != path.filename()) return std::nullopt;
  if (seal_of(path, bytes).value_or("") != text.substr(0, kSealBytes)) note.clear_keys();
  return note;
}

void MoveFile::change(const std::function<void(calls::LocalMove&)>& edit) {
  const MutexLock lock(mutex_);
  edit(note_);
  ++edition_;
}

Status MoveFile::sync() {
  const MutexLock writing(writing_);
  MutexLock lock(mutex_);
  const uint64_t edition = edition_;
  if (edition == written_) return ok();
  const std::string bytes = note_.SerializeAsString();
  lock.unlock();
  if (written_ == 0) RETURN_IF_ERROR(make_durable_folder(path_.parent_path()));
  RETURN_IF_ERROR(write(path_, bytes));
  written_ = edition;
  return ok();
}

void MoveFile::remove() {
  const MutexLock writing(writing_);
  for (const fs::path& each : {path_, draft_of(path_)}) ::unlink(each.c_str());
}

}  // namespace caravan
