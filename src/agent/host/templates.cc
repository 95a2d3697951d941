#include "agent/host/templates.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/host/name_claim.h"
#include "agent/host/template_file.h"

namespace caravan {
namespace {

// Ends the name of a file that is kept but never loaded. No template's name can end so.
constexpr const char* kRefused = "~refused";
// An empty file with this ending says that no holder of the other bytes has been heard from yet.
constexpr const char* kDisputed = "~disputed";

template <typename Work>
auto unlocked(Host& host, Work work) {
  std::invoke_result_t<Work> result;
  host.lock.unlocked([&] { result = work(); });
  return result;
}

void warn(Host& host, const std::string& name, const std::string& what) {
  host.lock.unlocked([&] { spdlog::warn("template {}: {}", name, what); });
}

Status name_taken(const std::string& name) {
  return error(Code::kAlreadyExists,
               "the fleet already has a template named '{}' with other bytes; choose another "
               "name, or delete that one from every host",
               name);
}

std::string why_refused(const std::string& file) {
  return fmt::format("its name was given to other bytes, so the file {} is not used", file);
}

records::Template record_of(const TemplateIdentity& identity) {
  records::Template record;
  record.set_name(identity.name);
  record.set_digest(identity.digest);
  record.set_pages(identity.pages);
  return record;
}

Status unrecord(Host& host, const std::string& name) {
  return unlocked(host, [&] { return host.registry.drop_template(host.self, name); });
}

TemplateImage uploaded_image(api::TemplatePiece& piece,
                             const std::function<bool(api::TemplatePiece&)>& read) {
  return {piece.header(), [&, pages = piece.header().pages()](uint32_t page, std::string& slice) {
            if ((page > 0 || piece.data().empty()) && !read(piece))
              return invalid("the template's bytes end after {} of its {} pages", page, pages);
            slice.swap(*piece.mutable_data());
            return ok();
          }};
}

}  // namespace

Result<api::Template> Templates::create(const std::function<bool(api::TemplatePiece&)>& read) {
  api::TemplatePiece piece;
  if (!read(piece)) return invalid("a template needs a header");
  api::TemplateFile label;
  const TemplateHeader& header = *label.mutable_header() = piece.header();
  RETURN_IF_ERROR(check_header(header));
  note_request(header.name(), piece.id());
  const Result<records::Template> known = host_.registry.find_template(header.name());
  if (known.status().code() != Code::kNotFound) RETURN_IF_ERROR(known.status());
  if (known.ok()) label.set_digest(known->digest());
  if (known.ok() && known->pages() != header.pages()) return name_taken(header.name());

  const Locked locked(host_.lock);
  TemplateImage image = uploaded_image(piece, read);
  Pins frames(host_.store());
  RETURN_IF_ERROR(import_template(host_, image, identity_of(label), frames));
  ASSIGN_OR_RETURN(*label.mutable_digest(), image.digest());
  if (known.ok() && known->digest() != label.digest()) return name_taken(header.name());
  return keep(label, frames, Origin::kCreated);
}

Result<api::Template> Templates::import_copy(const api::TemplateFile& label, TemplateImage& image) {
  const Locked locked(host_.lock);
  Pins frames(host_.store());
  RETURN_IF_ERROR(read_in(label, image, frames));
  return keep(label, frames, Origin::kFetched);
}

Status Templates::export_copy(const std::string& name, const Exporter& send) {
  const Locked locked(host_.lock);
  const std::optional<TemplateIdentity> own = copy_named(name);
  if (!own) return error(Code::kNotFound, "it does not hold template {}", name);
  const TemplateIndex::Entry* const entry = held(name);
  api::TemplateFile label = on_disk(*own) ? files_.at(name).label : label_of(*own);
  if (entry != nullptr) label.set_frames(host_.store().frames_of(*entry));
  Pins frames(host_.store());
  if (entry != nullptr) pin_present(host_, *own, frames);
  return unlocked(host_, [&] {
    TemplateImage image = entry != nullptr ? template_image_of(host_, frames.frames())
                                           : template_image_in(folder_, label);
    return send(label, image);
  });
}

Result<api::Template> Templates::keep(const api::TemplateFile& label, const Pins& frames,
                                      Origin origin) {
  const TemplateIdentity identity = identity_of(label);
  const NameClaim claim(host_.lock, claimed_, identity.name);
  const std::optional<TemplateIdentity> own = copy_named(identity.name);
  if (own && own != identity) return name_taken(identity.name);
  if (!own) provisional_.insert(identity.name);
  const absl::Cleanup decided = [&]() REQUIRES(host_lock) { provisional_.erase(identity.name); };
  if (const Status written = write_file(label, frames.frames()); !written.ok()) {
    return error(written.code(), "host {} cannot keep template {} on disk: {}", host_.name(),
                 identity.name, message_of(written));
  }
  Status kept = record(identity);
  if (kept.ok()) kept = install_template(host_, identity, frames);
  if (!kept.ok() && !own) undo_keep(identity, origin, kept);
  RETURN_IF_ERROR(kept);
  if (own) undoable_.erase(identity.name);
  only_fetched_.erase(identity.name);
  if (!own && origin == Origin::kFetched) only_fetched_.insert(identity.name);
  return describe(identity);
}

// A write to etcd that failed may have been made, so the file stays unless the record is gone.
// Whoever creates a template still has its bytes, but the holder of a fetched one may have died.
void Templates::undo_keep(const TemplateIdentity& identity, Origin origin, const Status& why) {
  const bool dispensable = origin == Origin::kCreated || absl::IsAlreadyExists(why);
  const Status dropped =
      dispensable ? unrecord(host_, identity.name) : unrecord_unless_last(identity);
  if (dropped.ok() && remove_file(identity.name).ok()) return;
  unsettled_.insert(identity.name);
  note_problem(
      identity.name, File::State::kSound,
      fmt::format("it is on disk only, so create it again or delete it: {}", message_of(why)));
}

Status Templates::write_file(const api::TemplateFile& label, std::span<const FrameId> frames) {
  api::TemplateFile full = label;
  RETURN_IF_ERROR(unlocked(host_, [&] {
    full.set_frames(frames.size() - std::ranges::count(frames, kZeroFrame));
    return write_template_file(folder_, full, host_.store().arena(), frames);
  }));
  files_[label.header().name()] = {full, File::State::kSound};
  return ok();
}

Status Templates::remove_file(const std::string& file) {
  RETURN_IF_ERROR(unlocked(host_, [&] { return folder_.remove(file); }));
  files_.erase(file);
  return ok();
}

Status Templates::remove(const std::string& name, bool force) {
  const Locked locked(host_.lock);
  const NameClaim claim(host_.lock, claimed_, name);
  return remove_claimed(name, force);
}

Status Templates::remove_if_unused(const std::string& name, bool force) {
  const Locked locked(host_.lock);
  const NameClaim claim(host_.lock, claimed_, name);
  // The caller means the copy that it has seen, and not a refused file of the same name.
  if (!copy_named(name))
    return error(Code::kNotFound, "host {} no longer holds template {}", host_.name(), name);
  const NameClaim no_new_users(host_.lock, pruning_, name);
  if (in_use_.contains(name) || is_mapped(name)) {
    return error(Code::kFailedPrecondition, "host {} keeps template {}, which has come into use",
                 host_.name(), name);
  }
  return remove_claimed(name, force);
}

Status Templates::while_in_use(const std::string& name, const std::function<Status()>& work,
                               uint64_t id) {
  const Locked locked(host_.lock);
  host_.lock.wait_until([&]() REQUIRES(host_lock) { return !pruning_.contains(name); },
                        Duration::max());
  const auto use = in_use_.insert(name);
  Status done = unlocked(host_, work);
  in_use_.erase(use);
  if (const auto made = undoable_.find(name);
      done.ok() && made != undoable_.end() && made->second.id != id)
    undoable_.erase(made);
  return done;
}

void Templates::undo_import(const std::string& name) {
  const Locked locked(host_.lock);
  const NameClaim claim(host_.lock, claimed_, name);
  if (only_fetched_.contains(name)) remove_claimed(name, /*force=*/false).IgnoreError();
}

void Templates::note_request(const std::string& name, uint64_t id) {
  const Locked locked(host_.lock);
  undoable_.erase(name);
  if (id != 0 && !copy_named(name)) undoable_[name] = {id};
}

Status Templates::undo_fetch(const std::string& name, uint64_t id, bool was_new) {
  const Locked locked(host_.lock);
  const NameClaim claim(host_.lock, claimed_, name);
  const NameClaim no_new_users(host_.lock, pruning_, name);
  const auto fetch = undoable_.find(name);
  if (fetch == undoable_.end() || fetch->second.id != id || in_use_.contains(name)) {
    return error(Code::kFailedPrecondition, "host {} keeps template {}, which others may count on",
                 host_.name(), name);
  }
  if (!copy_named(name)) return ok();  // A refused file of that name is not the caller's.
  const bool force = was_new && !fetch->second.vouched;
  undoable_.erase(fetch);
  if (force) provisional_.insert(name);  // Or the host might vouch for it meanwhile.
  Status removed = remove_claimed(name, force);
  provisional_.erase(name);
  return removed;
}

Status Templates::record(const TemplateIdentity& identity) {
  const Note note{identity.digest, marks_ != nullptr ? host_.platform.fresh_seed() : 0};
  const records::Template record = record_of(identity);
  RETURN_IF_ERROR(
      unlocked(host_, [&] { return host_.registry.hold_template(host_.self, record, note.mark); }));
  remember(record.name(), note);
  return ok();
}

void Templates::remember(const std::string& name, const Note& note) {
  if (marks_ == nullptr || note.mark == 0) return;
  unwritten_[name] = note;
  if (const Status noted = write_note(name); !noted.ok()) warn(host_, name, message_of(noted));
}

Status Templates::write_note(const std::string& name) {
  if (!unwritten_.contains(name)) return ok();
  const Note note = unwritten_.at(name);
  RETURN_IF_ERROR(unlocked(host_, [&] { return marks_->note(name, note.digest, note.mark); }));
  unwritten_.erase(name);
  return ok();
}

Status Templates::unrecord_unless_last(const TemplateIdentity& identity) {
  return unlocked(host_, [&] {
    return host_.registry.drop_template_unless_last(host_.self, record_of(identity), vouches_);
  });
}

Status Templates::remove_claimed(const std::string& name, bool force) {
  const std::optional<TemplateIdentity> own = copy_named(name);
  std::string file = own || files_.contains(name) ? name : name + kRefused;
  if (!own && !files_.contains(file)) {  // One may be left from an earlier refusal.
    const auto earlier = files_.lower_bound(name + "~");
    if (earlier != files_.end() && earlier->first.starts_with(name + "~")) file = earlier->first;
  }
  if (!check_name("template", name).ok() || (!own && !files_.contains(file))) {
    return error(Code::kNotFound,
                 "host {} does not hold a template named '{}'; frames that arrived with a "
                 "migration go when nothing maps them",
                 host_.name(), name);
  }
  const auto kept = [&](const Status& why) {
    return error(why.code(), "host {} keeps template {}, which a reboot would bring back: {}",
                 host_.name(), name, message_of(why));
  };
  // The host's record may be all that keeps a stale file from its name, so such a file goes first.
  if (force && !own && files_.at(file).state == File::State::kRefused) {
    if (const Status removed = remove_file(file); !removed.ok()) return kept(removed);
  }
  const bool dispensable = force || (!own && files_.at(file).state == File::State::kDamaged);
  const Status dropped =
      dispensable ? unrecord(host_, name)
                  : unrecord_unless_last(own ? *own : identity_of(files_.at(file).label));
  // A refused file that stays may need the record, which settling would withdraw.
  if (absl::IsUnavailable(dropped) && (own || dispensable)) unsettled_.insert(name);
  RETURN_IF_ERROR(dropped);
  if (const Status removed = remove_file(file); !removed.ok()) {
    if (own && !record(*own).ok()) unsettled_.insert(name);
    return kept(removed);
  }
  if (file != name) close_dispute(name).IgnoreError();  // `repair_files` tries again.
  only_fetched_.erase(name);
  undoable_.erase(name);
  if (const auto slot = host_.store().templates().held_as(name)) release_template(host_, *slot);
  return ok();
}

api::TemplateList Templates::check(const std::set<std::string>& names) {
  const auto unwanted = [&](const api::Template& each) {
    return !names.empty() && !names.contains(each.name());
  };
  const api::TemplateList before = list();
  for (const api::Template& each : before.templates()) {
    if (unwanted(each) || !(each.held() || each.on_disk())) continue;
    const Locked locked(host_.lock);
    if (const Status repaired = repair_file(each.name()); !repaired.ok())
      warn(host_, each.name(), "a reboot would lose it: " + message_of(repaired));
  }
  api::TemplateList after = list();
  auto& all = *after.mutable_templates();
  all.erase(std::remove_if(all.begin(), all.end(), unwanted), all.end());
  return after;
}

api::TemplateList Templates::confirm(const std::set<std::string>& names) {
  const api::TemplateList checked = check(names);
  api::TemplateList confirmed;
  const Locked locked(host_.lock);
  for (const api::Template& each : checked.templates()) {
    if (each.held()) {
      const NameClaim claim(host_.lock, claimed_, each.name());  // An undo may be under way.
      const std::optional<TemplateIdentity> own = copy_named(each.name());
      if (!own || own->digest != each.digest()) continue;
      undoable_.erase(each.name());
    }
    *confirmed.add_templates() = each;
  }
  return confirmed;
}

Result<std::string> Templates::vouch(const std::string& name,
                                     const std::function<Status()>& progress) {
  const Locked locked(host_.lock);
  const std::optional<TemplateIdentity> own = copy_named(name);
  const auto counts = [&]() REQUIRES(host_lock) {
    return own && on_disk(*own) && !provisional_.contains(name);
  };
  const Status none = error(Code::kNotFound, "it has no file of template {}", name);
  if (!counts()) return none;
  const Status read = read_through(name, progress);
  if (!counts()) return none;
  if (!read.ok()) files_.at(name).state = File::State::kUnchecked;  // For `repair_files`.
  RETURN_IF_ERROR(read);
  if (const auto made = undoable_.find(name); made != undoable_.end()) made->second.vouched = true;
  return own->digest;
}

// A recipe that has given the right bytes once will again, and the label has all of it.
Status Templates::read_through(const std::string& name, const std::function<Status()>& progress) {
  const File file = files_.at(name);
  return unlocked(host_, [&] {
    return file.state == File::State::kSound && file.label.header().has_generated()
               ? glance_at_template_file(folder_, file.label)
               : check_template_file(folder_, file.label, progress);
  });
}

// Only the host itself can write its list of templates, so no other's forgery sets a copy aside
// while the name is on it.
Status Templates::confirm_name(const std::string& name) {
  if (!find(name)) return ok();
  ASSIGN_OR_RETURN(const auto recorded, host_.registry.templates_held_by(host_.name()));
  if (std::ranges::count(recorded, name) > 0) return ok();
  const Locked locked(host_.lock);
  return settle_record(name);
}

// Makes the registry say what the host has. That write also keeps an earlier one from landing late.
Status Templates::settle_record(const std::string& name) {
  const NameClaim claim(host_.lock, claimed_, name);
  const std::optional<TemplateIdentity> own = copy_named(name);
  Status settled = own ? record(*own) : unrecord(host_, name);
  if (absl::IsAlreadyExists(settled)) settled = set_aside(name);
  if (!absl::IsUnavailable(settled)) unsettled_.erase(name);
  return settled;
}

// The VMs that were made from it keep their frames. It stays in memory if that is the only copy.
Status Templates::set_aside(const std::string& name) {
  if (const TemplateIndex::Entry* const entry = held(name)) {
    const bool sound = on_disk(entry->identity) && read_through(name, ok).ok();
    if (!sound && !write_from_memory(*entry).ok()) return name_taken(name);
    release_template(host_, *host_.store().templates().held_as(name));
  }
  open_dispute(name);
  refuse(name);
  return ok();
}

Status Templates::restore() {
  ASSIGN_OR_RETURN(const std::vector<std::string> recorded,
                   host_.registry.templates_held_by(host_.name()));
  const Locked locked(host_.lock);
  read_labels();
  std::set<std::string> names(recorded.begin(), recorded.end());
  for (const auto& [name, file] : files_) {
    if (file.usable()) names.insert(name);
  }
  for (const auto& [slot, entry] : host_.store().templates().entries()) {
    if (host_.store().templates().held(slot)) names.insert(entry.identity.name);
  }

  for (const std::string& name : names) {
    const bool name_recorded = std::ranges::count(recorded, name) > 0;
    if (const TemplateIndex::Entry* const entry = held(name)) {
      RETURN_IF_ERROR(record_held(entry->identity, name_recorded));
    } else if (copy_named(name)) {
      RETURN_IF_ERROR(load(name));
    }
    if (name_recorded && !copy_named(name)) RETURN_IF_ERROR(withdraw_record(name));
  }
  return ok();
}

// A file in dispute gets its name once that is free. So if this host's own record shows it to be
// stale, the record stays until the refusal is final on disk. It does if it has a mark, or if
// there is no other holder to ask, unless the host remembers going on from it to the file's bytes.
Status Templates::withdraw_record(const std::string& name) {
  Result<uint64_t> mark = 0;
  if (marks_ != nullptr)
    mark = unlocked(host_, [&] { return host_.registry.template_mark(host_.name(), name); });
  RETURN_IF_ERROR(mark.status());
  const bool renamed = !files_.contains(name) || files_.at(name).state != File::State::kRefused;
  const auto file = files_.find(renamed ? name + kRefused : name);
  if (disputed_.contains(name) && file != files_.end()) {
    const std::string digest = file->second.label.digest();
    const Result<bool> stale = unlocked(host_, [&]() -> Result<bool> {
      ASSIGN_OR_RETURN(const auto all, host_.registry.template_records(name));
      const auto own = all.find(host_.name());
      if (own == all.end() || own->second.digest() == digest) return false;
      return *mark != 0 ? !marks_->has_led_to(name, *mark, digest) : all.size() == 1;
    });
    RETURN_IF_ERROR(stale.status());
    if (*stale && !(renamed && close_dispute(name).ok())) return ok();
  }
  RETURN_IF_ERROR(unrecord(host_, name));
  // The folder may be new. Whatever it gets under this name from now on is later than that record.
  if (file == files_.end()) remember(name, {"", *mark});
  warn(host_, name, "this host has lost its copy");
  return ok();
}

void Templates::read_labels() {
  const auto listed = unlocked(host_, [&] { return folder_.list(); });
  if (!listed.ok()) return warn(host_, "files", message_of(listed.status()));
  for (const std::string& file : *listed) {
    if (file.ends_with(kDisputed)) disputed_.emplace(absl::StripSuffix(file, kDisputed));
    const std::string name = file.ends_with(kRefused) ? file.substr(0, file.find('~')) : file;
    if (files_.contains(file) || !check_name("template", name).ok()) continue;
    const auto label = unlocked(host_, [&] { return read_template_label(folder_, file); });
    if (label.ok() && label->header().name() == name) {
      files_[file].label = *label;
      if (file != name) refuse(file);
    } else {
      files_[file].label.mutable_header()->set_name(name);
      note_problem(file, File::State::kDamaged,
                   label.ok() ? "it is another template's" : message_of(label.status()));
    }
  }
}

// What is in memory is newer than a record of this host's own that differs from it.
Status Templates::record_held(const TemplateIdentity& identity, bool name_recorded) {
  Status recorded = record(identity);
  if (name_recorded && recorded.code() == Code::kAlreadyExists) {
    RETURN_IF_ERROR(unrecord(host_, identity.name));
    recorded = record(identity);
  }
  if (recorded.code() == Code::kAlreadyExists) {
    const std::string name = identity.name;  // Its entry may go.
    const char* const place = set_aside(name).ok() ? "on disk" : "in memory";
    host_.lock.unlocked([&] {
      spdlog::warn("template {} is kept {}, but not used: etcd gives its name to other bytes", name,
                   place);
    });
    return ok();
  }
  if (recorded.ok() && !name_recorded)
    warn(host_, identity.name, "it is recorded again, because etcd had forgotten it");
  return recorded;
}

// A file is newer than a record of this host's own only if the host remembers that record, and has
// gone on from it to the file's bytes.
Status Templates::record_file(const TemplateIdentity& identity) {
  Status recorded = record(identity);
  if (!absl::IsAlreadyExists(recorded) || marks_ == nullptr) return recorded;
  const Result<bool> newer = unlocked(host_, [&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const uint64_t mark,
                     host_.registry.template_mark(host_.name(), identity.name));
    return marks_->has_led_to(identity.name, mark, identity.digest);
  });
  RETURN_IF_ERROR(newer.status());
  if (!*newer) return recorded;
  RETURN_IF_ERROR(unrecord(host_, identity.name));
  warn(host_, identity.name, "this host's record is withdrawn, because etcd is out of date");
  return record(identity);
}

