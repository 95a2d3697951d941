#include "control/roll/launch.h"

#include <google/protobuf/util/message_differencer.h>

#include "control/roll/hook.h"
#include "control/roll/roll.h"
#include "control/roll/roll_store.h"
#include "registry/records/access.h"
#include "registry/recovery/generation.h"

namespace caravan {
namespace {

constexpr size_t kRollsKept = 100;

auto purpose_of(const api::RollOptions& options) {
  return std::tuple(options.exec(), options.check(),
                    Labels(options.selector().begin(), options.selector().end()));
}

}  // namespace

Result<std::optional<api::Roll>> find_same_roll(Store& store, const api::RollOptions& options) {
  ASSIGN_OR_RETURN(const Rolls heads, read_roll_heads(store));
  for (const api::Roll& head : heads) {
    if (is_open(head) && purpose_of(head.options()) == purpose_of(options)) return head;
  }
  return std::nullopt;
}

Result<api::Roll> start_roll(const Client& client, api::Roll roll) {
  Store& store = client.store();
  if (!roll.options().exec().empty()) RETURN_IF_ERROR(check_nobody_awaited(store, "begin a hook"));
  roll.set_started_by(client.operator_name());
  roll.set_seal(signature_of(roll, client.security()));
  RETURN_IF_ERROR(forget_old_rolls(store, kRollsKept));
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    const Result<std::optional<StoredRoll>> written = write_roll(client, {}, roll);
    if (written.ok() && written->has_value()) return true;
    ASSIGN_OR_RETURN(const auto same, find_same_roll(store, roll.options()));
    if (!same) {
      RETURN_IF_ERROR(written.status());
      return false;
    }
    ASSIGN_OR_RETURN(StoredRoll stored, read_roll(store, same->id()));
    roll = std::move(stored.roll);
    return true;
  }));
  return roll;
}

Result<api::Roll> amend_roll(const Client& client, const std::string& id,
                             const api::RollOptions& ordered, const Amendment& amend) {
  return change_roll(client, id, [&](api::Roll& roll) {
    if (purpose_of(roll.options()) != purpose_of(ordered)) {
      return error(Code::kFailedPrecondition,
                   "roll {0} has another selector or hook; see `caravan fleet status {0}`", id);
    }
    const api::RollOptions wanted = amend(roll.options());
    RETURN_IF_ERROR(check_restart_is_stated(wanted));
    const bool same =
        google::protobuf::util::MessageDifferencer::Equivalent(wanted, roll.options());
    if (roll.runner_alive() && roll.seal() != signature_of(roll, client.security())) {
      if (same) return ok();
      return error(Code::kFailedPrecondition,
                   "roll {} has other options than these, and {} runs it under another operator's "
                   "key; stop that process first, or leave out the flags that differ",
                   id, roll.runner());
    }
    *roll.mutable_options() = wanted;
    roll.set_seal(signature_of(roll, client.security()));
    return ok();
  });
}

}  // namespace caravan
