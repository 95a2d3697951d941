#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "agent/host/folder.h"
#include "agent/host/host.h"
#include "agent/templates/template_record.h"
#include "proto/agent.pb.h"

namespace caravan {

// A host's templates, each of which is in its memory, in a file, and in the registry. This gives
// the commands on one name their turns, and knows which of them can still be undone.
//
// Disks fail, so a copy counts as another's stand-in only if its host has just read the file.
// Thread-safe; call it without the lock.
class Templates {
 public:
  Templates(Host& host, Folder& folder) : host_(host), folder_(folder) {}

  // How to ask another host about its copy. Without that, every copy is taken for the last. Call it
  // before any command, and before `repair_files`.
  void ask_holders_with(Vouches vouches) { vouches_ = std::move(vouches); }

  // `read` gives the request's next piece, or false at its end.
  Result<api::Template> create(const std::function<bool(api::TemplatePiece&)>& read);
  // Takes another host's copy. DATA_LOSS unless `image` has the digest that `label` gives.
  Result<api::Template> import_copy(const api::TemplateFile& label, TemplateImage& image);
  // Gives this host's copy to `send`, which may take its time. An empty `digest`, here and below,
  // is that of the host's tagged copy.
  Status export_copy(const std::string& name, const std::string& digest,
                     const TemplateShelf::Exporter& send);

  // The host's tagged copy, in memory or on disk.
  std::optional<api::Template> find(const std::string& name) const;
  api::TemplateList list() const;
  std::set<std::string> disks() const;  // The digests of the base disks that its files name.
  // FAILED_PRECONDITION for the fleet's last copy, unless `force`. A digest's beginning will do.
  Status remove(const std::string& name, bool force, const std::string& digest = "");
  // The same for the tagged copy, unless something maps it or `while_in_use` runs for it.
  Status remove_if_unused(const std::string& name, bool force, const std::string& digest);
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
  // Checks the memory of all that are held, and mends what it can. Gives a line for each that was
  // damaged.
  std::vector<std::string> scrub();
  std::vector<std::string> damage() const;  // The same, of every scrub so far.
  // The same for all, for a caller who only asks whether the disk has what is in memory. That is
  // quick, and after `read_ahead` it reads again only the files that have changed.
  api::TemplateList confirm_saved();
  void read_ahead();
  // How often each one's file has been written again.
  std::map<std::string, uint64_t> repairs() const;
  std::set<std::string> hung() const;  // The names that wait for a disk which hangs.
  // Reads the file, for a host that wants to delete its own, and gives its digest. That host holds
  // its claim on the name meanwhile, so this one waits for none.
  Result<std::string> vouch(const std::string& name, const std::string& digest,
                            const std::function<Status()>& progress);
  // What the name means. Afterwards the host holds no other bytes under it, and holds those if it
  // has their file and room for them.
  Result<TemplateIdentity> resolve(const std::string& name, TemplateUse use);

  // Before any of the others: loads the templates that are only on disk, and makes the registry
  // agree. It fails only if the registry does, and may then be called again. `records_may_be_old`
  // if that has lost data.
  Status restore(bool records_may_be_old);
  // Tells a registry that may have lost data of every template again.
  Status report_all();
  // Checks the files that are new or have failed, writes again those of held templates that are
  // missing or wrong, and settles writes to the registry that failed. It returns how long to wait
  // before the next call.
  Duration repair_files();

 private:
  // All that the host knows about one name.
  struct State {
    struct Request {
      uint64_t id;
      bool vouched = false;  // Another host may have deleted its copy, because of this one.
    };

    State(Templates& all, const std::string& name)
        : shelf(all.host_, all.folder_, name), record(all.host_, shelf, all.vouches_) {}

    TemplateShelf shelf;
    TemplateRecord record;
    bool busy = false;                // Somebody has the turn to change the shelf and the record.
    bool closed = false;              // It may be on its way out, so new users wait.
    int users = 0;                    // Calls of `while_in_use`.
    bool provisional = false;         // It may yet be undone, so the host does not vouch for it.
    bool only_fetched = false;        // One fetch made it, and nothing else.
    std::optional<Request> undoable;  // The request that made it, while nobody else counts on it.
    Duration rest{};                  // It grows while repairs do not help.
    Instant rests_until{};
  };
  class Exclusive;

  // It is forgotten only while nobody has the pointer.
  std::shared_ptr<State> state_of(const std::string& name) REQUIRES(host_lock);
  std::vector<std::string> names() const REQUIRES(host_lock);
  api::TemplateList make_final(const api::TemplateList& checked);
  Result<api::Template> keep(const api::TemplateFile& label, const Pins& frames,
                             TemplateDraft& draft, TemplateRecord::Origin origin)
      REQUIRES(host_lock);
  Status remove_in_turn(State& state, bool force, const std::string& digest = "")
      REQUIRES(host_lock);
  // Runs `step` on each name that the host has, or that the registry takes it to have.
  Status for_each_record(Status (TemplateRecord::*step)(), bool records_may_be_old);
  // Each name in it has a state afterwards.
  Result<TemplateListing> list_files() REQUIRES(host_lock);

  Host& host_;
  Folder& folder_;
  Vouches vouches_ = [](const std::string&, const records::Template&) { return false; };
  std::map<std::string, std::shared_ptr<State>> states_ GUARDED_BY(host_lock);
};

}  // namespace caravan
