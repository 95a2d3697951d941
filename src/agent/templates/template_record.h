#pragma once

#include <string>

#include "agent/templates/template_shelf.h"

namespace caravan {

// Keeps the registry's record of one shelf true, and the shelf to the registry's verdict.
//
// A file is written before the registry is told, and removed after. So wherever a crash falls, the
// registry counts no copy that a reboot would take. A file that cannot be read or found keeps its
// record: it stands in for no other copy, but it may be the last.
//
// Only one thread at a time may change it, and each change releases the lock meanwhile.
class TemplateRecord {
 public:
  TemplateRecord(Host& host, TemplateShelf& shelf, const Vouches& vouches)
      : host_(host), shelf_(shelf), vouches_(vouches) {}

  // False if the registry may not agree with the shelf. Only `report` makes sure again.
  bool settled() const REQUIRES(host_lock) { return settled_; }
  void unsettle() REQUIRES(host_lock) { settled_ = false; }
  // The shelf has none of the files that are on record. The next report finds out which those are.
  void miss_files() REQUIRES(host_lock) { misses_files_ = true; }
  bool conflicted() const REQUIRES(host_lock) { return conflicted_; }  // At the last report.

  // Tells the registry what the shelf has, and tags each copy as it answers. That write also keeps
  // an earlier one from landing late.
  Status report() REQUIRES(host_lock);
  // The same, and then loads the copy that the name means, if that is only on disk.
  Status report_and_load() REQUIRES(host_lock);

  enum class Origin { kCreated, kFetched };
  // Finishes the file, records it, and holds the frames.
  Status keep(const api::TemplateFile& label, const Pins& frames, TemplateDraft& draft,
              Origin origin) REQUIRES(host_lock);
  // FAILED_PRECONDITION for what may be the fleet's last copy of those bytes, unless `force`.
  Status remove(const std::string& digest, bool force) REQUIRES(host_lock);
  // Repairs the shelf, and reports the copies that it turns out to have lost or gained.
  Status repair() REQUIRES(host_lock);

 private:
  Status withdraw(const std::string& digest, bool force, bool by_order = false) REQUIRES(host_lock);

  Host& host_;
  TemplateShelf& shelf_;
  const Vouches& vouches_;
  bool settled_ GUARDED_BY(host_lock) = true;
  bool misses_files_ GUARDED_BY(host_lock) = false;
  bool conflicted_ GUARDED_BY(host_lock) = false;
};

Status template_name_taken(const std::string& name);

}  // namespace caravan
