#include "lab/bench/benchmark.h"

#include <algorithm>
#include <thread>

#include "base/process.h"
#include "base/units.h"
#include "control/client/migrations.h"
#include "lab/bench/bare_copy.h"
#include "lab/bench/late_client.h"
#include "lab/bench/outcome_check.h"
#include "lab/bench/patience.h"
#include "lab/bench/process_stats.h"
#include "lab/bench/state_check.h"

namespace caravan {
namespace {

// A guest may be stalled at the drain's last instant, while its client is between two requests.
constexpr Duration kAftermath = 100ms;
constexpr Duration kClientPatience = 20s;

// Guests split frames at their full rate at any scale, so a long rest would change a small
// scenario.
Duration rest_time(double scale) {
  return std::clamp<Duration>(from_seconds(32 * scale), 250ms, 2s);
}

// The frames that the hosts will hold at once, before any growth.
uint64_t least_memory_bytes(const BenchOptions& options) {
  const Scenario& scenario = options.scenario;
  double source = 0;
  double destination = 0;
  for (const TemplateSpec& image : scenario.templates) source += image.pages;
  for (const GuestSet& set : scenario.sets) {
    const double pages = static_cast<double>(set.count) * set.pages;
    const double private_pages = pages * set.workload.private_fraction;
    (set.on_destination ? destination : source) += private_pages;
    if (set.moves() && !options.migration.commit_each()) destination += private_pages;
  }
  return static_cast<uint64_t>(destination + (options.store.empty() ? source : 0)) * kPageBytes;
}

api::StartMigrationRequest drain_request(const Testbed& testbed) {
  api::StartMigrationRequest request;
  request.set_drain(true);
  request.set_destination(testbed.destination().name());
  for (const BenchGuest& guest : testbed.guests()) {
    if (guest.set->stays) request.add_vms(guest.name());
  }
  api::MigrationOptions& options = *request.mutable_options() = testbed.options().migration;
  const auto goodput =
      static_cast<uint64_t>(goodput_of(shape_of(testbed.options().scenario.link).bits_per_s));
  const uint64_t asked = options.bandwidth_bits_per_s();
  if (testbed.network() == nullptr && goodput > 0 && (asked == 0 || asked > goodput)) {
    options.set_bandwidth_bits_per_s(goodput);
  }
  return request;
}

Result<std::unique_ptr<ClientCrowd>> start_clients(const Testbed& testbed) {
  std::vector<ClientCrowd::Target> targets;
  for (const BenchGuest& guest : testbed.guests()) {
    targets.push_back({guest.name(), guest.first_address});
  }
  std::unique_ptr<ClientCrowd> clients;
  RETURN_IF_ERROR(testbed.among_clients([&] {
    clients = std::make_unique<ClientCrowd>(targets, testbed.options().scenario.seed);
    return ok();
  }));
  return clients;
}

// In bytes a second, while the guests are still paused. On a slower link the floor is the limit.
Result<std::optional<double>> measure_machine(const Testbed& testbed,
                                              const BenchObserver& observer) {
  constexpr double kFastBitsPerS = 10e9;
  constexpr uint64_t kMostBytes = 4 * kGiB;
  const LinkShape link = shape_of(testbed.options().scenario.link);
  if (testbed.network() == nullptr || link.impairment.any() ||
      (link.bits_per_s > 0 && link.bits_per_s < kFastBitsPerS))
    return std::nullopt;
  observer.on_stage("Timing a bare copy");
  // It needs no more memory than the destination is about to.
  const uint64_t bytes = std::min(testbed.destination().cap_bytes / 4, kMostBytes);
  return bare_copy_bytes_per_s(*testbed.network(), bytes, !testbed.options().insecure);
}

// From running guests to verified figures.
class Trial {
 public:
  Trial(const Testbed& testbed, const Baseline& baseline, ClientCrowd& clients,
        const BenchObserver& observer)
      : testbed_(testbed), baseline_(baseline), observer_(observer), clients_(clients) {
    result_.shaped_by_kernel = testbed.network() != nullptr;
    result_.think_time = ClientCrowd::think_time(testbed.guests().size());
  }

  Result<BenchResult> run() {
    RETURN_IF_ERROR(clients_.warm_up(kClientPatience));
    ASSIGN_OR_RETURN(const StepCounts rest_begin, count_steps(testbed_));
    std::this_thread::sleep_for(rest_time(testbed_.options().scale));
    ASSIGN_OR_RETURN(const StepCounts rest_end, count_steps(testbed_));

    observer_.on_stage("Draining");
    RETURN_IF_ERROR(read_hosts(&HostFigures::before));
    footprint_measured_at_ = Clock::now();
    ASSIGN_OR_RETURN(result_.footprint, measure_footprint(testbed_, baseline_));
    ASSIGN_OR_RETURN(const StepCounts drain_begin, count_steps(testbed_));
    RETURN_IF_ERROR(drain_in_weather());
    ASSIGN_OR_RETURN(const StepCounts drain_end, count_steps(testbed_));
    result_.note(come_late());
    std::this_thread::sleep_for(kAftermath);
    result_.note(clients_.finish(kClientPatience));
    result_.at_rest = experience(rest_begin, rest_end, 0s);
    result_.in_drain = experience(drain_begin, drain_end, kAftermath);

    observer_.on_stage("Verifying");
    RETURN_IF_ERROR(verify());
    return result_;
  }

