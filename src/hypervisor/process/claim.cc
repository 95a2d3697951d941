#include "hypervisor/process/claim.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <optional>

#include "base/random.h"
#include "hypervisor/process/abi/guest_region.h"

namespace caravan {
namespace {

constexpr int64_t kPlaces = int64_t{1} << 32;
constexpr int64_t kHosts = int64_t{1} << 30;
constexpr int64_t kMarks = int64_t{1} << 31;  // Their ranges come after those of all hosts.
// The square root of the largest group, so that no file has more locks than another.
constexpr long kCohortSize = 64;
constexpr const char* kCohortName = "caravan-cohort";

int64_t agents_byte_of(const std::string& badge) {
  return HostClaim::tag_of(badge) * (1 + kPlaces);
}

int64_t first_byte_of(const std::string& mark) {
  return kHosts * (1 + kPlaces) + static_cast<int64_t>(hash_text(mark) % kMarks) * kHosts;
}

// Each opening has locks of its own.
Result<Fd> open_common_file() { return open_file("/proc/self/ns/user", O_RDONLY); }
Result<Fd> open_network_file() { return open_file("/proc/self/ns/net", O_RDONLY); }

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

// The first byte of any one lock that others have in the range.
Result<std::optional<int64_t>> find_lock(const Fd& file, int64_t first, int64_t end) {
  if (first >= end) return std::nullopt;
  struct flock range {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = first, .l_len = end - first
  };
  if (::fcntl(file.get(), F_OFD_GETLK, &range) != 0)
    return os_error("cannot look at the host's locks");
  if (range.l_type == F_UNLCK) return std::nullopt;
  return std::max<int64_t>(range.l_start, first);
}

Result<bool> locked_by_others(const Fd& file, int64_t first, int64_t end) {
  ASSIGN_OR_RETURN(const std::optional<int64_t> byte, find_lock(file, first, end));
  return byte.has_value();
}

Result<HostClaim::Place> place_of(int file) {
  struct stat status {};
  if (::fstat(file, &status) != 0) return os_error("cannot identify a VM's shared memory");
  return static_cast<HostClaim::Place>(status.st_ino);
}

// Whether others have locked any but the known ones of the places that begin at this byte.
Result<bool> locked_beyond(const Fd& file, int64_t places,
                           const std::set<HostClaim::Place>& known) {
  int64_t first = places;
  for (const HostClaim::Place place : known) {
    ASSIGN_OR_RETURN(const bool shared, locked_by_others(file, first, places + place));
    if (shared) return true;
    first = places + place + 1;
  }
  return locked_by_others(file, first, places + kPlaces);
}

// Each lock is of one byte.
Result<std::vector<int64_t>> find_locks(const Fd& file,
                                        std::vector<std::pair<int64_t, int64_t>> ranges) {
  std::vector<int64_t> bytes;
  while (!ranges.empty()) {
    const auto [first, end] = ranges.back();
    ranges.pop_back();
    ASSIGN_OR_RETURN(const std::optional<int64_t> byte, find_lock(file, first, end));
    if (!byte) continue;
    bytes.push_back(*byte);
    ranges.insert(ranges.end(), {{first, *byte}, {*byte + 1, end}});
  }
  return bytes;
}

}  // namespace

HostClaim::HostClaim(std::string badge, std::filesystem::path folder, Marks marks, Fd file)
    : badge_(std::move(badge)),
      folder_(std::move(folder)),
      marks_(std::move(marks)),
      file_(std::move(file)),
      agents_byte_(agents_byte_of(badge_)) {}

HostClaim::Tag HostClaim::tag_of(const std::string& badge) {
  return static_cast<Tag>(hash_text(badge) % kHosts);
}

// Two of each mark are enough to show that there is more than one.
Result<std::set<HostClaim::Tag>> HostClaim::tags_under(const Marks& marks) {
  std::set<Tag> tags;
  const Result<Fd> network = open_network_file();
  if (!network.ok()) return tags;
  for (const std::string& mark : marks) {
    const int64_t first = first_byte_of(mark);
    ASSIGN_OR_RETURN(const auto one, find_lock(*network, first, first + kHosts));
    if (!one) continue;
    ASSIGN_OR_RETURN(const auto lower, find_lock(*network, first, *one));
    ASSIGN_OR_RETURN(const auto higher, find_lock(*network, *one + 1, first + kHosts));
    tags.insert({*one - first, lower.value_or(higher.value_or(*one)) - first});
  }
  return tags;
}

Result<HostClaim::Place> HostClaim::Known::add(pid_t guest) {
  const auto path_of = [&](int number) { return fmt::format("/proc/{}/fd/{}", guest, number); };
  ASSIGN_OR_RETURN(const Fd region, open_file(path_of(kRegionFd), O_PATH));
  ASSIGN_OR_RETURN(const Place own, place_of(region.get()));
  std::error_code failure;
  const std::string name = std::filesystem::read_symlink(path_of(kClaimFd), failure);
  if (failure && failure.value() != ENOENT)
    return with_errno(failure.value(), "cannot look at " + path_of(kClaimFd));
  if (!name.starts_with(fmt::format("/memfd:{}", kCohortName)))
    return cohorts_.try_emplace(own).first->first;

  ASSIGN_OR_RETURN(Fd file, open_file(path_of(kClaimFd), O_RDONLY));
  ASSIGN_OR_RETURN(const Place place, place_of(file.get()));
  Members& members = cohorts_[place];
  members.file = std::move(file);
  members.places.insert(own);
  return place;
}

void HostClaim::Known::keep_only(const std::set<Place>& wanted) {
  std::erase_if(cohorts_, [&](const auto& cohort) { return !wanted.contains(cohort.first); });
}

Result<std::set<HostClaim::Place>> HostClaim::Known::places() const {
  std::set<Place> places;
  for (const auto& [place, members] : cohorts_) {
    if (members.file) {
      ASSIGN_OR_RETURN(const bool more, locked_beyond(members.file, 0, members.places));
      if (more) continue;
    }
    places.insert(place);
  }
  return places;
}

Result<HostClaim> HostClaim::take(const std::string& badge, const std::filesystem::path& folder,
                                  const Marks& marks) {
  ASSIGN_OR_RETURN(Fd file, open_common_file());
  HostClaim claim(badge, folder, marks, std::move(file));
  const int64_t byte = claim.agents_byte_;
  RETURN_IF_ERROR(lock(claim.file_, byte));
  ASSIGN_OR_RETURN(const bool taken, locked_by_others(claim.file_, byte, byte + 1));
  if (taken) return another_agent();
  if (Result<Fd> network = open_network_file(); network.ok() && lock(*network, byte).ok()) {
    if (locked_by_others(*network, byte, byte + 1).value_or(false)) return another_agent();
    claim.network_ = *std::move(network);
  }
  return claim;
}

struct HostClaim::Cohort {
  Fd file;
  std::vector<Fd> locks;
};

std::vector<int> HostClaim::Share::descriptors() const {
  std::vector<int> all = {own.get()};
  for (const Fd& each : cohort->locks) all.push_back(each.get());
  return all;
}

Result<HostClaim::Share> HostClaim::share_for(int region_file) const {
  ASSIGN_OR_RETURN(const Place place, place_of(region_file));
  ASSIGN_OR_RETURN(std::shared_ptr<const Cohort> cohort, join_cohort());
  ASSIGN_OR_RETURN(Fd own,
                   open_file(fmt::format("/proc/self/fd/{}", cohort->file.get()), O_RDONLY));
  RETURN_IF_ERROR(lock(own, place));
  return Share{std::move(own), std::move(cohort)};
}

Result<std::shared_ptr<const HostClaim::Cohort>> HostClaim::join_cohort() const {
  Cohorts& cohorts = *cohorts_;
  const MutexLock holding(cohorts.mutex);
  std::erase_if(cohorts.all, [](const auto& cohort) { return cohort.expired(); });
  for (const std::weak_ptr<const Cohort>& cohort : cohorts.all) {
    if (cohort.use_count() >= kCohortSize) continue;
    if (std::shared_ptr<const Cohort> joined = cohort.lock()) return joined;
  }
  ASSIGN_OR_RETURN(Cohort made, make_cohort());
  auto cohort = std::make_shared<const Cohort>(std::move(made));
  cohorts.all.push_back(cohort);
  return cohort;
}

Result<HostClaim::Cohort> HostClaim::make_cohort() const {
  Cohort cohort;
  ASSIGN_OR_RETURN(cohort.file, create_memory_file(kCohortName, 0));
  ASSIGN_OR_RETURN(const Place place, place_of(cohort.file.get()));
  const int64_t byte = agents_byte_ + 1 + place;
  ASSIGN_OR_RETURN(Fd common, open_common_file());
  RETURN_IF_ERROR(lock(common, byte));
  cohort.locks.push_back(std::move(common));
  if (Result<Fd> folder = open_folder(folder_); folder.ok() && lock(*folder, byte).ok())
    cohort.locks.push_back(*std::move(folder));
  if (!network_) return cohort;
  ASSIGN_OR_RETURN(Fd network, open_network_file());
  RETURN_IF_ERROR(lock(network, byte));
  for (const std::string& mark : marks_)
    RETURN_IF_ERROR(lock(network, first_byte_of(mark) + tag_of(badge_)));
  for (const std::string& mark : machine_)
    RETURN_IF_ERROR(lock(network, first_byte_of(mark) + tag_of(badge_)));
  cohort.locks.push_back(std::move(network));
  return cohort;
}

Result<bool> HostClaim::shared_beyond(const std::set<Place>& known) const {
  const int64_t first = agents_byte_ + 1;
  const Result<Fd> folder = open_folder(folder_);
  if (folder.ok() && locked_beyond(*folder, first, known).value_or(false)) return true;
  if (network_ && locked_beyond(network_, first, known).value_or(false)) return true;
  return locked_beyond(file_, first, known);
}

std::set<HostClaim::Place> HostClaim::places_of_strangers() const {
  std::set<Place> places;
  const Result<Fd> folder = open_folder(folder_);
  if (!folder.ok()) return places;
  const auto bytes = find_locks(
      *folder, {{0, agents_byte_}, {agents_byte_ + 1 + kPlaces, kHosts * (1 + kPlaces)}});
  for (const int64_t byte : bytes.value_or(std::vector<int64_t>()))
    places.insert(static_cast<Place>(byte % (1 + kPlaces) - 1));
  return places;
}

Result<std::set<HostClaim::Place>> HostClaim::places_of_abandoned() const {
  std::set<Place> places;
  if (!network_) return places;
  std::set<Tag> tags;
  for (const std::string& mark : machine_) {
    const int64_t first = first_byte_of(mark);
    ASSIGN_OR_RETURN(const auto bytes, find_locks(network_, {{first, first + kHosts}}));
    for (const int64_t byte : bytes) tags.insert(byte - first);
  }
  for (const Tag tag : tags) {
    const int64_t agent = tag * (1 + kPlaces);
    if (agent == agents_byte_) continue;
    ASSIGN_OR_RETURN(const auto bytes, find_locks(network_, {{agent, agent + 1 + kPlaces}}));
    if (std::ranges::count(bytes, agent) > 0) continue;
    for (const int64_t byte : bytes) places.insert(static_cast<Place>(byte - agent - 1));
  }
  return places;
}

Status another_agent() {
  return error(Code::kAlreadyExists,
               "this host already has an agent: another agent of this host is still there; end it "
               "first");
}

}  // namespace caravan
