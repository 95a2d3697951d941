#include "sim/campaign.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "base/file.h"
#include "base/fixed_string.h"
#include "sim/random_planner.h"
#include "sim/save_story.h"
#include "sim/story.h"

namespace caravan::sim {
namespace {

constexpr const char* kRarePaths[] = {
    "a call was overtaken",
    "a client followed a redirect",
    "a pipeline was sent on halfway",
    "a request broke, since its guest may have moved",
    "a crowd committed",
    "a dead destination's commit won",
    "a destination in doubt had to wait for etcd",
    "a destination refused a guest that was on the list",
    "a drain gave way to residents",
    "a drain left guests behind",
    "a dry run fitted",
    "a fault followed on the heels of another",
    "a fault was aimed at a take-back",
    "a full source handed over without a loan",
    "a group outgrew its destination",
    "a group was refused for its size",
    "a guest set out on a return trip",
    "a guest was inside its gate when that closed",
    "a guest came back with pages that had no receipt",
    "a guest was lent again",
    "a guest whose round was aborted was given back",
    "a leave was declined",
    "a whole group was tried again",
    "a migration resumed",
    "a migration resumed after leave was given",
    "shares were lost with a link",
    "a guest was left out of the arrivals",
    "a guest was rolled back",
    "an undone page was shared again",
    "a guest's death ended a migration",
    "a liar opened a migration",
    "a member died in the middle of a call",
    "the registry refused a liar",
    "a lent copy got a new process",
    "a lent guest answered a client",
    "a lent guest fetched a frame",
    "a loan went on while etcd was away",
    "a lost link ended a migration",
    "a map came in slices",
    "a migration timed out",
    "a migration was cancelled",
    "a resident waited for a frame",
    "a running guest was cloned",
    "a share arrived before a map",
    "a source in doubt had to wait for etcd",
    "a source quarantined what may be the only copy",
    "a source took back a guest whose commit had won",
    "a source was switched off as soon as its drain had committed",
    "a stale list was overtaken",
    "a template was linked",
    "a word ended a quarantine",
    "an abort kept the rounds before it",
    "an abort won after leave was given",
    "an agent adopted a guest in doubt",
    "an agent adopted a lent guest",
    "an agent adopted half of a checkpoint",
    "an operator revived a copy on a destination",
    "an operator revived a copy on a source",
    "checkpoints shared a message",
    "etcd answered a read from the past",
    "etcd applied a write after its caller gave up",
    "etcd applied a write, and its answer was lost",
    "etcd lost all its data",
    "etcd was restored",
    "a restore left a copy in quarantine",
    "the registry called a VM lost",
    "frames were overtaken",
    "guests were given merged pages",
    "the registry said that a commit was unconfirmed",
    "the source said that a commit was unconfirmed",
    "three faults overlapped",
    "two migrations made for one host",
};

// What a seed's process leaves in shared memory.
struct Report {
  uint64_t digest = 0;
  FixedString<1000> violation;
  FixedString<7000> paths;  // One a line.
};

[[noreturn]] void play(const Campaign& campaign, uint64_t seed, Report& report) {
  constexpr rlim_t kMostProcessorSeconds = 120;  // Against a loop that never blocks.
  constexpr rlimit kLimit{kMostProcessorSeconds, kMostProcessorSeconds + 1};
  ::setrlimit(RLIMIT_CPU, &kLimit);
  ::setlinebuf(stdout);

  const auto fail = [&](const std::string& violation) {
    report.violation = violation.substr(0, 1000);
    std::_Exit(0);
  };
  World world(seed, {campaign.trace, fail});
  if (campaign.random_planner) {
    plant_random_planner(world.dice);
    world.settles_within = 24h;  // It may take a minute for each page. Standstill sees to that.
  }
  make_planners_eager(seed % 3 == 0);
  campaign.saves ? play_save_story(world) : play_story(world);
  report.digest = world.scheduler.digest();
  report.paths = fmt::format("{}", fmt::join(world.chronicle.paths(), "\n"));
  std::_Exit(0);
}

void record(uint64_t seed, const Report& report, int ending, Campaign::Findings& findings) {
  ++findings.seeds;
  findings.digest += report.digest;
  const std::string paths = report.paths.str();
  for (const auto path : absl::StrSplit(paths, '\n', absl::SkipEmpty())) {
    ++findings.paths[std::string(path)];
  }
  if (ending != 0) {
    findings.failures[seed] = WIFSIGNALED(ending)
                                  ? fmt::format("ended by SIG{}", ::sigabbrev_np(WTERMSIG(ending)))
                                  : fmt::format("exited with {}", WEXITSTATUS(ending));
  } else if (!report.violation.str().empty()) {
    findings.failures[seed] = report.violation.str();
  }
}

}  // namespace

Campaign::Findings Campaign::run() const {
  const SharedFile shared =
      SharedFile::map(create_memory_file("reports", jobs * sizeof(Report)).value()).value();
  std::vector<Report*> free_reports;
  for (unsigned job = 0; job < jobs; ++job) free_reports.push_back(shared.at<Report>(0) + job);

  Findings findings;
  std::map<pid_t, std::pair<uint64_t, Report*>> running;
  for (uint64_t next = from;;) {
    if (next < from + seeds && !free_reports.empty() && findings.failures.size() < most_failures) {
      Report* const report = new (free_reports.back()) Report();
      free_reports.pop_back();
      const pid_t child = ::fork();
      CHECK(child >= 0);
      if (child == 0) play(*this, next, *report);
      running[child] = {next++, report};
    } else if (!running.empty()) {
      int ending = 0;
      const auto [seed, report] = running.extract(::wait(&ending)).mapped();
      record(seed, *report, ending, findings);
      free_reports.push_back(report);
    } else {
      return findings;
    }
  }
}

std::vector<std::string> Campaign::Findings::missed_paths() const {
  std::vector<std::string> wanted(std::begin(kRarePaths), std::end(kRarePaths));
  // Every manner of migration that the agent accepts must also have come to a commit.
  constexpr std::string_view kStarted = "started ";
  for (const auto& [path, count] : paths) {
    if (path.starts_with(kStarted)) wanted.push_back("committed " + path.substr(kStarted.size()));
  }
  std::erase_if(wanted, [&](const std::string& path) { return paths.contains(path); });
  return wanted;
}

}  // namespace caravan::sim
