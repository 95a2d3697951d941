#include "sim/agent.h"

#include <unistd.h>

#include <algorithm>

#include "agent/host/sync_loop.h"
#include "agent/migrations/settlement.h"
#include "agent/templates/template_reports.h"
#include "agent/vms/reconciler.h"
#include "hypervisor/process/instance.h"
#include "sim/world.h"

namespace caravan::sim {
namespace {

class FiberWakeup final : public Platform::Wakeup {
 public:
  explicit FiberWakeup(Scheduler& scheduler) : waiting_(scheduler) {}

  void signal() override {
    if (!std::exchange(signalled_, true)) waiting_.wake_one();
  }
  void close() override {
    closed_ = true;
    waiting_.wake_all();
  }
  bool wait(Duration timeout) override {
    waiting_.wait_until([&] { return signalled_ || closed_; }, timeout);
    signalled_ = false;
    return !closed_;
  }

 private:
  WaitList waiting_;
  bool signalled_ = false;
  bool closed_ = false;
};

class CopyHandle final : public GuestProcess {
 public:
  explicit CopyHandle(Copy& copy) : copy_(copy) {}

  void ring() override { copy_.ring(); }
  void kill() override {
    copy_.machine().world().custody.copy_ended(copy_);
    copy_.kill();
  }
  bool dying() const override { return !copy_.alive(); }
  int pid() const override { return copy_.address().port(); }
  Endpoint address() const override { return copy_.address(); }

