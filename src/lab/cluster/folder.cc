#include "lab/cluster/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "lab/cluster/daemon.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;
using Paths = std::vector<fs::path>;

constexpr const char* kMark = "made-by-caravan";

Result<Paths> entries_of(const fs::path& folder) {
  std::error_code failure;
  Paths entries(fs::directory_iterator(folder, failure), fs::directory_iterator{});
  if (!failure || failure == std::errc::no_such_file_or_directory) return entries;
  return invalid("cannot list {}: {}", folder.string(), failure.message());
}

bool has(const fs::path& folder, const char* file) {
  std::error_code unknown;
  return fs::is_regular_file(folder / file, unknown);
}

// Release 0.1.0 left no mark, and is known by its daemons' files.
bool is_marked(const fs::path& folder) {
  return has(folder, kMark) || (has(folder, "etcd/pid") && has(folder, "etcd/log") &&
                                has(folder, "host-h1/pid") && has(folder, "host-h1/log"));
}

bool is_made_by_a_cluster(const fs::path& entry) {
  const std::string name = entry.filename();
  if (name == "etcd" || name == "web" || name.starts_with("host-")) return has(entry, "log");
  return name == "certs" || name == "operator.toml";
}

Status remove_trees(const Paths& paths) {
  for (const fs::path& path : paths) {
    std::error_code failure;
    fs::remove_all(path, failure);
    if (failure)
      return error(Code::kInternal, "cannot remove {}: {}", path.string(), failure.message());
  }
  return ok();
}

}  // namespace

Result<Paths> entries_of_cluster(const fs::path& folder) {
  ASSIGN_OR_RETURN(Paths entries, entries_of(folder));
  if (!is_marked(folder)) return Paths();
  std::erase_if(entries, std::not_fn(is_made_by_a_cluster));
  entries.push_back(folder / kMark);
  return entries;
}

Result<Fd> claim_cluster_folder(const fs::path& folder) {
  RETURN_IF_ERROR(make_folder(folder));
  ASSIGN_OR_RETURN(Fd lock, open_file(folder, O_RDONLY | O_DIRECTORY));
  bool in_use = ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0;
  ASSIGN_OR_RETURN(const Paths own, entries_of_cluster(folder));
  for (const fs::path& entry : own) {
    if (std::optional<Daemon> daemon = Daemon::adopt(entry)) {
      daemon->detach();
      in_use = true;
    }
  }
  if (in_use) {
    return error(Code::kAlreadyExists,
                 "a cluster is already running in {}: end it with `caravan down`, or set "
                 "CARAVAN_HOME to another folder for a second one",
                 folder.string());
  }
  ASSIGN_OR_RETURN(const Paths all, entries_of(folder));
  if (own.empty() && !all.empty()) {
    return invalid(
        "{} has files that no local cluster has made, such as {}: move them, or set CARAVAN_HOME "
        "to another folder",
        folder.string(), all.front().filename().string());
  }
  if (::fchmod(lock.get(), S_IRWXU) != 0)
    return as_invalid(os_error("cannot make {} private", folder.string()));
  RETURN_IF_ERROR(remove_trees(own));
  RETURN_IF_ERROR(open_file(folder / kMark, O_WRONLY | O_CREAT).status());
  return lock;
}

Status erase_cluster_folder(const fs::path& folder) {
  ASSIGN_OR_RETURN(const Paths own, entries_of_cluster(folder));
  RETURN_IF_ERROR(remove_trees(own));
  if (!own.empty()) ::rmdir(folder.c_str());
  return ok();
}

}  // namespace caravan
