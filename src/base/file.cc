#include "base/file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

namespace caravan {

Fd::~Fd() {
  if (fd_ >= 0) ::close(fd_);
}

Result<Fd> open_file(const std::string& path, int flags, int mode) {
  Fd file(::open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file) return os_error("cannot open {}", path);
  return file;
}

Result<Fd> create_memory_file(const std::string& name, size_t bytes) {
  Fd file(::memfd_create(name.c_str(), MFD_CLOEXEC));
  if (!file || ::ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) {
    return os_error("cannot create {} bytes of shared memory for {}", bytes, name);
  }
  return file;
}

Result<SharedFile> SharedFile::map(Fd file) {
  struct stat status {};
  if (::fstat(file.get(), &status) != 0) return os_error("cannot measure shared memory");
  const auto size = static_cast<size_t>(status.st_size);
  void* const start =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, file.get(), 0);
  if (start == MAP_FAILED) return os_error("cannot map {} bytes of shared memory", size);
  return SharedFile(std::move(file), {static_cast<std::byte*>(start), size});
}

SharedFile::~SharedFile() {
  if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
}

}  // namespace caravan
