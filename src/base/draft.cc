#include "base/draft.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <csignal>

#include "base/folder_sync.h"
#include "base/random.h"

namespace caravan {

namespace fs = std::filesystem;

Status write_all(int file, std::string_view bytes, const std::string& name) {
  while (!bytes.empty()) {  // A short write gives no reason.
    const ssize_t written = ::write(file, bytes.data(), bytes.size());
    if (written <= 0) return os_error("cannot write {}", name);
    bytes.remove_prefix(written);
  }
  return ok();
}

fs::path path_of(const Fd& file) {
  std::error_code failure;  // The process's own id means another in the /proc of another namespace.
  return "/proc" / fs::read_symlink("/proc/self", failure) / "fd" / std::to_string(file.get());
}

Draft::Draft(const fs::path& target)
    : target_(target), name_(fmt::format("{}.{:x}", target.string(), fresh_seed())) {}

Result<Draft> Draft::of(const fs::path& target, int mode) {
  Draft draft(target);
  Result<Fd> file = open_file(target.parent_path() / ".", O_TMPFILE | O_WRONLY, mode);
  draft.named_ = errno_of(file.status()) == EOPNOTSUPP;
  if (draft.named_) file = open_file(draft.name_, O_WRONLY | O_CREAT | O_EXCL, mode);
  if (!file.ok()) return with_errno(errno_of(file.status()), "cannot write " + target.string());
  draft.file_ = *std::move(file);
  return draft;
}

Draft::~Draft() {
  if (file_ && named_) ::unlink(name_.c_str());
}

fs::path Draft::path() const { return named_ ? name_ : path_of(file_); }

Status Draft::publish() {
  const auto failure = [&] { return os_error("cannot write {}", target_.string()); };
  if (::fsync(file_.get()) != 0) return failure();
  // A link replaces nothing, so the draft needs its own name for an instant.
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, &before);
  const absl::Cleanup unblock = [&] { ::pthread_sigmask(SIG_SETMASK, &before, nullptr); };
  if (!named_ &&
      ::linkat(AT_FDCWD, path().c_str(), AT_FDCWD, name_.c_str(), AT_SYMLINK_FOLLOW) != 0)
    return failure();
  named_ = ::rename(name_.c_str(), target_.c_str()) != 0;
  return named_ ? failure() : sync_folder_of(target_);
}

}  // namespace caravan
