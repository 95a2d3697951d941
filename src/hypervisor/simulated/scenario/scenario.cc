#include "hypervisor/simulated/scenario/scenario.h"

#include <algorithm>
#include <limits>

#include "base/ids.h"
#include "base/number.h"
#include "base/random.h"
#include "base/units.h"
#include "hypervisor/simulated/scenario/layout.h"
#include "hypervisor/simulated/scenario/table_reader.h"

namespace caravan {
namespace {

constexpr uint32_t kMaxGuests = 100'000;
constexpr double kMaxScale = 1024;
constexpr int64_t kMaxInteger = std::numeric_limits<int64_t>::max();

template <typename Named>
Named* find_named(std::vector<Named>& items, std::string_view name) {
  const auto found = std::ranges::find(items, name, &Named::name);
  return found != items.end() ? &*found : nullptr;
}

// The value of a workload key that the table has, in the form that WorkloadKey::parse takes.
Result<std::string> read_workload_value(TableReader& table, const WorkloadKey& key) {
  if (key.holds<bool>()) return fmt::format("{}", table.boolean(key.name, false));
  if (key.holds<double>()) {
    return fmt::format("{}", table.number(key.name, 0, key.least, key.most));
  }
  if (key.holds<uint64_t>()) {
    const int64_t most = key.most < 0x1p63 ? static_cast<int64_t>(key.most) : kMaxInteger;
    return fmt::format("{}", table.integer(key.name, 0, static_cast<int64_t>(key.least), most));
  }
  TableReader burst = table.table(key.name);
  std::string text;
  for (const std::string_view part : {"every_s", "for_s", "factor"}) {
    if (table.has_table(key.name)) burst.require(part);
    text += fmt::format("{}{}={}", text.empty() ? "" : ",", part, burst.number(part, 0, 0, 1e9));
  }
  RETURN_IF_ERROR(burst.finish());
  return text;
}

class ScenarioReader {
 public:
  explicit ScenarioReader(const ScenarioOptions& options) : options_(options) {}

  Result<Scenario> read(const toml::table& top) && {
    TableReader file(top, "a scenario");
    scenario_.seed = options_.seed.value_or(file.integer("seed", 1, 0, kMaxInteger));
    scenario_.expect = Scenario::Expect(file.choice("expect", {"commit", "refuse", "either"}));
    TableReader link = file.table("link");
    TableReader source = file.table("source");
    TableReader destination = file.table("destination");
    std::vector<TableReader> templates = file.tables("template");
    std::vector<TableReader> sets = file.tables("guests");
    RETURN_IF_ERROR(file.finish());

    RETURN_IF_ERROR(read_link(link));
    ASSIGN_OR_RETURN(scenario_.source_memory_bytes, read_host(source));
    ASSIGN_OR_RETURN(scenario_.destination_memory_bytes, read_host(destination));
    for (TableReader& table : templates) RETURN_IF_ERROR(read_template(table));
    for (TableReader& table : sets) RETURN_IF_ERROR(read_set(table));
    if (templates.empty()) return invalid("the scenario is empty: add a [[template]]");
    return std::move(scenario_);
  }

 private:
  Status read_link(TableReader& table) {
    Scenario::Link& link = scenario_.link;
    link.mbit = table.number("mbit", link.mbit, 0, 1e6);
    link.rtt_ms = table.number("rtt_ms", link.rtt_ms, 0, 1e4);
    link.loss_percent = table.number("loss_percent", link.loss_percent, 0, 100);
    link.reorder_percent = table.number("reorder_percent", link.reorder_percent, 0, 100);
    return table.finish();
  }

  Result<std::optional<uint64_t>> read_host(TableReader& table) const {
    const std::optional<uint64_t> pages = read_pages(table, "memory", 1, uint64_t{1} << 31);
    RETURN_IF_ERROR(table.finish());
    return pages ? std::optional(*pages * kPageBytes) : std::nullopt;
  }

  Status read_template(TableReader& table) {
    TemplateSpec spec{.name = read_name(table, "template", scenario_.templates)};
    table.require("size");
    spec.pages = read_pages(table, "size", kMinGuestPages, kMaxGuestPages).value_or(0);
    spec.seed = hash_text(spec.name, scenario_.seed);
    spec.file_content = table.choice("content", {"random", "file"}) == 1;
    spec.zero_fraction = table.number("zero_fraction", 0, 0, 1);
    spec.on_destination = table.boolean("on_destination", false);
    scenario_.templates.push_back(std::move(spec));
    return table.finish();
  }

  Status read_set(TableReader& table) {
    GuestSet set{.name = read_name(table, "set", scenario_.sets)};
    table.require("count");
    set.count = table.integer("count", 1, 1, kMaxGuests);
    table.check("name", check_name("VM", set.guest_name(set.count - 1)));
    guests_ += set.count;
    if (guests_ > kMaxGuests) {
      table.check("count", invalid("this makes {} VMs; the most is {}", guests_, kMaxGuests));
    }
    set.on_destination = table.choice("host", {"source", "destination"}) == 1;
    set.stays = table.boolean("stays", false);
    if (set.stays && set.on_destination) {
      table.check("stays", invalid("only VMs on the source can stay: remove stays or host"));
    }
    set.workload = {.seed = scenario_.seed, .name = set.guest_name(0), .set = set.name};
    read_origin(table, set);
    RETURN_IF_ERROR(read_workload(table, set.workload));
    scenario_.sets.push_back(std::move(set));
    return table.finish();
  }

