#include "outcomes/drain.h"

#include <sys/mman.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>

#include "base/process.h"
#include "base/units.h"
#include "hypervisor/simulated/scenario/step_clock.h"
#include "sim/client.h"
#include "sim/commands.h"

namespace caravan::sim {
namespace {

constexpr Duration kThinkTime = 5ms;  // On average, as in the benchmark.
constexpr Duration kWarmUp = 500ms;   // Hosts learn how fast their guests split frames.
constexpr Duration kPollInterval = 2ms;

uint32_t frames_of(std::optional<uint64_t> bytes) {
  return static_cast<uint32_t>(bytes.value_or(4 * kGiB) / kPageBytes);
}

class Trial {
 public:
  Trial(const Drain& drain, std::function<void(const std::string&)> on_violation)
      : drain_(drain),
        world_(drain.seed, {drain.trace, std::move(on_violation)}),
        source_(world_.add_machine(frames_of(drain.scenario.source_memory_bytes))),
        destination_(world_.add_machine(frames_of(drain.scenario.destination_memory_bytes))) {
    world_.calm = true;
    for (Wire* const wire : {&there_, &back_})
      *wire = {.latency = drain.weather.round_trip / 2, .queues = true};
    impose(drain.weather.rates);
  }

  Result<Figures> run();

 private:
  struct Guest {
    Life& life;
    uint64_t first_step = 0;
    Duration stall{};
    bool waiting = false;
  };

  Status populate();
  Status create(const GuestSet& set, const Image& image);
  void serve(Guest& guest);
  void impose(const Weather::Rates& rates);
  void follow_weather();
  double least_work_kept(Duration time) const;

