#include "agent/daemon/agent.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include "agent/daemon/badge.h"
#include "agent/daemon/cap.h"
#include "agent/daemon/disk_stream.h"
#include "agent/daemon/drain_service.h"
#include "agent/daemon/going_down.h"
#include "agent/daemon/housekeeping.h"
#include "agent/daemon/native/memo_file.h"
#include "agent/daemon/native/native_folder.h"
#include "agent/daemon/native/native_platform.h"
#include "agent/daemon/native/native_save_folder.h"
#include "agent/daemon/native/state_folder.h"
#include "agent/daemon/parts.h"
#include "agent/daemon/port_ledger.h"
#include "agent/daemon/ports.h"
#include "agent/daemon/reports/describe.h"
#include "agent/daemon/reports/log.h"
#include "agent/daemon/uptime.h"
#include "agent/drain/shutdown.h"
#include "agent/host/sync_loop.h"
#include "agent/migrations/settlement.h"
#include "agent/vms/census.h"
#include "agent/vms/reconciler.h"
#include "agent/vms/unmade_vms.h"
#include "base/process.h"
#include "base/random.h"
#include "base/signals.h"
#include "base/threads.h"
#include "base/units.h"
#include "hypervisor/process/orphans.h"
#include "hypervisor/qemu/kind.h"
#include "hypervisor/simulated/backend.h"
#include "registry/calls/hosts_service.h"
#include "registry/calls/ranks.h"
#include "registry/store/backoff.h"

