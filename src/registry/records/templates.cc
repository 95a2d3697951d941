// Templates. A name's tag says which bytes it means, and each holder has a key that lists its
// copies. A name is free while no holder has a tagged copy.

#include <fmt/format.h>

#include "base/ids.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/records/template_tag.h"
#include "registry/registry.h"

namespace caravan {
namespace {

// One name at one revision.
struct Name {
  bool tags(const records::Template& copy) const { return is_tagged(tag, generation, copy); }
  // A host that has a tagged copy. It is empty if the name is free.
  std::string holder() const {
    for (const auto& [host, holding] : holdings) {
      if (std::ranges::any_of(holding.copies(), [&](auto& copy) { return tags(copy); }))
        return host;
    }
    return "";
  }
  bool conflicted() const { return tag.meanings_size() > 1 && !holder().empty(); }
  records::Holding holding_of(const std::string& host) const {
    records::Holding holding = holdings.contains(host) ? holdings.at(host) : records::Holding();
    holding.set_name(name);
    return holding;
  }
  // With each copy marked as the tag has it.
  records::Holding judged(records::Holding holding) const {
    for (records::Template& copy : *holding.mutable_copies()) copy.set_untagged(!tags(copy));
    return holding;
  }

  std::string name;
  Snapshot stored;
  GenerationId generation;
  bool recovering;
  records::TemplateTag tag;
  std::map<std::string, records::Holding> holdings;  // By host, without those that are damaged.
};

Name name_in(const Snapshot& found, const std::string& name, const std::string& host) {
  const Hearing hearing = Hearing::in(found, host);
  Name read{name, found, hearing.generation, hearing.recovering};
  const std::string holders = keys::template_holder(name);
  for (const auto& [key, entry] : found.within(KeyRange::under(holders))) {
    Result<records::Holding> holding = decode<records::Holding>(found, key);
    if (holding.ok()) read.holdings[key.substr(holders.size())] = upgraded(*std::move(holding));
  }
  if (const auto tag = decode<records::TemplateTag>(found, keys::template_tag(name)); tag.ok()) {
    read.tag = *tag;
  } else {  // Release 0.1.0 stored none.
    for (const auto& [holder, holding] : read.holdings)
      read.tag = hear_report(read.tag, GenerationId::kNone, holding);
    // Its records have only what an operator has decided, and the upgrade has lost none of them.
    if (generation_in(found).cause() == records::Generation::UPGRADED &&
        read.tag.meanings_size() == 1)
      read.tag = decide_tag(read.tag, read.generation, read.tag.meanings(0));
  }
  return read;
}

// Thousands of hosts may hold a name, and one is enough to show that it is not free. But etcd 3.4
// walks them all to give one, so a report makes do with the tag, if there is one.
enum class Holders { kNone, kEnough, kAll };

// It fails if `self` is given, and has been replaced.
Result<Name> read_name(Store& store, const std::string& name, Holders holders,
                       const Incarnation* self = nullptr) {
  const std::string host = self != nullptr ? self->host : "";
  const KeyRange all = KeyRange::under(keys::template_holder(name));
  std::vector<Read> reads = Hearing::reads(host);
  for (const std::string& key : {keys::template_tag(name), keys::template_holder(name, host),
                                 keys::incarnation(host), keys::cordoned(host), keys::failed(host)})
    reads.push_back({KeyRange::only(key)});
  if (holders != Holders::kNone) reads.push_back({all, 1});
  ASSIGN_OR_RETURN(Snapshot found,
                   Result<Snapshot>(store.transact({.reads = reads, .ordered = true})));
  if (self != nullptr) RETURN_IF_ERROR(check_current(*self, found));
  Name read = name_in(found, name, host);
  if (holders == Holders::kNone) {
    const bool has_tag = decode<records::TemplateTag>(found, keys::template_tag(name)).ok();
    return has_tag ? read : read_name(store, name, Holders::kEnough, self);
  }
  if (found.within(all).empty() || (holders == Holders::kEnough && !read.holder().empty()))
    return read;
  ASSIGN_OR_RETURN(Snapshot rest, store.read_at(found.revision, {all}));
  found.entries.merge(rest.entries);
  return name_in(found, name, host);
}

// Gives the host these copies, unless its record has changed since `read`.
Transaction recording(const Incarnation& self, const Name& read, const records::Holding& holding) {
  const std::string record = keys::template_holder(read.name, self.host);
  const std::string index = keys::template_on(self.host, read.name);
  const std::string removals = keys::removals(self.host);
  const auto unwritten = [&](const std::string& key) {
    return Condition::not_written_since(KeyRange::only(key), read.stored.revision);
  };
  if (holding.copies().empty()) {
    return {.conditions = {is_current(self), unwritten(record)},
            .writes = {Write::erase(record), Write::erase(index), {removals, ""}}};
  }
  const Condition unchanged = read.stored.has(record)
                                  ? Condition::equals(record, read.stored.value_of(record))
                                  : unwritten(record);
  return {.conditions = {is_current(self), unchanged, unwritten(removals)},
          .writes = {{record, holding.SerializeAsString()}, {index, ""}}};
}

// The same, with the tag that `read` has by now. A roll holds a host to the copies that it had, so
// the tag notes any that an operator has `deleted` while a roll may be at work there, or come back.
Transaction recording_with_tag(const Incarnation& self, const Name& read,
                               const records::Holding& holding, const std::string& deleted = "") {
  const bool in_a_roll = read.stored.value_of(keys::cordoned(self.host)).starts_with(keys::kBy) ||
                         read.stored.has(keys::failed(self.host));
  const records::TemplateTag noted =
      note_deletion(read.tag, self.host, holding, in_a_roll ? deleted : "");
  Transaction write = recording(self, read, holding);
  const std::string key = keys::template_tag(read.name);
  write.conditions.push_back(
      Condition::not_written_since(KeyRange::only(key), read.stored.revision));
  if (std::string tag = noted.SerializeAsString(); tag != read.stored.value_of(key))
    write.writes.push_back({key, std::move(tag)});
  return write;
}

records::Holding without(records::Holding holding, const records::Template& copy) {
  auto& copies = *holding.mutable_copies();
  const auto is_it = [&](const records::Template& each) { return each.digest() == copy.digest(); };
  copies.erase(std::remove_if(copies.begin(), copies.end(), is_it), copies.end());
  return holding;
}

// What the host is taken to have after its report.
records::Holding completed(records::Holding report, records::Holding recorded) {
  if (!report.partial()) return report;
  for (const records::Template& copy : report.copies()) recorded = without(recorded, copy);
  report.mutable_copies()->MergeFrom(recorded.copies());
  report.clear_partial();
  return report;
}

Status conflict(const Name& read) {
  std::vector<std::string> digests;
  for (const records::Template& meaning : read.tag.meanings())
    digests.push_back(fmt::format("{:.12}", meaning.digest()));
  return error(Code::kFailedPrecondition,
               "template '{0}' is conflicted, since hosts have had different bytes under that name "
               "({1}); see `caravan template list`, and choose with `caravan template pick {0} "
               "DIGEST`",
               read.name, fmt::join(digests, ", "));
}

Status check_means(const Name& read, const records::Template& record) {
  if (read.conflicted()) return conflict(read);
  const records::Template& meant = read.tag.meanings(0);
  if (same_bytes(meant, record)) return ok();
  return error(Code::kAlreadyExists,
               "template '{}' already stands for other bytes on host '{}' ({} pages with digest "
               "{}, not {} with {}); choose another name",
               read.name, read.holder(), meant.pages(), meant.digest(), record.pages(),
               record.digest());
}

// Whether the name has a meaning that a host or an operator has given it in this generation.
bool is_confirmed(const Name& read) {
  return GenerationId{read.tag.generation()} == read.generation && !read.holder().empty();
}

// A recovery that has ended since `read` may have changed the answer.
Status wait_for_recovery(Store& store, const Name& read) {
  RETURN_IF_ERROR(check_nobody_awaited(
      store, fmt::format("tell what the template name '{}' means", read.name)));
  return error(Code::kUnavailable, "the registry's recovery has only just ended; try again");
}

// What must stay true for a live host other than `host` to have those bytes. One that is down may
// never return, and one that a roll has in hand may be reinstalled.
Result<std::vector<Condition>> copy_elsewhere(Store& store, const Name& read,
                                              const records::Template& record,
                                              const std::string& host, const Vouches& vouches) {
  const auto is_it = [&](const records::Template& copy) { return same_bytes(copy, record); };
  for (const auto& [other, holding] : read.holdings) {
    if (other == host || std::ranges::none_of(holding.copies(), is_it)) continue;
    const KeyRange hold = KeyRange::only(keys::held(other));
    ASSIGN_OR_RETURN(const Snapshot life, store.read({KeyRange::only(keys::alive(other)), hold}));
    if (life.has(keys::alive(other)) && !life.has(hold.begin) && vouches(other, record)) {
      const std::string key = keys::template_holder(read.name, other);
      return std::vector{Condition::equals(key, read.stored.value_of(key)),
                         Condition::equals(keys::alive(other), life.value_of(keys::alive(other))),
                         Condition::absent(hold)};
    }
  }
  RETURN_IF_ERROR(check_nobody_awaited(
      store,
      fmt::format("tell whether host {} has the last copy of template '{}'", host, read.name),
      host));
  return error(Code::kFailedPrecondition,
               "host {0} has the fleet's last copy of template '{1}', not counting hosts that are "
               "down or have no sound file of it, or that a roll has in hand; run `caravan "
               "template copy {1} --to HOST` first, or delete it for good with --force",
               host, record.name());
}

}  // namespace

Status Registry::hold_template(const Incarnation& self, const records::Template& record) {
  RETURN_IF_ERROR(check_name("template", record.name()));
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(Name read, read_name(*store_, record.name(), Holders::kEnough, &self));
    if (read.recovering && !is_confirmed(read)) return wait_for_recovery(*store_, read);
    const bool free = read.holder().empty();
    if (!free) RETURN_IF_ERROR(check_means(read, record));
    records::Holding holding = read.judged(without(read.holding_of(self.host), record));
    (*holding.add_copies() = record).clear_untagged();
    RETURN_IF_ERROR(validate(holding, keys::template_holder(read.name, self.host)));
    read.tag = free ? decide_tag(read.tag, read.generation, record)
                    : hear_report(read.tag, read.generation, holding);
    Transaction write = recording_with_tag(self, read, holding);
    // A roll answers only for the templates that it has seen before its hook.
    if (holding.copies_size() > read.holding_of(self.host).copies_size()) {
      const KeyRange hold = KeyRange::only(keys::held(self.host));
      ASSIGN_OR_RETURN(const Snapshot found, store_->read({hold}));
      if (found.has(hold.begin)) {
        return error(Code::kFailedPrecondition,
                     "host {} takes no new template while a roll has it in hand, since the hook "
                     "may reinstall it; see `caravan fleet status`",
                     self.host);
      }
      write.conditions.push_back(Condition::absent(hold));
    }
    const KeyRange holders = KeyRange::under(keys::template_holder(read.name));
    if (free)
      write.conditions.push_back(Condition::not_written_since(holders, read.stored.revision));
    return try_write(*store_, write);
  });
}