  const Drain& drain_;
  World world_;
  Machine& source_;
  Machine& destination_;
  Wire& there_ = world_.network.wire(source_.name(), destination_.name());
  Wire& back_ = world_.network.wire(destination_.name(), source_.name());
  std::deque<Guest> guests_;
  Names staying_;
  bool over_ = false;
};

Status Trial::populate() {
  std::map<std::string, Image> images;
  for (const TemplateSpec& spec : drain_.scenario.templates) {
    if (spec.file_content) return invalid("template {} needs a file's content", spec.name);
    const Image& image = images[spec.name] = {spec.name, spec.pages, spec.seed, spec.zero_fraction};
    RETURN_IF_ERROR(create_template(source_, image));
    if (spec.on_destination) RETURN_IF_ERROR(create_template(destination_, image));
  }
  for (const GuestSet& set : drain_.scenario.sets)
    RETURN_IF_ERROR(create(set, images.at(set.template_name)));
  return ok();
}

Status Trial::create(const GuestSet& set, const Image& image) {
  Machine& host = set.on_destination ? destination_ : source_;
  ASSIGN_OR_RETURN(const Names names, set.clone_of.empty()
                                          ? create_set(host, image, set.workload, set.count)
                                          : clone_set(host, set.clone_of, set.workload, set.count));
  for (const std::string& name : names) {
    guests_.push_back({world_.oracle.lives().at(name)});
    if (set.stays) staying_.push_back(name);
  }
  return ok();
}

// A request whose connection breaks is made again, and its wait goes on.
void Trial::serve(Guest& guest) {
  Client client(world_, guest.life.spec.name);
  client.connect([](const Copy&) { return true; });
  // The first write to a page needs a frame, for which it would wait on a full source in any mode.
  for (uint32_t page = 0; drain_.source_free_bytes && page < kClientPages; ++page)
    client.write(page, drain_.limit);
  while (!over_) {
    const uint32_t page = world_.dice.between(0, kClientPages - 1);
    const bool writes = world_.dice.chance(0.5);
    const Time asked_at = world_.scheduler.now();
    guest.waiting = true;
    while (!(writes ? client.write(page, drain_.limit) : client.read(page, drain_.limit)))
      world_.scheduler.sleep(1ms);
    guest.waiting = false;
    guest.stall = std::max(guest.stall, world_.scheduler.now() - asked_at);
    world_.scheduler.sleep(from_seconds(world_.dice.real(0, 2 * to_seconds(kThinkTime))));
  }
}

void Trial::impose(const Weather::Rates& rates) {
  for (const auto& [wire, mbit] :
       {std::pair(&there_, rates.there_mbit), {&back_, rates.back_mbit}}) {
    wire->cuts = mbit > 0 ? 0 : 1;
    if (mbit > 0) world_.network.set_rate(*wire, mbit * 1e6);
  }
  world_.etcd.trouble(source_.name()).cuts = rates.etcd_cut ? 1 : 0;
  world_.deadlines.patrol();
}

void Trial::follow_weather() {
  const Time began = world_.scheduler.now();
  for (const auto& [at, rates] : drain_.weather.changes) {
    world_.scheduler.sleep(std::max<Duration>(began + at - world_.scheduler.now(), 0s));
    impose(rates);
  }
}

double Trial::least_work_kept(Duration time) const {
  double least = 1;
  for (const Guest& guest : guests_) {
    const uint64_t due = StepClock(guest.life.spec).steps_due(guest.first_step, to_seconds(time));
    const uint64_t done = std::max(guest.life.steps, guest.first_step) - guest.first_step;
    if (done < due) least = std::min(least, static_cast<double>(done) / static_cast<double>(due));
  }
  return least;
}

Result<Figures> Trial::run() {
  RETURN_IF_ERROR(populate());
  for (Guest& guest : guests_) world_.scheduler.spawn([&] { serve(guest); });
  world_.scheduler.sleep(kWarmUp);

  FrameStore& store = source_.agent().hypervisor().store();
  Reservation others(store);
  others.grow_to(store.room() - std::min(store.room(), frames_of(drain_.source_free_bytes)));

  const Time began = world_.scheduler.now();
  for (Guest& guest : guests_) guest.first_step = guest.life.steps;
  world_.scheduler.spawn([this] { follow_weather(); });
  ASSIGN_OR_RETURN(const Move* const move,
                   migrate(source_, destination_, staying_, drain_.options, /*drain=*/true));
  Figures figures;
  for (Time last = began; !move->ending; world_.scheduler.sleep(kPollInterval)) {
    const Time now = world_.scheduler.now();
    if (now - began > drain_.limit)
      return error(Code::kDeadlineExceeded, "no end after {}", format_duration(drain_.limit));
    const size_t lent = source_.copies([](const Copy& c) { return c.is(Standing::kLent); }).size();
    figures.guest_seconds_on_loan +=
        static_cast<double>(lent) * to_seconds(now - std::exchange(last, now));
  }
  figures.work_kept = least_work_kept(world_.scheduler.now() - began);

  over_ = true;
  if (!world_.await([&] { return std::ranges::none_of(guests_, &Guest::waiting); }, 10s, 1ms))
    return error(Code::kDeadlineExceeded, "a client is still waiting after the drain");
  std::vector<Duration> stalls;
  for (const Guest& guest : guests_) stalls.push_back(guest.stall);
  std::ranges::sort(stalls);
  figures.worst_stall_ms = to_milliseconds(stalls.back());
  figures.median_stall_ms = to_milliseconds(stalls[stalls.size() / 2]);

  const api::Migration& ending = *move->ending;
  const Duration floor = drain_.weather.floor(static_cast<double>(ending.footprint_bytes()));
  figures.state = ending.state();
  figures.reason = ending.reason().substr(0, 1000);
  figures.seconds = ending.seconds();
  figures.over_floor = ending.seconds() / to_seconds(floor);
  figures.bytes_there = ending.wire_bytes();
  figures.bytes_back = ending.reverse_wire_bytes();
  return figures;
}

// What a drain's process leaves in shared memory.
struct Report {
  Figures figures;
  FixedString<1000> failure;
};

[[noreturn]] void play(const Drain& drain, Report& report) {
  ::setlinebuf(stdout);
  const auto fail = [&](const std::string& why) {
    report.failure = why.substr(0, 1000);
    std::_Exit(0);
  };
  Trial trial(drain, fail);
  const Result<Figures> figures = trial.run();
  if (!figures.ok()) fail(message_of(figures.status()));
  report.figures = *figures;
  std::_Exit(0);
}

}  // namespace

Result<Figures> measure(const Drain& drain) {
  void* const shared =
      ::mmap(nullptr, sizeof(Report), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) return os_error("cannot map a report");
  const absl::Cleanup unmap = [&] { ::munmap(shared, sizeof(Report)); };
  Report& report = *new (shared) Report;

  (void)std::fflush(stdout);
  const pid_t child = ::fork();
  if (child < 0) return os_error("cannot fork");
  if (child == 0) play(drain, report);
  if (const int code = wait_for_exit(child); code != 0)
    return error(Code::kInternal, "the simulation ended with {}", code);
  if (!report.failure.empty()) return error(Code::kInternal, "{}", report.failure.str());
  return report.figures;
}

std::string Figures::to_string() const {
  return fmt::format(
      "{} in {:.2f} s, {:.3f} times the floor; stall {:.1f} ms at worst, {:.1f} median; work kept "
      "{:.1f}%; {:.1f} VM-seconds on loan; {} there, {} back{}{}",
      api::Migration::State_Name(state), seconds, over_floor, worst_stall_ms, median_stall_ms,
      100 * work_kept, guest_seconds_on_loan, format_bytes(bytes_there), format_bytes(bytes_back),
      reason.empty() ? "" : "; ", reason.str());
}

}  // namespace caravan::sim
