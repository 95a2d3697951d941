#include "base/folder_sync.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/file.h"

namespace caravan {

Status sync_folder_of(const std::filesystem::path& name) {
  ASSIGN_OR_RETURN(const Fd folder, open_file(name.parent_path() / ".", O_RDONLY | O_DIRECTORY));
  return ::fsync(folder.get()) == 0 ? ok() : os_error("cannot write {}", name.string());
}

}  // namespace caravan
