#include "agent/templates/templates.h"

#include <fmt/format.h>

#include <algorithm>

namespace caravan {
namespace {

using Origin = TemplateRecord::Origin;

TemplateImage uploaded_image(api::TemplatePiece& piece,
                             const std::function<bool(api::TemplatePiece&)>& read) {
  return {piece.header(), [&, pages = piece.header().pages()](uint32_t page, std::string& slice) {
            // Pieces are small, and only whole slices are worth other threads.
            const size_t wanted = slice.size();
            for (slice.clear(); slice.size() < wanted; piece.clear_data()) {
              if (piece.data().empty() && !read(piece)) {
                return invalid("the template's bytes end after {} of its {} pages",
                               page + slice.size() / kPageBytes, pages);
              }
              slice += piece.data();
              if (piece.data().empty() || slice.size() % kPageBytes != 0) break;  // It is refused.
            }
            return ok();
          }};
}

Status check_upload_is_over(const TemplateHeader& header,
                            const std::function<bool(api::TemplatePiece&)>& read) {
  for (api::TemplatePiece rest; read(rest);) {
    if (!rest.data().empty())
      return invalid("the template's bytes go on after its {} pages", header.pages());
  }
  return ok();
}

}  // namespace

// Waits until nobody else is changing a name. Make it and destroy it with the lock.
class Templates::Exclusive {
 public:
  Exclusive(Templates& templates, const std::string& name) REQUIRES(host_lock)
      : state_(templates.state_of(name)) {
    templates.host_.lock.wait_until([&] { return !std::exchange(state_->busy, true); },
                                    Duration::max());
  }
  Exclusive(const Exclusive&) = delete;
  Exclusive& operator=(const Exclusive&) = delete;
  ~Exclusive() { state_->busy = state_->closed = state_->provisional = false; }

  State& operator*() const { return *state_; }
  State* operator->() const { return state_.get(); }

