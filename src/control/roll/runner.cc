#include "control/roll/runner.h"

#include <google/protobuf/util/message_differencer.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <deque>
#include <set>
#include <thread>

#include "base/mutex.h"
#include "base/process.h"
#include "base/random.h"
#include "base/threads.h"
#include "control/placement/outages.h"
#include "control/roll/cordon.h"
#include "control/roll/doubling_store.h"
#include "control/roll/fleet_view.h"
#include "control/roll/hook.h"
#include "control/roll/host_task.h"
#include "control/roll/recorder.h"
#include "control/roll/roll_store.h"
#include "control/roll/schedule.h"
#include "control/roll/standby.h"
#include "control/roll/step_work.h"
#include "control/roll/stocking.h"

namespace caravan {
namespace {

using api::RollHost;
using google::protobuf::util::MessageDifferencer;

constexpr Duration kPollInterval = 250ms;
// After an outage of the registry, for the agents to reach it and for the runner to see that.
constexpr Duration kTimeToRejoin = 15s;

// A step must be one transaction. Beside its endings, it has the hosts that it begins, as many
// whose tasks have news, and the idle ones.
constexpr int64_t kMostEndings = kMostHostsAtOnce - 2 * kMostTurnsAtOnce - kMostIdleChanges;
static_assert(kMostEndings >= 2 * kMostTurnsAtOnce);

// Unique, and tells an operator where to look.
std::string runner_name() {
  std::array<char, 256> machine{};
  ::gethostname(machine.data(), machine.size() - 1);
  return fmt::format("{}:{}:{:08x}", machine.data(), ::getpid(), fresh_seed() >> 32);
}

// One process's term as the runner. Each host that is under way has a thread for its task; all
// else happens in the thread that calls `run`.
class Runner {
 public:
  Runner(const Client& client, const RunnerOptions& options)
      : outages_(client), options_(options) {}
  Runner(const Runner&) = delete;
  Runner& operator=(const Runner&) = delete;
  ~Runner() { directive_ = Directive::kLeave; }

  // Until the roll is over, another runner has it, or this one has left. It outlasts etcd's
  // outages.
  Status run() {
    for (bool more = true; more; ended_.wait(kPollInterval)) {
      const Result<bool> stepped = step();
      if (!stepped.ok() && (!absl::IsUnavailable(stepped.status()) || options_.leaving))
        return stepped.status();
      if (!stepped.ok()) options_.log.say(options_.roll.id(), message_of(stepped.status()));
      more = stepped.value_or(true);
      if (!more) ended_.close();
    }
    return ok();
  }

 private:
  // Returns whether there is more to do.
  Result<bool> step() {
    RETURN_IF_ERROR(catch_up());
    const api::Roll& roll = stored_.roll;
    if (is_over(roll)) return false;
    RETURN_IF_ERROR(check_as_ordered());
    if (in_charge_ && roll.runner() != name_) return false;
    RETURN_IF_ERROR(view_.refresh(roll));

    const bool leaving = options_.leaving;
    directive_ = leaving                                 ? Directive::kLeave
                 : roll.state() == api::Roll::CANCELLING ? Directive::kCancel
                                                         : Directive::kGoOn;
    MutexLock lock(mutex_);
    roll_options_ = roll.options();
    const std::map<std::string, StepEnding> endings(
        endings_.begin(), std::ranges::next(endings_.begin(), kMostEndings, endings_.end()));
    lock.unlock();

    api::Roll next = decide(endings, leaving);
    RETURN_IF_ERROR(mixes_.take_error());
    RETURN_IF_ERROR(convert_lodgers(client_, next));
    defer_surplus(roll, next);
    // Hosts that this write begins, and not those that are taken over.
    std::set<std::string> fresh;
    for (int i = 0; i < next.hosts_size(); ++i) {
      const std::string& name = next.hosts(i).name();
      if (is_moving(next.hosts(i)) && (!is_moving(roll.hosts(i)) || endings.contains(name)))
        fresh.insert(name);
    }
    ASSIGN_OR_RETURN(const bool stored, store(std::move(next)));
    if (!stored) return true;
    in_charge_ = true;
    if (is_over(roll)) forget_parted(client_, stored_).IgnoreError();  // It only trims reports.
    for (auto& [host, moves] : moves_) moves.note_stored(*find_host(stored_.roll, host));
    for (const auto& [host, ending] : endings) {
      tasks_.erase(host);
      moves_.erase(host);
      if (ending.step == RollHost::DRAINING) undo_save(*find_host(roll, host));
    }
    lock.lock();
    endings_.erase(endings_.begin(), endings_.begin() + std::ssize(endings));
    if (!endings_.empty() || std::ssize(fresh) >= kMostTurnsAtOnce) ended_.signal();
    lock.unlock();
    if (leaving) return !tasks_.empty();
    for (const RollHost& host : roll.hosts()) {
      if (!is_under_way(host) || tasks_.contains(host.name())) continue;
      StepStart start{.fresh = fresh.contains(host.name())};
      if (const auto last = endings.find(host.name()); last != endings.end()) {
        start.emptied = last->second.step == RollHost::DRAINING && last->second.result.ok();
        start.agent = last->second.agent;
      }
      start_task(host, std::move(start));
    }
    stock_spares();
    return !is_over(roll);
  }

