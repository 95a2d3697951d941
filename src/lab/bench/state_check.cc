#include "lab/bench/state_check.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "control/client/parallel.h"
#include "lab/bench/content_check.h"
#include "lab/bench/patience.h"
#include "lab/bench/process_stats.h"
#include "lab/bench/twins.h"

namespace caravan {
namespace {

constexpr Duration kReleaseTimeout = 10s;  // Promise P5.

// Gives the frames of both hosts one numbering, in which a template that both hold is one template.
class CommonNumbering {
 public:
  CommonNumbering(const Testbed& testbed, const Baseline& baseline)
      : of_destination_(testbed.destination().cap_bytes / kPageBytes + 1) {
    const uint64_t source_frames = testbed.source().cap_bytes / kPageBytes;
    for (size_t frame = 1; frame < of_destination_.size(); ++frame) {
      of_destination_[frame] = static_cast<FrameId>(source_frames + frame);
    }
    for (const auto& [name, there] : baseline.templates[Testbed::kDestination]) {
      const PageMap& here = baseline.templates[Testbed::kSource].at(name);
      for (size_t page = 0; page < there.size(); ++page)
        of_destination_[raw(there[page])] = here[page];
    }
  }

  PageMap renumber(PageMap map, bool on_destination) const {
    if (on_destination) {
      for (FrameId& frame : map) frame = of_destination_[raw(frame)];
    }
    return map;
  }

 private:
  PageMap of_destination_;
};

// Each twin takes a processor, and up to its guest's size in memory.
Result<ptrdiff_t> twins_at_once(const Scenario& scenario) {
  ASSIGN_OR_RETURN(const uint64_t available, available_memory_bytes());
  uint64_t largest = kPageBytes;
  for (const GuestSet& set : scenario.sets) largest = std::max(largest, set.pages * kPageBytes);
  return std::clamp<uint64_t>(available / 2 / largest, 1, std::thread::hardware_concurrency());
}

class StateCheck {
 public:
  StateCheck(const Testbed& testbed, const Baseline& baseline, const ClientCrowd& clients,
             BenchResult& result)
      : testbed_(testbed),
        baseline_(baseline),
        clients_(clients),
        result_(result),
        numbering_(testbed, baseline) {}

  Status run() {
    ASSIGN_OR_RETURN(vms_, testbed_.pause_vms());
    for (const BenchGuest& guest : testbed_.guests()) RETURN_IF_ERROR(check_owner(guest));
    RETURN_IF_ERROR(examine_guests());
    for (const size_t host : {Testbed::kSource, Testbed::kDestination}) {
      add_templates(host);
      const Result<uint64_t> mapped = check_sharing(histories_[host]);
      result_.note(mapped.ok() ? check_accounts(testbed_.hosts()[host], *mapped) : mapped.status());
    }
    return ok();
  }

 private:
  struct Examined {
    PageHistory history;
    Status contents;
  };

  bool has_moved(const BenchGuest& guest) const {
    return (result_.committed() && guest.set->moves()) ||
           std::ranges::count(result_.migration.committed_vms(), guest.name()) > 0;
  }

  size_t host_of(const BenchGuest& guest) const {
    return guest.set->on_destination || has_moved(guest) ? Testbed::kDestination : Testbed::kSource;
  }

  Status check_owner(const BenchGuest& guest) const {
    const std::string& owner = testbed_.hosts()[host_of(guest)].name();
    ASSIGN_OR_RETURN(const records::Vm record,
                     patiently([&] { return testbed_.client().registry().vm(guest.name()); }));
    const std::string& running_on = vms_.at(guest.name()).host();
    if (running_on == owner && record.host() == owner) return ok();
    return error(Code::kDataLoss, "{} should be on the {}, but is on the {}, and etcd says the {}",
                 guest.name(), owner, running_on, record.host());
  }