 private:
  Status read_hosts(api::Host HostFigures::*when) {
    for (size_t i = 0; i < result_.hosts.size(); ++i) {
      ASSIGN_OR_RETURN(result_.hosts[i].*when,
                       patiently([&] { return testbed_.hosts()[i].agent.get_host(); }));
    }
    return ok();
  }

  Status drain_in_weather() {
    const BenchOptions& options = testbed_.options();
    const Weather weather(options.weather, shape_of(options.scenario.link).bits_per_s,
                          result_.footprint.bytes);
    std::unique_ptr<WeatherMaker> maker;
    if (testbed_.network() != nullptr) {
      ASSIGN_OR_RETURN(maker, WeatherMaker::start(*testbed_.network(), weather));
    }
    RETURN_IF_ERROR(drain());
    result_.floor = weather.floor(result_.drain_time);
    if (maker) {
      ASSIGN_OR_RETURN(result_.neighbours, maker->finish());
    }
    return ok();
  }

  Status drain() {
    const api::StartMigrationRequest request = drain_request(testbed_);
    ASSIGN_OR_RETURN(DrainMeter meter, DrainMeter::start(testbed_));
    clients_.take_longest_wait();
    const Instant commanded_at = Clock::now();
    Status metering;
    const auto on_status = [&](const api::Migration& status) {
      const Instant now = Clock::now();
      result_.drain_time = now - commanded_at;
      if (status.state() != api::Migration::ADMITTING && result_.footprint_lag == 0s) {
        result_.footprint_lag = now - footprint_measured_at_;
      }
      observer_.on_status(status);
      metering = meter.record(status, clients_.take_longest_wait());
      return metering.ok();
    };
    ASSIGN_OR_RETURN(const api::Migration first, testbed_.source().agent.start_migration(request));
    ASSIGN_OR_RETURN(result_.migration, watch_migration(testbed_.client(), first, on_status));
    result_.traffic = meter.traffic();
    if (result_.committed()) result_.time_table = meter.course().table();
    result_.stolen_cores = meter.stolen_cores();
    for (size_t i = 0; i < result_.hosts.size(); ++i) result_.hosts[i].usage = meter.usage_of(i);
    return metering;
  }

  Status come_late() {
    // An old address answers for only a minute after its own guest's commit.
    const bool may_be_gone =
        testbed_.options().migration.commit_each() && result_.drain_time > 1min;
    for (const BenchGuest& guest : testbed_.guests()) {
      const Result<Duration> wait = time_first_reply(guest.first_address, kClientPatience);
      if (!wait.ok() && !may_be_gone) return wait.status();
      result_.late_client_wait = std::max(result_.late_client_wait, wait.value_or(0s));
    }
    return ok();
  }

  Experience experience(const StepCounts& begin, const StepCounts& end, Duration aftermath) const {
    return {clients_.waits_between(begin.at, end.at + aftermath),
            work_kept(testbed_.guests(), begin, end)};
  }

  Status verify() {
    const Instant start = Clock::now();
    result_.note(check_state(testbed_, baseline_, clients_, result_));
    RETURN_IF_ERROR(read_hosts(&HostFigures::after));
    check_outcome(testbed_.options(), result_);
    result_.verification_time = Clock::now() - start;
    return ok();
  }

  const Testbed& testbed_;
  const Baseline& baseline_;
  const BenchObserver& observer_;
  ClientCrowd& clients_;
  Instant footprint_measured_at_;
  BenchResult result_;
};

}  // namespace

Status check_feasible(const BenchOptions& options) {
  const Scenario& scenario = options.scenario;
  if (!scenario.source_memory_bytes || !scenario.destination_memory_bytes) {
    return invalid(
        "the benchmark starts the hosts, so give `memory` in [source] and [destination]");
  }
  ASSIGN_OR_RETURN(const uint64_t available, available_memory_bytes());
  const uint64_t needed = least_memory_bytes(options);
  if (needed <= available) return ok();
  return error(Code::kResourceExhausted,
               "the two hosts need at least {} and this machine has {} available: try a smaller "
               "--scale, such as 1/16, or put the source's frames on disk with --store-dir",
               format_bytes(needed), format_bytes(available));
}

Result<BenchResult> run_benchmark(const BenchOptions& options, const BenchObserver& observer) {
  allow_all_descriptors();  // Each client has two, and a group may have a thousand guests.
  observer.on_stage("Starting the hosts and their VMs");
  ASSIGN_OR_RETURN(const std::unique_ptr<Testbed> testbed, Testbed::start(options));
  ASSIGN_OR_RETURN(const Baseline baseline, take_baseline(*testbed));
  ASSIGN_OR_RETURN(const std::optional<double> bare_rate, measure_machine(*testbed, observer));
  observer.on_stage("Measuring at rest");
  RETURN_IF_ERROR(testbed->resume_vms());
  ASSIGN_OR_RETURN(const std::unique_ptr<ClientCrowd> clients, start_clients(*testbed));
  Result<BenchResult> result = Trial(*testbed, baseline, *clients, observer).run();
  if (!result.ok()) RETURN_IF_ERROR(testbed->check_agents_live());
  if (result.ok() && bare_rate)
    result->bare_time = from_seconds(static_cast<double>(result->footprint.bytes) / *bare_rate);
  return result;
}

}  // namespace caravan
