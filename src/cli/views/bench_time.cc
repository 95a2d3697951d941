#include "cli/views/bench_time.h"

#include "base/units.h"
#include "cli/views/table.h"

namespace caravan {
namespace {

constexpr std::array kHosts = {"source", "destination"};

Json json_of(const TimeTable::Spread& spread) {
  return {{"p50", to_seconds(spread.half)},
          {"p90", to_seconds(spread.most)},
          {"last", to_seconds(spread.last)}};
}

Json json_of(const TimeTable::Stay& stay) {
  return {{"waiting", to_seconds(stay.waiting)},
          {"copying", to_seconds(stay.copying)},
          {"handed_over", to_seconds(stay.handed_over)},
          {"verified", to_seconds(stay.verified)}};
}

Row row_of(const char* name, const TimeTable::Spread& spread) {
  return {name, format_duration(spread.half), format_duration(spread.most),
          format_duration(spread.last), format_duration(spread.last - spread.most)};
}

std::string describe(const TimeTable::Stay& stay) {
  return fmt::format("waited {} for its turn, was copied for {}, and ran unverified for {}",
                     format_duration(stay.waiting), format_duration(stay.copying),
                     format_duration(stay.handed_over));
}

}  // namespace

Json time_json(const TimeTable& table) {
  const Moment& most = table.at_most;
  Json until = {{"seconds", to_seconds(most.at)},
                {"wire_bytes", most.sent_bytes},
                {"idle_processor_seconds", to_seconds(most.idle)},
                {"mean_vm", json_of(table.mean_stay)}};
  for (size_t i = 0; i < kHosts.size(); ++i) {
    until[kHosts[i]] = {{"processor_seconds", to_seconds(most.agents[i].computing)},
                        {"kernel_seconds", to_seconds(most.agents[i].in_kernel)},
                        {"queued_seconds", to_seconds(most.agents[i].queued)},
                        {"disk_bytes", most.agents[i].disk_bytes}};
  }
  Json last = json_of(table.last_stay);
  last.update({{"name", table.last_vm}, {"private_bytes", table.last_private_bytes}});
  return {{"admitted", to_seconds(table.admitted)},
          {"first_bytes", to_seconds(table.first_bytes)},
          {"bytes", json_of(table.bytes)},
          {"begun", json_of(table.begun)},
          {"handed_over", json_of(table.handed_over)},
          {"verified", json_of(table.verified)},
          {"until_p90", until},
          {"last_vm", last}};
}

std::string time_text(const TimeTable& table, const api::Migration& status) {
  const Moment& most = table.at_most;
  const auto cores = [&](Duration time) { return to_seconds(time) / to_seconds(most.at); };
  std::vector<Row> rows = {
      {"start and end",
       fmt::format("admitted at {}, 1% sent at {}, over at {}", format_duration(table.admitted),
                   format_duration(table.first_bytes), format_duration(table.end))},
      {"until 90%",
       fmt::format("the mean VM {}; it then waited {} for others", describe(table.mean_stay),
                   format_duration(table.mean_stay.verified))}};
  for (size_t i = 0; i < kHosts.size(); ++i) {
    const Moment::Agent& agent = most.agents[i];
    rows.push_back(
        {"", fmt::format("the {} computed on {:.2f} cores ({:.2f} in the kernel), had {:.2f} "
                         "threads waiting for one, and moved {} to or from disks",
                         kHosts[i], cores(agent.computing), cores(agent.in_kernel),
                         cores(agent.queued), format_bytes(agent.disk_bytes))});
  }
  rows.push_back({"", fmt::format("the link carried {}, and {:.1f} cores were idle",
                                  format_bits_per_s(8 * static_cast<double>(most.sent_bytes) /
                                                    to_seconds(most.at)),
                                  cores(most.idle))});
  if (!table.last_vm.empty()) {
    rows.push_back(
        {"the last VM",
         fmt::format("{}, with {} of its own (median {}), {}", table.last_vm,
                     format_bytes(table.last_private_bytes),
                     format_bytes(table.median_private_bytes), describe(table.last_stay))});
  }
  if (!status.timeline().cause().empty()) rows.push_back({"cause", status.timeline().cause()});
  return "\n" +
         format_table({{"", "HALF", "90%", "ALL", "TAIL"},
                       row_of("bytes sent", table.bytes),
                       row_of("VMs begun", table.begun),
                       row_of("VMs handed over", table.handed_over),
                       row_of("VMs verified", table.verified)}) +
         "\n" + format_table(rows) + "\n";
}

}  // namespace caravan
