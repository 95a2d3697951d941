#include "cli/views/bench_report.h"

#include <cmath>

#include "base/units.h"
#include "cli/views/bench_time.h"
#include "cli/views/table.h"

namespace caravan {
namespace {

Json json_of(const Experience& experience) {
  const auto& [waits, kept] = experience;
  return {{"stall_ms",
           {{"median", waits.median_stall_ms},
            {"max", waits.max_stall_ms},
            {"worst_guest", waits.worst_guest}}},
          {"work_kept",
           {{"min", kept.min}, {"median", kept.median}, {"worst_guest", kept.worst_guest}}},
          {"reply_ms", {{"p50", waits.p50_ms}, {"p99", waits.p99_ms}, {"replies", waits.replies}}}};
}

Json json_of(const HostFigures& host) {
  return {{"agent_cores", host.usage.cores},
          {"agent_processor_seconds", to_seconds(host.usage.processor_time)},
          {"agent_peak_anonymous_bytes", host.usage.peak_anonymous_bytes},
          {"memory_cap_bytes", host.after.memory_cap_bytes()},
          {"frames_peak", host.after.frames_peak()},
          {"frames_used", host.after.frames_used()},
          {"peak_store_bytes", host.usage.peak_store_bytes}};
}

Json json_of(const Neighbours::Flow& flow) {
  return {{"due_mbit", flow.due_bits_per_s / 1e6},
          {"achieved_mbit", flow.achieved_bits_per_s / 1e6}};
}

Json json_of(const Neighbours& neighbours) {
  const auto& [there, back, pings] = neighbours;
  return {{"tenants", {{"there", json_of(there)}, {"back", json_of(back)}}},
          {"ping_ms",
           {{"median", pings.median_ms},
            {"p99", pings.p99_ms},
            {"sent", pings.sent},
            {"answered", pings.answered}}}};
}

std::string describe(const Neighbours& neighbours) {
  const auto& [there, back, pings] = neighbours;
  std::string text = fmt::format("pings {:.2f} ms median, {:.2f} p99, {} of {} answered",
                                 pings.median_ms, pings.p99_ms, pings.answered, pings.sent);
  for (const auto& [flow, way] : {std::pair(there, "there"), std::pair(back, "back")}) {
    if (flow.due_bits_per_s == 0) continue;
    text += fmt::format("; tenants sent {} of {} {}", format_bits_per_s(flow.achieved_bits_per_s),
                        format_bits_per_s(flow.due_bits_per_s), way);
  }
  return text;
}

std::string describe_link(const BenchOptions& options, const BenchResult& result) {
  const auto [bits_per_s, impairment] = shape_of(options.scenario.link);
  std::string text = bits_per_s == 0 ? "unshaped" : format_bits_per_s(bits_per_s);
  if (!result.shaped_by_kernel) text += " ON LOOPBACK, PACED IN PROCESS (a real link needs root)";
  if (impairment.round_trip > 0s) text += ", round trip " + format_duration(impairment.round_trip);
  if (impairment.loss_percent > 0) text += fmt::format(", {}% loss", impairment.loss_percent);
  if (impairment.reorder_percent > 0)
    text += fmt::format(", {}% reordered", impairment.reorder_percent);
  if (options.etcd_round_trip > 0s) {
    text += fmt::format(", etcd {} away", format_duration(options.etcd_round_trip));
  }
  return text + (options.insecure ? ", plain text" : ", TLS");
}

std::string describe_drain(const BenchOptions& options, const BenchResult& result) {
  const api::Migration& status = result.migration;
  return fmt::format("{} {} after {} ({}{}){}{}", count_of(status.vms_size(), "VM"),
                     enum_name(status.state()), format_duration(result.drain_time),
                     enum_name(status.mode()), options.migration.no_sharing() ? ", no sharing" : "",
                     status.reason().empty() ? "" : ": ", status.reason());
}

std::string describe_footprint(const BenchResult& result) {
  return fmt::format("{}, or {} without sharing{}{}", format_bytes(result.footprint.bytes),
                     format_bytes(result.footprint.unshared_bytes),
                     result.floor ? "; floor " + format_duration(*result.floor) : "",
                     result.bare_time ? "; bare copy " + format_duration(*result.bare_time) : "");
}

std::string describe_wire(const BenchResult& result) {
  const auto [sent, received] = result.traffic;
  return fmt::format(
      "{} at {}, and {} back", format_bytes(sent),
      format_bits_per_s(static_cast<double>(sent) * 8 / to_seconds(result.drain_time)),
      format_bytes(received));
}

std::string describe_faults(const api::Migration& status) {
  return fmt::format("{} in {} requests; {:.2f} ms median, {:.2f} p99, {:.1f} worst",
                     status.faults(), status.fault_requests(), status.fault_ms().median(),
                     status.fault_ms().p99(), status.fault_ms().max());
}

std::string describe(const Experience& experience) {
  const auto& [waits, kept] = experience;
  return fmt::format(
      "replies {:.2f} ms median, {:.2f} p99, {:.1f} worst ({}); work kept {:.1f}% "
      "median, {:.1f}% least ({})",
      waits.p50_ms, waits.p99_ms, waits.max_stall_ms, waits.worst_guest, kept.median * 100,
      kept.min * 100, kept.worst_guest);
}

std::string describe(const HostFigures& host, uint64_t footprint_bytes) {
  const double gibibytes = static_cast<double>(footprint_bytes) / kGiB;
  return fmt::format(
      "agent {:.2f} cores{} and {}; frames up to {} of {}, arena {}", host.usage.cores,
      gibibytes == 0
          ? ""
          : fmt::format(" ({:.2f} s a GiB)", to_seconds(host.usage.processor_time) / gibibytes),
      format_bytes(host.usage.peak_anonymous_bytes), format_frames(host.after.frames_peak()),
      format_bytes(host.after.memory_cap_bytes()), format_bytes(host.usage.peak_store_bytes));
}

std::string main_figures(const BenchResult& result) {
  if (result.migration.state() == api::Migration::REFUSED) return "refused, with no frame sent";
  const auto& [waits, kept] = result.in_drain;
  std::string speed = result.over_floor()
                          ? fmt::format("over floor {:.3f}", *result.over_floor())
                          : fmt::format("{} after {}", enum_name(result.migration.state()),
                                        format_duration(result.drain_time));
  if (const auto over = result.over_limit(); over && result.bare_time)
    speed += fmt::format(" | over limit {:.2f}", *over);
  return fmt::format("{} | stall {:.1f} ms worst, {:.1f} median | work kept {:.1f}%{}", speed,
                     waits.max_stall_ms, waits.median_stall_ms, kept.min * 100,
                     result.shaped_by_kernel ? "" : " | paced in process");
}

}  // namespace

Json bench_json(const ScenarioFlags& flags, const BenchOptions& options,
                const BenchResult& result) {
  const Scenario::Link& link = options.scenario.link;
  Json json = {{"scenario", flags.file},
               {"scale", flags.options.scale},
               {"seed", options.scenario.seed},
               {"link",
                {{"mbit", link.mbit},
                 {"rtt_ms", link.rtt_ms},
                 {"loss_percent", link.loss_percent},
                 {"reorder_percent", link.reorder_percent},
                 {"shaped_by", result.shaped_by_kernel ? "kernel" : "process"}}},
               {"etcd_rtt_ms", to_milliseconds(options.etcd_round_trip)},
               {"client_think_ms", to_milliseconds(result.think_time)},
               {"tls", !options.insecure},
               {"state", enum_name(result.migration.state())},
               {"verified", result.problems.empty()},
               {"problems", result.problems},
               {"pages_checked", result.pages_checked},
               {"footprint_bytes", result.footprint.bytes},
               {"unshared_bytes", result.footprint.unshared_bytes},
               {"drain_seconds", to_seconds(result.drain_time)},
               {"floor_seconds", result.floor ? Json(to_seconds(*result.floor)) : Json()},
               {"over_floor", result.over_floor() ? Json(*result.over_floor()) : Json()},
               {"limit_seconds", result.limit() ? Json(to_seconds(*result.limit())) : Json()},
               {"over_limit", result.over_limit() ? Json(*result.over_limit()) : Json()},
               {"time", result.time_table ? time_json(*result.time_table) : Json()},
               {"late_client_ms", to_milliseconds(result.late_client_wait)},
               {"stolen_cores", result.stolen_cores},
               {"wire_bytes", result.traffic.sent_bytes},
               {"reverse_wire_bytes", result.traffic.received_bytes}};
  json["weather"] = Json::array();
  for (const Spell& spell : options.weather) json["weather"].push_back(spell.text);
  if (result.neighbours) json.update(json_of(*result.neighbours));
  json.update(json_of(result.in_drain));
  json["at_rest"] = json_of(result.at_rest);
  for (const HostFigures& host : result.hosts) json[host.after.name()] = json_of(host);
  json["migration"] = as_json(result.migration);
  return json;
}

std::string bench_title(const ScenarioFlags& flags, const Scenario& scenario) {
  const double scale = flags.options.scale;
  const bool is_one_nth = scale < 1 && 1 / std::round(1 / scale) == scale;
  return fmt::format("{} at scale {}, seed {}", std::filesystem::path(flags.file).stem().string(),
                     is_one_nth ? fmt::format("1/{:.0f}", 1 / scale) : fmt::format("{}", scale),
                     scenario.seed);
}

std::string bench_text(const ScenarioFlags& flags, const BenchOptions& options,
                       const BenchResult& result) {
  std::vector<Row> rows = {{"scenario", bench_title(flags, options.scenario)},
                           {"link", describe_link(options, result)},
                           {"footprint", describe_footprint(result)},
                           {"drain", describe_drain(options, result)},
                           {"wire", describe_wire(result)}};
  for (const Spell& spell : options.weather) rows.push_back({"weather", spell.text});
  if (result.neighbours) rows.push_back({"neighbours", describe(*result.neighbours)});
  if (result.migration.faults() > 0) rows.push_back({"faults", describe_faults(result.migration)});
  rows.push_back({"at rest", describe(result.at_rest)});
  rows.push_back({"in the drain", describe(result.in_drain)});
  rows.push_back({"late clients", fmt::format("answered within {:.1f} ms at the old addresses",
                                              to_milliseconds(result.late_client_wait))});
  for (const HostFigures& host : result.hosts)
    rows.push_back({host.after.name(), describe(host, result.footprint.bytes)});
  if (result.stolen_cores >= 0.01)
    rows.push_back(
        {"machine", fmt::format("{:.2f} cores stolen by its hypervisor", result.stolen_cores)});
  for (const std::string& problem : result.problems) rows.push_back({"FAILED", problem});
  if (!result.problems.empty()) return format_table(rows);

  rows.push_back(
      {"verified", fmt::format("{} pages, their sharing, and both hosts' accounts, in {}",
                               result.pages_checked, format_duration(result.verification_time))});
  const std::string time = result.time_table ? time_text(*result.time_table, result.migration) : "";
  return format_table(rows) + time + main_figures(result) + "\n";
}

}  // namespace caravan