  Status examine_guests() {
    const std::vector<BenchGuest>& guests = testbed_.guests();
    ASSIGN_OR_RETURN(const Twins twins, Twins::prepare(testbed_.options()));
    std::mutex mutex;
    std::condition_variable ended;
    ptrdiff_t running = 0;
    // Each turn asks anew, since at first the source is still giving its memory back.
    const auto has_room = [&] {
      return running < twins_at_once(testbed_.options().scenario).value_or(1);
    };
    auto examined = map_in_parallel(guests, [&](const BenchGuest& guest) {
      std::unique_lock lock(mutex);
      ended.wait(lock, has_room);
      ++running;
      lock.unlock();
      Result<Examined> one = examine(guest, twins);
      lock.lock();
      --running;
      ended.notify_all();
      return one;
    });
    for (size_t i = 0; i < guests.size(); ++i) {
      ASSIGN_OR_RETURN(Examined one, std::move(examined[i]));
      result_.note(one.contents);
      result_.pages_checked += one.history.after.size();
      histories_[host_of(guests[i])].push_back(std::move(one.history));
    }
    return ok();
  }

  Result<Examined> examine(const BenchGuest& guest, const Twins& twins) const {
    const BenchHost& host = testbed_.hosts()[host_of(guest)];
    ASSIGN_OR_RETURN(TwinMemory twin,
                     twins.replay(*guest.set, guest.index, vms_.at(guest.name()).steps()));
    ASSIGN_OR_RETURN(PageMap map, page_map_of(host, guest.name(), guest.set->pages));
    ASSIGN_OR_RETURN(const Fd frames, open_file(host.store_path, O_RDONLY));
    const Status contents =
        check_contents(guest.name(), frames, map, twin.digests, clients_.values_of(guest.name()));

    std::fill_n(twin.written.begin(), kClientPages, true);
    if (has_moved(guest) && testbed_.options().migration.no_sharing()) {
      for (size_t page = 0; page < map.size(); ++page) {
        if (map[page] != kZeroFrame) twin.written[page] = true;  // And so it may share with none.
      }
    }
    return Examined{{.name = guest.name(),
                     .before = numbering_.renumber(baseline_.guests.at(guest.name()),
                                                   guest.set->on_destination),
                     .after = std::move(map),
                     .written = std::move(twin.written),
                     .may_be_about_to_write = true},
                    contents};
  }

  // So a guest must still share with the template that its host holds, or have been linked to it.
  void add_templates(size_t host) {
    for (const auto& [name, map] : baseline_.templates[host]) {
      histories_[host].push_back({.name = "template " + name,
                                  .before = numbering_.renumber(map, host == Testbed::kDestination),
                                  .after = map,
                                  .written = std::vector<bool>(map.size())});
    }
  }

  // The host must come to hold just the frames that its guests and templates map.
  static Status check_accounts(const BenchHost& host, uint64_t mapped) {
    const Instant deadline = Clock::now() + kReleaseTimeout;
    while (true) {
      ASSIGN_OR_RETURN(const api::Host figures, patiently([&] { return host.agent.get_host(); }));
      if (figures.frames_used() == mapped && figures.frames_reserved() == 0) break;
      if (Clock::now() > deadline) {
        return error(Code::kDataLoss,
                     "the {} uses {} frames and reserves {}, but only {} are mapped", host.name(),
                     figures.frames_used(), figures.frames_reserved(), mapped);
      }
      std::this_thread::sleep_for(50ms);
    }
    ASSIGN_OR_RETURN(const api::HostCheck check,
                     patiently([&] { return host.agent.check_host(); }));
    if (check.problems().empty()) return ok();
    return error(Code::kDataLoss, "`host check {}` fails: {}", host.name(),
                 fmt::join(check.problems(), "; "));
  }

  const Testbed& testbed_;
  const Baseline& baseline_;
  const ClientCrowd& clients_;
  BenchResult& result_;
  CommonNumbering numbering_;
  Testbed::Vms vms_;
  std::array<std::vector<PageHistory>, 2> histories_;  // By the host that they end on.
};

}  // namespace

Status check_state(const Testbed& testbed, const Baseline& baseline, const ClientCrowd& clients,
                   BenchResult& result) {
  return StateCheck(testbed, baseline, clients, result).run();
}

}  // namespace caravan