// A file that etcd has no record of is loaded too, since etcd may have lost its data.
Status Templates::load(const std::string& name) {
  const api::TemplateFile label = files_.at(name).label;
  const TemplateIdentity identity = identity_of(label);
  Pins frames(host_.store());
  TemplateImage image = template_image_in(folder_, label);
  Status loaded = read_in(label, image, frames);
  if (!loaded.ok() && loaded.code() != Code::kResourceExhausted) {
    note_problem(name, File::State::kDamaged, message_of(loaded));
    return ok();
  }
  const Status recorded = record_file(identity);
  if (recorded.code() == Code::kAlreadyExists) {
    open_dispute(name);
    refuse(name);
    return ok();
  }
  RETURN_IF_ERROR(recorded);
  if (loaded.ok()) loaded = install_template(host_, identity, frames);
  if (loaded.ok()) {
    files_[name] = {label, File::State::kSound};
  } else {
    note_problem(name, File::State::kUnchecked,
                 "it is on disk only, until the agent starts with room for it");
  }
  return ok();
}

Status Templates::read_in(const api::TemplateFile& label, TemplateImage& image, Pins& frames) {
  // An attempt that must fail would take the guests' last free frames first.
  const TemplateIndex::Entry* const part = host_.store().templates().find(identity_of(label));
  const uint64_t room =
      host_.store().available() + (part != nullptr ? host_.store().frames_of(*part) : 0);
  if (label.frames() > room && !host_.hypervisor.vms().empty())
    return host_.out_of_memory("template " + label.header().name(), label.frames());
  RETURN_IF_ERROR(import_template(host_, image, identity_of(label), frames));
  return check_digest(image, label.digest());
}

