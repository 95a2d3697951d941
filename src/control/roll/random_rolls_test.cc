// Whole rolls on a model of random sites. A seed decides everything.

#include <random>

#include "base/testing.h"
#include "control/roll/forecast.h"
#include "control/roll/schedule.h"
#include "plan/testing.h"

namespace caravan {
namespace {

using api::Roll;
using api::RollHost;

class Trial {
 public:
  explicit Trial(unsigned seed) : random_(seed) {
    for (const char* site : {"lima", "oslo"}) {
      for (size_t i = 0, hosts = 2 + below(5); i < hosts; ++i) {
        const std::string name = site + std::to_string(i);
        api::Host& host = fleet_[name] = host_with(name, 0, site);
        if (below(4) == 0) host.set_memory_cap_bytes(300 * kPageBytes);
        if (below(8) == 0) cordoned_.insert(name);
        for (size_t vms = below(5); vms > 0; --vms) create(name, name);
      }
    }
    api::RollOptions options;
    options.set_exec("patch");
    options.set_max_parallel(1 + below(3));
    options.set_max_unavailable(options.max_parallel() + below(2));
    options.set_max_failures(fleet_.size());
    roll_ = must(make_roll("r1", options, fleet_, 0));
    publish();
  }

  api::RollForecast plan() {
    return forecast(roll_, fleet_, {}, 0s, [&](Fleet&, const auto&) { return surveys_; });
  }

  // With `meddling`, steps fail and a second operator acts between them.
  void play(bool meddling) {
    for (int steps = 0; !is_over(roll_); ++steps) {
      ASSERT_LT(steps, 2000) << roll_.DebugString();
      if (meddling && steps < 60 && below(3) == 0) meddle();
      ASSERT_NO_FATAL_FAILURE(begin_turns());
      std::vector<std::string> busy;
      for (const RollHost& host : roll_.hosts()) {
        if (is_under_way(host)) busy.push_back(host.name());
      }
      if (!busy.empty()) end(busy[below(busy.size())], meddling && below(12) == 0);
    }
  }

  void mend_and_resume() {
    if (roll_.state() == Roll::DONE) return;
    must(retry_hosts(roll_, {}, now_ms_));
    must(resume_roll(roll_));
  }

  // Whatever the roll has put together is a mix, and then it is not done.
  void judge() const {
    std::set<std::string> mixed;
    for (const Mix& mix : mixes()) mixed.insert(mix.host);
    std::map<std::string, std::set<std::string>> homes;
    for (const auto& [name, vm] : vms_) {
      if (!vm.home.empty()) homes[vm.host].insert(vm.home);
    }
    for (const auto& [host, together] : homes)
      ASSERT_TRUE(together.size() == 1 || mixed.contains(host)) << host;
    ASSERT_EQ(roll_.state() == Roll::DONE,
              mixed.empty() && std::ranges::none_of(roll_.hosts(), is_stuck));
    if (roll_.state() == Roll::HALTED || !failed_refills(roll_).empty()) return;
    for (const std::string& host : mixed) ASSERT_FALSE(has_a_spare(site_of(fleet_.at(host))));
  }

  const Roll& roll() const { return roll_; }
  Mixes mixes() const { return mixes_of(doublings()); }

 private:
  struct Vm {
    std::string host;
    std::string home;  // Empty if the second operator has made or moved it.
    uint64_t frames;
  };

  size_t below(size_t limit) { return random_() % limit; }
  std::string any_of(const auto& map) { return std::next(map.begin(), below(map.size()))->first; }

  VmNames vms_on(const std::string& host) const {
    VmNames names;
    for (const auto& [name, vm] : vms_) {
      if (vm.host == host) names.insert(name);
    }
    return names;
  }

  uint64_t frames_of(const VmNames& names) const {
    uint64_t frames = 0;
    for (const std::string& name : names) frames += vms_.at(name).frames;
    return frames;
  }

  Doublings doublings() const {
    Doublings now;
    for (Doubling doubling : doublings_) {
      for (Doubling::Group* const group : {&doubling.brought, &doubling.found}) {
        std::erase_if(group->hosts, [&](const auto& vm) { return !vms_.contains(vm.first); });
        for (auto& [name, host] : group->hosts) host = vms_.at(name).host;
      }
      add_doubling(now, std::move(doubling));
    }
    return now;
  }

  bool admits(const std::string& host, uint64_t frames) const {
    const api::Host& there = fleet_.at(host);
    return takes_vms(there) &&
           (frames_of(vms_on(host)) + frames) * kPageBytes <= there.memory_cap_bytes();
  }

  bool has_a_spare(const std::string& site) const {
    return std::ranges::any_of(roll_.hosts(), [&](const RollHost& member) {
      const api::Host& host = fleet_.at(member.name());
      return site_of(host) == site && member.step() == RollHost::DONE && takes_vms(host) &&
             host.vms() == 0;
    });
  }

  void create(const std::string& host, const std::string& home) {
    const uint64_t frames = 20 + below(160);
    if (admits(host, frames)) vms_[fmt::format("vm{}", ++made_)] = {host, home, frames};
  }

  bool move(const VmNames& names, const std::string& to) {
    if (!fleet_.contains(to) || !admits(to, frames_of(names))) return false;
    for (const std::string& name : names) vms_.at(name).host = to;
    return true;
  }

