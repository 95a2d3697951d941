// What both ends of a local move do, and the destination's side. local_source.cc has the other.

#include "agent/daemon/local_moves.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/daemon/native_folder.h"
#include "base/units.h"
#include "registry/grounds.h"
#include "registry/keys.h"
#include "registry/validation.h"

namespace caravan {
namespace {

using calls::LocalMove;

constexpr int kMostOfOneSource = 256;
constexpr size_t kMostDeedBytes = 1 * kMiB;  // They go with the host's heartbeat.

// Each signature of the same text is different.
std::string terms_of(calls::Deed deed) {
  deed.clear_signature();
  return deed.SerializeAsString();
}

auto find_deed(const LocalMove& note, const calls::Deed& deed) {
  return std::ranges::find(note.deeds(), terms_of(deed), terms_of);
}

}  // namespace

void add_deed(LocalMove& note, const calls::Deed& deed) {
  size_t bytes = deed.ByteSizeLong();
  for (const calls::Deed& each : note.deeds()) bytes += each.ByteSizeLong();
  if (bytes <= kMostDeedBytes && find_deed(note, deed) == note.deeds().end())
    *note.add_deeds() = deed;
}

LocalMoves::Move::Move(LocalMoves& moves, const LocalMove& note)
    : id(note.status().id()),
      source(note.status().source()),
      destination(note.status().destination()),
      incarnation(note.incarnation()),
      file(moves.folder_ / id, note),
      registry(moves.host_.name(), [this, &moves](calls::Request request) {
        request.set_incarnation(incarnation);
        return arbiter ? arbiter->answer(destination, request) : moves.ask(*this, request);
      }) {
  if (destination != moves.host_.name()) return;
  const Arbiter::Keys keys(note.keys().begin(), note.keys().end());
  arbiter.emplace(keys, [this](const Arbiter::Keys& all) {
    file.change([&](LocalMove& kept) { *kept.mutable_keys() = {all.begin(), all.end()}; });
    return file.sync();
  });
}

LocalMoves::LocalMoves(Host& host, Migrations& migrations, SiteFile& site,
                       std::filesystem::path folder, TlsContext tls, Endpoint data_address)
    : host_(host),
      migrations_(migrations),
      site_(site),
      folder_(std::filesystem::absolute(folder)),
      tls_(std::move(tls)),
      address_(data_address.to_string()) {
  host.arbiters = this;
}

void LocalMoves::recover() {
  std::multimap<int64_t, LocalMove> notes;
  for (const std::string& name : files_in(folder_).value_or(std::vector<std::string>())) {
    if (const auto note = MoveFile::read(folder_ / name))
      notes.emplace(note->noted_unix_ms(), *note);
  }
  std::set<std::string> unsettled;
  for (auto& [time, note] : notes) {
    note.set_incarnation(note.incarnation() + 1);
    if (!is_final(note.status())) unsettled.insert(note.status().id());
    const MutexLock lock(mutex_);
    moves_.push_back(std::make_shared<Move>(*this, note));
  }
  migrations_.recover_local(std::move(unsettled));
}

LocalMoves::Moves LocalMoves::all() const {
  const MutexLock lock(mutex_);
  return moves_;
}

std::shared_ptr<LocalMoves::Move> LocalMoves::find(const std::string& id) const {
  const MutexLock lock(mutex_);
  const auto found = std::ranges::find(moves_, migration_of(id), &Move::id);
  return found != moves_.end() ? *found : nullptr;
}

std::shared_ptr<HostRegistry> LocalMoves::of(const std::string& id) {
  if (const std::shared_ptr<Move> move = find(id)) return {move, &move->registry};
  return std::make_shared<HostRegistry>(host_.name(), [](const calls::Request& request) {
    return Arbiter().answer(request.host(), request);
  });
}

std::vector<calls::Deed> LocalMoves::deeds() const {
  std::vector<calls::Deed> deeds;
  for (const auto& move : all())
    std::ranges::copy(move->file.look([](auto& note) { return note.deeds(); }),
                      std::back_inserter(deeds));
  return deeds;
}

void LocalMoves::forget(const calls::Deed& deed) {
  const auto has_it = [&](auto& note) { return find_deed(note, deed) != note.deeds().end(); };
  for (const auto& move : all()) {
    if (!move->file.look(has_it)) continue;
    move->file.change([&](LocalMove& note) {
      if (has_it(note)) note.mutable_deeds()->erase(find_deed(note, deed));
    });
  }
}

bool LocalMoves::under_way() const { return std::ranges::any_of(migrations_.attended(), is_local); }

bool LocalMoves::holds_copies(const Move& move) const {
  const Locked locked(host_.lock);
  const auto is_its = [&](const Vm& vm) REQUIRES(host_lock) {
    return migration_of(vm.metadata().migration.str()) == move.id &&
           (awaits_outcome(vm) || !vm.idle());
  };
  return !host_.hypervisor.select(is_its).empty();
}

// A source that was switched off at once may come back with disks that it has to ask about.
void LocalMoves::tend() {
  for (const auto& move : all()) {
    if (migrations_.attending(move->id)) continue;
    const auto ending = move->file.look([](const LocalMove& note) {
      return is_final(note.status()) && !note.in_history() ? std::optional(note.status())
                                                           : std::nullopt;
    });
    if (ending) {
      if (absl::IsUnavailable(host_.registry.close_migration(*ending, /*overwrite=*/true))) return;
      move->file.change([](LocalMove& note) { note.set_in_history(true); });
    }
    const bool spent = move->file.look([&](const LocalMove& note) {
      const Duration age = (unix_ms() - note.noted_unix_ms()) * 1ms;
      return note.deeds().empty() && age > (move->dry_run ? 1min : SiteFile::kGoodFor);
    });
    if (spent && !holds_copies(*move)) {
      move->file.remove();
      const MutexLock lock(mutex_);
      std::erase(moves_, move);
    } else if (!move->dry_run) {
      move->file.sync().IgnoreError();
    }
  }
}

Status LocalMoves::serve(const Caller& source) {
  calls::Plea plea;
  Payload unused;  // Without one, only a short message would be read.
  RETURN_IF_ERROR(source.stream->read(plea, &unused));
  plea.DiscardUnknownFields();
  RETURN_IF_ERROR(sanitize(plea));
  const Result<calls::Answer> heard = hear(source.hello, plea);
  calls::Answer answer = heard.value_or(calls::Answer());
  if (!heard.ok()) {
    answer.set_code(static_cast<int>(heard.status().code()));
    answer.set_error(message_of(heard.status()));
  }
  RETURN_IF_ERROR(source.stream->write(answer));
  return source.stream->flush();
}

Result<calls::Answer> LocalMoves::hear(const wire::Hello& hello, const calls::Plea& plea) {
  const calls::Request& request = plea.request();
  const std::string& id = hello.migration();
  const std::string named = migration_named(request);
  if (!is_local(id) || is_round(id) || (!named.empty() && migration_of(named) != id))
    return invalid("an arbiter answers only for its own local move");
  if (request.has_open_migration() && named == id) {
    const records::Migration& record = request.open_migration().record();
    RETURN_IF_ERROR(validate(record, keys::migration_record(id)));
    if (record.status().source() != hello.source() ||
        record.status().destination() != host_.name() || is_final(record.status()))
      return invalid("{} is no new move from {} to {}", id, hello.source(), host_.name());
    RETURN_IF_ERROR(admit(plea));
    if (plea.dry_run()) return calls::Answer();
    RETURN_IF_ERROR(open(plea));
  }
  const std::shared_ptr<Move> move = find(id);
  if (!move || !move->arbiter || move->source != hello.source())
    return Arbiter().answer(hello.source(), request);
  // The arbiter keeps them with the opening or the leave that they come with.
  for (const calls::Deed& deed : plea.deeds())
    move->file.change([&](LocalMove& note) { add_deed(note, deed); });
  return move->arbiter->answer(hello.source(), request);
}

Status LocalMoves::admit(const calls::Plea& plea) const {
  RETURN_IF_ERROR(site_.check_recent());
  RETURN_IF_ERROR(site_.check_uncordoned());
  if (plea.ignore_rules()) return ok();
  const calls::Site site = site_.site();
  const Locked locked(host_.lock);
  for (const calls::Binding& resident : site.bindings()) {
    const std::shared_ptr<Vm> vm = host_.hypervisor.find(resident.vm());
    if (resident.stays() || !vm || raw(vm->metadata().id) != resident.uid()) continue;
    for (const calls::Binding& mover : plea.bindings()) {
      if (mover.rule() != resident.rule() || mover.uid() == resident.uid()) continue;
      return error(Code::kFailedPrecondition, "rule {} keeps {} apart from {} on {}", mover.rule(),
                   mover.vm(), resident.vm(), host_.name());
    }
  }
  return ok();
}

Status LocalMoves::open(const calls::Plea& plea) {
  const records::Migration& record = plea.request().open_migration().record();
  RETURN_IF_ERROR(Endpoint::parse(plea.source_address()).status());
  LocalMove note;
  *note.mutable_status() = record.status();
  note.set_noted_unix_ms(unix_ms());
  note.set_incarnation(Arbiter::kFirstIncarnation);
  const Arbiter::Keys keys = Arbiter::keys_for(record, plea.source_address(), address_);
  note.mutable_keys()->insert(keys.begin(), keys.end());

  const MutexLock lock(mutex_);
  if (std::ranges::count(moves_, record.status().id(), &Move::id) > 0) return ok();
  if (std::ranges::count(moves_, record.status().source(), &Move::source) >= kMostOfOneSource) {
    return error(Code::kFailedPrecondition, "{} has begun {} local moves to {} in {} days",
                 record.status().source(), kMostOfOneSource, host_.name(),
                 SiteFile::kGoodFor / 24h);
  }
  moves_.push_back(std::make_shared<Move>(*this, note));
  for (const calls::Binding& binding : plea.bindings()) {
    if (std::ranges::count(record.vms(), binding.uid(), &records::Vm::uid) > 0) site_.add(binding);
  }
  return ok();
}

}  // namespace caravan
