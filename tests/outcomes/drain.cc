#include "outcomes/drain.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>

#include "base/process.h"
#include "base/units.h"
#include "hypervisor/simulated/scenario/step_clock.h"
#include "outcomes/costs.h"
#include "sim/client.h"
#include "sim/commands.h"

namespace caravan::sim {
namespace {

constexpr rlim_t kMostProcessorSeconds = 300;

uint32_t frames_of(uint64_t bytes) { return static_cast<uint32_t>(bytes / kPageBytes); }

// With room for loans and reservations.
uint32_t capacity(const Scenario& scenario, std::optional<uint64_t> bytes) {
  return frames_of(bytes.value_or(3 * most_bytes(scenario) + 32 * kMiB));
}

void raise(double& most_ms, Duration time) { most_ms = std::max(most_ms, to_milliseconds(time)); }

class Trial {
 public:
  Trial(const Drain& drain, std::function<void(const std::string&)> on_violation)
      : drain_(drain),
        world_(drain.seed, {drain.trace, std::move(on_violation)}),
        source_(world_.add_machine(capacity(drain.scenario, drain.scenario.source_memory_bytes))),
        destination_(
            world_.add_machine(capacity(drain.scenario, drain.scenario.destination_memory_bytes))) {
    world_.calm = true;
    for (Wire* const wire : {&there_, &back_})
      *wire = {.latency = drain.weather.round_trip / 2,
               .queues = true,
               .largest_packet = drain.weather.largest_packet};
    impose(drain.weather.rates);
  }

  Result<Figures> run();

 private:
  struct Guest {
    Life& life;
    const Move::Member* member = nullptr;  // If it moves.
    uint64_t first_step = 0;
    bool waiting = false;  // Its client, since `asked_at`.
    Time asked_at{};
    Duration stall{};
    Duration excused{};      // How much of that wait it spent without memory or with leave.
    bool left_home = false;  // During that wait.
    // The part of that wait since the guest last served at home, and how much of it was without
    // memory.
    Time stopped_at{};
    Duration starved{};
  };

  Status populate();
  Status create(const GuestSet& set, const Image& image);
  void serve(Guest& guest);
  void note_wait(Guest& guest);
  void note_stop(Guest& guest);
  void look_at_home(Guest& guest);
  void watch(Guest& guest, Duration passed);
  void follow(const Move& move);
  void impose(const Weather::Rates& rates);
  void follow_weather();
  void load(Machine& host);
  double least_work_kept(Duration time) const;