namespace caravan {
namespace {

constexpr int kThreadsOfAMigration = 36;  // At either end, with all of its streams.

Status check(const AgentOptions& options) {
  constexpr uint64_t kMostBytes = 4096 * kGiB;
  RETURN_IF_ERROR(check_name("host", options.name));
  if (options.memory_bytes < kPageBytes || options.memory_bytes > kMostBytes) {
    return invalid("--memory must be from {} to {}", format_bytes(kPageBytes),
                   format_bytes(kMostBytes));
  }
  if (const int least = 2 * GuestPorts::kBlockPorts;
      options.guest_ports.last - options.guest_ports.first + 1 < least) {
    return invalid("--guest-ports needs at least {} ports", least);
  }
  if (options.listen.is_wildcard())
    return invalid("--listen needs an address that other hosts and clients can reach, not 0.0.0.0");
  return ok();
}

// Once a process has threads, the kernel stops it for tens of milliseconds whenever its table of
// descriptors has to grow. That would happen as a group arrives, under the host's lock.
void make_room_for_descriptors() {
  constexpr int kDescriptors = 20'000;
  const Fd high(
      ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(kDescriptors, ::getdtablesize()) - 1));
}

// Returns the signals that end the agent, which from here on only sigwait takes.
sigset_t set_up_process(const std::string& name) {
  allow_all_descriptors();
  make_room_for_descriptors();
  sigset_t endings = hold_endings_of_service();
  ::sigaddset(&endings, SIGPWR);
  ::pthread_sigmask(SIG_BLOCK, &endings, nullptr);
  start_logging(name);
  return endings;
}

bool heard_of_shutdown = false;  // Only the main thread uses it.

// Returns whether to go on.
bool pause_unless_ended(const sigset_t& endings, Duration time) {
  const timespec pause{.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
  const int signal = ::sigtimedwait(&endings, nullptr, &pause);
  heard_of_shutdown |= signal == SIGPWR;
  return signal < 0;
}

// Once the agent has been told to end.
bool host_goes_down(const sigset_t& endings) {
  while (!pause_unless_ended(endings, 0s)) continue;  // SIGTERM overtakes SIGPWR.
  return heard_of_shutdown;
}

std::filesystem::path save_folder_of(const AgentOptions& options) {
  return (options.save_dir.empty() ? options.state_dir : options.save_dir) /
         (options.name + ".saves");
}

// Repeats `attempt` while etcd cannot be reached, unless the agent is told to end.
Status once_etcd_answers(const sigset_t& endings, const std::function<Status()>& attempt) {
  for (Backoff pauses(500ms, 2s);;) {
    Status status = attempt();
    if (status.code() != Code::kUnavailable) return status;
    spdlog::warn("waiting for etcd: {}", message_of(status));
    if (!pause_unless_ended(endings, pauses.next())) return status;
  }
}

Search search_for(const AgentOptions& options, const sigset_t& endings) {
  Search search{.pause = [&endings](Duration time) { return pause_unless_ended(endings, time); }};
  search.state_folder = options.state_dir;
  search.marks = marks_of(options);
  if (struct stat folder{}; ::stat(options.state_dir.c_str(), &folder) == 0)
    search.other_user = folder.st_uid;
  return search;
}

Status outlast_predecessor(const AgentOptions& options, const sigset_t& endings) {
  return persist(search_for(options, endings), [&] {
    const Status taken = listen_on(options.listen).status();
    return errno_of(taken) == EADDRINUSE && an_agent_may_be_ending() ? taken : ok();
  });
}

// The state folder's badge counts only if it finds something. Otherwise this waits for etcd's,
// unless the host `has_saves`, which it may have to resume without etcd.
Result<Orphans> find_inheritance(const AgentOptions& options, HostRegistry& registry,
                                 bool has_saves, const sigset_t& endings) {
  if (const std::optional<std::string> remembered = remembered_badge(options)) {
    ASSIGN_OR_RETURN(Orphans orphans, find_orphans(*remembered, search_for(options, endings)));
    if (orphans.arena) return orphans;
  }
  Result<std::string> badge;
  RETURN_IF_ERROR(once_etcd_answers(endings, [&] {
    badge = recorded_badge(registry, options, search_for(options, endings));
    if (has_saves && absl::IsUnavailable(badge.status()))
      badge = badge_of_guests(options, search_for(options, endings));
    return badge.status();
  }));
  const Search search = search_for(options, endings);
  ASSIGN_OR_RETURN(Orphans orphans, find_orphans(*badge, search));
  if (orphans.arena) return orphans;
  // etcd's may be from an earlier life of the host, as after a restore.
  ASSIGN_OR_RETURN(const std::string other, badge_of_guests(options, search));
  if (other == *badge) return orphans;
  ASSIGN_OR_RETURN(Orphans others, find_orphans(other, search));
  return others.arena ? std::move(others) : std::move(orphans);
}

// The processes of VMs that have left let go of a store file slowly, and a frozen one never does.
// All that is lost with such a one is the rest of its minute of redirections.
Result<std::unique_ptr<FrameStore>> open_store_once_free(const AgentOptions& options,
                                                         Orphans& orphans, const Search& search) {
  if (orphans.arena) return open_store(options, std::move(orphans.arena));
  const Instant overdue = Clock::now() + 5s;
  Result<std::unique_ptr<FrameStore>> store;
  RETURN_IF_ERROR(persist(search, [&] {
    store = open_store(options, std::nullopt);
    if (errno_of(store.status()) != EWOULDBLOCK) return ok();
    if (Clock::now() < overdue) return store.status();
    for (const ProcessHandle& leaver : orphans.leavers) leaver.kill();
    return orphans.leavers.empty() ? ok() : store.status();
  }));
  return store;
}

// Lent guests stay stopped until an agent runs, so a bad disk must not keep one from starting.
Result<Fd> open_guest_log(const AgentOptions& options) {
  Result<Fd> log = open_file(guest_log(options), O_WRONLY | O_CREAT | O_APPEND);
  if (log.ok()) return log;
  spdlog::warn("{}; what new VMs print is discarded", message_of(log.status()));
  return open_file("/dev/null", O_WRONLY);
}

Result<Spawner> make_spawner(const AgentOptions& options, const HostClaim& claim) {
  remember_badge(options, claim.badge());
  ASSIGN_OR_RETURN(Fd log, open_guest_log(options));
  ASSIGN_OR_RETURN(Launcher launcher, Launcher::start());
  return Spawner{guest_program(), claim, std::move(log), std::move(launcher)};
}

// Any other failure says nothing of the file.
Status check_program(const std::string& host, const std::filesystem::path& program) {
  if (::access(program.c_str(), X_OK) == 0 || (errno != ENOENT && errno != EACCES)) return ok();
  return error(Code::kFailedPrecondition,
               "host {} can start no VM, since {} is missing or may not be run; install it", host,
               program.string());
}

records::Host record_of(const AgentOptions& options, const Ports& ports, const Orphans& orphans,
                        const FrameStore& store) {
  records::Host record;
  record.set_name(options.name);
  record.set_version(CARAVAN_VERSION);
  record.set_badge(orphans.claim.badge());
  record.set_network(this_network());
  record.set_api_address(ports.api_address().to_string());
  record.set_data_address(ports.data_address().to_string());
  record.set_memory_cap_bytes(store.cap() * kPageBytes);
  record.mutable_labels()->insert(options.labels.begin(), options.labels.end());
  return record;
}

Residents residents_of(HostLock& lock, Hypervisor& hypervisor) {
  const Locked locked(lock);
  Residents residents;
  for (const auto& [name, vm] : hypervisor.vms()) {
    if (vm->saved || vm->powered_off()) continue;  // A file may have been copied.
    const Metadata& metadata = vm->metadata();
    const bool own =
        metadata.standing == Standing::kResident || metadata.standing == Standing::kLent;
    residents[metadata.id] = own ? metadata.epoch : Epoch{};
  }
  return residents;
}

// The name is taken while an agent at another address shows signs of life, which last a few seconds
// longer than it does, and as long again after each election in etcd. That agent may act meanwhile,
// so each attempt has its own checks.
Result<Incarnation> join_fleet(HostRegistry& registry, const AgentOptions& options,
                               const records::Host& record, const Residents& residents,
                               const sigset_t& endings) {
  const auto attempt = [&]() -> Result<Incarnation> {
    RETURN_IF_ERROR(confirm_badge(registry, options, record.badge(), search_for(options, endings)));
    RETURN_IF_ERROR(confirm_machine(registry, options, residents));
    return registry.register_host(record);
  };
  Result<Incarnation> self;
  Instant taken_since = Clock::now();
  RETURN_IF_ERROR(once_etcd_answers(endings, [&] {
    const Instant deadline = Clock::now() + 7s;
    while ((self = attempt()).status().code() == Code::kAlreadyExists && Clock::now() < deadline)
      std::this_thread::sleep_for(250ms);
    if (!absl::IsAlreadyExists(self.status())) taken_since = Clock::now();
    if (absl::IsAlreadyExists(self.status()) &&
        last_agent_may_be_gone(registry, options, Clock::now() - taken_since))
      self = error(Code::kUnavailable, "the last agent has yet to be missed: {}",
                   message_of(self.status()));
    return self.status();
  }));
  return self;
}

// However often it is asked for, it takes 2% of a processor, or what its greatest age needs.
Cached<api::Census> census_of(Host& host) {
  const Locked making(host.lock);
  return {{1s, 50, 25s}, [&host, census = Census(host.hypervisor)]() mutable {
            const Locked locked(host.lock);
            return census.take();
          }};
}

// The audit cannot tell which host is wrong, so each looks at its own memory. Only the source has
// the mismatches, and both have the reason.
void scrub_if_audit_failed(Host& host, EventLog& events, const api::Migration& status) {
  if (status.mismatches().empty() && status.reason().find("the audit failed") == std::string::npos)
    return;
  host.platform.spawn("scrub", [&host, &events, id = status.id()] {
    for (Part* const part : host.all_parts()) {
      for (const std::string& found : part->scrub()) events.note({"memory-damaged", found, id});
    }
  });
}

// Other threads are using everything, so the process ends without unwinding.
[[noreturn]] void quit(const Status& why) {
  if (!why.ok()) spdlog::error("{}", message_of(why));
  spdlog::default_logger()->flush();
  std::_Exit(why.ok() ? 0 : 1);
}

// No later agent of this machine may get the name, so this one must obey what deletions there are.
[[noreturn]] void give_up_name(Host& host, const Status& why) {
  if (const Status ended = end_deleted(host); !ended.ok())
    spdlog::warn("VMs that have been deleted may run on: {}", message_of(ended));
  quit(why);
}

// Nothing but this agent is sure to hold its memory.
bool lacks_a_process(const Vm& vm) {
  if (vm.relaunches > 0 && !vm.execution().booted()) return vm.whole();
  return vm.outlives_process() && (!vm.alive() || vm.execution().dying());
}

bool every_vm_has_a_process(Host& host) {
  const Locked locked(host.lock);
  const auto waiting = host.hypervisor.select(lacks_a_process);
  if (waiting.empty()) return true;
  spdlog::warn("the agent stops once VM {} has a process or has been drained, or it would be lost",
               waiting.front()->name());
  return false;
}

// The stop may have to wait, and the machine may go down right after it.
void take_no_more_vms(Host& host) {
  const Locked locked(host.lock);
  host.told_to_stop = true;
  host.turn_arrivals_away(fmt::format("the agent on {} was stopped", host.name()));
}

void save_vms_if_host_goes_down(Parts& parts, const sigset_t& endings) {
  if (!host_goes_down(endings)) return;
  spdlog::info("the host is going down, so its VMs are saved");
  take_no_more_vms(parts.host);
  save_before_going_down(parts.migrations, parts.saves);
}

[[noreturn]] void live(const AgentOptions& options, Parts& parts, SyncLoop& loop, EventLog& events,
                       const Uptime& uptime, const sigset_t& endings) {
  Host& host = parts.host;
  Migrations& migrations = parts.migrations;
  {
    const Thread syncing(host.platform, "sync", [&] {
      if (const Status ended = loop.run(); !ended.ok()) give_up_name(host, ended);
    });
    while (pause_unless_ended(endings, 1h)) continue;
    take_no_more_vms(host);
    if (options.shutdown_deadline > 0s && host_goes_down(endings)) {
      drain_before_shutdown(host, parts.drains, options.shutdown_deadline,
                            [&events](const api::Migration& leg, const auto&) {
                              events.note(deed_of(leg, /*dry_run=*/false), "shutdown");
                            });
    }
    save_vms_if_host_goes_down(parts, endings);
    while (!heard_of_shutdown && !every_vm_has_a_process(host)) host.platform.sleep(kAliveInterval);
    for (Part* const part : host.all_parts()) part->wind_up();
    loop.stop();
  }
  spdlog::info(heard_of_shutdown ? "stopping" : "stopping; the VMs run on");
  const BackgroundCall<bool> noted(host.platform, [&] {  // The disk may hang.
    uptime.note_stopped();
    return true;
  });
  migrations.cancel_all(fmt::format("the agent on {} was stopped", host.name()));
  std::ignore = noted.result(1s);
  events.note({"agent-stopped", heard_of_shutdown ? "its host is going down" : "its VMs run on"});
  events.flush();
  host.registry.sign_off().IgnoreError();
  const Locked locked(host.lock);
  host.lock.wait_until(
      [&]() REQUIRES(host_lock) {
        migrations.finish_takeovers();
        return heard_of_shutdown || host.hypervisor.select(lacks_a_process).empty();
      },
      Duration::max());
  quit(ok());
}

// Joins the fleet, settles what the last agent left, and only then takes commands and migrations.
// Until then it serves its residents, and can save and resume them.
[[noreturn]] void serve(const AgentOptions& options, Host& host, Migrations& migrations,
                        Cached<api::Census>& census, Ports& ports, GuestPorts& guest_ports,
                        Orphans& orphans, EventLog& events, NoticeReader& notices, Uptime& uptime,
                        const sigset_t& endings, const std::function<Result<Incarnation>()>& join) {
  const std::unique_ptr<SaveFolder> save_folder = native_save_folder(save_folder_of(options));
  Saves saves({host, *save_folder, [&](const Deed& deed) { events.note(deed); },
               std::bind_front(&GuestPorts::lease, &guest_ports), uptime.boot(),
               uptime.has_stayed_up(), [&] { uptime.expect_restart(true).IgnoreError(); }},
              options.resume_unattended);
  saves.open();
  SyncLoop loop(host);
  NativeFolder template_folder(options.state_dir / "templates");
  Parts parts(host, migrations, saves, loop, template_folder, ports.tls());
  ports.open_directly(parts);
  const auto end_early = [&](const Status& why) {
    save_vms_if_host_goes_down(parts, endings);
    quit(why);
  };

  const Result<Incarnation> self = join();
  if (absl::IsAlreadyExists(self.status())) give_up_name(host, self.status());
  if (!self.ok()) end_early(self.status());
  host.self.number = self->number;
  events.note({"agent-started", "version " CARAVAN_VERSION});
  const Templates& templates = parts.templates;
  Reconciler reconciler(host, loop, [&](const std::string& what) {
    events.note({"vm-lost", what});
  });

  const auto catch_up = [&](const std::function<Status()>& step) {
    const Status status = once_etcd_answers(endings, [&] {
      Status taken = step();
      ports.state().note_registry(!absl::IsUnavailable(taken));
      return taken;
    });
    if (!status.ok()) end_early(status);
  };
  const auto hear = [&](const calls::Notices& heard) {
    notices.hear(heard);
    ports.state().hear(heard);
  };
  loop.add({.hear = [&](const auto&, const auto& answer) { hear(answer.notices()); }});
  catch_up([&] {  // First, so that nobody who is revoked is obeyed.
    const Result<calls::Synced> answer = host.registry.sync();
    if (answer.ok()) hear(answer->notices());
    return answer.status();
  });
  catch_up([&] { return migrations.recover(); });
  catch_up([&] { return take_back_noted_records(host); });
  catch_up([&] {
    const Status reconciled = reconciler.reconcile();
    if (absl::IsUnavailable(reconciled) || absl::IsAborted(reconciled)) return reconciled;
    if (!reconciled.ok()) spdlog::warn("{}", message_of(reconciled));  // It will be tried again.
    return ok();
  });
  orphans.end_forwarders();
  // Nobody adopts the addresses that an earlier agent left redirecting.
  PortLedger port_ledger(options, host.registry, kRedirectFor + GuestPorts::kCooldown);
  guest_ports.open(std::bind_front(&PortLedger::hold, &port_ledger));
  // Saves have their templates' frames, so they need not wait for those, nor share the disk.
  saves.note_registered();
  while (saves.is_resuming(kAliveInterval / 2)) {
    if (!pause_unless_ended(endings, 0s)) end_early(ok());
    loop.sync().IgnoreError();
  }
  // No running guest waits for these.
  for (Part* const part : host.all_parts()) catch_up([&] { return part->recover(); });

  start_thread(
      [&] { keep_house(host, templates, migrations, guest_ports, events, loop, options.history); });
  uptime.note_running();
  ports.open(parts, census);
  for (Part* const part : host.all_parts()) part->start();
  keep_spare_threads(kThreadsOfAMigration);
  spdlog::info("listening on {} with {}", ports.api_address().to_string(),
               format_frames(host.store().cap()));
  loop.add({.fill = [&](calls::Sync& request) {
    *request.mutable_figures() = describe_host(host, templates);
    request.mutable_figures()->clear_labels();  // They are in its record.
  }});
  loop.add({.ended = [&](const Status& status) {
    ports.state().note_registry(status.ok() || is_busy(status));
  }});
  loop.add({.hear = [&, losses = uint64_t{0}](const auto&, const auto&) mutable {
    const uint64_t now = host.registry.membership().losses();
    if (std::exchange(losses, now) == now) return;
    spdlog::warn("etcd has lost data, and this host has rejoined it; see `caravan etcd recovery`");
    events.note({"etcd-lost-data", "the host has rejoined it"});
    guest_ports.doubt_ledger();
  }});
  loop.hasten();  // For the first figures.
  live(options, parts, loop, events, uptime, endings);
}

}  // namespace

Status run_agent(const AgentOptions& options) {
  RETURN_IF_ERROR(check(options));
  const sigset_t endings = set_up_process(options.name);
  const absl::Cleanup flush_log = [] { spdlog::default_logger()->flush(); };
  ASSIGN_OR_RETURN(const TlsContext tls, make_tls_context(options.security));
  ASSIGN_OR_RETURN(HostRegistry::Channel channel,
                   connect_as_host(options.etcd_urls, options.security, hash_text(options.name)));
  HostRegistry registry(options.name, std::move(channel));
  MemoFile memo(options, registry);
  EventLog events(registry, options.name);
  NoticeReader notices(options, events);
  Uptime uptime(options);
  Ports ports(options, tls, events, notices, uptime, memo);
  RETURN_IF_ERROR(outlast_predecessor(options, endings));
  RETURN_IF_ERROR(ports.listen());

  const bool has_saves = Saves::any_in(*native_save_folder(save_folder_of(options)));
  ASSIGN_OR_RETURN(Orphans orphans, find_inheritance(options, registry, has_saves, endings));
  orphans.claim.set_machine(marks_of_machine(options));
  StateFolder state_folder(options, orphans.claim);
  RETURN_IF_ERROR(state_folder.take(search_for(options, endings), !orphans.guests.empty()));
  ASSIGN_OR_RETURN(std::unique_ptr<FrameStore> store,
                   open_store_once_free(options, orphans, search_for(options, endings)));
  records::Host record = record_of(options, ports, orphans, *store);
  // With no guest waiting, a name that is taken is found out while it is still safe to return.
  Result<Incarnation> self;
  if (orphans.guests.empty()) {
    ASSIGN_OR_RETURN(orphans.arena_lock, lock_arena(store->arena()));
  }
  if (orphans.guests.empty() && !has_saves) {
    ASSIGN_OR_RETURN(self, join_fleet(registry, options, record, {}, endings));
  }

  ASSIGN_OR_RETURN(const Spawner spawner, make_spawner(options, orphans.claim));
  RETURN_IF_ERROR(forward_signals(spawner, orphans.guests));
  uptime.take_over(spawner, std::move(orphans.sentinels));
  NativePlatform platform(tls);
  NativeLock lock;
  GuestPorts guest_ports(options.listen, options.guest_ports);
  GuestProcesses processes({qemu::kind(options.bridge), simulated_kind()}, lock, store->arena(),
                           spawner, guest_ports);
  Hypervisor hypervisor(lock, std::move(store), processes);
  {
    const Locked locked(lock);
    if (const Status adopted = processes.adopt(orphans, hypervisor); !adopted.ok()) quit(adopted);
    fit_cap(options, hypervisor.store());
    record.set_memory_cap_bytes(hypervisor.store().cap() * kPageBytes);
  }
  start_thread([&] { processes.serve(hypervisor); });
  resume_guests_without_leave(platform, lock, hypervisor);
  VmDisks disks(lock, hypervisor, options.state_dir, options.name, qemu::base_named_by);
  disks.arrivals().fetch_base = std::bind_front(fetch_base, std::cref(tls));
  disks.load();
  Rivals rivals(peer_of(record), lock, hypervisor, registry, tls);
  ports.open_for(rivals);
  start_thread([&] { rivals.keep_watch(); });

  NativeFolder unmade(options.state_dir / (options.name + ".unmade"));
  Host host{platform,
            lock,
            hypervisor,
            registry,
            Incarnation{options.name},
            options.labels,
            guest_log(options),
            options.security,
            &unmade,
            [&] { return state_folder.check_alone(); },
            [&, program = guest_program()] { return check_program(options.name, program); }};
  host.disks = &disks;
  Migrations migrations(host, [&](const api::Migration& status) {
    events.note_ending(status);
    scrub_if_audit_failed(host, events, status);
  });
  Cached<api::Census> census = census_of(host);
  ports.monitor().watch(host, migrations, census);

  // The residents are served and counted from here on. All else waits for etcd.
  const auto join = [&] {
    if (self.ok()) return self;
    return join_fleet(registry, options, record, residents_of(lock, hypervisor), endings);
  };
  serve(options, host, migrations, census, ports, guest_ports, orphans, events, notices, uptime,
        endings, join);
}

}  // namespace caravan
