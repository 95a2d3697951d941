#include "hypervisor/simulated/claim.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/random.h"

namespace caravan {
namespace {

constexpr int64_t kPlaces = int64_t{1} << 32;
constexpr uint64_t kHosts = uint64_t{1} << 30;

// Each opening has locks of its own.
Result<Fd> open_common_file() { return open_file("/proc/self/ns/user", O_RDONLY); }

Result<Fd> open_folder(const std::filesystem::path& path) {
  return open_file(path, O_RDONLY | O_DIRECTORY);
}

// The file cannot be written, so all locks are shared. One who needs to be alone takes the lock
// first, and then looks for others.
Status lock(const Fd& file, int64_t byte) {
  struct flock range {
    .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1
  };
  return ::fcntl(file.get(), F_OFD_SETLK, &range) == 0 ? ok() : os_error("cannot lock the host");
}

Result<bool> locked_by_others(const Fd& file, int64_t first, int64_t end) {
  if (first == end) return false;
  struct flock range {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = first, .l_len = end - first
  };
  if (::fcntl(file.get(), F_OFD_GETLK, &range) != 0)
    return os_error("cannot look at the host's locks");
  return range.l_type != F_UNLCK;
}

}  // namespace

HostClaim::HostClaim(std::string token, std::filesystem::path folder, Fd file)
    : token_(std::move(token)),
      folder_(std::move(folder)),
      file_(std::move(file)),
      agents_byte_(static_cast<int64_t>(hash_text(token_) % kHosts) * (1 + kPlaces)) {}

Result<HostClaim::Place> HostClaim::place_of(int region_file) {
  struct stat status {};
  if (::fstat(region_file, &status) != 0) return os_error("cannot identify a VM's shared memory");
  return static_cast<Place>(status.st_ino);
}

Result<HostClaim> HostClaim::take(const std::string& token, const std::filesystem::path& folder) {
  ASSIGN_OR_RETURN(Fd file, open_common_file());
  HostClaim claim(token, folder, std::move(file));
  const int64_t byte = claim.agents_byte_;
  RETURN_IF_ERROR(lock(claim.file_, byte));
  ASSIGN_OR_RETURN(const bool taken, locked_by_others(claim.file_, byte, byte + 1));
  if (taken) return another_agent();
  return claim;
}

Result<std::vector<Fd>> HostClaim::share_for(int region_file) const {
  ASSIGN_OR_RETURN(const Place place, place_of(region_file));
  ASSIGN_OR_RETURN(Fd file, open_common_file());
  const int64_t byte = agents_byte_ + 1 + place;
  RETURN_IF_ERROR(lock(file, byte));
  std::vector<Fd> share;
  share.push_back(std::move(file));
  if (Result<Fd> folder = open_folder(folder_); folder.ok() && lock(*folder, byte).ok())
    share.push_back(*std::move(folder));
  return share;
}

Result<bool> HostClaim::shared_beyond(const std::set<Place>& known) const {
  const Result<Fd> folder = open_folder(folder_);
  if (folder.ok() && shared_beyond(known, *folder).value_or(false)) return true;
  return shared_beyond(known, file_);
}

Result<bool> HostClaim::shared_beyond(const std::set<Place>& known, const Fd& file) const {
  const int64_t places = agents_byte_ + 1;
  int64_t first = places;
  for (const Place place : known) {
    ASSIGN_OR_RETURN(const bool shared, locked_by_others(file, first, places + place));
    if (shared) return true;
    first = places + place + 1;
  }
  return locked_by_others(file, first, places + kPlaces);
}

Status another_agent() {
  return error(Code::kAlreadyExists,
               "this host already has an agent: another agent of this host is still there; end it "
               "first");
}

}  // namespace caravan
