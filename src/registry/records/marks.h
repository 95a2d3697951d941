#pragma once

// What operators' orders leave in the registry against a copy of a VM, for whenever its host
// reports it. keys.h says what each holds.

#include <optional>
#include <span>
#include <vector>

#include "proto/records.pb.h"
#include "registry/recovery/generation.h"
#include "registry/store/store.h"

namespace caravan {

// A tombstone, and perhaps more. `disputed` is whether the VM's host has a finding under its name,
// or another host has a copy.
std::vector<Write> marks_of_deletion(const records::Vm& vm, const Hearing& host, bool disputed);
// The epoch in which it was deleted on its host.
std::optional<uint64_t> tombstone_in(const Snapshot& snapshot, const records::Vm& vm);

// The keys that the tests below need.
std::vector<KeyRange> marks_against(std::span<const records::Vm> copies);

// A revival passes over every copy in an earlier epoch.
Write displacement_by(const records::Vm& revived);
uint64_t displaced_up_to(const Snapshot& snapshot, const records::Vm& vm);  // 0 is none.
bool is_displaced(const Snapshot& snapshot, const records::Vm& copy);

// An order passes over every copy, in whatever epoch, whose host has yet to speak in the
// generation.
Write overruling_of(const records::Vm& vm, GenerationId generation);
// Once the VM has been deleted, that holds in any later one too.
bool is_overruled(const Snapshot& snapshot, const records::Vm& copy, GenerationId generation,
                  bool exists);

// After a forced deletion: no copy of these may be revived, whenever it turns up.
Status note_deleted_for_good(Store& store, std::span<const records::Vm> vms);
bool is_deleted_for_good(const Snapshot& snapshot, const records::Vm& copy);

// The VM was deleted with its host. A copy that it had left far behind then lacks its writes.
Write giving_up_of(const records::Vm& vm);
Result<bool> was_outdated_when_given_up(Store& store, const records::Vm& copy);

// The copies that hosts have reported under those names, of VMs that have no record and are not
// known to have been deleted. Such a VM exists, and keeps its name.
Result<std::vector<records::Vm>> unrecorded_copies(Store& store,
                                                   std::span<const records::Vm> named);
std::string describe_unrecorded(const records::Vm& copy);  // With what to do about it.

bool is_bequeathed(const Snapshot& snapshot, const records::Vm& copy);
// The record that a bequest makes has an epoch which a real move may use too.
Write guess_of(const records::Vm& record);
bool is_guess(const Snapshot& snapshot, const records::Vm& record);

}  // namespace caravan