Result<TemplateVerdict> Registry::report_template(const Incarnation& self,
                                                  const records::Holding& report) {
  TemplateVerdict verdict;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(Name read, read_name(*store_, report.name(), Holders::kNone, &self));
    read.tag = hear_report(read.tag, read.generation, upgraded(report));
    verdict = {read.judged(completed(upgraded(report), read.holding_of(self.host))),
               read.tag.meanings_size() > 1};
    verdict.holding.clear_deleted();
    return try_write(*store_, recording_with_tag(self, read, verdict.holding, report.deleted()));
  }));
  return verdict;
}

Result<records::Template> Registry::pick_template(const std::string& name,
                                                  const std::string& digest) {
  records::Template picked;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Name read, read_name(*store_, name, Holders::kAll));
    std::vector<records::Template> copies;
    for (const auto& [host, holding] : read.holdings)
      copies.insert(copies.end(), holding.copies().begin(), holding.copies().end());
    const auto matches = [&](auto& copy) { return copy.digest().starts_with(digest); };
    const auto first = std::ranges::find_if(copies, matches);
    if (first == copies.end()) {
      return error(Code::kNotFound,
                   "no host has a template '{}' whose digest begins with {}; see `caravan template "
                   "list`",
                   name, digest);
    }
    picked = *first;
    for (const records::Template& copy : copies) {
      if (matches(copy) && copy.digest() != picked.digest())
        return invalid("several digests of template '{}' begin with {}; give more", name, digest);
    }
    const std::string key = keys::template_tag(name);
    const records::TemplateTag tag = decide_tag(read.tag, read.generation, picked, copies);
    return try_write(
        *store_,
        {.conditions = {Condition::not_written_since(KeyRange::only(key), read.stored.revision)},
         .writes = {{key, tag.SerializeAsString()}}});
  }));
  picked.clear_untagged();
  return picked;
}

