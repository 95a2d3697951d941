// The source's side of a local move.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/daemon/disk_stream.h"
#include "agent/daemon/local_moves.h"
#include "agent/host/quarantine.h"
#include "registry/grounds.h"
#include "registry/local_moves.h"
#include "registry/validation.h"

namespace caravan {
namespace {

using calls::LocalMove;

// For an arbiter that does not answer, once no copy here depends on it.
constexpr Duration kLongestAbsence = 1min;

bool has_uid(const auto& vms, uint64_t uid) {
  return std::ranges::count(vms, uid, &records::Vm::uid) > 0;
}

// It would keep the VMs busy for as long as the uplink is away.
Status check_none_waits(const Migrations& migrations, const std::string& host) {
  for (const api::Migration& other : migrations.history().latest) {
    if (other.source() != host || is_final(other) || other.prepares() ||
        other.waits_for() != api::Migration::ETCD)
      continue;
    return error(Code::kFailedPrecondition,
                 "migration {0} has the VMs, and is waiting; end it first with `caravan migration "
                 "cancel {0} --agent IP:PORT`",
                 other.id());
  }
  return ok();
}

}  // namespace

Result<api::Migration> LocalMoves::start(const api::LocalDrainRequest& request,
                                         const std::string& by) {
  if (request.options().prepare()) return invalid("a copy cannot be prepared with --local");
  if (request.destination() == host_.name())
    return invalid("the VMs are on {} already; choose another host", host_.name());
  RETURN_IF_ERROR(check_none_waits(migrations_, host_.name()));
  Migrations::Route route{local_id(host_.platform.fresh_seed()), {.alive = true}};
  records::Host& destination = route.destination.record;
  ASSIGN_OR_RETURN(destination, site_.neighbour(request.destination()));
  destination.set_incarnation(Arbiter::kFirstIncarnation);

  LocalMove note;
  note.mutable_status()->set_id(route.id);
  note.mutable_status()->set_source(host_.name());
  note.mutable_status()->set_destination(destination.name());
  note.set_noted_unix_ms(unix_ms());
  note.set_incarnation(Arbiter::kFirstIncarnation);
  note.set_arbiter_address(destination.data_address());
  const auto move = std::make_shared<Move>(*this, note);
  move->dry_run = request.options().dry_run();
  move->ignore_rules = request.ignore_rules();
  {
    const MutexLock lock(mutex_);
    moves_.push_back(move);
  }

  api::StartMigrationRequest order;
  order.set_destination(destination.name());
  order.set_drain(true);
  *order.mutable_vms() = request.staying();
  *order.mutable_options() = request.options();
  Result<api::Migration> started = migrations_.start(order, by, route);
  if (started.ok()) return started;
  {
    const MutexLock lock(mutex_);
    std::erase(moves_, move);
  }
  move->file.remove();
  return started;
}

Result<calls::Answer> LocalMoves::ask(Move& move, const calls::Request& request) {
  if (request.has_cordon()) {
    site_.note_drain(request.cordon());
    return calls::Answer();
  }
  calls::Plea plea;
  *plea.mutable_request() = request;
  const bool of_the_whole = migration_named(request) == move.id;
  const bool opens = request.has_open_migration() && of_the_whole;
  if (opens) {
    RETURN_IF_ERROR(prepare_opening(move, plea));
  } else if (request.has_open_migration() || request.has_record_leave()) {
    sign_leave(move, plea);
  }
  // The next agent must know whom to ask, and which incarnation it is.
  if (!move.noted && (opens || move.incarnation > Arbiter::kFirstIncarnation)) {
    if (const Status kept = move.dry_run ? ok() : move.file.sync(); !kept.ok())
      return error(Code::kUnavailable, "host {} {}", host_.name(), message_of(kept));
    move.noted = true;
  }

  Result<calls::Answer> answer = send(move, plea);
  if (answer.ok() || holds_copies(move)) move.needed_at = Clock::now();
  if (Clock::now() - move.needed_at.load() > kLongestAbsence)
    move.file.change(&LocalMove::clear_arbiter_address);
  if (request.has_close_migration() && of_the_whole && answer.ok() && answer->code() == 0) {
    move.file.change(
        [&](LocalMove& note) { *note.mutable_status() = request.close_migration().status(); });
    move.file.sync().IgnoreError();
  }
  return answer;
}

Status LocalMoves::prepare_opening(const Move& move, calls::Plea& plea) const {
  const auto& vms = plea.request().open_migration().record().vms();
  const calls::Site site = site_.site();
  for (const calls::Binding& binding : site.bindings()) {
    if (!has_uid(vms, binding.uid())) continue;
    if (binding.stays() && !move.ignore_rules) {
      return error(Code::kFailedPrecondition, "rule {} keeps {} where it is", binding.rule(),
                   binding.vm());
    }
    *plea.add_bindings() = binding;
  }
  for (const calls::Deed& deed : deeds()) {
    if (std::ranges::any_of(deed.vms(), [&](auto& vm) { return has_uid(vms, vm.uid()); }))
      *plea.add_deeds() = deed;
  }
  plea.set_source_address(address_);
  plea.set_ignore_rules(move.ignore_rules);
  plea.set_dry_run(move.dry_run);
  return ok();
}

// Its own copy only keeps the VMs from being called lost, so no guest waits for that to be written.
void LocalMoves::sign_leave(Move& move, calls::Plea& plea) {
  calls::Deed& deed = *plea.add_deeds();
  deed.set_source(move.source);
  deed.set_destination(move.destination);
  *deed.mutable_vms() = plea.request().open_migration().record().vms();
  if (plea.request().has_record_leave()) {
    const Locked locked(host_.lock);
    for (const auto& [name, vm] : host_.hypervisor.vms()) {
      if (vm->metadata().migration.str() == move.id) *deed.add_vms() = host_.record_of(*vm);
    }
  }
  sign(deed, host_.security);
  move.file.change([&](LocalMove& note) { add_deed(note, deed); });
  if (const std::shared_ptr<Move> kept = find(move.id))
    host_.platform.spawn("deed", [kept] { kept->file.sync().IgnoreError(); });
}

Result<calls::Answer> LocalMoves::send(Move& move, const calls::Plea& plea) const {
  const Result<Endpoint> address =
      Endpoint::parse(move.file.look([](auto& note) { return note.arbiter_address(); }));
  if (!move.noted || !address.ok()) return Arbiter().answer(move.source, plea.request());
  wire::Hello hello;
  hello.set_stream(wire::Hello::ARBITER);
  hello.set_migration(move.id);
  hello.set_source(move.source);
  calls::Answer answer;
  const Status asked = [&]() -> Status {
    ASSIGN_OR_RETURN(const std::unique_ptr<Stream> stream,
                     greet({move.destination, *address}, hello, tls_, 2 * kSilenceLimit));
    RETURN_IF_ERROR(stream->write(plea));
    RETURN_IF_ERROR(stream->flush());
    Payload unused;  // Without one, only a short message would be read.
    RETURN_IF_ERROR(stream->read(answer, &unused));
    return sanitize(answer);
  }();
  if (asked.ok()) return answer;
  return error(Code::kUnavailable, "cannot reach host {}: {}", move.destination, message_of(asked));
}

Status LocalMoves::serve_base(const Caller& destination) {
  wire::TemplateRequest request;
  RETURN_IF_ERROR(destination.stream->read(request));
  RETURN_IF_ERROR(check_bandwidth(request.bandwidth_bits_per_s()));
  if (request.base_digest().empty()) return invalid("this agent has no templates yet");
  return send_base(host_, request, *destination.stream);
}

// To the protocol it has then forgotten the move, so the copies that have leave go into quarantine.
Status LocalMoves::give_up_arbiter(const std::string& id) {
  const std::shared_ptr<Move> move = find(id);
  if (!move) return ok();
  if (move->arbiter || move->registry.migration(move->id).ok()) {
    return error(Code::kFailedPrecondition, "{} answers, and settles migration {} by itself",
                 move->destination, move->id);
  }
  move->file.change(&LocalMove::clear_arbiter_address);
  return move->file.sync();
}

Result<std::vector<std::string>> LocalMoves::force_home(const std::vector<std::string>& vms) {
  const Locked locked(host_.lock);
  const auto waiting = host_.hypervisor.select([&](const Vm& vm) {
    return std::ranges::count(vms, vm.name()) > 0 && is_local(vm.metadata().migration.str()) &&
           awaits_outcome(vm) && !is_lent_without_leave(vm);
  });
  std::set<std::string> unsettled;
  for (const auto& vm : waiting) {
    if (!is_quarantined(*vm)) unsettled.insert(migration_of(vm->metadata().migration.str()));
  }
  Status given_up;
  host_.lock.unlocked([&] {
    for (const std::string& id : unsettled) given_up.Update(give_up_arbiter(id));
  });
  RETURN_IF_ERROR(given_up);
  const auto is_settled = [](const auto& vm) REQUIRES(host_lock) {
    return is_quarantined(*vm) || !awaits_outcome(*vm);
  };
  if (!host_.lock.wait_until([&] { return std::ranges::all_of(waiting, is_settled); }, 20s))
    return error(Code::kFailedPrecondition, "their migration has yet to end; try again");
  // The last loan may have only just been renewed.
  if (!waiting.empty()) host_.lock.unlocked([&] { host_.platform.sleep(kLeaseWait); });

  std::vector<std::string> forced;
  for (const auto& vm : waiting) {
    if (!is_quarantined(*vm) || !vm->whole()) continue;
    spdlog::warn("migration={} VM {} runs here by force", vm->metadata().migration.str(),
                 vm->name());
    vm->metadata().epoch = Epoch{raw(vm->metadata().epoch) + kRevivalLeap};
    vm->take_residence();
    vm->leave_migration();
    forced.push_back(vm->name());
  }
  return forced;
}

}  // namespace caravan
