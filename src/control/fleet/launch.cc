#include "control/fleet/launch.h"

#include <google/protobuf/util/message_differencer.h>

#include "control/fleet/hook.h"
#include "control/fleet/roll.h"
#include "control/fleet/roll_store.h"
#include "registry/access.h"

namespace caravan {
namespace {

constexpr size_t kRollsKept = 100;

auto purpose_of(const api::RollOptions& options) {
  return std::pair(options.exec(), Labels(options.selector().begin(), options.selector().end()));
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
  roll.set_started_by(client.operator_name());
  roll.set_seal(seal_of(roll, client.security()));
  RETURN_IF_ERROR(forget_old_rolls(store, kRollsKept));
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    const Result<Revision> written = write_roll(store, {}, roll);
    if (written.ok() && *written != Revision::kNone) return true;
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

Result<api::Roll> amend_roll(const Client& client, const std::string& id, const Amendment& amend) {
  return change_roll(client.store(), id, [&](api::Roll& roll) {
    const api::RollOptions wanted = amend(roll.options());
    const bool same =
        google::protobuf::util::MessageDifferencer::Equivalent(wanted, roll.options());
    if (roll.runner_alive() && roll.seal() != seal_of(roll, client.security())) {
      if (same) return ok();
      return error(Code::kFailedPrecondition,
                   "roll {} has other options than these, and {} runs it under another operator's "
                   "key; stop that process first, or leave out the flags that differ",
                   id, roll.runner());
    }
    *roll.mutable_options() = wanted;
    roll.set_seal(seal_of(roll, client.security()));
    return ok();
  });
}

}  // namespace caravan