Status Registry::drop_template(const Incarnation& self, const std::string& name) {
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot snapshot, read_as(*store_, self, {}));
    return try_write(*store_, recording(self, {name, snapshot}, {}));
  });
}

Status Registry::drop_template_unless_last(const Incarnation& self, const records::Template& record,
                                           const Vouches& vouches) {
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Name read, read_name(*store_, record.name(), Holders::kAll, &self));
    Transaction drop = recording_with_tag(self, read, without(read.holding_of(self.host), record),
                                          record.digest());
    ASSIGN_OR_RETURN(const auto other, copy_elsewhere(*store_, read, record, self.host, vouches));
    drop.conditions.insert(drop.conditions.end(), other.begin(), other.end());
    return try_write(*store_, drop);
  });
}

Result<records::Template> Registry::find_template(const std::string& name, TemplateUse use) {
  ASSIGN_OR_RETURN(const Name read, read_name(*store_, name, Holders::kEnough));
  const bool will_do = is_confirmed(read) && (use == TemplateUse::kCopy || read.tag.decided());
  if (read.recovering && !will_do) return wait_for_recovery(*store_, read);
  if (read.holder().empty())
    return error(Code::kNotFound, "no template is named '{}'; see `caravan template list`", name);
  if (read.conflicted()) return conflict(read);
  return read.tag.meanings(0);
}

