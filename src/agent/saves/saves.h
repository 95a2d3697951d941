#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "agent/host/part.h"
#include "agent/saves/guests_in_doubt.h"
#include "agent/saves/resumption.h"

namespace caravan {

// The saves on a host's disk. It lists their VMs and resumes them; saving.h makes new ones.
// Thread-safe. Call it without the lock, unless a method requires that.
class Saves final : public Part {
 public:
  // With `unattended`, a save may resume although no member answers.
  Saves(SaveSite site, bool unattended) : site_(std::move(site)), unattended_(unattended) {}

  static bool any_in(SaveFolder& folder);
  static std::string draft_of(const std::string& id) { return id + ".draft"; }
  const SaveSite& site() const { return site_; }

  // Once, after the guests have been adopted: takes on the saves of earlier agents, settles the
  // guests that those left halfway, and starts a thread that looks after the saves.
  void open();
  // The registry has judged the host's inventory, so the saves that were found may resume.
  void note_registered();
  // Whether a save is resuming, or is due to, once that has had so long to end.
  bool is_resuming(Duration patience) const;

  // Resumes the saves that these VMs are in, and gives the names of all that have resumed.
  Result<std::vector<std::string>> resume(const std::set<std::string>& names, bool force);

  // No save resumes for as long as this exists. Make and destroy it with the lock.
  class Hold {
   public:
    explicit Hold(Saves& saves) REQUIRES(host_lock);  // It waits for one that is under way.
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold() REQUIRES(host_lock) { --saves_.holds_; }

   private:
    Saves& saves_;
  };
  // The host is to be switched off, so this agent resumes no save by itself, or only `after` that.
  void keep_saved(std::optional<Duration> after) REQUIRES(host_lock);
  // Whether a power cut would cost this copy nothing, now and until an operator resumes it.
  bool is_safe(const Vm& vm) const REQUIRES(host_lock);

  // Gives a draft its name, which is the commit, and ends the guests. They must be stopped, and as
  // the file has them. If it fails, they run on, unless they are in doubt.
  Status commit(const std::string& id, std::span<const std::shared_ptr<Vm>> guests)
      REQUIRES(host_lock);

  // Of a save that is under way or has ended, for the host's figures.
  void note_progress(const api::Migration& save) REQUIRES(host_lock);

  void describe(api::Host& host) const override;
  void describe(const api::Names& names, api::VmList& vms) const override;

 private:
  struct Kept {
    std::unique_ptr<SavedGroup> group;
    Resumption::Terms terms;
    bool under_way = false;
    Instant next_try{};
    Duration pause = 1s;  // After the next failure.
    uint64_t orders = 0;
    uint64_t orders_tried = 0;
    Status failure;  // Of the last try.
  };

  bool scan() REQUIRES(host_lock);
  bool could_resume(const Vm& vm) const REQUIRES(host_lock);
  void note_trouble(const std::string& file, const std::string& what) REQUIRES(host_lock);
  Status take_on(const std::string& id) REQUIRES(host_lock);
  [[noreturn]] void keep();
  bool is_due(const Kept& kept) const REQUIRES(host_lock);
  void try_to_resume(Kept& kept) REQUIRES(host_lock);
  Status obey(Kept& kept, const std::set<std::string>& names, bool force) REQUIRES(host_lock);

  const SaveSite site_;
  const bool unattended_;
  Host& host_ = site_.host;
  const std::unique_ptr<Platform::Wakeup> news_ = host_.platform.make_wakeup();
  const Instant began_ = host_.lock.now();

  std::list<std::shared_ptr<Kept>> kept_ GUARDED_BY(host_lock);
  std::set<std::string> known_ GUARDED_BY(host_lock);  // The ids of those, and of commits.
  std::map<std::string, std::string> troubles_ GUARDED_BY(host_lock);  // By file.
  GuestsInDoubt in_doubt_ GUARDED_BY(host_lock){host_};
  std::map<std::string, api::Migration> under_way_ GUARDED_BY(host_lock);  // By id.
  uint64_t bytes_per_s_ GUARDED_BY(host_lock) = 0;
  bool registered_ GUARDED_BY(host_lock) = false;
  Instant resume_at_ GUARDED_BY(host_lock) = began_;
  int holds_ GUARDED_BY(host_lock) = 0;
};

}  // namespace caravan
