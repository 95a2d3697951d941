#include "cli/ignorance.h"

#include "cli/command.h"
#include "registry/recovery/generation.h"
#include "registry/recovery/roll_call.h"

namespace caravan {

Status check_every_host_known(Store& store, std::string_view what, bool ordered) {
  ASSIGN_OR_RETURN(const size_t awaited, ordered ? Result<size_t>(1) : count_awaited(store));
  if (awaited > 0) RETURN_IF_ERROR(check_nobody_awaited(store, what));
  return check_confirmed(store, what);
}

Status warn_of_gaps(Store& store, std::string_view noun, bool ordered) {
  const std::string aim = fmt::format("be sure to list every {}", noun);
  Status known = check_every_host_known(store, aim, ordered);
  if (!absl::IsFailedPrecondition(known)) return known;
  warn(message_of(known));
  return ok();
}

}  // namespace caravan
