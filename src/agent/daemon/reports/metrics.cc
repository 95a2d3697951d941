#include "agent/daemon/reports/metrics.h"

#include <algorithm>
#include <limits>

#include "agent/web/scrape.h"
#include "base/json/json.h"
#include "plan/placement.h"

namespace caravan {
namespace {

using Labels = Scrape::Labels;

void add_memory(Scrape& scrape, const api::Host& host, const api::Census& census) {
  const uint64_t cap = host.memory_cap_bytes() / kPageBytes;
  const uint64_t shared = std::min(census.frames_shared(), host.frames_used());
  for (const auto& [use, frames] : {std::pair{"shared", shared},
                                    {"private", host.frames_used() - shared},
                                    {"reserved", host.frames_reserved()},
                                    {"free", cap - host.frames_used() - host.frames_reserved()}}) {
    scrape.gauge("memory_bytes", "The cap, by what it is used for.", frames * kPageBytes,
                 {{"use", use}});
  }
  scrape.gauge("memory_cap_bytes", "The hard cap on frames.", host.memory_cap_bytes());
  scrape.gauge("frames_used", "Frames in use.", host.frames_used());
  scrape.gauge("frames_reserved", "Frames reserved for inbound migrations.",
               host.frames_reserved());
  scrape.gauge("frames_peak", "The highest that used plus reserved has been.", host.frames_peak());
  scrape.gauge("frames_leaked", "Frames in use that nothing maps.", census.frames_leaked());
}

void add_vms(Scrape& scrape, const api::Host& host, const api::VmList& list) {
  for (const auto state :
       {api::Vm::RUNNING, api::Vm::PAUSED, api::Vm::MIGRATING, api::Vm::UNKNOWN, api::Vm::SAVED}) {
    const auto counts = [&](const api::Vm& vm) {
      return (vm.state() == api::Vm::STOPPED ? api::Vm::UNKNOWN : vm.state()) == state;
    };
    scrape.gauge("vms", "VMs on this host.", std::ranges::count_if(list.vms(), counts),
                 {{"state", state == api::Vm::UNKNOWN ? "stopped" : enum_name(state)}});
  }
  scrape.gauge("vms_waiting_for_memory", "VMs that cannot write because the host is full.",
               host.vms_waiting_for_memory());
}

void add_direction(Scrape& scrape, const std::string& role, const MigrationTotals& totals) {
  scrape.gauge("migrations_running", "Migrations under way.", totals.running, {{"role", role}});
  for (const api::Migration::State outcome :
       {api::Migration::COMMITTED, api::Migration::ABORTED, api::Migration::REFUSED}) {
    scrape.counter("migrations_total", "Migrations that have ended.", totals.by_state[outcome],
                   {{"role", role}, {"outcome", enum_name(outcome)}});
  }
  scrape.counter("migrated_vms_total", "VMs that the destination has confirmed.",
                 totals.vms_committed, {{"role", role}});
  for (const auto& [direction, bytes] :
       {std::pair{"forward", totals.wire_bytes}, {"reverse", totals.reverse_wire_bytes}}) {
    scrape.counter("wire_bytes_total", "Bytes that migrations have put on the wire.", bytes,
                   {{"role", role}, {"direction", direction}});
  }
}

// The source keeps the full account of a migration, so these are counted there alone.
void add_guests_costs(Scrape& scrape, const MigrationTotals& totals) {
  scrape.counter("faults_total", "Accesses by lent VMs to pages not yet sent.", totals.faults);
  scrape.counter("fault_requests_total", "Frames that were asked for because of those faults.",
                 totals.fault_requests);
  scrape.counter("shared_frames_resent_total", "Shared frames that arrived twice. Always 0.",
                 totals.shared_frames_resent);
  scrape.counter("failed_audits_total", "Migrations whose audit found a difference. Always 0.",
                 totals.failed_audits);

  auto& stalls = scrape.histogram("worst_stall_seconds", "Each migration's longest handover.");
  const auto& bounds = MigrationTotals::kStallBoundsSeconds;
  stalls.sample_sum = totals.stall_seconds;
  for (size_t i = 0; i < totals.stalls.size(); ++i) {
    stalls.sample_count += totals.stalls[i];
    stalls.bucket.push_back({stalls.sample_count, i < bounds.size()
                                                      ? bounds[i]
                                                      : std::numeric_limits<double>::infinity()});
  }
}

void add_progress(Scrape& scrape, const api::Migration& status) {
  const Labels labels = {{"migration", status.id()}, {"destination", status.destination()}};
  const auto gauge = [&](const std::string& name, const std::string& help, double value) {
    scrape.gauge("migration_" + name, help, value, labels);
  };
  gauge("elapsed_seconds", "How long it has been under way.", status.seconds());
  gauge("left_seconds", "An estimate of the time to go.", status.seconds_left());
  gauge("footprint_bytes", "What its group takes at the destination.", status.footprint_bytes());
  gauge("remaining_bytes", "What the destination still lacks.", status.remaining_bytes());
  gauge("send_bytes_per_second", "What the link carries.", status.rate_bytes_per_s());
  gauge("reverse_bytes_per_second", "What comes back.", status.reverse_rate_bytes_per_s());
  gauge("dirty_bytes_per_second", "What VMs add to the remainder.", status.dirty_bytes_per_s());
  gauge("vms_lent", "VMs that run on the destination, on loan.", status.vms_lent());
  gauge("vms_throttled", "VMs that are being slowed.", status.vms_throttled());
  for (const api::Migration::Obstacle obstacle :
       {api::Migration::LINK, api::Migration::ETCD, api::Migration::OPERATOR}) {
    Labels with_obstacle = labels;
    with_obstacle.push_back({"waits_for", enum_name(obstacle)});
    scrape.gauge("migration_suspended", "Whether it is suspended, and what it waits for.",
                 status.waits_for() == obstacle ? 1 : 0, with_obstacle);
  }
}

void add_migrations(Scrape& scrape, const std::string& host, const Migrations::History& history) {
  add_direction(scrape, "source", history.outbound);
  add_direction(scrape, "destination", history.inbound);
  add_guests_costs(scrape, history.outbound);
  for (const api::Migration& status : history.latest) {
    if (status.source() == host && !is_final(status)) add_progress(scrape, status);
  }
}

void add_guests(Scrape& scrape, const api::Host& host, const Readings::Guests& guests) {
  add_memory(scrape, host, guests.census);
  add_vms(scrape, host, guests.vms);
  add_migrations(scrape, host.name(), guests.migrations);
  scrape.gauge("migrations_in_doubt", "Migrations that wait for etcd to say how they end.",
               guests.migrations_in_doubt);
  scrape.gauge("kept_copies", "Stopped copies of VMs that are not known to run elsewhere.",
               guests.kept_copies);
}

void add_certificates(Scrape& scrape, const Readings& readings) {
  for (const Certificate& certificate : readings.certificates) {
    scrape.gauge("certificate_expiry_timestamp_seconds", "When a certificate that is needed ends.",
                 to_seconds(certificate.expires_unix_ms * 1ms),
                 {{"certificate", std::string(name_of(certificate.holder.role))}});
  }
  scrape.gauge("revoked_certificates", "Certificates that the agent knows to refuse.",
               readings.host.revoked_certificates());
}

}  // namespace

std::string to_metrics(const Readings& readings) {
  Scrape scrape;
  scrape.gauge("agent_info", "Always 1.", 1,
               {{"host", readings.host.name()},
                {"site", site_of(readings.host)},
                {"version", CARAVAN_VERSION}});
  scrape.gauge("etcd_up", "Whether etcd took the agent's last sign of life.",
               readings.registry_answers ? 1 : 0);
  if (const api::Host::State state = readings.host.state(); state != api::Host::UNKNOWN)
    scrape.gauge("cordoned", "Whether the host is cordoned.", state == api::Host::CORDONED ? 1 : 0);
  if (readings.caught_up) {
    scrape.gauge("vms_lost", "VMs of this host that have died, until they are deleted.",
                 readings.host.vms_lost());
  }
  add_certificates(scrape, readings);
  if (readings.guests) add_guests(scrape, readings.host, *readings.guests);
  return scrape.text();
}

}  // namespace caravan
