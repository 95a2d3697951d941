#include "lab/cluster/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/file.h"
#include "base/process.h"
#include "lab/cluster/daemon.h"
#include "security/x509.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;
using Paths = std::vector<fs::path>;

constexpr const char* kMark = "made-by-caravan";

Result<Paths> entries_of(const fs::path& folder) {
  Result<Paths> entries = list_folder(folder);
  if (entries.ok()) return entries;
  if (errno_of(entries.status()) == ENOENT) return Paths();
  return as_invalid(entries.status());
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
  if (std::error_code unknown; fs::is_symlink(entry, unknown)) return false;
  if (name == "etcd" || name == "web" || name.starts_with("host-")) return has(entry, "log");
  return name == "certs" || name == "operator.toml";
}

Status remove_tree(const fs::path& path) {
  std::error_code failure;
  fs::remove_all(path, failure);
  if (!failure) return ok();
  return error(Code::kInternal, "cannot remove {}: {}", path.string(), failure.message());
}

// The certificates that `authority` has signed, with their keys, and the folders that held no more.
Status remove_issued(const fs::path& folder, X509* authority, const fs::path& but) {
  ASSIGN_OR_RETURN(const Paths entries, entries_of(folder));
  for (const fs::path& entry : entries) {
    std::error_code unknown;
    const fs::file_status kind = fs::symlink_status(entry, unknown);
    if (is_directory(kind)) RETURN_IF_ERROR(remove_issued(entry, authority, but));
    if (!is_regular_file(kind) || entry == but) continue;
    const Result<OpenSsl<X509>> certificate = read_certificate(entry);
    if (!certificate.ok() || !signed_by(authority, certificate->get())) continue;
    if (entry.extension() == ".crt")
      RETURN_IF_ERROR(remove_tree(fs::path(entry).replace_extension(".key")));
    RETURN_IF_ERROR(remove_tree(entry));
    if (entry == IdentityFiles::of_authority(folder).certificate)
      RETURN_IF_ERROR(remove_tree(revocations_file(folder)));
  }
  ::rmdir(folder.c_str());
  return ok();
}

// The authority's certificate goes last, since it tells the rest from a person's own files.
Status remove_authority(const fs::path& folder) {
  const IdentityFiles files = IdentityFiles::of_authority(folder);
  if (const Result<OpenSsl<X509>> authority = read_certificate(files.certificate); authority.ok())
    RETURN_IF_ERROR(remove_issued(folder, authority->get(), files.certificate));
  for (const fs::path& file :
       {revocations_file(folder), folder / "published.crl", files.key, files.certificate})
    RETURN_IF_ERROR(remove_tree(file));
  ::rmdir(folder.c_str());
  return ok();
}

Status remove_entries(const Paths& entries) {
  for (const fs::path& entry : entries)
    RETURN_IF_ERROR(entry.filename() == "certs" ? remove_authority(entry) : remove_tree(entry));
  return ok();
}

// The agents, guests and members that have the entries' data open, whoever has started them.
Result<std::vector<pid_t>> processes_in(const Paths& entries) {
  std::error_code unknown;
  std::vector<std::string> folders;
  for (const fs::path& entry : entries) {
    const fs::path data =
        fs::canonical(entry / (entry.filename() == "etcd" ? "data" : "state"), unknown);
    if (!unknown) folders.push_back(data / "");
  }
  const auto is_data = [&](const fs::path& descriptor) {
    const std::string file = fs::read_symlink(descriptor, unknown) / "";
    return std::ranges::any_of(folders, [&](const auto& each) { return file.starts_with(each); });
  };
  ASSIGN_OR_RETURN(std::vector<pid_t> processes, all_processes());
  std::erase_if(processes, [&](pid_t pid) {
    const fs::path process = fmt::format("/proc/{}", pid);
    const std::string program = fs::read_symlink(process / "exe", unknown).filename();
    return pid == ::getpid() || !program.starts_with("caravan") ||
           std::ranges::none_of(entries_of(process / "fd").value_or(Paths()), is_data);
  });
  return processes;
}

Status end_processes_in(const Paths& entries) {
  for (const Instant deadline = Clock::now() + 1min;; std::this_thread::sleep_for(10ms)) {
    ASSIGN_OR_RETURN(const std::vector<pid_t> left, processes_in(entries));
    if (left.empty()) return ok();
    if (Clock::now() > deadline)
      return error(Code::kInternal, "process {} of the local cluster does not end", left.front());
    for (const pid_t process : left) ::kill(process, SIGKILL);
  }
}

// A template outlives its host's processes, and may be the only copy of its bytes.
Status check_no_templates(const Paths& entries) {
  for (const fs::path& entry : entries) {
    if (!entry.filename().string().starts_with("host-")) continue;
    ASSIGN_OR_RETURN(const Paths files, entries_of(entry / "state/templates"));
    if (files.empty()) continue;
    return error(Code::kAlreadyExists,
                 "a cluster that no longer runs has left templates, such as {}: delete it and them "
                 "with `caravan down`, or set CARAVAN_HOME to another folder",
                 files.front().string());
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
  ASSIGN_OR_RETURN(const std::vector<pid_t> restarted, processes_in(own));
  if (in_use || !restarted.empty()) {
    return error(Code::kAlreadyExists,
                 "a cluster is already running in {}: end it with `caravan down`, or set "
                 "CARAVAN_HOME to another folder for a second one",
                 folder.string());
  }
  RETURN_IF_ERROR(check_no_templates(own));
  ASSIGN_OR_RETURN(const Paths all, entries_of(folder));
  if (own.empty() && !all.empty()) {
    return invalid(
        "{} has files that no local cluster has made, such as {}: move them, or set CARAVAN_HOME "
        "to another folder",
        folder.string(), all.front().filename().string());
  }
  if (::fchmod(lock.get(), S_IRWXU) != 0)
    return as_invalid(os_error("cannot make {} private", folder.string()));
  RETURN_IF_ERROR(remove_entries(own));
  RETURN_IF_ERROR(open_file(folder / kMark, O_WRONLY | O_CREAT).status());
  return lock;
}

Status erase_cluster_folder(const fs::path& folder) {
  ASSIGN_OR_RETURN(const Paths own, entries_of_cluster(folder));
  RETURN_IF_ERROR(end_processes_in(own));
  RETURN_IF_ERROR(remove_entries(own));
  if (!own.empty()) ::rmdir(folder.c_str());
  return ok();
}

}  // namespace caravan
