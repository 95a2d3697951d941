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

// A tombstone, and perhaps more. `disputed` is whether the VM's host has a finding under its name.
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

// After a forced deletion: no copy of these that a host has reported may be revived.
Status note_deleted_for_good(Store& store, std::span<const records::Vm> vms);
bool is_deleted_for_good(const Snapshot& snapshot, const records::Vm& copy);

bool is_bequeathed(const Snapshot& snapshot, const records::Vm& copy);
// The record that a bequest makes has an epoch which a real move may use too.
Write guess_of(const records::Vm& record);
bool is_guess(const Snapshot& snapshot, const records::Vm& record);

}  // namespace caravan