// Either the folder or etcd is out of date. The file may be the only copy of its bytes, so it is
// kept; and it is renamed, so that only `settle_dispute` can give it the name back.
void Templates::refuse(const std::string& name) {
  std::string file = name;
  if (!name.ends_with(kRefused) && shelve_refused(name).ok() &&
      unlocked(host_, [&] { return folder_.rename(name, name + kRefused); }).ok()) {
    file += kRefused;
    files_[file] = files_.extract(name).mapped();
  }
  note_problem(file, File::State::kRefused, why_refused(file));
}

// Makes way for another refusal under the name. The earlier file gets its digest into its name.
Status Templates::shelve_refused(const std::string& name) {
  const std::string file = name + kRefused;
  if (!files_.contains(file) || files_.at(file).state != File::State::kRefused) return ok();
  const std::string shelved =
      fmt::format("{}~{:.16}{}", name, files_.at(file).label.digest(), kRefused);
  RETURN_IF_ERROR(unlocked(host_, [&] { return folder_.rename(file, shelved); }));
  files_[shelved] = files_.extract(file).mapped();
  note_problem(shelved, File::State::kRefused, why_refused(shelved));
  return ok();
}

void Templates::open_dispute(const std::string& name) {
  disputed_.insert(name);
  const Status noted = unlocked(host_, [&] { return folder_.write(name + kDisputed, 0, {}); });
  if (!noted.ok()) warn(host_, name, message_of(noted));
}