  // It schedules the whole roll once more, which a large fleet cannot afford at each step.
  void stock_spares() {
    if (Clock::now() < next_stocking_) return;
    stocker_.stock_waiting_spares(stored_.roll, view_.rules);
    if (view_.fleet.size() >= FleetView::kLargeFleet) next_stocking_ = Clock::now() + 1s;
  }

  // A host that goes back into service without its hook must run its VMs.
  void undo_save(const RollHost& host) const {
    if (!stored_.roll.options().to_disk() || host.cordoned()) return;
    const Result<AgentClient> agent = client_.agent(host.name());
    if (const Status resumed = agent.ok() ? resume_saved(*agent) : agent.status(); !resumed.ok())
      options_.log.say(host.name(), "its VMs may be saved still: " + message_of(resumed));
  }

  // A write is conditional on the roll, so one that has worked is as good as a look.
  Status catch_up() {
    if (Clock::now() < next_look_) return ok();
    ASSIGN_OR_RETURN(const bool changed, has_changed(client_.store(), stored_));
    if (!changed && stored_.revision != Revision::kNone) return ok();
    ASSIGN_OR_RETURN(StoredRoll found, read_roll(client_.store(), options_.roll.id()));
    // What this runner's tasks have done since would be taken for the earlier steps' endings.
    if (found.roll.writes() < stored_.roll.writes() && in_charge_) {
      return error(Code::kDataLoss,
                   "roll {} has gone back to an earlier state, so etcd must have been restored; "
                   "see docs/etcd.md",
                   found.roll.id());
    }
    stored_ = std::move(found);
    options_.log.count(stored_.roll);
    view_.doubt_rules();  // An operator who retries a host may just have deleted its rule.
    mixes_.doubt();
    return ok();
  }

  Status check_as_ordered() const {
    const api::Roll& roll = stored_.roll;
    if (!options_.hook || plan_of(roll) == plan_) return ok();
    api::Roll amended = options_.roll;
    *amended.mutable_options() = roll.options();
    if (plan_of(amended) == plan_of(roll) && roll.options().exec() == *options_.hook &&
        roll.options().check() == options_.check)
      return ok();
    return error(Code::kDataLoss, "another operator has rewritten the hosts or the hook of roll {}",
                 roll.id());
  }

  api::Roll decide(const std::map<std::string, StepEnding>& endings, bool leaving) {
    api::Roll next = stored_.roll;
    if (next.runner() != name_) {
      take_over(next, name_);
      // The signature tells whose the runner is.
      if (options_.hook) next.set_seal(signature_of(next, client_.security()));
    }
    for (int64_t news = 0; const auto& [name, moves] : moves_) {
      if (news < kMostTurnsAtOnce || endings.contains(name))
        news += moves.write_to(*find_host(next, name)) ? 1 : 0;
    }
    for (const auto& [name, ending] : endings) {
      for (const api::Host& host : ending.seen) view_.note_seen(host);
      mixes_.doubt();
      RollHost& member = *find_host(next, name);
      // Whoever cancels the roll is told how it has ended.
      if (moves_.at(name).is_done_with_it() && !is_called_off(next) && !leaving) {
        member.clear_migration();
        member.clear_migration_source();
      }
      // The next turn may come before the rules are read again.
      if (ending.step == RollHost::DRAINING && ending.result.ok() && ending.seen.size() == 2)
        view_.rules.move_all(name, ending.seen.back().name());
      if (ending.seen.size() > 2) view_.doubt_rules();
      // Its hook was not started, so it is as if the drain had ended so.
      if (ending.step == RollHost::DRAINING && member.step() == RollHost::SERVICING)
        member.set_step(RollHost::DRAINING);
      if (!ending.earlier_hook.empty()) {
        note_earlier_hook(next, name, ending.earlier_hook);
        continue;
      }
      // The host is then waited for again. The write fails if they have changed once more.
      if (ending.judged_by && !MessageDifferencer::Equals(*ending.judged_by, next.options()))
        continue;
      if (ending.put_off) put_off(next, name);
      // One who leaves records only how hooks ended. The next runner does the other steps again.
      if (ending.put_off || (leaving && ending.step != RollHost::SERVICING)) continue;
      end_step(next, view_.fleet.at(name), ending.result, unix_ms());
      if (!ending.result.ok())
        member.mutable_hook_output()->Assign(ending.hook_output.begin(), ending.hook_output.end());
      if (ending.step != RollHost::SERVICING) continue;
      member.set_hook_began_unix_ms(ending.hook_began_ms);
      member.set_hook_ended_unix_ms(ending.hook_ended_ms);
    }
    for (const std::string& name : view_.deleted) excuse_deleted(next, name, unix_ms());
    note_cordons(next);
    if (leaving) return next;
    if (const uint64_t silences = outages_.silences();
        std::exchange(silences_, silences) != silences)
      rejoined_by_ms_ = unix_ms() + kTimeToRejoin / 1ms;
    excuse_absences(next, view_.fleet, rejoined_by_ms_, unix_ms());
    const auto go_on = [&] {
      return advance(next, view_.fleet, view_.rules, unix_ms(), &view_.surveys,
                     [&] { return mixes_.look(next); });
    };
    if (view_.survey(go_on())) go_on();
    return next;
  }

