#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "agent/host/folder.h"
#include "agent/host/host.h"
#include "proto/agent.pb.h"

namespace caravan {

// A host's templates, each of which is in its memory, in a file, and in the registry.
//
// The file is written before the registry is told, and removed after. So wherever a crash falls,
// the registry counts no copy that a reboot would take. Thread-safe; call it without the lock.
class Templates {
 public:
  Templates(Host& host, Folder& folder) : host_(host), folder_(folder) {}

  // `read` gives the request's next piece, or false at its end.
  Result<api::Template> create(const std::function<bool(api::TemplatePiece&)>& read);
  api::TemplateList list() const;
  // FAILED_PRECONDITION for the fleet's last copy, unless `force`.
  Status remove(const std::string& name, bool force);

  // Before any of the others: loads the templates that are only on disk, and makes the registry
  // agree. It fails only if the registry does, and may then be called again.
  Status restore();
  // Checks the files that have not been read yet, and writes again those of held templates that are
  // missing or wrong. It returns how long to wait before the next call.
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
  class Claim;

  // These need the lock, and most of them release it.

  Status keep(const api::TemplateFile& label, const Pins& frames);
  void undo_keep(const TemplateIdentity& identity, const Status& why);
  Status write_file(const api::TemplateFile& label, std::span<const FrameId> frames);
  Status remove_file(const std::string& file);

  void read_labels();
  Status record_held(const TemplateIdentity& identity, bool name_recorded);
  Status load(const std::string& name);
  Status read_in(const api::TemplateFile& label, Pins& frames);
  void refuse(const std::string& name);
  void note_problem(const std::string& file, File::State state, const std::string& problem);

  Status repair_file(const std::string& name);
  Status write_from_memory(const TemplateIndex::Entry& entry);

  const TemplateIndex::Entry* held(const std::string& name) const;
  // What the host has under that name, in memory or else in a usable file.
  std::optional<TemplateIdentity> copy_named(const std::string& name) const;
  bool on_disk(const TemplateIdentity& identity) const;
  api::Template describe(const TemplateIdentity& identity) const;

  Host& host_;
  Folder& folder_;
  // These are guarded by the host's lock.
  std::map<std::string, File> files_;
  std::set<std::string> claimed_;  // Only a name's claimant changes its file, record or hold.
};

}  // namespace caravan