// A restored etcd may give the name to bytes that no host has any more. So a file is refused for
// good only once a host has said that it has those, and gets the name back if that comes free
// first.
Status Templates::settle_dispute(const std::string& name) {
  const NameClaim claim(host_.lock, claimed_, name);
  const auto refused = files_.find(name + kRefused);
  if (refused == files_.end() || refused->second.state != File::State::kRefused ||
      files_.contains(name) || held(name) != nullptr)
    return close_dispute(name);
  Status recorded = record(identity_of(refused->second.label));
  if (recorded.ok()) return restore_refused(name);
  if (!absl::IsAlreadyExists(recorded)) return recorded;

  ASSIGN_OR_RETURN(
      const bool upheld, unlocked(host_, [&]() -> Result<bool> {
        ASSIGN_OR_RETURN(const records::Template other, host_.registry.find_template(name));
        ASSIGN_OR_RETURN(const std::vector<HostEntry> holders, host_.registry.holders_of(name));
        return std::ranges::any_of(holders, [&](const HostEntry& holder) {
          return holder.record.name() != host_.name() && vouches_(holder.record.name(), other);
        });
      }));
  return upheld ? close_dispute(name) : ok();
}

Status Templates::close_dispute(const std::string& name) {
  if (!disputed_.contains(name)) return ok();
  RETURN_IF_ERROR(unlocked(host_, [&] { return folder_.remove(name + kDisputed); }));
  disputed_.erase(name);
  return ok();
}

