#include "sim/etcd.h"

#include <optional>
#include "registry/calls/ranks.h"

#include "base/check.h"
#include "base/ids.h"
#include "registry/recovery/stamps.h"

namespace caravan::sim {
namespace {

constexpr Duration kTimeout = 1s;

}  // namespace

Etcd::Etcd(Scheduler& scheduler, Chronicle& chronicle)
    : scheduler_(scheduler), chronicle_(chronicle) {
  open();
}

void Etcd::open() {
  CHECK(open_generation(*store_, {restores_, "secret", 2 * restores_}).ok());
  revision_ = read("/").revision;
}

void Etcd::restore(const Snapshot& snapshot, const std::vector<std::string>& hosts) {
  ++restores_;
  std::destroy_at(store_.get());
  std::construct_at(store_.get());
  for (const auto& [key, entry] : snapshot.entries) {
    if (entry.lease == LeaseId::kNone)
      CHECK(store_->transact({.writes = {{key, entry.value}}}).ok());
  }
  // A real restore keeps the snapshot's revision. Below that, its events would pass for forged.
  while (read("/").revision < snapshot.revision) {
    for (const Write& filler : {Write{"/filler", ""}, Write::erase("/filler")})
      CHECK(store_->transact({.writes = {filler}}).ok());
  }
  open();
  members_.restart_all();
  CHECK(await_hosts(*store_, read_recovery(*store_)->id(), hosts).ok());
  revision_ = read("/").revision;
  on_change({});
}

template <typename T>
Result<T> Etcd::call(const std::string& host, std::function<Result<T>()> request) {
  struct Call {
    WaitList answered;
    std::optional<Result<T>> answer;
  };
  const auto call = std::make_shared<Call>(Call{WaitList(scheduler_)});

  Dice& dice = scheduler_.dice();
  const auto mishap = [&dice, &trouble = trouble(host)] {
    return trouble.timeouts > 0 && dice.chance(0.2);
  };
  // Once sent, a request has a life of its own: its caller may give up on it, or die.
  const auto travel = [=, this, &dice, &trouble = trouble(host)] {
    if (trouble.cuts > 0 || mishap()) return;
    const bool late = mishap();
    scheduler_.sleep(late ? dice.scale(kTimeout, 6s) : dice.scale(latency / 4, latency));
    const Revision before = revision_;
    keep_time();
    Result<T> answer = request();
    const bool wrote = revision_ != before;
    if (wrote && late) chronicle_.reach("etcd applied a write after its caller gave up");

    scheduler_.sleep(dice.scale(latency / 4, latency));
    if (trouble.cuts > 0 || mishap()) {
      if (wrote) chronicle_.reach("etcd applied a write, and its answer was lost");
      return;
    }
    if (!call->answer) call->answer = std::move(answer);
    call->answered.wake_all();
  };
  scheduler_.spawn(travel);
  if (mishap()) scheduler_.spawn(travel);  // Another member is asked as well.

  if (call->answered.wait_until([&] { return call->answer.has_value(); }, kTimeout)) {
    return *call->answer;
  }
  return error(Code::kUnavailable, "etcd does not answer");
}

template <typename T>
Result<T> Etcd::call_as(const std::string& host, std::function<Result<T>(const Caller&)> request) {
  const Time now = scheduler_.now();
  const auto [last, answered_at] = answered_[host];
  const Caller caller{host, now, now == answered_at ? last.began_at : now};
  on_step(host);
  Result<T> answer = call<T>(host, [=] { return request(caller); });
  answered_[host] = {caller, scheduler_.now()};
  on_step(host);
  return answer;
}

void Etcd::keep_time() {
  store_->advance(scheduler_.now() - std::exchange(advanced_to_, scheduler_.now()));
}

Result<Store::Reply> Etcd::apply(Transaction transaction, const Caller& caller) {
  const bool plain_read = !transaction.ordered && transaction.conditions.empty() &&
                          transaction.writes.empty() && transaction.parts.empty() &&
                          !transaction.reads.empty() &&
                          transaction.reads.front().revision == Revision::kNone;
  if (plain_read && trouble(caller.host).stale_reads > 0) {
    const Revision past{scheduler_.dice().between(1, raw(revision_))};
    for (Read& read : transaction.reads) read.revision = past;
    ASSIGN_OR_RETURN(Store::Reply reply, store_->transact(transaction));
    reply.revision = past;
    if (past < revision_) chronicle_.reach("etcd answered a read from the past");
    return reply;
  }
  ASSIGN_OR_RETURN(Store::Reply reply, store_->transact(transaction));
  if (std::exchange(revision_, reply.revision) != reply.revision) on_change(caller);
  return reply;
}

// The store as a member has it while it serves one call. Other calls get in between its
// transactions, and it may die there.
class Etcd::Beside final : public Store {
 public:
  Beside(Etcd& etcd, Caller caller, bool instant = false)
      : etcd_(etcd), caller_(std::move(caller)), instant_(instant) {}

