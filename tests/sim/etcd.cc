#include "sim/etcd.h"

#include <optional>

#include "base/ids.h"
#include "registry/access.h"
#include "registry/keys.h"

namespace caravan::sim {
namespace {

constexpr Duration kTimeout = 1s;

}  // namespace

template <typename T>
Result<T> Etcd::call(const std::string& host, std::function<Result<T>()> request) {
  struct Call {
    WaitList answered;
    std::optional<Result<T>> answer;
  };
  const auto call = std::make_shared<Call>(Call{WaitList(scheduler_)});

  // Once sent, a request has a life of its own: its caller may give up on it, or die.
  scheduler_.spawn([this, call, request = std::move(request), &trouble = trouble(host)] {
    Dice& dice = scheduler_.dice();
    const auto mishap = [&] { return trouble.timeouts > 0 && dice.chance(0.2); };
    if (trouble.cuts > 0 || mishap()) return;
    const bool late = mishap();
    const bool twice = mishap();
    scheduler_.sleep(late ? dice.scale(kTimeout, 6s) : dice.scale(latency / 4, latency));
    const Revision before = revision_;
    store_->advance(scheduler_.now() - std::exchange(advanced_to_, scheduler_.now()));
    Result<T> answer = request();
    const bool wrote = revision_ != before;
    if (wrote && late) chronicle_.reach("etcd applied a write after its caller gave up");
    if (twice) answer = request();

    scheduler_.sleep(dice.scale(latency / 4, latency));
    if (trouble.cuts > 0 || mishap()) {
      if (wrote) chronicle_.reach("etcd applied a write, and its answer was lost");
      return;
    }
    call->answer = std::move(answer);
    call->answered.wake_all();
  });

  if (call->answered.wait_until([&] { return call->answer.has_value(); }, kTimeout)) {
    return *std::move(call->answer);
  }
  return error(Code::kUnavailable, "etcd does not answer");
}

Result<Store::Reply> Etcd::apply(Transaction transaction, const Caller& caller) {
  const bool plain_read = !transaction.ordered && transaction.conditions.empty() &&
                          transaction.writes.empty() && transaction.parts.empty() &&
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

std::optional<records::Arrivals> Etcd::arrivals(const std::string& id) {
  const Snapshot snapshot = store_->read({KeyRange::only(keys::arrivals(id))}).value();
  if (snapshot.entries.empty()) return std::nullopt;
  return decode<records::Arrivals>(snapshot, keys::arrivals(id)).value();
}

class Etcd::Remote final : public Store {
 public:
  Remote(Etcd& etcd, std::string host) : etcd_(etcd), host_(std::move(host)) {}

  Result<Reply> transact(const Transaction& transaction) override {
    const Caller caller{host_, etcd_.scheduler_.now()};
    etcd_.on_step(host_);
    Result<Reply> reply = etcd_.call<Reply>(host_, [=, this] {
      etcd_.on_step(host_);
      return etcd_.apply(transaction, caller);
    });
    etcd_.on_step(host_);
    return reply;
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