Status Templates::restore_refused(const std::string& name) {
  unsettled_.insert(name);  // It has been recorded, and what follows may fail.
  RETURN_IF_ERROR(unlocked(host_, [&] { return folder_.rename(name + kRefused, name); }));
  files_[name] = {files_.extract(name + kRefused).mapped().label};
  warn(host_, name, "it has its name back, since no host has turned out to hold the other bytes");
  close_dispute(name).IgnoreError();
  return load(name);
}

void Templates::note_problem(const std::string& file, File::State state,
                             const std::string& problem) {
  File& noted = files_.at(file);
  noted.state = state;
  noted.problem = state == File::State::kDamaged ? "its file is damaged: " + problem : problem;
  warn(host_, std::string(noted.label.header().name()), std::string(noted.problem));
}

Duration Templates::repair_files() {
  constexpr Duration kInterval = 2s;
  constexpr Duration kAfterFailure = 1min;  // Each attempt may fill the disk.
  const Locked locked(host_.lock);
  std::set<std::string> suspect;
  const std::map<std::string, File> files = files_;
  host_.lock.unlocked([&] {
    for (const auto& [name, file] : files) {
      if (file.state == File::State::kUnchecked ||
          (file.usable() && !glance_at_template_file(folder_, file.label).ok()))
        suspect.insert(name);
    }
  });
  const TemplateIndex& index = host_.store().templates();
  for (const auto& [slot, entry] : index.entries()) {
    if (index.held(slot) && !on_disk(entry.identity)) suspect.insert(entry.identity.name);
  }

  Duration pause = kInterval;
  for (const std::string& name : suspect) {
    if (const Status repaired = repair_file(name); !repaired.ok()) {
      warn(host_, name, "a reboot would lose it: " + message_of(repaired));
      pause = kAfterFailure;
    }
  }
  for (const std::string& name : std::set(disputed_)) settle_dispute(name).IgnoreError();
  for (const std::string& name : std::set(unsettled_)) settle_record(name).IgnoreError();
  for (const auto& [name, note] : std::map(unwritten_)) {
    const NameClaim claim(host_.lock, claimed_, name);
    write_note(name).IgnoreError();
  }
  return pause;
}

