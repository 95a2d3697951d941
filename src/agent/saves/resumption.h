#pragma once

#include <functional>

#include "agent/saves/saved_group.h"

namespace caravan {

// One attempt to run a save's VMs again, which uses the save up (P13):
//
//   read the records ─▶ load and audit ─▶ the registry raises the epochs ─▶ mark the file ─▶ run
//
// Call it with the lock, which it releases.
class Resumption {
 public:
  // Another thread may change these meanwhile.
  struct Terms {
    bool registered = false;  // The agent has joined the registry, and has been judged.
    bool forced = false;      // An operator answers for a save that the registry has not cleared.
    bool unattended = false;  // The file's marks will do if no member answers.
    bool called_off = false;
    // The attempt sets this while its guests are loaded, and only an answer or `forced` can help.
    bool awaits_registry = false;
  };

  Resumption(SavedGroup& group, Terms& terms) : group_(group), terms_(terms) {}

  // Runs all that are cleared. The others' notes say why not.
  Status run() REQUIRES(host_lock);

 private:
  using Places = SavedGroup::Places;

  Status resume(Places places) REQUIRES(host_lock);
  Status check_wanted() const;
  bool may_go_unheard() const;
  std::vector<records::Vm> records_of(const Places& places) const;
  Result<Places> clear(const Places& places) REQUIRES(host_lock);
  Status load(const Places& places, bool templates) REQUIRES(host_lock);
  Result<Places> spend(Places places) REQUIRES(host_lock);
  Status release(const Places& places) REQUIRES(host_lock);
  void put_back(int place, SaveNote note) REQUIRES(host_lock);

  SavedGroup& group_;
  Host& host_ = group_.host_;
  Terms& terms_;
  bool unheard_ = false;  // It goes ahead without the registry.
  bool doubts_templates_ = false;
};

}  // namespace caravan
