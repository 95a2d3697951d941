#include "member/database.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>

#include <array>
#include <fstream>

#include "base/socket.h"
#include "base/units.h"
#include "member/child.h"

namespace caravan::member {
namespace {

namespace fs = std::filesystem;

Result<bool> succeeds(std::vector<std::string> command, const fs::path& database,
                      const Folder& folder) {
  command.push_back(database);
  ASSIGN_OR_RETURN(Child child,
                   Child::start(std::move(command), folder.run(), folder.lock(), /*quiet=*/true));
  return wait_for(child.ended(), POLLIN, patience_with(database)) && child.wait() == 0;
}

}  // namespace

Duration patience_with(const fs::path& database) {
  std::error_code missing;
  const uintmax_t bytes = fs::file_size(database, missing);
  return 2min + 1s * static_cast<int64_t>(missing ? 0 : bytes / kMiB);
}

bool is_cut_short(const fs::path& database) {
  struct {
    std::array<char, 24> before;
    uint32_t page_bytes;
    std::array<char, 28> between;
    uint64_t pages;
  } head{};
  std::error_code missing;
  return std::ifstream(database, std::ios::binary)
             .read(reinterpret_cast<char*>(&head), sizeof head) &&
         fs::file_size(database, missing) < head.pages * head.page_bytes;
}

Result<bool> is_sound(const Folder& folder) {
  return succeeds({"etcdctl", "snapshot", "status"}, folder.database(), folder);
}

Result<bool> can_unpack(const fs::path& snapshot, const Folder& folder) {
  if (is_cut_short(snapshot)) return false;
  const std::string trial = (folder.run() / Folder::kScratchName).string() + ".trial";
  std::error_code ignored;
  const absl::Cleanup remove = [&] { fs::remove_all(trial, ignored); };
  ASSIGN_OR_RETURN(
      const bool unpacked,
      succeeds({"etcdctl", "snapshot", "restore", "--data-dir=" + trial}, snapshot, folder));
  if (!unpacked) RETURN_IF_ERROR(folder.check_room());
  return unpacked;
}

}  // namespace caravan::member
