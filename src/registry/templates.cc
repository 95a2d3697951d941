// Template names. Each holder has a key of its own, so a name is free again with the last of them.

#include "base/ids.h"
#include "base/number.h"
#include "registry/access.h"
#include "registry/keys.h"
#include "registry/registry.h"

namespace caravan {
namespace {

// The keys of the name's first holders, or with 0 of all, without those that are damaged.
Result<Snapshot> read_holders(Store& store, const std::string& name, size_t most) {
  const KeyRange all = KeyRange::under(keys::template_holder(name));
  ASSIGN_OR_RETURN(Snapshot found,
                   Result<Snapshot>(store.transact({.reads = {{all, most}}, .ordered = true})));
  const auto is_damaged = [&](const auto& entry) {
    return !decode<records::Template>(found, entry.first).ok();
  };
  if (std::ranges::none_of(found.entries, is_damaged)) return found;
  ASSIGN_OR_RETURN(found, store.read({all}));
  std::erase_if(found.entries, is_damaged);
  return found;
}

// What must stay true for the name to mean `record`.
Result<Condition> claim_on_name(Store& store, const records::Template& record) {
  const std::string holders = keys::template_holder(record.name());
  ASSIGN_OR_RETURN(const Snapshot found, read_holders(store, record.name(), 1));
  if (found.entries.empty())
    return Condition::not_written_since(KeyRange::under(holders), found.revision);

  const auto& [key, entry] = *found.entries.begin();
  ASSIGN_OR_RETURN(const auto held, decode<records::Template>(found, key));
  if (held.digest() != record.digest() || held.pages() != record.pages()) {
    return error(Code::kAlreadyExists,
                 "template '{}' already stands for other bytes on host '{}' ({} pages with digest "
                 "{}, not {} with {}); choose another name",
                 record.name(), key.substr(holders.size()), held.pages(), held.digest(),
                 record.pages(), record.digest());
  }
  return Condition::equals(key, entry.value);
}

// What must stay true for a live host other than `host` to have the template. One that is down may
// never return.
Result<std::vector<Condition>> copy_elsewhere(Store& store, const records::Template& record,
                                              const std::string& host,
                                              const Registry::Vouches& vouches) {
  const std::string holders = keys::template_holder(record.name());
  ASSIGN_OR_RETURN(const Snapshot found, read_holders(store, record.name(), 0));
  for (const auto& [key, entry] : found.entries) {
    ASSIGN_OR_RETURN(const auto held, decode<records::Template>(found, key));
    const std::string other = key.substr(holders.size());
    if (other == host || held.digest() != record.digest()) continue;
    ASSIGN_OR_RETURN(const Snapshot life, store.read({KeyRange::only(keys::alive(other))}));
    if (life.has(keys::alive(other)) && vouches(other, record))
      return std::vector{Condition::equals(key, entry.value),
                         Condition::equals(keys::alive(other), "")};
  }
  return error(
      Code::kFailedPrecondition,
      "host {0} has the fleet's last copy of template '{1}', not counting hosts that are "
      "down or have no sound file of it; run `caravan template copy {1} --to HOST` first, or "
      "delete it for good with --force",
      host, record.name());
}

Transaction dropping(const Incarnation& self, const std::string& name, Revision seen) {
  const std::string holder = keys::template_holder(name, self.host);
  return {
      .conditions = {is_current(self), Condition::not_written_since(KeyRange::only(holder), seen)},
      .writes = {Write::erase(holder),
                 Write::erase(keys::template_on(self.host, name)),
                 {keys::removals(self.host), ""}}};
}

}  // namespace

Status Registry::hold_template(const Incarnation& self, const records::Template& record,
                               uint64_t mark) {
  RETURN_IF_ERROR(check_name("template", record.name()));
  return add_as(*store_, self, {}, [&](const Snapshot&) -> Result<Transaction> {
    ASSIGN_OR_RETURN(Condition claim, claim_on_name(*store_, record));
    return Transaction{
        .conditions = {std::move(claim)},
        .writes = {
            {keys::template_holder(record.name(), self.host), record.SerializeAsString()},
            {keys::template_on(self.host, record.name()), mark != 0 ? std::to_string(mark) : ""}}};
  });
}

Result<uint64_t> Registry::template_mark(const std::string& host, const std::string& name) {
  const std::string key = keys::template_on(host, name);
  ASSIGN_OR_RETURN(const Snapshot found, store_->read({KeyRange::only(key)}));
  return parse_number<uint64_t>(found.value_of(key)).value_or(0);
}

Status Registry::drop_template(const Incarnation& self, const std::string& name) {
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot snapshot, read_as(*store_, self, {}));
    return try_write(*store_, dropping(self, name, snapshot.revision));
  });
}

Status Registry::drop_template_unless_last(const Incarnation& self, const records::Template& record,
                                           const Vouches& vouches) {
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot snapshot, read_as(*store_, self, {}));
    Transaction drop = dropping(self, record.name(), snapshot.revision);
    ASSIGN_OR_RETURN(const auto other, copy_elsewhere(*store_, record, self.host, vouches));
    drop.conditions.insert(drop.conditions.end(), other.begin(), other.end());
    return try_write(*store_, drop);
  });
}

Result<records::Template> Registry::find_template(const std::string& name) {
  ASSIGN_OR_RETURN(const Snapshot found, read_holders(*store_, name, 1));
  if (found.entries.empty()) {
    return error(Code::kNotFound, "no template is named '{}'; see `caravan template list`", name);
  }
  return decode<records::Template>(found, found.entries.begin()->first);
}

Result<std::map<std::string, records::Template>> Registry::template_records(
    const std::string& name) {
  ASSIGN_OR_RETURN(const Snapshot found, read_holders(*store_, name, 0));
  std::map<std::string, records::Template> all;
  for (const auto& [key, entry] : found.entries) {
    ASSIGN_OR_RETURN(all[key.substr(keys::template_holder(name).size())],
                     decode<records::Template>(found, key));
  }
  return all;
}

Result<std::vector<std::string>> Registry::template_names() {
  ASSIGN_OR_RETURN(const Snapshot all, store_->glance({KeyRange::under(keys::templates())}));
  return names_under(all, keys::templates());
}

Result<std::vector<HostEntry>> Registry::holders_of(const std::string& name) {
  ASSIGN_OR_RETURN(const Snapshot found, read_holders(*store_, name, 0));
  ASSIGN_OR_RETURN(std::vector<HostEntry> holders, hosts());
  std::erase_if(holders, [&](const HostEntry& host) {
    return !host.alive || !found.has(keys::template_holder(name, host.record.name()));
  });
  return holders;
}

Result<std::vector<std::string>> Registry::templates_held_by(const std::string& host) {
  ASSIGN_OR_RETURN(const Snapshot held, store_->read({KeyRange::under(keys::template_on(host))}));
  return names_under(held, keys::template_on(host));
}

}  // namespace caravan
