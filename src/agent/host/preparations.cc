#include "agent/host/preparations.h"

#include <algorithm>

namespace caravan {
namespace {

constexpr size_t kRemembered = 8;

}  // namespace

Result<api::Migration> Preparations::start(const api::StartMigrationRequest& request,
                                           api::Migration status) {
  const api::MigrationOptions& options = request.options();
  if (!request.drain() || options.dry_run() || options.has_deadline() || options.no_sharing())
    return invalid("only a plain drain can be prepared; give its flags when you order the drain");
  if (request.destination().empty())
    return invalid("name a host for the copy with `caravan drain {} --prepare --to HOST`",
                   host_.name());
  const std::set<std::string> excepted(request.vms().begin(), request.vms().end());
  for (const std::string& name : excepted) RETURN_IF_ERROR(host_.owned(name).status());

  if (const std::shared_ptr<Preparation> copy = standing()) {
    const records::Migration& order = copy->record();
    if (order.status().destination() != request.destination() ||
        !std::ranges::equal(order.excepted(), excepted)) {
      return error(Code::kFailedPrecondition,
                   "{0} has another prepared copy, on {1}; end that with `caravan migration cancel "
                   "{2}` first",
                   host_.name(), order.status().destination(), order.status().id());
    }
    if (options.bandwidth_bits_per_s() > 0) copy->set_bandwidth(options.bandwidth_bits_per_s());
    return copy->board().status();
  }
  if (!host_.drain.empty()) {
    return error(Code::kFailedPrecondition, "{} is being drained already, by migration {}",
                 host_.name(), host_.drain);
  }

  records::Migration record;
  status.set_prepares(true);
  *record.mutable_status() = std::move(status);
  *record.mutable_options() = options;
  record.mutable_excepted()->Assign(excepted.begin(), excepted.end());
  const Provisos provisos(request.provisos().begin(), request.provisos().end());
  launch(std::move(record), [provisos](Preparation& copy) { copy.begin(provisos); });
  return standing()->board().status();
}

// The last agent may have died before it had closed the record of one that had ended.
void Preparations::take_up(const MigrationEntry& entry) {
  const std::shared_ptr<Preparation> other = standing();
  launch(entry.record, &Preparation::run);
  const std::shared_ptr<Preparation> copy = own().back();
  if (entry.ending) return copy->end(entry.ending->state(), entry.ending->reason());
  if (entry.outcome) return copy->end(api::Migration::ABORTED, "the last agent had ended it");
  if (!other) return;
  const auto age = [](const auto& each) { return each->record().status().started_unix_ms(); };
  std::ranges::min(copy, other, {}, age)
      ->end(api::Migration::ABORTED, "a later order has taken its place");
}

void Preparations::launch(records::Migration record, std::function<void(Preparation&)> run) {
  const auto copy = std::make_shared<Preparation>(host_, std::move(record), link_wanted_);
  host_.platform.spawn("prepare", [this, copy, run = std::move(run)] {
    run(*copy);
    on_ending_(copy->board().status());
  });
  const MutexLock lock(mutex_);
  own_.push_back(copy);
  if (own_.size() > kRemembered) own_.pop_front();
}

void Preparations::receive(const wire::Hello& hello, const std::shared_ptr<Carrier>& link) {
  const Locked locked(host_.lock);
  for (const auto& inbound : inbound_) {
    if (inbound->relink(hello, link)) return;
  }
  const auto inbound = inbound_.emplace_back(std::make_shared<PreparedInbound>(host_, hello));
  inbound->relink(hello, link);
  host_.platform.spawn("prepared", [this, inbound] {
    inbound->run();
    const Locked ending(host_.lock);
    inbound_.remove(inbound);
  });
}

std::vector<std::shared_ptr<Preparation>> Preparations::own() const {
  const MutexLock lock(mutex_);
  return {own_.begin(), own_.end()};
}

std::shared_ptr<Preparation> Preparations::find(const std::string& id) const {
  for (const auto& copy : own()) {
    if (copy->record().status().id() == id) return copy;
  }
  return nullptr;
}

std::shared_ptr<Preparation> Preparations::standing() const {
  for (const auto& copy : own()) {
    if (!copy->ended()) return copy;
  }
  return nullptr;
}

// A migration of a few VMs would use up the copy of all the others.
std::shared_ptr<Feeder> Preparations::offer_to(const api::StartMigrationRequest& request,
                                               const Group& group) const {
  const std::shared_ptr<Preparation> copy = standing();
  if (!copy || copy->record().status().destination() != request.destination() || group.empty() ||
      request.options().no_sharing())
    return nullptr;
  const Tracker& tracker = copy->feeder()->tracker();
  const bool takes_all = std::ssize(tracker.vms()) == std::ranges::count_if(group, [&](auto& vm) {
                           return tracker.follows(*vm);
                         });
  return request.drain() || request.options().has_deadline() || takes_all ? copy->feeder()
                                                                          : nullptr;
}

void Preparations::hear_of_end(const api::Migration& status, bool had_copy) {
  const std::shared_ptr<Preparation> copy = standing();
  if (!copy || status.state() == api::Migration::REFUSED || status.state() == api::Migration::FITS)
    return;
  const bool committed = status.state() == api::Migration::COMMITTED;
  if (had_copy && committed)
    return copy->end(status.state(), fmt::format("drain {} has finished it", status.id()));
  if (had_copy && status.prepared_bytes() > 0) {
    return copy->end(
        api::Migration::ABORTED,
        fmt::format("drain {} has used the copy up, and has not committed", status.id()));
  }
  const auto& excepted = copy->record().excepted();
  const auto is_wanted = [&](const Vm& vm) { return std::ranges::count(excepted, vm.name()) == 0; };
  if (committed && host_.hypervisor.select(is_wanted).empty() && !copy->feeder()->lent()) {
    copy->end(api::Migration::ABORTED,
              fmt::format("migration {} has emptied the host without it", status.id()));
  }
}

}  // namespace caravan
