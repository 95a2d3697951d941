#include "agent/daemon/native/path_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

namespace caravan {
namespace {

bool same_file(const Fd& one, const Fd& other) {
  struct stat first {};
  struct stat second {};
  return ::fstat(one.get(), &first) == 0 && ::fstat(other.get(), &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

}  // namespace

Status PathLock::hold() {
  Result<Fd> file = open_file(path_, open_flags_ | O_NONBLOCK);
  const MutexLock lock(mutex_);
  if (!file.ok() || same_file(*file, held_)) return ok();
  if (::flock(file->get(), LOCK_EX | LOCK_NB) == 0) {
    held_ = *std::move(file);
  } else if (errno == EWOULDBLOCK) {
    return error(Code::kAlreadyExists,
                 "another agent is using {}; give each host a state folder of its own",
                 path_.string());
  }
  return ok();
}

}  // namespace caravan