  void publish() {
    for (auto& [name, host] : fleet_) {
      const bool cordoned = cordoned_.contains(name);
      host.set_state(cordoned || find_host(roll_, name)->cordoned() ? api::Host::CORDONED
                                                                    : api::Host::READY);
      host.set_cordoned_by(cordoned ? "bo" : "ada, for roll r1");
      api::Census& survey = surveys_[name] = {};
      for (const std::string& vm : vms_on(name)) {
        api::Census::Guest& guest = *survey.add_guests();
        guest.set_name(vm);
        guest.set_private_pages(vms_.at(vm).frames);
        guest.set_pages(vms_.at(vm).frames);
      }
      host.set_vms(survey.guests_size());
      host.set_frames_used(frames_of(vms_on(name)));
      host.set_vm_pages(host.frames_used());
    }
  }

  void meddle() {
    const std::string host = any_of(fleet_);
    const std::string vm = vms_.empty() ? "" : any_of(vms_);
    switch (below(6)) {
      case 0:
        vms_.erase(vm);
        break;
      case 1:
        create(host, "");
        break;
      case 2:
        if (!vm.empty() && move({vm}, host)) vms_.at(vm).home = "";
        break;
      case 3:
        if (cordoned_.erase(host) == 0) cordoned_.insert(host);
        break;
      default:
        must(retry_hosts(roll_, {}, now_ms_));
    }
    publish();
  }

  // A failed host that is retried may take the count over the limit, but the roll may not.
  void begin_turns() {
    const auto count_out = [&] {
      return std::ranges::count_if(roll_.hosts(), [](const RollHost& host) {
        return is_under_way(host) || (host.step() == RollHost::PENDING && host.cordoned());
      });
    };
    const int64_t allowed = std::max<int64_t>(roll_.options().max_unavailable(), count_out());
    const Mixes now = mixes();
    advance(roll_, fleet_, {}, ++now_ms_, &surveys_, [&] { return &now; });
    publish();
    ASSERT_LE(count_out(), allowed);
    ASSERT_LE(std::ranges::count_if(roll_.hosts(), is_moving), roll_.options().max_parallel());
  }

  bool drain(const RollHost& host) {
    const auto group_on = [&](const std::string& name) {
      Doubling::Group group{name};
      for (const std::string& vm : vms_on(name)) group.hosts[vm] = name;
      return group;
    };
    const VmNames all = vms_on(host.name());
    if (all.empty()) return true;
    std::vector<Leg> legs = {{host.destination(), {all.begin(), all.end()}}};
    if (host.destination().empty()) {
      std::vector<api::Host> site;
      std::ranges::copy_if(fleet_ | std::views::values, std::back_inserter(site), [&](auto& other) {
        return site_of(other) == site_of(fleet_.at(host.name()));
      });
      legs = plan_for_roll(surveys_.at(host.name()), {host.name(), site}).legs;
    }
    return !legs.empty() && std::ranges::all_of(legs, [&](const Leg& leg) {
      doublings_.push_back({group_on(host.name()), group_on(leg.host)});
      return move({leg.vms.begin(), leg.vms.end()}, leg.host);
    });
  }

  bool refill(const RollHost& host) {
    const Doublings now = doublings();
    const Refill refill = refill_of(now, host);
    const auto is_kin = [&](const std::string& vm) { return refill.group->hosts.contains(vm); };
    return refill.vms.empty() ||
           (std::ranges::all_of(vms_on(host.name()), is_kin) && move(refill.vms, host.name()));
  }

  void end(const std::string& name, bool fails) {
    const RollHost& host = *find_host(roll_, name);
    const bool worked = !fails && (host.step() == RollHost::DRAINING    ? drain(host)
                                   : host.step() == RollHost::REFILLING ? refill(host)
                                                                        : true);
    end_step(roll_, fleet_.at(name), worked ? ok() : error(Code::kAborted, "no"), now_ms_);
    publish();
  }

  std::mt19937 random_;
  Fleet fleet_;
  Surveys surveys_;
  std::map<std::string, Vm> vms_;
  std::set<std::string> cordoned_;  // By the second operator.
  Doublings doublings_;
  Roll roll_;
  int made_ = 0;
  int64_t now_ms_ = 0;
};

TEST(RandomRolls, EndWithinTheirLimitsAndKnowWhatTheyHavePutTogether) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    for (const bool meddling : {true, true, false}) {
      ASSERT_NO_FATAL_FAILURE(trial.play(meddling));
      ASSERT_NO_FATAL_FAILURE(trial.judge());
      trial.mend_and_resume();
    }
  }
}

TEST(RandomRolls, EndAsTheirDryRunsSay) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    const api::RollForecast plan = trial.plan();
    ASSERT_NO_FATAL_FAILURE(trial.play(/*meddling=*/false));
    ASSERT_NO_FATAL_FAILURE(trial.judge());
    EXPECT_EQ(plan.stranded_size(), count_hosts(trial.roll(), RollHost::FAILED));
    EXPECT_EQ(plan.not_refilled().empty(), trial.mixes().empty());
  }
}

}  // namespace
}  // namespace caravan
