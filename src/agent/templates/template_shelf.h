#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/templates/template_file.h"

namespace caravan {

// What a host has under one template's name: a file for each digest, and at most one of them held
// in memory. It knows nothing of the registry.
//
// Whatever uses the disk releases the lock meanwhile. Only one thread at a time may change it.
class TemplateShelf {
 public:
  using Exporter = std::function<Status(const api::TemplateFile& label, TemplateImage& image)>;

  TemplateShelf(Host& host, Folder& folder, std::string name)
      : host_(host), folder_(folder), name_(std::move(name)) {}

  const std::string& name() const { return name_; }
  bool has_files() const REQUIRES(host_lock) { return !files_.empty(); }
  bool empty() const REQUIRES(host_lock) { return files_.empty() && !held(); }
  std::optional<TemplateIdentity> held() const REQUIRES(host_lock);
  // Those in memory or in a usable file, with the held one first.
  records::Holding copies() const REQUIRES(host_lock);
  // The one of those with that digest, or without a digest the first that is tagged.
  std::optional<TemplateIdentity> copy(const std::string& digest = "") const REQUIRES(host_lock);
  // The copies, and the unreadable files that have a label.
  records::Holding possible_copies() const REQUIRES(host_lock);
  bool may_have(const std::string& digest) const REQUIRES(host_lock) {
    return copy(digest) || !why_unreadable(digest).empty();
  }
  // Whether the host may have more than `copies`, because a file cannot be read.
  bool unsure() const REQUIRES(host_lock);
  // Why that file cannot be read. Empty if it can, or if there is none.
  std::string why_unreadable(const std::string& digest) const REQUIRES(host_lock);
  bool all_usable() const REQUIRES(host_lock);
  // Of the copies, and of the files that are not usable.
  std::vector<std::string> digests() const REQUIRES(host_lock);
  bool on_disk(const std::string& digest) const REQUIRES(host_lock);
  std::set<std::string> disks() const REQUIRES(host_lock);  // The base disks that files name.
  bool is_untagged(const std::string& digest) const REQUIRES(host_lock) {
    return !holds(digest) && files_.contains(digest) && !files_.at(digest).tagged;
  }
  // Whether anything but the hold maps the held copy. It yields.
  bool is_mapped() const REQUIRES(host_lock);

  api::Template describe(const TemplateIdentity& identity) const REQUIRES(host_lock);
  // The files that are not in memory, for a reason that an operator should see.
  std::vector<api::Template> describe_idle_files(bool conflicted) const REQUIRES(host_lock);

  // `names` are all of the template's that the folder lists.
  void take_up(const std::vector<std::string>& names) REQUIRES(host_lock);
  // The host is known to have had this copy. Its file counts as unreadable, unless it has been
  // found.
  void expect(const records::Template& copy) REQUIRES(host_lock);
  Status write(const api::TemplateFile& label, std::span<const FrameId> frames,
               TemplateDraft& draft) REQUIRES(host_lock);
  // Holds the file's bytes in memory. If that fails, the file says so.
  void load(const std::string& digest) REQUIRES(host_lock);
  // An untagged copy leaves memory, so this fails if it cannot have a file.
  Status set_tagged(const std::string& digest, bool tagged) REQUIRES(host_lock);
  // From the disk, and then from memory. The VMs that were made from it keep their frames.
  Status remove(const std::string& digest) REQUIRES(host_lock);
  void note_problem(const std::string& digest, const std::string& problem) REQUIRES(host_lock);
  // Finds and reads the files, and writes the held copy's again if it is missing or wrong.
  Status repair() REQUIRES(host_lock);
  // The other way round: see `scrub_template`.
  std::string scrub() REQUIRES(host_lock);
  // Whether it has one file, and the disk has all of the held copy's bytes in that. If not, only
  // `repair` can say more. After `read_ahead`, the next call only sees that the file is unchanged.
  bool is_saved() REQUIRES(host_lock);
  void read_ahead() REQUIRES(host_lock);

  // These may run beside a change.

  uint64_t repairs() const REQUIRES(host_lock) { return repairs_; }  // Files written again.
  // What a scrub last found wrong. Bad memory stays bad, so this lasts as long as the agent.
  const std::string& damage() const REQUIRES(host_lock) { return damage_; }
  // Whether `repair` has anything to do, as far as a glance at the files shows.
  bool needs_repair() REQUIRES(host_lock);
  // Whether any of these files has yet to be taken up.
  bool lacks_any(const std::vector<std::string>& names) const REQUIRES(host_lock);
  Status read_through(const std::string& digest, const std::function<Status()>& progress)
      REQUIRES(host_lock);
  Status export_copy(const TemplateIdentity& identity, const Exporter& send) REQUIRES(host_lock);

  // The digest of bytes that are being created or fetched, whose file is not listed meanwhile.
  std::string arriving GUARDED_BY(host_lock);

 private:
  struct Reading {
    std::string version;  // Of the file, from before it was read.
    Instant at;
  };

  // The only one, if it is sound and has the held copy's pages.
  std::optional<TemplateFile> file_of_held() const REQUIRES(host_lock);
  const TemplateIndex::Entry* entry() const REQUIRES(host_lock);
  bool holds(const std::string& digest) const REQUIRES(host_lock);
  void release() REQUIRES(host_lock);
  void note_failure(const std::string& digest, const Status& why) REQUIRES(host_lock);
  api::TemplateFile plain_label(const TemplateIdentity& identity) const REQUIRES(host_lock);
  Status write_from_memory() REQUIRES(host_lock);

  Host& host_;
  Folder& folder_;
  const std::string name_;
  std::map<std::string, TemplateFile> files_ GUARDED_BY(host_lock);  // By digest.
  std::vector<std::string> taken_up_ GUARDED_BY(host_lock);
  std::string damage_ GUARDED_BY(host_lock);
  std::optional<Reading> read_ahead_ GUARDED_BY(host_lock);
  uint64_t repairs_ GUARDED_BY(host_lock) = 0;
};

records::Template record_of(const TemplateIdentity& identity);

// Pins a frame for each page of `image`. DATA_LOSS unless it has the digest that `label` gives.
Status read_template_in(Host& host, const api::TemplateFile& label, TemplateImage& image,
                        Pins& frames, const FilledFrames& filled = {}) REQUIRES(host_lock);

void warn_of_template(Host& host, const std::string& name, const std::string& what)
    REQUIRES(host_lock);

}  // namespace caravan