  void read_origin(TableReader& table, GuestSet& set) {
    set.template_name = table.text("template");
    set.clone_of = table.text("clone_of");
    if (table.has("template") == table.has("clone_of")) {
      table.check("clone_of", invalid("[[guests]] needs one of template and clone_of"));
    } else if (table.has("clone_of")) {
      table.check("clone_of", inherit_template(set));
    }
    TemplateSpec* const origin = find_named(scenario_.templates, set.template_name);
    if (origin == nullptr) {
      table.check("template", invalid("no [[template]] is named '{}'", set.template_name));
      return;
    }
    origin->on_destination |= set.on_destination;
    set.pages = origin->pages;
    set.workload.file_content = origin->file_content;
  }

  Status inherit_template(GuestSet& clone) {
    const std::string_view name = clone.clone_of;
    const size_t dash = name.rfind('-');
    const GuestSet* const parent = find_named(scenario_.sets, name.substr(0, dash));
    const std::optional<uint32_t> index = parse_number<uint32_t>(name.substr(dash + 1));
    if (!parent || !index || *index >= parent->count || parent->guest_name(*index) != name) {
      return invalid("no earlier VM is named '{}': VMs are named like \"db-0\"", name);
    }
    if (parent->on_destination != clone.on_destination) {
      return invalid("a clone starts on its parent's host: set host = \"{}\", as for {}",
                     parent->on_destination ? "destination" : "source", name);
    }
    clone.template_name = parent->template_name;
    return ok();
  }

  Status read_workload(TableReader& table, WorkloadSpec& spec) const {
    for (const WorkloadKey& key : workload_keys()) {
      ASSIGN_OR_RETURN(const std::string value, read_workload_value(table, key));
      if (table.has(key.name)) table.check(key.name, key.parse(value, spec));
    }
    spec.drift_s *= options_.scale;
    spec.burst.every_s *= options_.scale;
    spec.burst.for_s *= options_.scale;
    table.check("name", validate(spec));
    return ok();
  }

  template <typename Named>
  static std::string read_name(TableReader& table, std::string_view kind,
                               std::vector<Named>& earlier) {
    table.require("name");
    std::string name = table.text("name");
    table.check("name", check_name(kind, name));
    if (find_named(earlier, name) != nullptr) {
      table.check("name", invalid("an earlier {} is already named '{}'", kind, name));
    }
    return name;
  }

  // A size, scaled and rounded down to pages.
  std::optional<uint64_t> read_pages(TableReader& table, std::string_view key, uint64_t least,
                                     uint64_t most) const {
    const std::optional<uint64_t> bytes = table.bytes(key);
    if (!bytes) return std::nullopt;
    // The nudge keeps a third of 3 GiB from rounding down to a page short of 1 GiB.
    const auto pages =
        static_cast<uint64_t>(static_cast<double>(*bytes) / kPageBytes * options_.scale + 1e-6);
    if (pages >= least && pages <= most) return pages;
    table.check(key, invalid("{} {} at scale {} is {} pages, and must be {} to {} ({} to {})", key,
                             format_bytes(*bytes), options_.scale, pages, least, most,
                             format_frames(least), format_frames(most)));
    return std::nullopt;
  }

  const ScenarioOptions& options_;
  Scenario scenario_;
  uint64_t guests_ = 0;
};

}  // namespace

std::string GuestSet::guest_name(uint32_t index) const { return fmt::format("{}-{}", name, index); }

WorkloadSpec GuestSet::guest(uint32_t index) const {
  WorkloadSpec spec = workload;
  spec.name = guest_name(index);
  return spec;
}

bool Scenario::needs_content_file() const {
  return std::ranges::any_of(templates, &TemplateSpec::file_content);
}

Result<double> parse_scale(std::string_view text) {
  const size_t slash = text.find('/');
  const std::optional<double> top = parse_number<double>(text.substr(0, slash));
  const std::optional<double> bottom =
      slash == std::string_view::npos ? 1 : parse_number<double>(text.substr(slash + 1));
  if (top && bottom && *bottom > 0) {
    if (const double scale = *top / *bottom; scale > 0 && scale <= kMaxScale) return scale;
  }
  return invalid("'{}' is not a scale above 0 and at most {}: try one like 1/16, 0.25 or 1", text,
                 kMaxScale);
}

Result<Scenario> parse_scenario(std::string_view text, const ScenarioOptions& options) {
  ASSIGN_OR_RETURN(const toml::table table, parse_toml(text));
  return ScenarioReader(options).read(table);
}

Result<Scenario> load_scenario(const std::string& path, const ScenarioOptions& options) {
  ASSIGN_OR_RETURN(const toml::table table, load_toml(path));
  Result<Scenario> scenario = ScenarioReader(options).read(table);
  RETURN_IF_ERROR(in_file(path, scenario.status()));
  return scenario;
}

}  // namespace caravan