Result<TemplateCopies> Registry::copies_of_template(const std::string& name) {
  ASSIGN_OR_RETURN(const Name read, read_name(*store_, name, Holders::kAll));
  TemplateCopies copies{.conflicted = read.conflicted()};
  for (const auto& [host, holding] : read.holdings) copies.by_host[host] = read.judged(holding);
  return copies;
}

Result<std::vector<std::string>> Registry::template_names() {
  ASSIGN_OR_RETURN(const Snapshot all, store_->glance({KeyRange::under(keys::templates())}));
  return names_under(all, keys::templates());
}

Result<std::vector<std::string>> Registry::conflicted_templates() {
  ASSIGN_OR_RETURN(const Snapshot tags, store_->read({KeyRange::under(keys::template_tag())}));
  std::vector<std::string> names = names_under(tags, keys::template_tag());
  std::erase_if(names, [&](const std::string& name) {
    const auto tag = decode<records::TemplateTag>(tags, keys::template_tag(name));
    return !tag.ok() || tag->meanings_size() == 1;
  });
  return names;
}

Result<std::vector<std::string>> Registry::templates_held_by(const std::string& host) {
  ASSIGN_OR_RETURN(const Snapshot held, store_->read({KeyRange::under(keys::template_on(host))}));
  return names_under(held, keys::template_on(host));
}

}  // namespace caravan
