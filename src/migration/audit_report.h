#pragma once

// What an operator is told of a failed audit.

#include <string>

#include "proto/model.pb.h"
#include "transfer/mismatch.h"
#include "transfer/sender.h"

namespace caravan {

// Adds a guest's first mismatch to `status`, and returns the reason to abort.
std::string report_mismatch(const Mismatch& mismatch, const Sender& sender, api::Migration& status);

// Fills in `suspect_vms`. A guest that goes back to the source is never one, because no checkpoint
// that depends on the mismatch was applied. One that has committed stays on the destination's
// frames. It is suspect if the pages are its own, or are shared: the source no longer knows with
// whom.
void name_suspects(api::Migration& status);

}  // namespace caravan
