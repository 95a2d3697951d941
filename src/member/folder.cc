#include "member/folder.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "base/random.h"
#include "base/units.h"
#include "member/child.h"
#include "member/snapshot.h"
#include "member/wal.h"

namespace caravan::member {
namespace {

namespace fs = std::filesystem;

// The etcd of a member that has just been killed takes a moment to die.
constexpr Duration kLockPatience = 3s;
constexpr const char* kPlace = "member/place";
constexpr const char* kWitness = "witness";

bool is_there(const fs::path& path) { return ::access(path.c_str(), F_OK) == 0 || errno != ENOENT; }

Status erase(const fs::path& path) {
  std::error_code failure;
  fs::remove_all(path, failure);
  return failure ? as_invalid(with_errno(failure.value(), "cannot remove " + path.string())) : ok();
}

// --data-dir may name some other folder by mistake, such as /var.
Status erase_run(const fs::path& run) {
  const Result<std::vector<fs::path>> entries = list_folder(run);
  for (const fs::path& entry : entries.value_or(std::vector<fs::path>())) {
    const std::string name = entry.filename();
    if (!name.ends_with(":0") && name.find(Folder::kKeyName) == std::string::npos &&
        !name.starts_with(Folder::kScratchName)) {
      return invalid("{} is not a member's; --data-dir needs a folder of its own", entry.string());
    }
  }
  const int cause = errno_of(entries.status());
  if (cause == ENOTDIR)
    return invalid("{} is not a member's; --data-dir needs a folder of its own", run.string());
  if (cause != ENOENT && cause != EACCES) RETURN_IF_ERROR(entries.status());
  Status erased = erase(run);
  if (erased.ok()) return erased;
  // Only root can remove what an interrupted command of root's has left.
  const std::string aside = fmt::format("{}.{:x}", run.string(), fresh_seed());
  if (::rename(run.c_str(), aside.c_str()) != 0) return erased;
  spdlog::warn("{}; it is now {}, which root can delete", message_of(erased), aside);
  return ok();
}

bool has_files(const fs::path& folder) {
  std::error_code failure;
  const fs::recursive_directory_iterator entries(folder, failure);
  if (failure) return is_there(folder);
  return std::ranges::any_of(entries, [](const auto& entry) { return !entry.is_directory(); });
}

Status flush(const fs::path& path) {
  ASSIGN_OR_RETURN(const Fd file, open_file(path, O_RDONLY));
  return ::fsync(file.get()) == 0 ? ok() : os_error("cannot write {}", path.string());
}

// What root makes in a folder is for that folder's owner, who is the member's user.
Status hand_over(const fs::path& path) {
  struct stat parent {};
  if (::geteuid() != 0 || (::stat(path.parent_path().c_str(), &parent) == 0 &&
                           ::lchown(path.c_str(), parent.st_uid, parent.st_gid) == 0)) {
    return ok();
  }
  return os_error("cannot give {} to its folder's owner", path.string());
}

Status make_private_folder(const fs::path& path) {
  if (is_there(path)) return ok();
  RETURN_IF_ERROR(make_folder(path.parent_path()));
  if (::mkdir(path.c_str(), 0700) == 0) {
    RETURN_IF_ERROR(hand_over(path));
    return ::access(path.parent_path().c_str(), R_OK) == 0 ? flush(path.parent_path()) : ok();
  }
  // The unit does not start a member again after a mistake in its settings.
  const bool may_pass = errno == ENOSPC || errno == EDQUOT || errno == EIO;
  const Status failure = os_error("cannot make {}", path.string());
  return may_pass ? failure : as_invalid(failure);
}

bool lock_soon(const Fd& file, int kind) {
  const Instant deadline = Clock::now() + kLockPatience;
  while (::flock(file.get(), kind | LOCK_NB) != 0) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

}  // namespace

Status move_file(const fs::path& from, const fs::path& to) {
  RETURN_IF_ERROR(flush(from));
  if (::rename(from.c_str(), to.c_str()) != 0) return os_error("cannot write {}", to.string());
  return flush(absolute_path(to).parent_path());
}

Result<Folder> Folder::open(const fs::path& path) {
  if (path.empty()) return invalid("--data-dir must name a folder");
  Folder folder;
  folder.path_ = (absolute_path(path) / "").lexically_normal().parent_path();
  RETURN_IF_ERROR(make_private_folder(folder.path_));
  Result<Fd> lock = open_file(folder.path_, O_RDONLY | O_DIRECTORY);
  if (!lock.ok()) return as_invalid(lock.status());
  folder.lock_ = *std::move(lock);
  if (!lock_soon(folder.lock_, LOCK_EX))
    return error(Code::kFailedPrecondition, "a member runs in {}; stop it first", path.string());
  // An etcd that no member started locks only its database.
  if (const Result<Fd> database = open_file(folder.database(), O_RDONLY);
      database.ok() && !lock_soon(*database, LOCK_SH)) {
    return error(Code::kFailedPrecondition, "an etcd runs in {}; stop it first", path.string());
  }
  RETURN_IF_ERROR(erase_run(folder.run()));
  RETURN_IF_ERROR(make_private_folder(folder.run()));
  ASSIGN_OR_RETURN(folder.run_, open_file(folder.run(), O_PATH | O_DIRECTORY));
  return folder;
}

std::string Folder::socket() const {
  return fmt::format("/proc/self/fd/{}/{}", run_.get(), kSocketName);
}

Result<std::string> Folder::make_key() const {
  const std::string key = fmt::format("{:016x}{:016x}", fresh_seed(), fresh_seed());
  RETURN_IF_ERROR(replace_file(run() / kKeyName, key, 0600));
  return key;
}

Status Folder::check_place(const Peers& peers) const {
  if (!is_there(path_ / kPlace)) return ok();
  ASSIGN_OR_RETURN(const std::string bytes, read_file(path_ / kPlace, kMiB));
  Place place;
  if (!place.ParseFromString(bytes) || place.seats() == 0) return erase(path_ / kPlace);
  if (place.seats() != peers.all().size()) {
    return invalid(
        "{} is of a cluster of {}, and --members lists {}; to change the number of members, "
        "restore a snapshot on the new ones",
        path_.string(), place.seats(), peers.all().size());
  }
  if (peers.others.empty() || place.peer_url() == peers.self.url()) return ok();
  return invalid(
      "{} has the data of the member at {}, and this one is at {}; correct the settings or, if the "
      "other members work, empty the folder",
      path_.string(), place.peer_url(), peers.self.url());
}

Status Folder::note_place(const Place& place) const {
  if (is_there(path_ / kPlace)) return ok();
  return replace_file(path_ / kPlace, place.SerializeAsString(), 0600);
}

Status Folder::check_room() const {
  constexpr uint64_t kLeast = 128 * kMiB;  // etcd takes two files of its log in advance.
  std::error_code unknown;
  const uint64_t room = fs::space(path_, unknown).available;
  if (room >= kLeast) return ok();
  return error(Code::kResourceExhausted, "the disk of {} is full: it has {} free, and needs {}",
               path_.string(), format_bytes(room), format_bytes(kLeast));
}

Result<Disk> Folder::inspect() const {
  if (is_there(wal())) return read_wal(wal());
  Disk disk;
  if (is_there(path_ / "pledge")) {
    ASSIGN_OR_RETURN(const std::string bytes, read_file(path_ / "pledge", kMiB));
    if (disk.ParseFromString(bytes)) return disk;
    disk.Clear();
  }
  if (has_files(path_ / "member")) disk.set_holds(Disk::RUIN);
  if (is_there(restored())) {
    ASSIGN_OR_RETURN(*disk.mutable_snapshot(), check_snapshot(restored()));
  }
  disk.set_nonce(fresh_seed());
  return disk;
}

Result<Disk> Folder::pledge(Disk disk, const std::string& token, const Peers& peers) const {
  disk.set_holds(Disk::PLEDGE);
  disk.set_token(token);
  disk.set_cluster_id(peers.cluster_id(token));
  RETURN_IF_ERROR(replace_file(path_ / "pledge", disk.SerializeAsString(), 0600));
  return disk;
}

Status Folder::unpack(const Disk& disk, const Peers& peers) const {
  RETURN_IF_ERROR(erase(path_ / "member"));  // What a first start left, which was cut short.
  RETURN_IF_ERROR(erase(path_ / kWitness));
  if (disk.snapshot().empty()) return ok();
  const fs::path scratch = run() / kScratchName;
  ASSIGN_OR_RETURN(
      Child etcdctl,
      Child::start({"etcdctl", "snapshot", "restore", restored(), "--data-dir=" + scratch.string(),
                    "--name=" + peers.self.name, "--initial-cluster=" + peers.to_string(),
                    "--initial-advertise-peer-urls=" + peers.self.url(),
                    "--initial-cluster-token=" + disk.token()},
                   run(), lock()));
  if (const int code = etcdctl.wait(); code != 0)
    return error(Code::kInternal, "etcdctl ended with code {} on {}", code, restored().string());
  if (::syncfs(lock()) != 0) return os_error("cannot write {}", path_.string());
  return move_file(scratch / "member", path_ / "member");
}

Status Folder::settle() const {
  RETURN_IF_ERROR(erase(path_ / "pledge"));
  return erase(restored());
}

uint64_t Folder::birth() const {
  struct statx log {};
  if (::statx(AT_FDCWD, wal().c_str(), 0, STATX_BTIME, &log) != 0) return 0;
  return log.stx_btime.tv_sec * uint64_t{1'000'000'000} + log.stx_btime.tv_nsec;
}

std::string Folder::database_id() const {
  struct statx file {};
  if (::statx(AT_FDCWD, database().c_str(), 0, STATX_INO | STATX_BTIME, &file) != 0) return "";
  return fmt::format("{} {}.{}", file.stx_ino, file.stx_btime.tv_sec, file.stx_btime.tv_nsec);
}

bool Folder::has_copy() const {
  return is_there(path_ / kWitness) &&
         read_file(path_ / kWitness, kKiB).value_or("") != database_id();
}

Status Folder::note_witness(const std::string& database_id) const {
  const Result<std::string> noted = read_file(path_ / kWitness, kKiB);
  if (noted.ok() && *noted == database_id) return ok();
  return replace_file(path_ / kWitness, database_id, 0600);
}

Status Folder::renew_witness() const {
  if (is_there(path_ / kWitness) && read_file(path_ / kWitness, kKiB).value_or("").empty())
    return ok();
  return note_witness(database_id());
}

bool Folder::take_voucher() const { return ::unlink((path_.string() + ".vouched").c_str()) == 0; }

Status Folder::move_data_to(const fs::path& aside) const {
  for (const fs::path& part : {path_ / "pledge", restored(), path_ / "member"}) {
    if (is_there(part)) RETURN_IF_ERROR(move_file(part, aside / part.filename()));
  }
  return ok();
}

Status Folder::set_outdated_aside() const {
  RETURN_IF_ERROR(note_witness(""));
  if (!is_there(path_ / "member")) return settle();
  RETURN_IF_ERROR(erase(path_ / "outdated"));
  RETURN_IF_ERROR(make_private_folder(path_ / "outdated"));
  return move_data_to(path_ / "outdated");
}

Result<fs::path> Folder::begin_with(const fs::path& snapshot) const {
  fs::path aside;
  if (is_there(path_ / "member") || is_there(restored())) {
    ASSIGN_OR_RETURN(aside, make_unique_folder(path_, "old."));
    RETURN_IF_ERROR(hand_over(aside));
    RETURN_IF_ERROR(move_data_to(aside));
  }
  RETURN_IF_ERROR(settle());
  RETURN_IF_ERROR(hand_over(snapshot));
  RETURN_IF_ERROR(move_file(snapshot, restored()));
  return aside;
}

}  // namespace caravan::member