  // A host that has just returned is the next destination, before the registry shows it as ready.
  void note_cordons(const api::Roll& next) {
    for (int i = 0; i < next.hosts_size(); ++i) {
      const RollHost& member = next.hosts(i);
      api::Host& host = view_.fleet.at(member.name());
      const bool released = stored_.roll.hosts(i).cordoned() && !member.cordoned() &&
                            (host.cordoned_by().ends_with(next.id()) ||
                             (member.step() == RollHost::DONE && has_only_a_rolls_cordon(host)));
      if (released && host.state() == api::Host::CORDONED) host.set_state(api::Host::READY);
    }
  }

  // False if somebody else changed the roll first. It insists on knowing, because a runner that
  // forgot a write of its own would take the next step's ending for the last one's.
  Result<bool> store(api::Roll next) {
    if (is_same(next, stored_.roll)) return true;
    next.set_advances(next.advances() + 1);
    while (true) {
      Result<StoredRoll> after = try_store(next);
      if (absl::IsUnavailable(after.status()) && !options_.leaving) continue;
      RETURN_IF_ERROR(after.status());
      if (after->roll.runner() != name_ || after->roll.advances() != next.advances()) return false;
      options_.log.say_changes(stored_.roll, next);
      recorder_.add(endings_between(stored_.roll, next));
      stored_ = *std::move(after);
      return true;
    }
  }

  Result<StoredRoll> try_store(const api::Roll& next) {
    next_look_ = {};
    ASSIGN_OR_RETURN(std::optional<StoredRoll> written, write_roll(client_, stored_, next));
    if (written) {
      next_look_ = Clock::now() + kPollInterval;
      return *std::move(written);
    }
    return read_roll(client_.store(), next.id());
  }

  void start_task(const RollHost& host, StepStart start) {
    const auto options = [this] {
      const MutexLock lock(mutex_);
      return roll_options_;
    };
    RollMoves& moves =
        moves_.try_emplace(host.name(), client_, host, directive_, ended_).first->second;
    HostTask task{client_, stored_.roll.id(), name_, options, host, directive_, moves};
    std::shared_ptr<Stocking> stocking;
    if (host.step() == RollHost::DRAINING) stocking = stocker_.before_drain(stored_.roll, host);
    tasks_[host.name()] =
        own_thread([this, task, earlier_events = recorder_.added(), start = std::move(start),
                    stocking = std::move(stocking)]() mutable {
          while (stocking && !stocking->over() && directive_ == Directive::kGoOn)
            std::this_thread::sleep_for(10ms);
          stocking.reset();
          StepEnding ending = work_.do_step(task, std::move(start));
          recorder_.await(earlier_events);  // So that a hook is told of after the turns before it.
          const MutexLock lock(mutex_);
          endings_.emplace_back(task.host.name(), std::move(ending));
          ended_.signal();
        });
  }

  const OutageCounter outages_;
  const Client& client_ = outages_.client();
  const RunnerOptions& options_;
  const StepWork work_{outages_, options_};
  const std::string name_ = runner_name();
  const std::string plan_ = plan_of(options_.roll);
  bool in_charge_ = false;
  uint64_t silences_ = 0;  // As many as `rejoined_by_ms_` allows for.
  int64_t rejoined_by_ms_ = 0;
  StoredRoll stored_{options_.roll};
  Instant next_look_{};  // At whether somebody else has changed that.
  Instant next_stocking_{};
  Recorder recorder_{client_};
  FleetView view_{client_};
  MixWatch mixes_{client_};
  Stocker stocker_{client_, view_.fleet, options_.log};

  std::atomic<Directive> directive_ = Directive::kGoOn;
  Notifier ended_;
  Mutex mutex_;
  api::RollOptions roll_options_ GUARDED_BY(mutex_);  // Where all tasks read them.
  // By age, and kept until they are stored.
  std::deque<std::pair<std::string, StepEnding>> endings_ GUARDED_BY(mutex_);
  std::map<std::string, RollMoves> moves_;  // Of each of the tasks.
  std::map<std::string, std::jthread> tasks_;
};

}  // namespace

Result<api::Roll> run_roll(const Client& client, const RunnerOptions& options) {
  const std::string& id = options.roll.id();
  allow_all_descriptors();  // Each drain and each hook needs some.
  while (true) {
    ASSIGN_OR_RETURN(const auto lease, stand_by(client.store(), id, options.leaving, options.log));
    if (lease == nullptr) break;
    RETURN_IF_ERROR(Runner(client, options).run());
  }
  ASSIGN_OR_RETURN(StoredRoll last, read_roll(client.store(), id));
  return std::move(last.roll);
}

}  // namespace caravan
