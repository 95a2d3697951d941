#pragma once

// Where the registry keeps what, under /caravan/. Names never hold a '/'.
//
//   hosts/HOST/record         records::Host
//   hosts/HOST/incarnation    its number as text, a condition of that agent's writes
//   hosts/HOST/alive          there while its agent is heard: by which member; see presence.h
//   hosts/HOST/cordoned       "no", or "by " and who ordered it, with any reason on a second line
//   hosts/HOST/held           the id of a roll that has it in hand, whose cordon nobody may lift
//   hosts/HOST/failed         there once it has failed in a roll that holds it to some templates
//   hosts/HOST/bequests/UID   a VM's epoch there, when the host's deletion recorded it on a peer
//   hosts/HOST/struck/UID     a tombstone: a deleted VM's name and epoch, until it has ended
//   hosts/HOST/permits/NAME   while an operator has it revive that VM: the uid and recorded epoch
//   hosts/HOST/figures        api::Host, from a heartbeat that had news
//   hosts/HOST/roster         records::Roster, likewise
//   hosts/HOST/removals       rewritten when a VM or template leaves, so that a delayed copy of the
//                             write that added it cannot bring it back
//   hosts/HOST/probed         rewritten to find out whether etcd takes writes
//   hosts/HOST/templates/NAME an index of templates/, with the mark of the latest write
//   hosts/~provisos/edition   has a new value after each new rule, or change of labels under rules
//   hosts/~provisos/turn/HOST the lease of placing/HOST. No host has that name, so none
//                             can write these two
//
//   keepers/ID                there while that process of a member renews its lease
//
//   ports/IP                  records::Ports, shared by the hosts on that address
//
//   templates/NAME/HOST       records::Template, the same for every holder
//
//   vms/NAME                  records::Vm: the VM's own key
//   vms-on/HOST/NAME          an index of those, with the same value
//   vms-on/~/UID              an epoch and a name: a revival has passed over every copy up to that
//   overruled/UID/NAME        a generation: a revival or a deletion has passed over the
//                             copy of any host that has yet to speak in that
//   overruled/UID/~           the epoch in which it was deleted with its host
//   guessed/UID               records::Vm, as the deletion of its host recorded it on a peer
//   findings/NAME/HOST        records::Finding; see inventory.h
//   findings-on/HOST/NAME     an index of those, with the same value. A revival's question to the
//                             host that it passes over is only here
//
//   migrations/ID/record      records::Migration, as it was opened
//   migrations/ID/group       a digest of which VMs go where, to check a caller's copy against
//   migrations/ID/leave       there before the source gives leave for the whole group, until that
//                             is retracted
//   migrations/ID/retracted/N there once attempt N at that can never commit
//   migrations/ID/outcome     "commit" or "abort", written once
//   migrations/ID/arrivals    records::Arrivals, written once after a commit, unless withdrawn
//   migrations/ID/withdrawn   there once the destination has tried to erase its own list, or the
//                             source has sealed the list against that
//   migrations/ID/reclaimed/VM  there once the source has taken back a VM that is on the list, and
//                             that the destination has refused only over the link
//   migrations/ID/revived/VM  there once an operator has revived its copy in quarantine
//   migrations/ID/word/HOST   records::Word, written once after those
//   migrations/ID/forestalled  there if it was called off before it had a record, which it then
//                             never gets
//   migrations/ID/final       api::Migration, once it is closed
//   migrations/ID/ending      api::Migration, if a quarantine keeps it open after its end
//   migrations/ID/kept        the VMs of which the destination still has copies, a line each, if it
//                             has put any in quarantine
//   open/HOST/ID              "source" or "destination", until it is closed. The destination's
//                             is "retracted" from a retraction until the next leave
//   moving/ID                 there from the commit until its VMs' own keys are up to date
//   claims/HOST/ID            when it started, for as long as that host may need its keys
//
//   labels/NAME               records::Labels, of a VM
//   rules/NAME                api::Rule
//   placing/HOST              there while a command sends it VMs that a rule keeps apart
//
//   events/REVISION-...       api::Event; see events.h
//
//   generation/current        records::Generation; see generation.h
//   generation/awaited/HOST   there until it has spoken or been given up
//   generation/awaited/~      there until the generation has wholly begun
//   generation/heard/HOST/ID  "spoken" or "given up", in that generation
//   generation/heard/HOST/ID.met  there once it has rejoined, with any incarnation that it brought
//   generation/roster         has a new value once a host has been heard or deleted
//   generation/hooks/HOST     the id of a forgotten roll whose hook may run there, or "~" for any
//
//   certs/revoked             the authority's list of revoked certificates, in PEM
//   certs/hosts/HOST          the latest renewal of the host's certificate, in PEM
//
//   unused                    never written: erasing it makes a transaction count as a write
//
// An index changes in the same transaction as what it indexes. With its last argument left out,
// each function below gives the prefix of all such keys.

#include <string>