 private:
  Copy& copy_;
};

Fd reopen(int fd) { return Fd(::dup(fd)); }

GuestRegion reopen(const GuestRegion& region) {
  return GuestRegion::map(reopen(region.fd())).value();
}

Arena reopen(const Arena& arena) {
  return Arena::map(reopen(arena.frames_file().fd()), reopen(arena.ledger_file().fd())).value();
}

}  // namespace

Agent& Agent::start(Machine& machine) {
  Agent& agent = *new Agent(machine);
  agent.spawn("main", [&agent] { agent.live(); });
  return agent;
}

Agent::Agent(Machine& machine)
    : machine_(machine),
      scheduler_(machine.world().scheduler),
      process_{machine.clock()},
      registry_(machine.name(), machine.world().etcd.connect_host(machine.name())) {}

void Agent::live() {
  const auto expect = [&](const Status& status) {
    if (status.ok() || status.code() == Code::kUnavailable) return status.ok();
    // A stale read may be from before the host rejoined.
    if (absl::IsFailedPrecondition(status) && serving_ && machine_.world().etcd.restored())
      return false;
    // A second restore can bring back a higher incarnation than the first gave out. The agent
    // takes itself for replaced and quits, and its service manager starts another.
    if (absl::IsAborted(status) && machine_.world().etcd.restores() > 1) {
      scheduler_.spawn([this] {
        if (process_.dead) return;
        machine_.kill_agent();
        machine_.restart();
      });
      sleep(kForever);
    }
    machine_.world().chronicle.violation("the agent on {} has to quit: {}", machine_.name(),
                                         message_of(status));
    return false;
  };
  const auto insist = [&](absl::FunctionRef<Status()> attempt) {
    while (!expect(attempt())) sleep(500ms);
  };

  take_over_host();
  spawn("guests", [this] { serve_guests(); });
  resume_guests_without_leave(*this, *this, *hypervisor_);

  records::Host record;
  record.set_name(machine_.name());
  record.set_api_address(machine_.address().to_string());
  record.set_data_address(record.api_address());
  host_.emplace(Host{*this, *this, *hypervisor_, registry_, Incarnation{machine_.name()}});
  saves_.emplace(SaveSite{*host_, machine_.save_disk}, machine_.resumes_unattended).open();
  Result<Incarnation> self;
  insist([&] { return (self = registry_.register_host(record)).status(); });

  host_->self.number = self->number;
  templates_.emplace(*host_, machine_.disk);
  migrations_.emplace(*host_);
  drains_.emplace(*host_, *migrations_, *saves_);
  SyncLoop loop(*host_);
  TemplateReports template_reports(*host_, *templates_, loop);
  Reconciler reconciler(*host_, loop);
  insist([&] { return migrations_->recover(); });
  insist([&] { return reconciler.reconcile(); });
  saves_->note_registered();
  while (saves_->is_resuming(kAliveInterval / 2)) loop.sync().IgnoreError();
  insist([&] { return template_reports.restore(); });
  spawn("templates", [this] {
    while (true) sleep(templates_->repair_files());
  });
  machine_.world().network.listen(machine_.name(), process_,
                                  std::bind_front(&Migrations::receive, &*migrations_));
  serving_ = true;
  loop.add({.ended = expect});
  loop.run().IgnoreError();
  while (true) sleep(kForever);
}

void Agent::take_over_host() {
  const std::vector<Copy*> orphans =
      machine_.copies([](const Copy& copy) { return copy.alive() && !copy.is(Standing::kGone); });
  Result<std::unique_ptr<FrameStore>> store =
      !orphans.empty() ? FrameStore::adopt(reopen(orphans.front()->arena()))
                       : FrameStore::create(machine_.capacity());
  hypervisor_.emplace(static_cast<HostLock&>(*this), std::move(store).value(),
                      static_cast<Backend&>(*this));
  for (Copy* const orphan : orphans) {
    Chronicle& chronicle = machine_.world().chronicle;
    if (orphan->is(Standing::kLent)) chronicle.reach("an agent adopted a lent guest");
    if (orphan->is(Standing::kInDoubt)) chronicle.reach("an agent adopted a guest in doubt");
    if (orphan->applying_checkpoint()) chronicle.reach("an agent adopted half of a checkpoint");
    machine_.world().custody.agent_adopts(*orphan);
    if (const auto vm = take_over(*hypervisor_, reopen(orphan->region())))
      ProcessGuest::of(*vm).attach(watch(vm, *orphan));
  }
  hypervisor_->finish_adoption();
}

void Agent::serve_guests() {
  const auto has_news = [this](const Watched& watched) {
    return !deaf_to_guests && (watched.copy->rang_agent || watched.copy->exited());
  };
  for (Instant next_tick = now();;) {
    lock();
    while (true) {
      const auto next = std::ranges::find_if(watched_, has_news);
      if (next == watched_.end()) break;
      const std::shared_ptr<Vm> vm = next->vm.lock();
      if (std::exchange(next->copy->rang_agent, false)) {
        if (vm) hypervisor_->guest_signalled(*vm);
      } else {
        watched_.erase(next);
        if (vm) report_exit(*hypervisor_, *vm);
      }
    }
    if (now() >= next_tick) {
      hypervisor_->tick();
      next_tick = now() + Hypervisor::kTickInterval;
    }
    const bool untidy = hypervisor_->tidy_some() || hypervisor_->store().trim_some();
    unlock();
    if (untidy) {
      sleep(0s);
    } else {
      machine_.doorbell().wait_until([&] { return std::ranges::any_of(watched_, has_news); },
                                     next_tick - now());
    }
  }
}

Result<std::unique_ptr<GuestProcess>> Agent::start_process(const std::shared_ptr<Vm>& vm) {
  if (machine_.starts_no_process) return error(Code::kInternal, "cannot start a process");
  Copy* copy = nullptr;
  unlocked([&] {
    copy = &machine_.add_copy(reopen(ProcessGuest::of(*vm).region()), hypervisor_->store().arena());
  });
  machine_.world().custody.launch_ended(*copy);
  return watch(vm, *copy);
}

std::unique_ptr<GuestProcess> Agent::watch(const std::shared_ptr<Vm>& vm, Copy& copy) {
  watched_.push_back({vm, &copy});
  machine_.doorbell().wake_all();
  return std::make_unique<CopyHandle>(copy);
}

void Agent::spawn(const char* name, std::function<void()> body) {
  scheduler_.spawn(process_, name, std::move(body));
}

std::unique_ptr<Platform::Wakeup> Agent::make_wakeup() {
  return std::make_unique<FiberWakeup>(scheduler_);
}

// Its groups are too small to be given a second stream, so the network chooses how many.
Result<std::shared_ptr<Carrier>> Agent::dial(const Peer& peer, const wire::Hello& hello, size_t) {
  return machine_.world().network.dial(process_, peer.host, hello);
}

// Threads change places only where they block, so the lock is free unless one blocked with it.
void Agent::lock() {
  if (scheduler_.dice().chance(0.1)) sleep(0s);
  CHECK(!std::exchange(locked_, true));
}

void Agent::unlock() {
  CHECK(std::exchange(locked_, false));
  machine_.world().custody.look_at(machine_);
  if (const auto hook = machine_.on_unlock) hook();  // It may be replaced while it blocks.
}

void Agent::unlocked(absl::FunctionRef<void()> work) {
  unlock();
  preemptible(work);
  lock();
}

void Agent::concurrently(absl::FunctionRef<void()> work) {
  unlock();
  dawdle();
  work();
  dawdle();
  lock();
}

void Agent::preemptible(absl::FunctionRef<void()> work) {
  linger(Gap::kBeforeWork);
  work();
  linger(Gap::kAfterWork);
}

void Agent::dawdle() {
  Dice& dice = scheduler_.dice();
  sleep(!machine_.world().calm && dice.chance(0.2) ? dice.scale(50us, 5ms) : 0s);
}

void Agent::linger(Gap gap) {
  dawdle();
  while (machine_.holds_thread(scheduler_.thread_name(), gap)) sleep(100us);
}

void Agent::nap(Duration duration) {
  unlock();
  sleep(duration);
  lock();
}

}  // namespace caravan::sim
