// Template names. Each holder has a key of its own, so a name is free again with the last of them.

#include "base/ids.h"
#include "registry/access.h"
#include "registry/keys.h"
#include "registry/registry.h"

namespace caravan {
namespace {

// The key of one holder of the name, if it has any.
Result<Snapshot> read_one_holder(Store& store, const std::string& name) {
  return store.transact(
      {.reads = {{KeyRange::under(keys::template_holder(name)), 1}}, .ordered = true});
}

// What must stay true for the name to mean `record`.
Result<Condition> claim_on_name(Store& store, const records::Template& record) {
  const std::string holders = keys::template_holder(record.name());
  ASSIGN_OR_RETURN(const Snapshot found, read_one_holder(store, record.name()));
  if (found.entries.empty()) return Condition::absent(KeyRange::under(holders));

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

}  // namespace

Status Registry::hold_template(const Incarnation& self, const records::Template& record) {
  RETURN_IF_ERROR(check_name("template", record.name()));
  return add_as(*store_, self, {}, [&](const Snapshot&) -> Result<Transaction> {
    ASSIGN_OR_RETURN(Condition claim, claim_on_name(*store_, record));
    return Transaction{
        .conditions = {std::move(claim)},
        .writes = {{keys::template_holder(record.name(), self.host), record.SerializeAsString()},
                   {keys::template_on(self.host, record.name()), ""}}};
  });
}

Status Registry::drop_template(const Incarnation& self, const std::string& name) {
  const std::string holder = keys::template_holder(name, self.host);
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot snapshot, read_as(*store_, self, {}));
    return try_write(
        *store_, {.conditions = {is_current(self), Condition::not_written_since(
                                                       KeyRange::only(holder), snapshot.revision)},
                  .writes = {Write::erase(holder),
                             Write::erase(keys::template_on(self.host, name)),
                             {keys::removals(self.host), ""}}});
  });
}

Result<records::Template> Registry::find_template(const std::string& name) {
  ASSIGN_OR_RETURN(const Snapshot found, read_one_holder(*store_, name));
  if (found.entries.empty()) {
    return error(Code::kNotFound, "no template is named '{}'; see `caravan template list`", name);
  }
  return decode<records::Template>(found, found.entries.begin()->first);
}

Result<std::vector<std::string>> Registry::templates_held_by(const std::string& host) {
  ASSIGN_OR_RETURN(const Snapshot held, store_->read({KeyRange::under(keys::template_on(host))}));
  return names_under(held, keys::template_on(host));
}

}  // namespace caravan
