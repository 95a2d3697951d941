#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "agent/host/folder.h"
#include "agent/host/host.h"
#include "agent/host/template_image.h"
#include "agent/host/template_marks.h"
#include "proto/agent.pb.h"

namespace caravan {

// A host's templates, each of which is in its memory, in a file, and in the registry.
//
// The file is written before the registry is told, and removed after. So wherever a crash falls,
// the registry counts no copy that a reboot would take. But disks fail, so a copy counts as
// another's stand-in only if its host has just read the file. Thread-safe; call it without the
// lock.
class Templates {
 public:
  // Without `marks`, a file never wins over the host's own record.
  Templates(Host& host, Folder& folder, TemplateMarks* marks = nullptr)
      : host_(host), folder_(folder), marks_(marks) {}

  // How to ask another host about its copy. Without that, every copy is taken for the last. Call it
  // before any command, and before `repair_files`.
  void ask_holders_with(Registry::Vouches vouches) { vouches_ = std::move(vouches); }

  // `read` gives the request's next piece, or false at its end.
  Result<api::Template> create(const std::function<bool(api::TemplatePiece&)>& read);
  // Takes another host's copy. DATA_LOSS unless `image` has the digest that `label` gives.
  Result<api::Template> import_copy(const api::TemplateFile& label, TemplateImage& image);
  // Gives this host's copy to `send`, which may take its time.
  using Exporter = std::function<Status(const api::TemplateFile& label, TemplateImage& image)>;
  Status export_copy(const std::string& name, const Exporter& send);

  // What the host has under that name, in memory or on disk.
  std::optional<api::Template> find(const std::string& name) const;
  api::TemplateList list() const;
  // FAILED_PRECONDITION for the fleet's last copy, unless `force`.
  Status remove(const std::string& name, bool force);
  // The same, but it also fails while something maps the template, or `while_in_use` runs for it.
  Status remove_if_unused(const std::string& name, bool force);
  // For work that will map the template. It waits until no `remove_if_unused` of it is under way.
  // Unless it fails, only the request with this `id` can be undone afterwards.
  Status while_in_use(const std::string& name, const std::function<Status()>& work,
                      uint64_t id = 0);
  // Takes back a fetch, unless somebody else has given the host that template too, or it is the
  // last.
  void undo_import(const std::string& name);
  // Somebody has asked for the template, so no earlier request can be undone. If
  // the host lacks it, this one can, by its `id`.
  void note_request(const std::string& name, uint64_t id = 0);
  // FAILED_PRECONDITION unless the copy is that request's alone, and is neither used nor the last.
  // The last goes too if the template `was_new`, and the host has not vouched for it.
  Status undo_fetch(const std::string& name, uint64_t id, bool was_new);

  // Reads the files of these, or of all if there are none, and mends what it can.
  api::TemplateList check(const std::set<std::string>& names);
  // The same, for a caller who will count on the answer. No request that has made one of these
  // copies can be undone afterwards.
  api::TemplateList confirm(const std::set<std::string>& names);
  // Reads the file, for a host that wants to delete its own, and gives its digest. That host holds
  // its claim on the name meanwhile, so this one waits for none.
  Result<std::string> vouch(const std::string& name, const std::function<Status()>& progress);
  // Before a template is used by name. If the name has come to stand for other bytes, the host's
  // copy is set aside. It fails if that cannot be done.
  Status confirm_name(const std::string& name);

  // Before any of the others: loads the templates that are only on disk, and makes the registry
  // agree. It fails only if the registry does, and may then be called again.
  Status restore();
  // Checks the files that have not been read yet, and writes again those of held templates that are
  // missing or wrong. It also settles writes to the registry that failed, and disputes over names.
  // It returns how long to wait before the next call.
  Duration repair_files();

 private:
  struct File {
    enum class State {
      kUnchecked,  // Only its first page has been read.
      kSound,
      kDamaged,
      kRefused,  // Its name has come to stand for other bytes.
    };

    bool usable() const { return state == State::kUnchecked || state == State::kSound; }

    api::TemplateFile label;
    State state = State::kUnchecked;
    std::string problem;  // For the operator: why it is not in memory.
  };

  struct Note {  // For `marks_`.
    std::string digest;
    uint64_t mark = 0;
  };