  const Drain& drain_;
  World world_;
  Machine& source_;
  Machine& destination_;
  Wire& there_ = world_.network.wire(source_.name(), destination_.name());
  Wire& back_ = world_.network.wire(destination_.name(), source_.name());
  std::deque<Guest> guests_;
  Names staying_;
  std::optional<Costs> costs_;
  Figures figures_;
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
  for (uint32_t page = 0; drain_.source_free_bytes && page < drain_.clients.pages; ++page)
    client.write(page, drain_.limit);
  while (!over_) {
    const uint32_t page = world_.dice.between(0, drain_.clients.pages - 1);
    const bool writes = world_.dice.chance(0.5);
    guest.asked_at = guest.stopped_at = world_.scheduler.now();
    guest.starved = guest.excused = 0s;
    guest.left_home = false;
    guest.waiting = true;
    while (!(writes ? client.write(page, drain_.limit) : client.read(page, drain_.limit)))
      world_.scheduler.sleep(1ms);
    guest.waiting = false;
    note_wait(guest);
    world_.scheduler.sleep(
        from_seconds(world_.dice.real(0, 2 * to_seconds(*drain_.clients.think_time))));
  }
}

void Trial::note_wait(Guest& guest) {
  const Duration wait = world_.scheduler.now() - guest.asked_at;
  if (wait > guest.stall)
    world_.chronicle.trace("a client of {} has waited {}", guest.life.spec.name,
                           format_duration(wait));
  guest.stall = std::max(guest.stall, wait);
  raise(figures_.standstill_ms, wait - guest.excused);
  note_stop(guest);
}

void Trial::note_stop(Guest& guest) {
  const Time now = world_.scheduler.now();
  const Duration stop = now - std::exchange(guest.stopped_at, now);
  raise(figures_.stop_ms, stop);
  raise(figures_.stop_with_memory_ms, stop - std::exchange(guest.starved, 0s));
}

// A guest that is back, and would answer at once, is not stopped, though the destination may still
// hold its client.
void Trial::look_at_home(Guest& guest) {
  if (guest.member == nullptr || !guest.waiting) return;
  const Copy& home = guest.life.latest_on(source_);
  if (!home.may_execute()) {
    guest.left_home = true;
  } else if (guest.left_home && !home.waits_for_memory()) {
    note_stop(guest);
  }
}

void Trial::watch(Guest& guest, Duration passed) {
  const bool starved = std::ranges::any_of(guest.life.copies, &Copy::waits_for_memory);
  const bool excused = starved || (guest.member != nullptr && guest.member->leave_stands);
  if (starved) guest.starved += passed;
  if (excused) guest.excused += passed;
  look_at_home(guest);
}

// Until it ends, or its time is up. The longer it has lasted, the less exact the watch need be.
void Trial::follow(const Move& move) {
  for (Guest& guest : guests_) {
    if (guest.life.move == &move) guest.member = &move.member(guest.life.spec.name);
  }
  const Time began = world_.scheduler.now();
  for (Time last = began; !move.ending && last - began < drain_.limit;) {
    world_.scheduler.sleep(std::clamp<Duration>((last - began) / 500, 2ms, 50ms));
    const Duration passed = world_.scheduler.now() - std::exchange(last, world_.scheduler.now());
    for (Guest& guest : guests_) watch(guest, passed);
    const size_t lent = source_.copies([](const Copy& c) { return c.is(Standing::kLent); }).size();
    figures_.guest_seconds_on_loan += static_cast<double>(lent) * to_seconds(passed);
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

void Trial::load(Machine& host) {
  const auto& [from, until, share, longest_wait] = drain_.load;
  const Time end = world_.scheduler.now() + until;
  for (world_.scheduler.sleep(from); world_.scheduler.now() < end;) {
    std::vector<Process*> waiting = {&host.agent().process()};
    for (Copy* const copy : host.copies([&](const Copy&) { return world_.dice.chance(share); }))
      waiting.push_back(&copy->process());
    const Duration wait = world_.dice.scale(1ms, longest_wait);
    for (Process* const process : waiting) ++process->freezes;
    world_.deadlines.patrol();
    world_.scheduler.sleep(wait);
    for (Process* const process : waiting) world_.scheduler.thaw(*process);
    world_.deadlines.patrol();
    world_.scheduler.sleep(from_seconds(to_seconds(wait) * (1 - share) / share));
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
  for (Guest& guest : guests_) {
    if (drain_.clients.think_time) world_.scheduler.spawn([&] { serve(guest); });
  }
  world_.scheduler.sleep(drain_.warm_up);

  FrameStore& store = source_.agent().hypervisor().store();
  std::optional<Reservation> others(std::in_place, store);
  if (drain_.source_free_bytes)
    others->grow_to(store.room() - std::min(store.room(), frames_of(*drain_.source_free_bytes)));

  const Time began = world_.scheduler.now();
  for (Guest& guest : guests_) guest.first_step = guest.life.steps;
  world_.scheduler.spawn([this] { follow_weather(); });
  for (Machine* const host : {&source_, &destination_}) {
    if (drain_.load.until > 0s) world_.scheduler.spawn([this, host] { load(*host); });
  }
  ASSIGN_OR_RETURN(const Move* const move,
                   migrate(source_, destination_, staying_, drain_.options, /*drain=*/true));
  costs_.emplace(source_, destination_, *move, Prices{.slowness = drain_.slowness});
  follow(*move);
  figures_.ended = move->ending.has_value();
  figures_.work_kept = least_work_kept(world_.scheduler.now() - began);
  const api::Migration status = move->ending ? *move->ending : move->outbounds().at(0)->status();

  over_ = true;
  others.reset();
  const auto answered = [&] {
    for (Guest& guest : guests_) look_at_home(guest);
    return std::ranges::none_of(guests_, &Guest::waiting);
  };
  if (figures_.ended && !world_.await(answered, 10s, 1ms))
    return error(Code::kDeadlineExceeded, "a client is still waiting after the drain");
  std::vector<Duration> stalls;
  for (Guest& guest : guests_) {
    if (guest.waiting) note_wait(guest);
    stalls.push_back(guest.stall);
  }
  std::ranges::sort(stalls);
  figures_.worst_stall_ms = to_milliseconds(stalls.back());
  figures_.median_stall_ms = to_milliseconds(stalls[stalls.size() / 2]);

  const Duration floor = drain_.weather.limited_to(drain_.options.bandwidth_bits_per_s())
                             .floor(static_cast<double>(status.footprint_bytes()));
  figures_.state = status.state();
  figures_.reason = status.reason().substr(0, 1000);
  figures_.seconds = status.seconds();
  figures_.over_floor = status.seconds() / to_seconds(floor);
  figures_.reported_stall_ms = status.stall_ms().max();
  figures_.bytes_there = status.wire_bytes();
  figures_.bytes_back = status.reverse_wire_bytes();
  return figures_;
}

// What a drain's process leaves in shared memory.
struct Report {
  Figures figures;
  FixedString<1000> failure;
};

[[noreturn]] void play(const Drain& drain, Report& report) {
  constexpr rlimit kLimit{kMostProcessorSeconds, kMostProcessorSeconds + 1};
  ::setrlimit(RLIMIT_CPU, &kLimit);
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

uint64_t most_bytes(const Scenario& scenario) {
  uint64_t pages = 0;
  for (const TemplateSpec& image : scenario.templates) pages += image.pages;
  for (const GuestSet& set : scenario.sets) pages += uint64_t{set.count} * set.pages;
  return pages * kPageBytes;
}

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
      "{} in {:.2f} s, {:.3f} times the floor; stall {:.1f} ms at worst, {:.1f} median, {:.1f} "
      "reported; work kept "
      "{:.1f}%; {:.1f} VM-seconds on loan; {} there, {} back{}{}",
      (ended ? "" : "still ") + api::Migration::State_Name(state), seconds, over_floor,
      worst_stall_ms, median_stall_ms, reported_stall_ms, 100 * work_kept, guest_seconds_on_loan,
      format_bytes(bytes_there), format_bytes(bytes_back), reason.empty() ? "" : "; ",
      reason.str());
}

}  // namespace caravan::sim
