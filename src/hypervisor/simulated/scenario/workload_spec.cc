#include "hypervisor/simulated/scenario/workload_spec.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/number.h"
#include "base/random.h"

namespace caravan {
namespace {

using Spec = WorkloadSpec;

constexpr double kMaxRate = 1e9;
constexpr double kMaxSeconds = 1e9;
constexpr double kAnyWholeNumber = 0x1p64;

constexpr size_t kIdentityKeys = 4;  // The first ones, which only a boot string has.
constexpr WorkloadKey kKeys[] = {
    {"seed", "", &Spec::seed, 0, kAnyWholeNumber},
    {"name", "", &Spec::name},
    {"set", "", &Spec::set},
    {"file_content", "", &Spec::file_content},

    {"private_fraction", "Share of its pages that it overwrites before it starts",
     &Spec::private_fraction},
    {"private_overlap", "Share of the private pages that every VM of the set has in common",
     &Spec::private_overlap},
    {"private_bytes", "Bytes that it has changed in each of those pages, in scattered words",
     &Spec::private_bytes, 1, kPageBytes},
    {"merged_fraction", "Share of its pages that map a pool of frames common to the set",
     &Spec::merged_fraction},
    {"writes_per_s", "Page writes a second", &Spec::writes_per_s, 0, kMaxRate},
    {"reads_per_s", "Page reads a second", &Spec::reads_per_s, 0, kMaxRate},
    {"write_bytes", "Bytes that one write changes in a page", &Spec::write_bytes, 1, kPageBytes},
    {"cow_fraction", "Share of writes that split a shared frame", &Spec::cow_fraction},
    {"split_limit", "Share of its pages that it may split in its life", &Spec::split_limit},
    {"working_set", "Share of the private pages that the other writes draw from",
     &Spec::working_set},
    {"zipf", "Skew of reads and writes over pages; 0 is uniform", &Spec::zipf, 0, 16},
    // Drift, lockstep reads and bursts each make a drain harder, and have no gain to measure. They
    // are off so that the usual load is steady. Turn them on to test the planner or a storm of
    // faults. journal/figures.md has runs with them, as `few` and `storm`.
    {"drift_s", "Seconds after which other pages become the hot ones; 0 is never", &Spec::drift_s,
     0, kMaxSeconds},
    {"lockstep_reads", "Read the same pages in the same order as the rest of the set",
     &Spec::lockstep_reads},
    {"burst", "Multiply the write rate for a while, as in every_s=60,for_s=10,factor=8",
     &Spec::burst},
    // A limit gives a VM a known final memory; the gain was not measured. It is off because the VM
    // then idles. Set it to compare runs. No journal entry discusses it.
    {"max_steps", "Go idle after this many reads and writes; 0 is never", &Spec::max_steps, 0,
     kAnyWholeNumber},
};

// Splits "a=1,b=2" into its pairs. An item with no '=' has an empty value.
std::vector<std::pair<std::string_view, std::string_view>> split_pairs(std::string_view text,
                                                                       char separator) {
  std::vector<std::pair<std::string_view, std::string_view>> pairs;
  while (!text.empty()) {
    const std::string_view item = text.substr(0, text.find(separator));
    text.remove_prefix(std::min(item.size() + 1, text.size()));
    if (item.empty()) continue;
    const std::string_view name = item.substr(0, item.find('='));
    pairs.emplace_back(name, item.substr(std::min(name.size() + 1, item.size())));
  }
  return pairs;
}

// Each type of value has a `read`, a `write`, a `permits`, and an `expected` for errors.

template <typename Number>
bool read(std::string_view text, Number& value) {
  const std::optional<Number> number = parse_number<Number>(text);
  value = number.value_or(0);
  return number.has_value();
}

bool read(std::string_view text, bool& value) {
  value = text == "true";
  return value || text == "false";
}

bool read(std::string_view text, std::string& value) {
  value = text;
  return true;
}

// It may also be written as in a scenario, with spaces and braces.
bool read(std::string_view text, Burst& burst) {
  burst = {};
  if (text == "none") return true;
  if (text.starts_with('{') && text.ends_with('}')) text = text.substr(1, text.size() - 2);
  std::string packed(text);
  std::erase(packed, ' ');
  const auto pairs = split_pairs(packed, ',');
  const auto part = [&](std::string_view name, double& value) {
    return std::any_of(pairs.begin(), pairs.end(),
                       [&](auto pair) { return pair.first == name && read(pair.second, value); });
  };
  return pairs.size() == 3 && part("every_s", burst.every_s) && part("for_s", burst.for_s) &&
         part("factor", burst.factor);
}

std::string write(const auto& value) { return fmt::format("{}", value); }

std::string write(const Burst& burst) {
  if (burst == Burst{}) return "none";
  return fmt::format("every_s={},for_s={},factor={}", burst.every_s, burst.for_s, burst.factor);
}

bool within(double value, double least, double most) { return value >= least && value <= most; }

bool permits(const WorkloadKey& key, auto number) {
  return within(static_cast<double>(number), key.least, key.most);
}

bool permits(const WorkloadKey& key, const std::string& name) {
  return check_name(key.name, name).ok();
}

bool permits(const WorkloadKey&, const Burst& burst) {
  return burst == Burst{} ||
         (within(burst.every_s, 1e-6, kMaxSeconds) && within(burst.for_s, 0, burst.every_s) &&
          within(burst.factor, 1e-3, 1e6));
}

std::string expected(const WorkloadKey& key) {
  if (key.holds<bool>()) return "true or false";
  if (key.holds<std::string>()) return "a plain name";
  if (key.holds<Burst>()) {
    return "like every_s=60,for_s=10,factor=8, with every_s above 0, for_s at most every_s, and "
           "factor from 0.001 to 1000000";
  }
  if (key.most == kAnyWholeNumber) return "a whole number";
  return fmt::format("a {}number from {:.0f} to {:.0f}", key.holds<double>() ? "" : "whole ",
                     key.least, key.most);
}

Status refuse(const WorkloadKey& key, std::string_view text) {
  return invalid("{} must be {}, not '{}'", key.name, expected(key), text);
}

}  // namespace

uint64_t WorkloadSpec::guest_seed() const { return hash_text(name, mix(seed, 1)); }
uint64_t WorkloadSpec::set_seed() const { return hash_text(set, mix(seed, 2)); }

std::string WorkloadKey::flag() const {
  std::string flag = fmt::format("--{}", name);
  std::replace(flag.begin(), flag.end(), '_', '-');
  return flag;
}

Status WorkloadKey::parse(std::string_view text, WorkloadSpec& spec) const {
  return std::visit(
      [&]<typename T>(Field<T> member) {
        T value{};
        if (!read(text, value) || !permits(*this, value)) return refuse(*this, text);
        spec.*member = std::move(value);
        return ok();
      },
      field);
}

std::string WorkloadKey::print(const WorkloadSpec& spec) const {
  return std::visit([&](auto member) { return write(spec.*member); }, field);
}

std::span<const WorkloadKey> workload_keys() { return std::span(kKeys).subspan(kIdentityKeys); }

Status validate(const WorkloadSpec& spec) {
  for (const WorkloadKey& key : kKeys) {
    if (!std::visit([&](auto member) { return permits(key, spec.*member); }, key.field)) {
      return refuse(key, key.print(spec));
    }
  }
  if (spec.private_fraction + spec.merged_fraction > 1 + 1e-9) {
    return invalid(
        "private_fraction ({}) and merged_fraction ({}) add up to more than 1, but no page can be "
        "both: lower one of them",
        spec.private_fraction, spec.merged_fraction);
  }
  return ok();
}

std::string to_boot_string(const WorkloadSpec& spec) {
  std::string text;
  for (const WorkloadKey& key : kKeys) {
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", key.name, key.print(spec));
  }
  return text;
}

Result<WorkloadSpec> parse_boot_string(std::string_view text) {
  WorkloadSpec spec;
  for (const auto& pair : split_pairs(text, ' ')) {
    const auto* const key = std::ranges::find(kKeys, pair.first, &WorkloadKey::name);
    if (key == std::end(kKeys)) return invalid("'{}' is not a workload key", pair.first);
    RETURN_IF_ERROR(key->parse(pair.second, spec));
  }
  RETURN_IF_ERROR(validate(spec));
  return spec;
}

}  // namespace caravan
