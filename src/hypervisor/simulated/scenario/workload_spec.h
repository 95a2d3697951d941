#pragma once

// What a guest does, and the three ways to write it down: a scenario's keys, the command line's
// flags, and the boot string that an agent hands to a guest unread. One table drives them all.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <variant>

#include "base/status.h"

namespace caravan {

// For `for_s` out of every `every_s`, the write rate is multiplied by `factor`.
struct Burst {
  double every_s = 0;  // 0 is no burst.
  double for_s = 0;
  double factor = 1;

  bool operator==(const Burst&) const = default;
};

// scenarios/README.md defines the keys. Times are already scaled.
struct WorkloadSpec {
  // Who the guest is. Its contents and access patterns follow from these.
  uint64_t seed = 1;
  std::string name = "guest";
  std::string set = "guests";  // Guests of a set share private page numbers and lockstep reads.
  bool file_content = false;   // Write bytes drawn from the template, not noise.

  double private_fraction = 0.4;
  double private_overlap = 0.9;
  uint64_t private_bytes = 4096;
  double merged_fraction = 0;
  double writes_per_s = 500;
  double reads_per_s = 5000;
  uint64_t write_bytes = 4096;
  double cow_fraction = 0.05;
  double split_limit = 0.25;
  double working_set = 1;
  double zipf = 0.99;
  double drift_s = 0;
  bool lockstep_reads = false;
  Burst burst;
  uint64_t max_steps = 0;

  // Roots for randomness that is this guest's own, and that is common to its set.
  uint64_t guest_seed() const;
  uint64_t set_seed() const;

  bool operator==(const WorkloadSpec&) const = default;
};

// One field of a WorkloadSpec, as text.
struct WorkloadKey {
  template <typename T>
  using Field = T WorkloadSpec::*;

  std::string_view name;
  std::string_view help;
  std::variant<Field<double>, Field<uint64_t>, Field<bool>, Field<Burst>, Field<std::string>> field;
  double least = 0;  // The range of a number.
  double most = 1;

  template <typename T>
  bool holds() const {
    return std::holds_alternative<Field<T>>(field);
  }
  std::string flag() const;  // "--writes-per-s"

  // Values look like "0.4", "true" and "every_s=60,for_s=10,factor=8" (or "none").
  Status parse(std::string_view text, WorkloadSpec& spec) const;
  std::string print(const WorkloadSpec& spec) const;
};

// The keys that scenarios and flags may set: all but those that say who the guest is.
std::span<const WorkloadKey> workload_keys();

// Checks every range, and the rules between keys. Other code takes a valid spec for granted.
Status validate(const WorkloadSpec& spec);

// "key=value key=value". A valid spec fits a ControlBlock and comes back exactly. Keys that are
// left out keep their defaults.
std::string to_boot_string(const WorkloadSpec& spec);
Result<WorkloadSpec> parse_boot_string(std::string_view text);

}  // namespace caravan
