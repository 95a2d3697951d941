#include "registry/upgrade/old_rolls.h"

#include "proto/fleet.pb.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

constexpr const char* kHeads = "/caravan/roll/heads/";
constexpr const char* kHosts = "/caravan/roll/hosts/";

// Whoever has lifted its cordon has looked at it, and a later roll answers for one that it holds.
Status abandon(Store& store, const std::string& roll, const std::string& host) {
  const KeyRange cordon = KeyRange::only(keys::cordoned(host));
  const KeyRange hold = KeyRange::only(keys::held(host));
  ASSIGN_OR_RETURN(const Snapshot now, store.read({cordon, hold}));
  std::string by = now.value_of(cordon.begin);
  if (!by.starts_with(keys::kBy) || (now.has(hold.begin) && !now.has(hold.begin, roll)))
    return ok();
  if (by.find('\n') == std::string::npos) by += "\nits hook may still run, and its roll has ended";
  return store
      .transact(
          {.writes = {{keys::forgotten_hook(host), roll}, {hold.begin, roll}, {cordon.begin, by}}})
      .status();
}

}  // namespace

Status note_abandoned_hooks(Store& store) {
  ASSIGN_OR_RETURN(const Snapshot heads,
                   store.read({KeyRange::under(kHeads), KeyRange::only(keys::restored())}));
  for (const std::string& id : names_under(heads, kHeads)) {
    api::Roll roll;
    if (!roll.ParseFromString(heads.value_of(kHeads + id))) continue;
    const bool dropped = heads.has(keys::restored()) && roll.state() < api::Roll::CANCELLED;
    if (roll.state() != api::Roll::CANCELLED && !dropped) continue;
    const std::string prefix = kHosts + id + "/";
    ASSIGN_OR_RETURN(const Snapshot hosts, store.read({KeyRange::under(prefix)}));
    for (const std::string& name : names_under(hosts, prefix)) {
      api::RollHost host;
      if (host.ParseFromString(hosts.value_of(prefix + name)) && host.cordoned() &&
          (host.step() == api::RollHost::SERVICING || host.step() == api::RollHost::INTERRUPTED))
        RETURN_IF_ERROR(abandon(store, id, name));
    }
  }
  return ok();
}

}  // namespace caravan