namespace caravan::keys {

using Name = const std::string&;

inline std::string all() { return "/caravan/"; }

inline std::string hosts() { return "/caravan/hosts/"; }
inline std::string host(Name host) { return hosts() + host + "/"; }
inline std::string host_record(Name name) { return host(name) + "record"; }
inline std::string incarnation(Name name) { return host(name) + "incarnation"; }
inline std::string alive(Name name) { return host(name) + "alive"; }
inline std::string cordoned(Name name) { return host(name) + "cordoned"; }
inline std::string held(Name name) { return host(name) + "held"; }
inline std::string bequest(Name name, Name uid = "") { return host(name) + "bequests/" + uid; }
inline std::string tombstone(Name name, Name uid = "") { return host(name) + "struck/" + uid; }
inline std::string permit(Name name, Name vm) { return host(name) + "permits/" + vm; }
inline std::string figures(Name name) { return host(name) + "figures"; }
inline std::string roster(Name name) { return host(name) + "roster"; }
inline std::string failed(Name name) { return host(name) + "failed"; }
inline std::string removals(Name name) { return host(name) + "removals"; }
inline std::string probed(Name name) { return host(name) + "probed"; }
inline std::string proviso(Name name) { return hosts() + "~provisos/" + name; }

inline std::string keeper(Name id = "") { return "/caravan/keepers/" + id; }

inline std::string ports(Name ip = "") { return "/caravan/ports/" + ip; }

inline std::string templates() { return "/caravan/templates/"; }
inline std::string template_holder(Name name, Name host = "") {
  return templates() + name + "/" + host;
}
inline std::string template_on(Name holder, Name name = "") {
  return host(holder) + "templates/" + name;
}

inline std::string vm(Name name = "") { return "/caravan/vms/" + name; }
inline std::string vms_on() { return "/caravan/vms-on/"; }
inline std::string vm_on(Name host, Name name = "") { return vms_on() + host + "/" + name; }
inline std::string displaced(Name uid = "") { return vms_on() + "~/" + uid; }
inline std::string overruled(Name uid = "") { return "/caravan/overruled/" + uid; }
inline std::string guessed(Name uid) { return "/caravan/guessed/" + uid; }
inline std::string findings() { return "/caravan/findings/"; }
inline std::string finding(Name vm, Name host = "") { return findings() + vm + "/" + host; }
inline std::string findings_on() { return "/caravan/findings-on/"; }
inline std::string finding_on(Name host, Name vm = "") { return findings_on() + host + "/" + vm; }

inline std::string migrations() { return "/caravan/migrations/"; }
inline std::string migration(Name id) { return migrations() + id + "/"; }
inline std::string rounds(Name id) { return migrations() + id + "."; }
inline std::string migration_record(Name id) { return migration(id) + "record"; }
inline std::string group(Name id) { return migration(id) + "group"; }
inline std::string leave(Name id) { return migration(id) + "leave"; }
inline std::string retracted(Name id) { return migration(id) + "retracted/"; }
inline std::string retracted(Name id, uint32_t attempt) {
  return retracted(id) + std::to_string(attempt);
}
inline std::string outcome(Name id) { return migration(id) + "outcome"; }
inline std::string arrivals(Name id) { return migration(id) + "arrivals"; }
inline std::string withdrawn(Name id) { return migration(id) + "withdrawn"; }
inline std::string word(Name id, Name host = "") { return migration(id) + "word/" + host; }
inline std::string revived(Name id, Name vm = "") { return migration(id) + "revived/" + vm; }
inline std::string reclaimed(Name id, Name vm = "") { return migration(id) + "reclaimed/" + vm; }
inline std::string final_status(Name id) { return migration(id) + "final"; }
inline std::string forestalled(Name id) { return migration(id) + "forestalled"; }
inline std::string ending(Name id) { return migration(id) + "ending"; }
inline std::string kept(Name id) { return migration(id) + "kept"; }
inline std::string open() { return "/caravan/open/"; }
inline std::string open(Name host, Name id = "") { return open() + host + "/" + id; }
inline std::string moving(Name id = "") { return "/caravan/moving/" + id; }
inline std::string claims() { return "/caravan/claims/"; }
inline std::string claim(Name host, Name id = "") { return claims() + host + "/" + id; }

inline std::string labels(Name vm = "") { return "/caravan/labels/" + vm; }
inline std::string rule(Name name = "") { return "/caravan/rules/" + name; }
inline std::string placing(Name host) { return "/caravan/placing/" + host; }

inline std::string events() { return "/caravan/events/"; }

inline std::string generation() { return "/caravan/generation/current"; }
inline std::string awaited(Name host = "") { return "/caravan/generation/awaited/" + host; }
inline std::string beginning() { return awaited("~"); }
inline std::string heard() { return "/caravan/generation/heard/"; }
inline std::string heard(Name host, Name id = "") { return heard() + host + "/" + id; }
inline std::string heard_edition() { return "/caravan/generation/roster"; }
inline std::string forgotten_hook(Name host) { return "/caravan/generation/hooks/" + host; }
// These lie outside of what a viewer can read. The first is a records::Run.
inline std::string run() { return "/caravan-run"; }
inline std::string ended_run(Name id = "") { return "/caravan-runs/" + id; }
inline std::string restored() { return "/caravan-restored"; }  // Once a snapshot ever was.
inline std::string receipt(Name id) { return "/caravan-receipts/" + id; }  // See receipts.h.

inline std::string certs() { return "/caravan/certs/"; }
inline std::string revocations() { return certs() + "revoked"; }
inline std::string renewal(Name host) { return certs() + "hosts/" + host; }

inline std::string unused() { return "/caravan/unused"; }

inline constexpr const char* kBy = "by ";
inline constexpr const char* kAnyRoll = "~";
inline constexpr const char* kNo = "no";
inline constexpr const char* kCommit = "commit";
inline constexpr const char* kAbort = "abort";
inline constexpr const char* kSource = "source";
inline constexpr const char* kDestination = "destination";
inline constexpr const char* kRetracted = "retracted";

}  // namespace caravan::keys