 private:
  const std::shared_ptr<State> state_;
};

std::shared_ptr<Templates::State> Templates::state_of(const std::string& name) {
  std::shared_ptr<State>& state = states_[name];
  if (!state) state = std::make_shared<State>(*this, name);
  return state;
}

std::vector<std::string> Templates::names() const {
  std::vector<std::string> names;
  names.reserve(states_.size());
  for (const auto& [name, state] : states_) names.push_back(name);
  return names;
}

Result<api::Template> Templates::create(const std::function<bool(api::TemplatePiece&)>& read) {
  api::TemplatePiece piece;
  if (!read(piece)) return invalid("a template needs a header");
  api::TemplateFile label;
  const TemplateHeader& header = *label.mutable_header() = piece.header();
  RETURN_IF_ERROR(check_header(header));
  if (header.has_generated() && !piece.data().empty())
    return invalid("a template that is generated takes no bytes");
  note_request(header.name(), piece.id());
  const Result<TemplateIdentity> known = resolve(header.name(), TemplateUse::kCopy);
  if (known.status().code() != Code::kNotFound) RETURN_IF_ERROR(known.status());
  if (known.ok()) label.set_digest(known->digest);
  if (known.ok() && known->pages != header.pages()) return template_name_taken(header.name());

  TemplateDraft draft(folder_, label, host_.store().arena());
  const Locked locked(host_.lock);
  TemplateImage image = uploaded_image(piece, read);
  Pins frames(host_.store());
  RETURN_IF_ERROR(import_template(host_, image, identity_of(label), frames,
                                  std::bind_front(&TemplateDraft::catch_up, &draft)));
  RETURN_IF_ERROR(without_lock(host_, [&] { return check_upload_is_over(header, read); }));
  ASSIGN_OR_RETURN(*label.mutable_digest(), image.digest());
  if (known.ok() && known->digest != label.digest()) return template_name_taken(header.name());
  return keep(label, frames, draft, Origin::kCreated);
}

Result<api::Template> Templates::import_copy(const api::TemplateFile& label, TemplateImage& image) {
  TemplateDraft draft(folder_, label, host_.store().arena());
  const Locked locked(host_.lock);
  Pins frames(host_.store());
  RETURN_IF_ERROR(read_template_in(host_, label, image, frames,
                                   std::bind_front(&TemplateDraft::catch_up, &draft)));
  return keep(label, frames, draft, Origin::kFetched);
}

Result<api::Template> Templates::keep(const api::TemplateFile& label, const Pins& frames,
                                      TemplateDraft& draft, Origin origin) {
  const Exclusive state(*this, label.header().name());
  const bool is_new = state->provisional = !state->shelf.may_have(label.digest());
  RETURN_IF_ERROR(state->record.keep(label, frames, draft, origin));
  if (!is_new) state->undoable.reset();
  state->only_fetched = is_new && origin == Origin::kFetched;
  return state->shelf.describe(identity_of(label));
}

Status Templates::export_copy(const std::string& name, const std::string& digest,
                              const TemplateShelf::Exporter& send) {
  const Locked locked(host_.lock);
  const auto state = state_of(name);
  const std::optional<TemplateIdentity> own = state->shelf.copy(digest);
  if (!own) return error(Code::kNotFound, "it does not hold template {}", name);
  return state->shelf.export_copy(*own, send);
}

Result<TemplateIdentity> Templates::resolve(const std::string& name, TemplateUse use) {
  const auto ask = [&]() -> Result<TemplateIdentity> {
    ASSIGN_OR_RETURN(const records::Template record, host_.registry.find_template(name, use));
    return TemplateIdentity{name, record.digest(), static_cast<uint32_t>(record.pages())};
  };
  RETURN_IF_ERROR(check_name("template", name));
  Result<TemplateIdentity> meant = ask();
  if (!meant.ok() && !absl::IsNotFound(meant.status())) return meant;
  const Locked locked(host_.lock);
  if (const auto own = state_of(name);
      own->shelf.empty() || (meant.ok() && own->shelf.held() == *meant))
    return meant;

  const Exclusive state(*this, name);
  const bool had_copy = state->shelf.copy().has_value();
  if (state->shelf.unsure()) state->record.repair().IgnoreError();
  RETURN_IF_ERROR(state->record.report_and_load());
  if (!had_copy && state->shelf.copy()) state->undoable.reset();  // No request has made that file.
  meant = without_lock(host_, ask);
  if (const auto held = state->shelf.held(); meant.ok() && held && held != *meant) {
    return error(Code::kFailedPrecondition,
                 "host {} has other bytes in memory as template {}, and cannot put them on disk; "
                 "mend its disk, or delete them with `caravan template delete`",
                 host_.name(), name);
  }
  return meant;
}

Status Templates::remove(const std::string& name, bool force, const std::string& digest) {
  const Locked locked(host_.lock);
  const Exclusive state(*this, name);
  // A file goes as damaged only if it still is.
  if (!force && !state->shelf.all_usable()) state->record.repair().IgnoreError();
  return remove_in_turn(*state, force, digest);
}

Status Templates::remove_if_unused(const std::string& name, bool force, const std::string& digest) {
  const Locked locked(host_.lock);
  const Exclusive state(*this, name);
  if (!state->shelf.empty()) RETURN_IF_ERROR(state->record.report());  // It may have missed a pick.
  const records::Holding own = state->shelf.possible_copies();
  const auto meant = std::ranges::find(own.copies(), false, &records::Template::untagged);
  if (meant == own.copies().end() || (!digest.empty() && meant->digest() != digest))
    return error(Code::kNotFound, "host {} no longer holds template {}", host_.name(), name);
  state->closed = true;
  if (state->users > 0 || state->shelf.is_mapped()) {
    return error(Code::kFailedPrecondition, "host {} keeps template {}, which has come into use",
                 host_.name(), name);
  }
  return remove_in_turn(*state, force, digest);
}

Status Templates::remove_in_turn(State& state, bool force, const std::string& digest) {
  std::vector<std::string> digests = state.shelf.digests();
  std::erase_if(digests, [&](const std::string& each) { return !each.starts_with(digest); });
  if (const auto held = state.shelf.held(); held && digest.empty()) digests = {held->digest};
  if (digests.empty()) {
    return error(Code::kNotFound,
                 "host {} does not hold a template named '{}'{}; frames that arrived with a "
                 "migration go when nothing maps them",
                 host_.name(), state.shelf.name(), digest.empty() ? "" : " with that digest");
  }
  // A file too damaged to have a digest sorts first, and cannot be named in any other way.
  if (digests.size() > 1 && !digests.front().empty()) {
    return error(Code::kFailedPrecondition,
                 "host {} has several files of template {} ({:.12}); choose one with --digest",
                 host_.name(), state.shelf.name(), fmt::join(digests, ", "));
  }
  // A forced deletion that is repeated must not go on to what may be the last copy of other bytes.
  if (force && digest.empty() && !digests.front().empty() &&
      state.shelf.is_untagged(digests.front())) {
    return error(Code::kFailedPrecondition,
                 "host {} has only an untagged file of template {} ({:.12}); to delete that, name "
                 "it with --digest",
                 host_.name(), state.shelf.name(), digests.front());
  }
  RETURN_IF_ERROR(state.record.remove(digests.front(), force));
  state.only_fetched = false;
  state.undoable.reset();
  return ok();
}

Status Templates::while_in_use(const std::string& name, const std::function<Status()>& work,
                               uint64_t id) {
  const Locked locked(host_.lock);
  const auto state = state_of(name);
  host_.lock.wait_until([&] { return !state->closed; }, Duration::max());
  ++state->users;
  Status done = without_lock(host_, work);
  --state->users;
  if (done.ok() && state->undoable && state->undoable->id != id) state->undoable.reset();
  return done;
}

void Templates::undo_import(const std::string& name) {
  const Locked locked(host_.lock);
  const Exclusive state(*this, name);
  if (const auto own = state->shelf.copy(); own && state->only_fetched)
    remove_in_turn(*state, /*force=*/false, own->digest).IgnoreError();
}

void Templates::note_request(const std::string& name, uint64_t id) {
  const Locked locked(host_.lock);
  const auto state = state_of(name);
  state->undoable.reset();
  if (id != 0 && !state->shelf.copy() && !state->shelf.unsure())
    state->undoable = State::Request{id};
}

Status Templates::undo_fetch(const std::string& name, uint64_t id, bool was_new) {
  const Locked locked(host_.lock);
  const Exclusive state(*this, name);
  state->closed = true;
  const std::optional<State::Request> request = state->undoable;
  if (!request || request->id != id || state->users > 0) {
    return error(Code::kFailedPrecondition, "host {} keeps template {}, which others may count on",
                 host_.name(), name);
  }
  const std::optional<TemplateIdentity> own = state->shelf.copy();
  if (!own) return ok();
  const bool force = state->provisional = was_new && !request->vouched;
  state->undoable.reset();
  return remove_in_turn(*state, force, own->digest);
}

api::TemplateList Templates::check(const std::set<std::string>& names) {
  const auto unwanted = [&](const api::Template& each) {
    return !names.empty() && !names.contains(each.name());
  };
  {
    const Locked locked(host_.lock);
    list_files().IgnoreError();
    for (const std::string& name : this->names()) {
      if (names.empty() || names.contains(name))
        Exclusive(*this, name)->record.repair().IgnoreError();
    }
  }
  api::TemplateList after = list();
  auto& all = *after.mutable_templates();
  all.erase(std::remove_if(all.begin(), all.end(), unwanted), all.end());
  return after;
}

api::TemplateList Templates::confirm(const std::set<std::string>& names) {
  return make_final(check(names));
}

api::TemplateList Templates::confirm_saved() {
  {
    const Locked locked(host_.lock);
    Result<TemplateListing> listing = list_files();
    for (const std::string& name : names()) {
      const Exclusive state(*this, name);
      if (!listing.ok() || state->shelf.lacks_any((*listing)[name]) || !state->shelf.is_saved())
        state->record.repair().IgnoreError();
    }
  }
  return make_final(list());
}

void Templates::read_ahead() {
  const Locked locked(host_.lock);
  for (const std::string& name : names()) Exclusive(*this, name)->shelf.read_ahead();
}

api::TemplateList Templates::make_final(const api::TemplateList& checked) {
  api::TemplateList confirmed;
  const Locked locked(host_.lock);
  for (const api::Template& each : checked.templates()) {
    if (each.held()) {
      const Exclusive state(*this, each.name());  // An undo may be under way.
      if (!state->shelf.copy(each.digest())) continue;
      state->undoable.reset();
    }
    *confirmed.add_templates() = each;
  }
  return confirmed;
}

std::set<std::string> Templates::hung() const {
  constexpr size_t kMost = 32;  // They must fit in a reply's metadata.
  std::set<std::string> names;
  for (const std::string& file : folder_.hung()) {
    const std::string name = file.substr(0, file.find_first_of("@~"));
    if (check_name("template", name).ok() && names.size() < kMost) names.insert(name);
  }
  return names;
}

std::vector<std::string> Templates::scrub() {
  std::vector<std::string> lines;
  const Locked locked(host_.lock);
  for (const std::string& name : names()) {
    if (const std::string found = Exclusive(*this, name)->shelf.scrub(); !found.empty())
      lines.push_back(fmt::format("template {}: {}", name, found));
  }
  return lines;
}

std::vector<std::string> Templates::damage() const {
  std::vector<std::string> lines;
  const Locked locked(host_.lock);
  for (const auto& [name, state] : states_) {
    if (const std::string& found = state->shelf.damage(); !found.empty())
      lines.push_back(fmt::format("template {}: {}", name, found));
  }
  return lines;
}

std::map<std::string, uint64_t> Templates::repairs() const {
  const Locked locked(host_.lock);
  std::map<std::string, uint64_t> counts;
  for (const auto& [name, state] : states_) counts[name] = state->shelf.repairs();
  return counts;
}

Result<std::string> Templates::vouch(const std::string& name, const std::string& digest,
                                     const std::function<Status()>& progress) {
  const Locked locked(host_.lock);
  const auto state = state_of(name);
  const std::string own = state->shelf.copy(digest).value_or(TemplateIdentity()).digest;
  const auto check_counts = [&]() REQUIRES(host_lock) {
    if (state->shelf.on_disk(own) && !state->provisional) return ok();
    return error(Code::kNotFound, "it has no file of template {}", name);
  };
  RETURN_IF_ERROR(check_counts());
  const Status read = state->shelf.read_through(own, progress);
  RETURN_IF_ERROR(check_counts());
  RETURN_IF_ERROR(read);
  if (state->undoable) state->undoable->vouched = true;
  return own;
}

Result<TemplateListing> Templates::list_files() {
  ASSIGN_OR_RETURN(TemplateListing listing,
                   without_lock(host_, [&] { return list_template_files(folder_); }));
  for (const auto& [name, files] : listing) state_of(name);
  return listing;
}

// A file is removed only after its record. So one that is on record and is not found may be on a
// disk that is not mounted, unless the record is from a snapshot and the folder knows of its
// removal.
Status Templates::for_each_record(Status (TemplateRecord::*step)(), bool records_may_be_old) {
  ASSIGN_OR_RETURN(const std::vector<std::string> recorded, host_.registry.own_templates());
  const Locked locked(host_.lock);
  const bool may_be_deleted = records_may_be_old && list_files().ok();
  for (const std::string& name : recorded) {
    const Exclusive state(*this, name);
    state->record.unsettle();
    if (state->shelf.has_files()) continue;
    if (!may_be_deleted || !without_lock(host_, [&] { return folder_.was_removed(name); }))
      state->record.miss_files();
  }
  for (const std::string& name : names()) {
    const Exclusive state(*this, name);
    if (!state->shelf.empty() || !state->record.settled()) RETURN_IF_ERROR((state->record.*step)());
  }
  return ok();
}

Status Templates::restore(bool records_may_be_old) {
  {
    const Locked locked(host_.lock);
    const Result<TemplateListing> listing = list_files();
    if (!listing.ok() && !absl::IsNotFound(listing.status()))
      warn_of_template(host_, "files", message_of(listing.status()));
    for (const auto& [name, files] : listing.value_or(TemplateListing()))
      Exclusive(*this, name)->shelf.take_up(files);
    for (const auto& [slot, entry] : host_.store().templates().entries()) {
      if (entry.held) state_of(entry.identity.name);
    }
  }
  return for_each_record(&TemplateRecord::report_and_load, records_may_be_old);
}

Status Templates::report_all() {
  return for_each_record(&TemplateRecord::report, /*records_may_be_old=*/true);
}

Duration Templates::repair_files() {
  constexpr Duration kInterval = 2s;
  constexpr Duration kAfterFailure = 1min;  // Each attempt to write may fill the disk.
  constexpr Duration kLongestRest = 5min;
  const Locked locked(host_.lock);
  TemplateListing listing = list_files().value_or(TemplateListing());
  for (const std::string& name : names()) {
    const auto state = state_of(name);
    if (state->shelf.lacks_any(listing[name]) ||
        (host_.lock.now() >= state->rests_until && state->shelf.needs_repair())) {
      const bool repaired = Exclusive(*this, name)->record.repair().ok();
      state->rest = !repaired                   ? kAfterFailure
                    : state->shelf.all_usable() ? Duration()
                                                : std::min(2 * state->rest + 1s, kLongestRest);
      state->rests_until = host_.lock.now() + state->rest;
    }
    if (!state->record.settled()) Exclusive(*this, name)->record.report_and_load().IgnoreError();
  }
  std::erase_if(states_, [](const auto& each) REQUIRES(host_lock) {
    const std::shared_ptr<State>& state = each.second;
    return state.use_count() == 1 && state->shelf.empty() && state->record.settled() &&
           !state->undoable;
  });
  return kInterval;
}

std::optional<api::Template> Templates::find(const std::string& name) const {
  const Locked locked(host_.lock);
  if (!states_.contains(name)) return std::nullopt;
  const TemplateShelf& shelf = states_.at(name)->shelf;
  const std::optional<TemplateIdentity> own = shelf.copy();
  return own ? std::optional(shelf.describe(*own)) : std::nullopt;
}

std::set<std::string> Templates::disks() const {
  const Locked locked(host_.lock);
  std::set<std::string> disks;
  for (const auto& [name, state] : states_) disks.merge(state->shelf.disks());
  return disks;
}

api::TemplateList Templates::list() const {
  const Locked locked(host_.lock);
  api::TemplateList list;
  std::set<std::pair<std::string, std::string>> listed;
  for (const auto& [name, state] : states_) {
    for (const api::Template& idle : state->shelf.describe_idle_files(state->record.conflicted())) {
      *list.add_templates() = idle;
      listed.emplace(name, idle.digest());
    }
  }
  for (const auto& [slot, entry] : host_.store().templates().entries()) {
    const TemplateIdentity& identity = entry.identity;
    if ((host_.store().frames_of(entry) == 0 && !entry.held) ||
        listed.contains({identity.name, identity.digest}))
      continue;
    const auto state = states_.find(identity.name);
    *list.add_templates() = state != states_.end()
                                ? state->second->shelf.describe(identity)
                                : TemplateShelf(host_, folder_, identity.name).describe(identity);
  }
  return list;
}

}  // namespace caravan
