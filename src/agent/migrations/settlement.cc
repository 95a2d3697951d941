#include "agent/migrations/settlement.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "agent/migrations/requests.h"
#include "agent/vms/quarantine.h"
#include "migration/custody.h"

namespace caravan {
namespace {

using namespace protocol;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kQuarantinePollInterval = 1s;  // That can last for days.

Terms terms_of(const records::Migration& record) {
  Terms terms{.source = record.status().source(), .destination = record.status().destination()};
  for (const records::Vm& vm : record.vms()) terms.vms.push_back(vm.name());
  return terms;
}

bool is_between_other_hosts(const Host& host, const api::Migration& status, const Vm& vm) {
  const uint32_t route = vm.metadata().route;
  const std::string& own_end =
      vm.metadata().standing == Standing::kLent ? status.source() : status.destination();
  return awaits_outcome(vm) && route != 0 &&
         migration_of(vm.metadata().migration.str()) == migration_of(status.id()) &&
         (own_end != host.name() || route != route_of(status.source(), status.destination()));
}

}  // namespace

bool is_lent_without_leave(const Vm& vm) {
  return vm.is<copy_state::Lent>() && vm.metadata().before_leave;
}

void resume_guests_without_leave(Platform& platform, HostLock& lock, Hypervisor& hypervisor) {
  const Locked locked(lock);
  if (hypervisor.select(is_lent_without_leave).empty()) return;
  platform.spawn("homecoming", [&platform, &lock, &hypervisor] {
    platform.sleep(kLeaseWait);
    const Locked again(lock);
    // One that has an observer was lent anew by this agent.
    for (const auto& vm : hypervisor.select(is_lent_without_leave)) {
      if (vm->observer == nullptr) vm->take_residence();
    }
  });
}

bool awaits_outcome(const Vm& vm) {
  return vm.metadata().standing == Standing::kLent || vm.metadata().standing == Standing::kInDoubt;
}

bool is_record_of(const Host& host, const records::Migration& record, const Vm& vm) {
  const auto entry = std::ranges::find(record.vms(), vm.name(), &records::Vm::name);
  if (entry == record.vms().end() || entry->uid() != raw(vm.metadata().id) ||
      is_between_other_hosts(host, record.status(), vm))
    return false;
  // A source notes the epoch in which it takes a guest back before it runs it.
  const uint64_t moves = raw(vm.metadata().epoch) - entry->epoch();
  return vm.metadata().standing == Standing::kInDoubt ? moves == 1 : moves == 0 || moves == 2;
}

void quarantine_unsettled(const Host& host, const std::string& id) {
  for (const auto& vm : copies_left_by(host, id)) {
    if (vm->metadata().migration.str() == id && vm->activity == Activity::kMigrating &&
        vm->observer == nullptr)
      keep_in_quarantine(*vm);
  }
}

std::vector<std::shared_ptr<Vm>> copies_left_by(const Host& host, const std::string& id) {
  return host.hypervisor.select([&](const Vm& vm) {
    const std::string round = vm.metadata().migration.str();
    return awaits_outcome(vm) && (round == id || migration_of(round) == id);
  });
}

template <typename Protocol>
Settlement<Protocol>::Settlement(Host& host, records::Migration record, const Protocol& finished)
    : host_(host),
      record_(std::move(record)),
      terms_(finished.terms()),
      protocol_(terms_, finished.state()) {}

template <typename Protocol>
Settlement<Protocol>::Settlement(Host& host, const Decision& decision)
    : host_(host),
      record_(decision.record),
      terms_(terms_of(record_)),
      protocol_(recover(decision.leave)) {}

template <typename Protocol>
Protocol Settlement<Protocol>::recover(bool leave) {
  Guests kept;
  Guests ahead;
  uint16_t attempt = 0;
  for (const GuestIndex guest : terms_.all_guests()) {
    const std::shared_ptr<Vm> vm = copy_of(guest);
    if (!vm || !awaits_outcome(*vm) || holding_of(*vm) == Holding::kQuarantined ||
        vm->metadata().migration.str() != record_.status().id() ||
        !is_record_of(host_, record_, *vm))
      continue;
    vm->observer = this;
    vm->activity = Activity::kMigrating;
    vm->execution().set_expiry(kNever);
    kept.push_back(guest);
    if (vm->is<copy_state::Ahead>()) ahead.push_back(guest);
    attempt = std::max<uint16_t>(attempt, vm->metadata().attempt);
  }
  quarantine_unsettled(host_, record_.status().id());
  if constexpr (std::same_as<Protocol, SourceProtocol>) {
    return recover_source(terms_, kept, ahead, attempt, leave, host_.lock.now(),
                          std::bind_front(&Settlement::look, this));
  } else {
    return recover_destination(terms_, kept, attempt);
  }
}

template <typename Protocol>
std::shared_ptr<Vm> Settlement<Protocol>::copy_of(GuestIndex guest) const {
  const records::Vm& record = record_.vms(static_cast<int>(raw(guest)));
  std::shared_ptr<Vm> vm = host_.hypervisor.find(record.name());
  if (!vm || raw(vm->metadata().id) != record.uid()) return nullptr;
  if (is_between_other_hosts(host_, record_.status(), *vm)) return nullptr;
  // What another migration has left in quarantine is none of this one's business.
  const bool ours =
      migration_of(vm->metadata().migration.str()) == migration_of(record_.status().id());
  return ours || !(vm->metadata().quarantined || is_quarantined(*vm)) ? vm : nullptr;
}

template <typename Protocol>
Holding Settlement<Protocol>::look(GuestIndex guest) const {
  const std::shared_ptr<Vm> vm = copy_of(guest);
  return vm ? holding_of(*vm) : Holding::kNothing;
}

template <typename Protocol>
bool Settlement<Protocol>::advance() {
  Locked locked(host_.lock);
  const std::optional<Request> request =
      protocol_.registry_request(std::bind_front(&Settlement::look, this));
  hopeless_ |= !reads_ && request && std::holds_alternative<protocol::Read>(*request);
  if (hopeless_ || (!request && protocol_.finished())) return false;
  const bool finished = protocol_.finished();
  if (!finished && !clock_) keep_time();
  locked.unlock();

  if (request) {
    const Result<Event> event = answer(*request, host_, record_, terms_);
    if (!event.ok())
      spdlog::warn("migration={} {}", record_.status().id(), message_of(event.status()));
    locked.lock();
    const size_t discarded = discarded_.size();
    if (event.ok()) tell(*event);
    if (discarded_.size() > discarded) return true;  // A report may be waiting for that.
    // If etcd has forgotten the migration, it can settle nothing, now or under a later agent.
    if (absl::IsDataLoss(event.status()) || absl::IsAborted(event.status())) let_go_of_copies();
    hopeless_ = !event.ok() && event.status().code() != Code::kUnavailable && !holds_copies();
    locked.unlock();
    // An operator may be reviving a copy that was to leave its quarantine.
    const bool may_repeat = finished && std::holds_alternative<TakeBack>(*request);
    if (std::exchange(last_request_, request->index()) != request->index() && !may_repeat)
      return true;
  }
  host_.platform.sleep(finished ? kQuarantinePollInterval : kPollInterval);
  return true;
}

// A call to etcd can take longer than the lease that a guest is waiting out.
template <typename Protocol>
void Settlement<Protocol>::keep_time() {
  clock_.emplace(host_.platform, "tick", [this] {
    for (;; host_.platform.sleep(kTickInterval)) {
      const Locked locked(host_.lock);
      if (hopeless_ || protocol_.finished()) return;
      tell(Tick{});
    }
  });
}

template <typename Protocol>
void Settlement<Protocol>::let_go_of_copies() {
  for (const auto& vm : copies_left_by(host_, record_.status().id())) {
    if (vm->observer == this) vm->observer = nullptr;
  }
  quarantine_unsettled(host_, record_.status().id());
}

template <typename Protocol>
bool Settlement<Protocol>::holds_copies() const {
  return !host_.hypervisor.select([this](const Vm& vm) { return vm.observer == this; }).empty();
}

template <typename Protocol>
void Settlement<Protocol>::tell(const Event& event) {
  for (const Effect& effect :
       protocol_.step(event, host_.lock.now(), std::bind_front(&Settlement::look, this)))
    std::visit([this](const auto& order) REQUIRES(host_lock) { this->carry_out(order); }, effect);
}

// Messages go nowhere, and no guest executes here that is not a resident.
template <typename Protocol>
template <typename Order>
void Settlement<Protocol>::carry_out(const Order& order) {
  if constexpr (requires(Vm & vm) { obey(order, vm, host_.hypervisor); }) {
    const std::shared_ptr<Vm> vm = copy_of(order.guest);
    if (!vm || (vm->observer != this && !In<Order, Discard, Reinstate>)) return;
    obey(order, *vm, host_.hypervisor);
    if constexpr (std::same_as<Order, Resume>) vm->leave_migration();
    if (std::same_as<Order, Discard> && vm->metadata().standing == Standing::kGone)
      discarded_.push_back(vm->name());
    if constexpr (In<Order, Destroy, Quarantine>) tell(Paused{order.guest});
  }
}

template class Settlement<SourceProtocol>;
template class Settlement<DestinationProtocol>;

}  // namespace caravan