Status Templates::repair_file(const std::string& name) {
  const NameClaim claim(host_.lock, claimed_, name);
  const TemplateIndex::Entry* const entry = held(name);
  if (const auto own = copy_named(name); own && on_disk(*own)) {
    const Status checked = read_through(name, ok);
    if (checked.ok()) {
      files_.at(name).state = File::State::kSound;
      return ok();
    }
    if (entry == nullptr && !unrecord(host_, name).ok()) unsettled_.insert(name);
    note_problem(name, File::State::kDamaged, message_of(checked));
  }
  return entry != nullptr ? write_from_memory(*entry) : ok();
}

// The claim on its name keeps the template held, and so its entry and its frames as they are.
Status Templates::write_from_memory(const TemplateIndex::Entry& entry) {
  const api::TemplateFile label = label_of(entry.identity);
  const std::span<const FrameId> frames = entry.frames.slots();
  TemplateImage image = template_image_of(host_, frames);
  RETURN_IF_ERROR(unlocked(host_, [&] { return check_digest(image, label.digest()); }));
  RETURN_IF_ERROR(write_file(label, frames));
  warn(host_, entry.identity.name, "its file is written again, from memory");
  return ok();
}

const TemplateIndex::Entry* Templates::held(const std::string& name) const {
  const TemplateIndex& index = host_.store().templates();
  const std::optional<TemplateSlot> slot = index.held_as(name);
  return slot ? &index.entries().at(*slot) : nullptr;
}

