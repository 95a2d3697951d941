#include "member/salvage.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>

#include "base/socket.h"
#include "member/child.h"
#include "member/database.h"
#include "member/folder.h"
#include "member/local_etcd.h"
#include "member/options.h"
#include "member/pages.h"
#include "member/wal.h"
#include "registry/store/etcd_socket.h"

namespace caravan::member {
namespace {

namespace fs = std::filesystem;

Status damaged(const Folder& folder) {
  return error(Code::kDataLoss, "{} is damaged, so no snapshot was made; restore an earlier one",
               folder.database().string());
}

Result<Salvaged> save(const Folder& folder, const fs::path& file, const Source& source,
                      bool has_log) {
  const auto trial = [&](const fs::path& snapshot) { return can_unpack(snapshot, folder); };
  ASSIGN_OR_RETURN(const Saved saved, save_snapshot(file, source, trial));
  return Salvaged{saved, has_log};
}

// Empty if etcd cannot start on it. `applied` is the last entry that its database has.
Result<std::optional<Salvaged>> replay(const Folder& copy, uint64_t applied, const fs::path& file) {
  ASSIGN_OR_RETURN(const Disk disk, copy.inspect());
  if (disk.holds() != Disk::LOG) return std::nullopt;
  ASSIGN_OR_RETURN(const bool sound, commit_whole_wal(copy.wal()));
  // Records that were wiped from its end look like room that it has yet to use.
  const bool has_log = sound && disk.index() >= applied;
  ASSIGN_OR_RETURN(const std::string key, copy.make_key());
  Options alone{.quota_bytes = Options::kMostQuotaBytes};
  ASSIGN_OR_RETURN(alone.peers, Peers::parse("copy=127.0.0.1:1", "copy", /*tls=*/false));
  std::vector<std::string> command = etcd_command(alone, {alone.peers.to_string()});
  command.insert(command.end(),
                 {"--force-new-cluster", "--log-level=error", "--enable-grpc-gateway=false"});
  ASSIGN_OR_RETURN(const Child child, Child::start(command, copy.run(), copy.lock()));
  LocalEtcd etcd(copy, EtcdSocket::administrators_token(key));
  for (const Instant end = Clock::now() + patience_with(copy.database()); !etcd.catch_up().ok();) {
    if (wait_for(child.ended(), POLLIN, 20ms) || Clock::now() > end) return std::nullopt;
  }
  return save(
      copy, file, [&](const Sink& sink) { return etcd.snapshot(sink); }, has_log);
}

}  // namespace

Result<Salvaged> salvage(const fs::path& data_dir, const fs::path& file) {
  std::error_code failure;
  if (!fs::exists(data_dir / "member", failure))
    return invalid("{} holds no member's data", data_dir.string());
  ASSIGN_OR_RETURN(const Folder folder, Folder::open(data_dir));
  if (is_cut_short(folder.database())) return damaged(folder);
  ASSIGN_OR_RETURN(const Folder copy, Folder::open(folder.run() / Folder::kScratchName));
  const absl::Cleanup remove = [&] { fs::remove_all(copy.path(), failure); };
  fs::copy(folder.path() / "member", copy.path() / "member", fs::copy_options::recursive, failure);
  if (failure) {
    return error(Code::kInternal, "cannot copy the member's data to {}: {}", copy.path().string(),
                 failure.message());
  }
  const std::optional<History> database = read_pages(folder.database());
  ASSIGN_OR_RETURN(std::optional<Salvaged> replayed,
                   replay(copy, database.value_or(History()).applied, file));
  if (replayed) {
    replayed->has_database = database.has_value();
    return *replayed;
  }
  ASSIGN_OR_RETURN(const bool sound, is_sound(folder));
  if (!sound || !database) return damaged(folder);
  return save(copy, file, snapshot_of_database(folder.database()), /*has_log=*/false);
}

}  // namespace caravan::member
