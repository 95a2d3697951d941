#include "registry/arbiter.h"

#include "registry/access.h"
#include "registry/grounds.h"
#include "registry/host_calls.h"
#include "registry/keys.h"
#include "registry/ownership.h"

namespace caravan {

Arbiter::Keys Arbiter::keys_for(const records::Migration& move, const std::string& source_address,
                                const std::string& destination_address) {
  Keys all;
  for (const auto& [name, address] :
       {std::pair(move.status().source(), source_address),
        std::pair(move.status().destination(), destination_address)}) {
    records::Host host;
    host.set_name(name);
    host.set_api_address(address);
    host.set_data_address(address);
    host.set_incarnation(kFirstIncarnation);
    all[keys::host_record(name)] = host.SerializeAsString();
    all[keys::incarnation(name)] = std::to_string(kFirstIncarnation);
    all[keys::alive(name)] = "";
  }
  for (const records::Vm& vm : move.vms()) {
    for (const Write& write : writes_for(vm)) all[write.key] = *write.value;
  }
  return all;
}

Arbiter::Arbiter(const Keys& keys, Keep keep) : keep_(std::move(keep)) {
  for (const auto& [key, value] : keys) store_->transact({.writes = {{key, value}}}).IgnoreError();
}

Result<calls::Answer> Arbiter::answer(const std::string& caller, calls::Request request) {
  if (migration_named(request).empty() && !request.has_locate() && !request.has_find_host() &&
      !request.has_is_alive() && !request.has_open_ids())
    return invalid("an arbiter answers only for its migration");
  // These rest on revisions, which begin again with each agent.
  request.clear_stamp();
  request.set_seen(INT64_MAX);

  const MutexLock lock(mutex_);
  RETURN_IF_ERROR(meet(caller, request.incarnation()));
  Result<calls::Answer> answer = HostCalls(store_).answer(caller, std::move(request));
  if (const Status kept = keep_changes(); !kept.ok())
    return error(Code::kUnavailable, "the arbiter {}", message_of(kept));
  return answer;
}

Status Arbiter::meet(const std::string& host, uint64_t incarnation) {
  Result<HostEntry> known = Registry(store_).host(host);
  if (!known.ok() || known->record.incarnation() >= incarnation) return ok();
  known->record.set_incarnation(incarnation);
  return try_write(*store_,
                   {.writes = {{keys::host_record(host), known->record.SerializeAsString()},
                               {keys::incarnation(host), std::to_string(incarnation)}}})
      .status();
}

Status Arbiter::keep_changes() {
  ASSIGN_OR_RETURN(const Store::Reply head, store_->transact({}));
  if (head.revision == kept_) return ok();
  ASSIGN_OR_RETURN(const Snapshot now, store_->read({KeyRange::under(keys::all())}));
  Keys all;
  for (const auto& [key, entry] : now.entries) all[key] = entry.value;
  RETURN_IF_ERROR(keep_(all));
  kept_ = head.revision;
  return ok();
}

}  // namespace caravan
