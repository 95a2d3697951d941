#pragma once

// A VM's *trail* on this host names the other hosts that may have had a copy of it: the other end
// of each of its migrations, and those that such a host has named in turn. It stays when the VM has
// left. Both ends note a migration before any of it is sent, so from any copy the trails lead to
// every other, whatever etcd has forgotten or has been made to say. A disk can lose the latest
// notes, though, so a trail never shows that a VM has not gone somewhere.

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/background_writer.h"
#include "base/mutex.h"
#include "base/notifier.h"
#include "proto/agent.pb.h"
#include "proto/records.pb.h"
#include "proto/wire.pb.h"

namespace caravan {

// Thread-safe. What is noted is in the file a moment later, and then on the disk. A host whose
// disk hangs must still be drained, so no caller but that of `make_durable` touches the file.
class Trails {
 public:
  // Beyond `most` entries, the oldest are remembered only as hosts that may have had any VM.
  // It keeps as many deletions.
  explicit Trails(std::filesystem::path file, size_t most = 50'000);

  // These two flush, so call them without the host's lock.
  void note_departure(const records::Migration& move);
  void note_arrival(const records::Migration& move);
  // The VMs that `status` calls committed have left.
  void note_commit(const records::Migration& move, const api::Migration& status);
  // These VMs have been deleted here, whatever a restored etcd may say.
  void note_deletions(const std::vector<records::Vm>& vms);
  // This host knows what has become of the VMs that it offered in `move`.
  void note_end(const records::Migration& move);
  void flush(Duration patience = BackgroundWriter::kPatience) { writer_.flush(patience); }

  // Of every VM that has had the name.
  std::vector<api::VmList::Lead> leads(const std::string& name) const;
  // The last move that has taken each of those away.
  std::vector<api::VmList::Departure> departures(const std::string& name) const;
  // The uids of those that have a trail here, and of those that were deleted here.
  std::set<uint64_t> remembered(const std::string& name) const;
  std::set<uint64_t> deleted(const std::string& name) const;
  // The departures whose end has not been noted, each as a migration of one VM.
  std::vector<records::Migration> unended() const;
  std::set<std::string> hosts() const;  // On the trail of any VM.

  // The rest is for hosts that compare their VMs (agent/daemon/rivals.h).

  // `host` has answered for the VMs of `claim`, which ran here, and has no second copy.
  void note_answer(const std::string& host, const records::Migration& claim);
  // The hosts on the VM's trail that have not answered for it since they may have got it.
  std::vector<std::string> unanswered(const records::Vm& vm) const;
  // A source names those in its greeting, since it may be gone before the destination can ask it.
  void hand_on(const records::Migration& move, wire::Hello& hello) const;
  void take_over(const records::Migration& move, const wire::Hello& hello);
  // Makes `host` due, unless it has answered for the VM in this epoch. Returns whether it is.
  bool follow(const std::string& host, const records::Vm& vm);
  // Makes every host on the VM's trail due.
  void retrace(const records::Vm& vm);
  std::set<std::string> take_due();

  // One thread calls this over and over. It waits a while for something to do.
  void make_durable();

 private:
  struct Entry {
    uint64_t epoch = 0;  // The latest that the host is known to have had, or been offered.
    bool answered = false;
    std::optional<uint64_t> left_in_epoch;  // When the VM last moved from here to the host.
    uint64_t asked_in_epoch = 0;            // It is not in the file.
    uint64_t serial = 0;                    // Gives their order.
  };
  struct Key {
    std::string name;
    uint64_t uid = 0;
    std::string host;

    auto operator<=>(const Key&) const = default;
  };

  struct Offer {
    std::string host;
    uint64_t epoch = 0;
    std::string migration;
  };

  void note(const std::string& host, const records::Migration& move, uint64_t moves);
  // These four return their line of the file.
  std::string set_deleted(const Key& key) REQUIRES(mutex_);
  std::string set(const Key& key, uint64_t epoch, bool answered) REQUIRES(mutex_);
  std::string set_left(const Key& key, uint64_t epoch) REQUIRES(mutex_);
  std::string set_offer(const std::string& name, uint64_t uid, const Offer& offer) REQUIRES(mutex_);
  void append(const std::string& lines) REQUIRES(mutex_);
  void write_appended();
  std::string compact() REQUIRES(mutex_);
  std::vector<std::pair<Key, Entry>> trail_of(const std::string& name) const REQUIRES(mutex_);

  const std::filesystem::path file_;
  const size_t most_;
  Notifier changed_;
  mutable Mutex mutex_;
  std::map<Key, Entry> entries_ GUARDED_BY(mutex_);
  std::map<Key, uint64_t> deleted_ GUARDED_BY(mutex_);  // With their serials.
  std::map<std::pair<std::string, uint64_t>, Offer> offers_ GUARDED_BY(mutex_);  // By name and uid.
  std::set<std::string> due_ GUARDED_BY(mutex_);
  uint64_t changes_ GUARDED_BY(mutex_) = 0;
  uint64_t compacted_ GUARDED_BY(mutex_) = 0;  // The changes at the last compaction.
  std::string unwritten_ GUARDED_BY(mutex_);
  bool unsynced_ GUARDED_BY(mutex_) = false;
  bool incomplete_ GUARDED_BY(mutex_) = false;  // The file must be written anew.
  BackgroundWriter writer_{[this] { write_appended(); }};
};

}  // namespace caravan