  // Most of these release the lock meanwhile.

  enum class Origin { kCreated, kFetched };
  Result<api::Template> keep(const api::TemplateFile& label, const Pins& frames, Origin origin)
      REQUIRES(host_lock);
  void undo_keep(const TemplateIdentity& identity, Origin origin, const Status& why)
      REQUIRES(host_lock);
  Status remove_claimed(const std::string& name, bool force) REQUIRES(host_lock);
  Status record(const TemplateIdentity& identity) REQUIRES(host_lock);
  void remember(const std::string& name, const Note& note) REQUIRES(host_lock);
  Status write_note(const std::string& name) REQUIRES(host_lock);
  Status unrecord_unless_last(const TemplateIdentity& identity) REQUIRES(host_lock);
  Status settle_record(const std::string& name) REQUIRES(host_lock);
  Status set_aside(const std::string& name) REQUIRES(host_lock);
  Status read_through(const std::string& name, const std::function<Status()>& progress)
      REQUIRES(host_lock);
  Status write_file(const api::TemplateFile& label, std::span<const FrameId> frames)
      REQUIRES(host_lock);
  Status remove_file(const std::string& file) REQUIRES(host_lock);

  void read_labels() REQUIRES(host_lock);
  Status record_held(const TemplateIdentity& identity, bool name_recorded) REQUIRES(host_lock);
  Status record_file(const TemplateIdentity& identity) REQUIRES(host_lock);
  Status load(const std::string& name) REQUIRES(host_lock);
  Status withdraw_record(const std::string& name) REQUIRES(host_lock);
  Status read_in(const api::TemplateFile& label, TemplateImage& image, Pins& frames)
      REQUIRES(host_lock);
  void refuse(const std::string& name) REQUIRES(host_lock);
  Status shelve_refused(const std::string& name) REQUIRES(host_lock);
  void open_dispute(const std::string& name) REQUIRES(host_lock);
  Status settle_dispute(const std::string& name) REQUIRES(host_lock);
  Status close_dispute(const std::string& name) REQUIRES(host_lock);
  Status restore_refused(const std::string& name) REQUIRES(host_lock);
  void note_problem(const std::string& file, File::State state, const std::string& problem)
      REQUIRES(host_lock);

  Status repair_file(const std::string& name) REQUIRES(host_lock);
  Status write_from_memory(const TemplateIndex::Entry& entry) REQUIRES(host_lock);

  const TemplateIndex::Entry* held(const std::string& name) const REQUIRES(host_lock);
  // What the host has under that name, in memory or else in a usable file.
  std::optional<TemplateIdentity> copy_named(const std::string& name) const REQUIRES(host_lock);
  bool is_mapped(const std::string& name) const REQUIRES(host_lock);
  bool on_disk(const TemplateIdentity& identity) const REQUIRES(host_lock);
  api::Template describe(const TemplateIdentity& identity) const REQUIRES(host_lock);

  Host& host_;
  Folder& folder_;
  TemplateMarks* const marks_;
  Registry::Vouches vouches_ = [](const std::string&, const records::Template&) { return false; };
  std::map<std::string, File> files_ GUARDED_BY(host_lock);
  struct Request {
    uint64_t id;
    bool vouched = false;  // Another host may have deleted its copy, because of this one.
  };
  std::map<std::string, Request> undoable_ GUARDED_BY(host_lock);
  std::map<std::string, Note> unwritten_ GUARDED_BY(host_lock);  // `repair_files` tries again.
  // These are sets of names.
  std::set<std::string> provisional_ GUARDED_BY(host_lock);  // Being made, and may yet be undone.
  std::set<std::string> only_fetched_
      GUARDED_BY(host_lock);  // One fetch made it, and nothing else.
  std::multiset<std::string> in_use_ GUARDED_BY(host_lock);
  std::set<std::string> pruning_ GUARDED_BY(host_lock);    // Found unused, and on their way out.
  std::set<std::string> disputed_ GUARDED_BY(host_lock);   // Refused on etcd's word alone.
  std::set<std::string> unsettled_ GUARDED_BY(host_lock);  // The registry may not agree.
  std::set<std::string> claimed_
      GUARDED_BY(host_lock);  // Only a name's claimant changes its file, record or hold.
};

}  // namespace caravan
