#pragma once

// A member's data folder:
//
//   member/         etcd's own: its log and its database
//   member/place    a `Place`, once that etcd has worked
//   run/etcd:0      etcd's socket, in a folder that only the member's user can enter
//   restored.db     a snapshot, from `restore` until the cluster has formed
//   pledge          a `Disk`, until the cluster has formed
//   witness         the `database_id`, or nothing while the database is a mere copy
//   noted*          see notes.h; a restore leaves these
//   outdated/       what it had when it last replaced itself
//   old.XXXXXX/     what it had before a restore

#include <filesystem>
#include <string>

#include "base/file.h"
#include "base/status.h"
#include "member/peers.h"
#include "proto/member.pb.h"

namespace caravan::member {

class Folder {
 public:
  static constexpr const char* kSocketName = "etcd:0";  // etcd wants it to look like HOST:PORT.
  // These are beside the socket, and go at the next `open`.
  static constexpr const char* kKeyName = "token.key";
  static constexpr const char* kScratchName = "restoring";

  // Makes it if need be, and keeps every other process out. FAILED_PRECONDITION if one is in it.
  static Result<Folder> open(const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path database() const { return path_ / "member/snap/db"; }
  std::filesystem::path wal() const { return path_ / "member/wal"; }
  std::filesystem::path restored() const { return path_ / "restored.db"; }
  std::filesystem::path run() const { return path_ / "run"; }
  // However long the folder's path is, this one fits in a socket's address.
  std::string socket() const;
  // A child that keeps this descriptor keeps others out too.
  int lock() const { return lock_.get(); }

  // Gives the secret by which etcd knows its administrator.
  Result<std::string> make_key() const;

  // The guard counts by `peers`, and etcd by its log. So this fails if the data is that of another
  // member, or of a cluster of another size.
  Status check_place(const Peers& peers) const;
  Status note_place(const Place& place) const;  // Unless it has one.

  // Fails if the disk is too full for etcd, whose failure then says nothing about its data.
  Status check_room() const;

  Result<Disk> inspect() const;
  Result<Disk> pledge(Disk disk, const std::string& token, const Peers& peers) const;
  // Readies a folder with a pledge for etcd's first start.
  Status unpack(const Disk& disk, const Peers& peers) const;
  Status settle() const;  // Once the cluster has formed.
  // When its log was made or copied here, in nanoseconds. It is 0 if the file system does not say.
  uint64_t birth() const;
  // It changes when etcd replaces its database, as with one that a leader has sent. It is empty if
  // there is none.
  std::string database_id() const;
  // See agreement.h. The database with which a cluster has formed is no copy.
  bool has_copy() const;
  Status note_witness(const std::string& database_id) const;
  // Before etcd starts, unless it is known to have a copy. The folder may have moved to another
  // disk, or be an earlier release's.
  Status renew_witness() const;
  // Whether an operator has vouched for the disk. It says so only once.
  bool take_voucher() const;

  // These empty the folder. The first keeps only the latest of what it has moved aside.
  Status set_outdated_aside() const;
  // Then `snapshot`, a file in the folder, is what it begins with. Gives where any data went.
  Result<std::filesystem::path> begin_with(const std::filesystem::path& snapshot) const;

 private:
  Folder() = default;
  Status move_data_to(const std::filesystem::path& aside) const;

  std::filesystem::path path_;
  Fd lock_;
  Fd run_;
};

// Durably. Whatever is at `to` is replaced.
Status move_file(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace caravan::member