std::optional<TemplateIdentity> Templates::copy_named(const std::string& name) const {
  if (const TemplateIndex::Entry* const entry = held(name)) return entry->identity;
  const auto file = files_.find(name);
  if (file == files_.end() || !file->second.usable()) return std::nullopt;
  return identity_of(file->second.label);
}

// The hold is one reference to each frame. It yields, so call it with the claim on the name.
bool Templates::is_mapped(const std::string& name) const {
  const TemplateIndex::Entry* const entry = held(name);
  if (entry == nullptr) return false;
  const std::span<const FrameId> frames = entry->frames.slots();
  for (size_t page = 0; page < frames.size(); host_.lock.yield()) {
    const FramesLocked locked(host_.store());
    for (const size_t end = std::min(page + kSliceEntries, frames.size()); page < end; ++page) {
      if (frames[page] != kZeroFrame && host_.store().references(frames[page]) > 1) return true;
    }
  }
  return false;
}

bool Templates::on_disk(const TemplateIdentity& identity) const {
  const auto file = files_.find(identity.name);
  return file != files_.end() && file->second.usable() &&
         identity_of(file->second.label) == identity;
}

api::Template Templates::describe(const TemplateIdentity& identity) const {
  api::Template description;
  description.set_name(identity.name);
  description.set_host(host_.name());
  description.set_digest(identity.digest);
  description.set_pages(identity.pages);
  description.set_on_disk(on_disk(identity));
  description.set_generated(description.on_disk() &&
                            files_.at(identity.name).label.header().has_generated());
  const TemplateIndex& index = host_.store().templates();
  if (const std::optional<TemplateSlot> slot = index.slot_of(identity)) {
    description.set_frames(host_.store().frames_of(index.entries().at(*slot)));
    description.set_held(index.held(*slot));
  }
  if (description.held() && !description.on_disk())
    description.set_problem("it is not on disk, so a reboot would lose it; see the agent's log");
  return description;
}

std::optional<api::Template> Templates::find(const std::string& name) const {
  const Locked locked(host_.lock);
  const std::optional<TemplateIdentity> own = copy_named(name);
  return own ? std::optional(describe(*own)) : std::nullopt;
}

api::TemplateList Templates::list() const {
  const Locked locked(host_.lock);
  api::TemplateList list;
  std::set<std::pair<std::string, std::string>> listed;
  for (const auto& [name, file] : files_) {
    if (file.problem.empty() || held(name) != nullptr) continue;
    api::Template& description = *list.add_templates() = describe(identity_of(file.label));
    description.set_problem(file.problem);
    listed.emplace(description.name(), description.digest());
  }
  const TemplateIndex& index = host_.store().templates();
  for (const auto& [slot, entry] : index.entries()) {
    if ((host_.store().frames_of(entry) > 0 || index.held(slot)) &&
        !listed.contains({entry.identity.name, entry.identity.digest}))
      *list.add_templates() = describe(entry.identity);
  }
  return list;
}

}  // namespace caravan