  Result<Reply> transact(const Transaction& transaction) override {
    if (instant_) return etcd_.apply(transaction, caller_);
    Dice& dice = etcd_.scheduler_.dice();
    if (std::exchange(begun_, true)) {
      if (etcd_.trouble(caller_.host).timeouts > 0 && dice.chance(0.05)) {
        etcd_.chronicle_.reach("a member died in the middle of a call");
        return error(Code::kUnavailable, "the member has died");
      }
      etcd_.scheduler_.sleep(dice.scale(etcd_.latency / 100, etcd_.latency / 4));
    }
    if (restores_ != etcd_.restores_) return error(Code::kUnavailable, "the member has stopped");
    etcd_.on_step(caller_.host);
    return etcd_.apply(transaction, caller_);
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override {
    return etcd_.store_->grant_lease(ttl);
  }
  Result<bool> renew_lease(LeaseId lease) override { return etcd_.store_->renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return etcd_.store_->revoke_lease(lease); }

 private:
  Etcd& etcd_;
  const Caller caller_;
  const bool instant_;
  const uint64_t restores_ = etcd_.restores_;
  bool begun_ = false;
};

HostRegistry::Channel Etcd::connect_host(const std::string& host) {
  return [this, host](const calls::Request& request) {
    Result<calls::Answer> answer = call_as<calls::Answer>(host, [=, this](const Caller& caller) {
      const auto afresh = [&](const std::string& keeper) {
        return HostCalls(std::make_shared<Beside>(*this, caller), keeper).answer(host, request);
      };
      return request.has_sync() ? members_.hear(host, request, afresh) : afresh("");
    });
    if (!answer.ok()) return answer;
    if (request.has_sync() && trouble(host).busy > 0) {
      answer->Clear();
      answer->set_code(static_cast<int>(Code::kUnavailable));
      answer->set_error(kBusy);
    }
    if (answer->has_synced()) on_synced(answer->synced());
    if (answer->overtaken()) chronicle_.reach("a call was overtaken");
    const auto code = static_cast<Code>(answer->code());
    if (restored() && request.has_close_migration()) return answer;  // Its record may be gone.
    if (code == Code::kPermissionDenied || code == Code::kInvalidArgument)
      chronicle_.violation("the registry refuses the agent on {}: {}", host, answer->error());
    return answer;
  };
}

Result<calls::Answer> Etcd::answer_now(const std::string& host, const calls::Request& request) {
  keep_time();
  const Caller caller{host, scheduler_.now(), scheduler_.now()};
  return HostCalls(std::make_shared<Beside>(*this, caller, /*instant=*/true)).answer(host, request);
}

class Etcd::Remote final : public Store {
 public:
  Remote(Etcd& etcd, std::string host) : etcd_(etcd), host_(std::move(host)) {}

  Result<Reply> transact(const Transaction& transaction) override {
    return etcd_.call_as<Reply>(host_, [&etcd = etcd_, transaction](const Caller& caller) {
      etcd.on_step(caller.host);
      return etcd.apply(transaction, caller);
    });
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override {
    return etcd_.call<LeaseId>(host_, [this, ttl] { return etcd_.store_->grant_lease(ttl); });
  }
  Result<bool> renew_lease(LeaseId lease) override {
    return etcd_.call<bool>(host_, [this, lease] { return etcd_.store_->renew_lease(lease); });
  }
  Status revoke_lease(LeaseId lease) override {
    const auto revoke = [this, lease] { return etcd_.store_->revoke_lease(lease).ok(); };
    return etcd_.call<bool>(host_, revoke).status();
  }

 private:
  Etcd& etcd_;
  const std::string host_;
};

std::shared_ptr<Store> Etcd::connect(const std::string& host) {
  return std::make_shared<Remote>(*this, host);
}

}  // namespace caravan::sim
