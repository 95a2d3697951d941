#pragma once

// QEMU maps frames where its guest's pages are, and Linux allows a process only so many mappings.

#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "hypervisor/qemu/shim/orders.h"

namespace caravan::qemu {

using Run = Order::Run;

// Adds a page to runs that are in rising order. Frame 0 is a page of zeros.
void extend(std::vector<Run>& runs, uint32_t page, uint32_t frame);

// What to map, so that each of the runs lies over its frames. A mapping passes over zeros and
// private pages, so a guest needs another only where its frames stop keeping step with its pages.
// `frames` is the size of the arena's file.
std::vector<Run> mappings_for(std::span<const Run> shared, uint32_t frames);

// How many QEMU can make for its guest's RAM, on this host.
uint32_t most_mappings();
// It says what to do about it.
Status check_mappings(uint64_t needed);

}  // namespace caravan::qemu
