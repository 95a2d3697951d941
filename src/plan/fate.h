#pragma once

// What has become of each VM of a drain, and what follows from that for the whole. Each leg's part
// is judged by migration/evidence/evidence.h. This does no I/O.

#include <map>
#include <span>
#include <string>

#include "proto/drain.pb.h"

namespace caravan {

using Fates = std::map<std::string, api::Drain::Fate>;

// The last leg that has a VM says what has become of it.
Fates fates_of(std::span<const api::Migration> legs);
Fates fates_of(const api::Drain& drain);

// From the best to the worst.
enum class Resolution { kDone, kDamaged, kRefused, kAborted, kUnsettled };
Resolution verdict_on(const api::Migration& status);

// The legs as one migration. It has the sums of their figures, and has fared like the worst leg
// that has the last word on a VM. There must be a leg.
api::Migration sum_up(std::span<const api::Migration> legs);
// The same for an order, with its saves. VMs that have no leg yet are as in one that is in the
// state `rest`.
api::Migration sum_up(const api::Drain& drain, const std::string& source,
                      api::Migration::State rest = api::Migration::UNKNOWN);

// Two orders as one, of which the `later` was for the VMs that the `earlier` had left.
api::Drain in_sequence(api::Drain earlier, api::Drain later);

}  // namespace caravan
