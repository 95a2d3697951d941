#include "registry/calls/sync.h"

#include "base/ids.h"
#include "base/random.h"
#include "registry/calls/inventory.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

Status give_notices(SyncCall& call) {
  const std::string& host = call.self.host;
  ASSIGN_OR_RETURN(const Snapshot found,
                   call.store.glance(
                       {KeyRange::only(keys::cordoned(host)), KeyRange::only(keys::held(host)),
                        KeyRange::only(keys::renewal(host)), KeyRange::only(keys::revocations())}));
  calls::Notices& notices = *call.answer.mutable_notices();
  const HostEntry cordon = cordon_in(found, host);
  notices.set_cordoned(cordon.cordoned);
  notices.set_cordoned_by(cordon.cordoned_by);
  notices.set_cordon_reason(cordon.cordon_reason);
  notices.set_renewal(found.value_of(keys::renewal(host)));
  notices.set_revocations(found.value_of(keys::revocations()));
  if (hash_text(notices.SerializeAsString()) == call.request.notices_digest())
    call.answer.clear_notices();
  return ok();
}

Status keep_figures(const SyncCall& call) {
  if (!call.request.has_figures()) return ok();
  const Write write{keys::figures(call.self.host), call.request.figures().SerializeAsString()};
  ASSIGN_OR_RETURN(const Snapshot found, call.store.glance({KeyRange::only(write.key)}));
  if (found.has(write.key, *write.value)) return ok();
  return try_write(call.store, {.conditions = {is_current(call.self)}, .writes = {write}}).status();
}

}  // namespace

bool is_news(const api::Host& before, const api::Host& now) {
  const auto taken = [](const api::Host& host) {
    return static_cast<int64_t>((host.frames_used() + host.frames_reserved()) * kPageBytes);
  };
  const auto step = static_cast<int64_t>(now.memory_cap_bytes() / 32);
  return now.ByteSizeLong() > before.ByteSizeLong() + 32 || before.vms() != now.vms() ||
         before.vms_arriving() != now.vms_arriving() || before.vms_lost() != now.vms_lost() ||
         (before.vms_waiting_for_memory() == 0) != (now.vms_waiting_for_memory() == 0) ||
         before.vms_set_aside_size() != now.vms_set_aside_size() ||
         before.templates_size() != now.templates_size() ||
         (before.frames_reserved() == 0) != (now.frames_reserved() == 0) ||
         (before.frames_idle() == 0) != (now.frames_idle() == 0) ||
         before.closed_because() != now.closed_because() ||
         before.certificate_expires_unix_ms() != now.certificate_expires_unix_ms() ||
         before.revoked_certificates() != now.revoked_certificates() ||
         std::abs(taken(now) - taken(before)) > step;
}

Status answer_sync(SyncCall& call) {
  RETURN_IF_ERROR(call.registry.keep_alive(call.self, call.request.address(), call.keeper));
  if (!keep_figures(call).ok()) call.settled = false;  // An etcd that is full still hears hosts.
  RETURN_IF_ERROR(give_notices(call));
  RETURN_IF_ERROR(judge_inventory(call));
  if (call.answer.wants_inventory() || !call.answer.verdicts().empty()) call.settled = false;
  call.answer.set_settled(call.settled);
  return ok();
}

}  // namespace caravan
