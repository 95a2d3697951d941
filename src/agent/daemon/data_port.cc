#include "agent/daemon/data_port.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/accept/accept.h"
#include "base/threads.h"
#include "migration/transport/greeting.h"

namespace caravan {

void DataPort::open(Migrations& migrations, TemplateExchange& exchange) {
  migrations_ = &migrations;
  exchange_ = &exchange;
  starting_.close();
}

void DataPort::serve(const Fd& listener) {
  accept_all(listener, {}, [this](Fd caller) { greet(std::move(caller)); });
}

void DataPort::greet(Fd caller) {
  greeters_.acquire();
  start_thread([this, socket = std::make_shared<Fd>(std::move(caller))] {
    const Status admitted = *socket ? admit_caller(std::move(*socket)) : ok();
    if (!admitted.ok())
      spdlog::warn("turned away a caller on the data port: {}", message_of(admitted));
    greeters_.release();
  });
}

Status DataPort::admit_caller(Fd socket) {
  std::shared_ptr<Gathering> gathering;
  const auto admit = [&](const wire::Hello& hello) -> Status {
    if (hello.stream() == wire::Hello::COMPARISON) return ok();
    // The connection has been cut by then, so the caller tries again and takes it for no refusal.
    if (starting_.wait(kSilenceLimit + 1s))
      return error(Code::kUnavailable, "the agent is starting");
    if (hello.stream() == wire::Hello::TEMPLATE) return ok();
    ASSIGN_OR_RETURN(gathering, gathering_for(hello));
    return ok();
  };
  ASSIGN_OR_RETURN(Caller caller, answer(std::move(socket), tls_, kSilenceLimit, admit));
  if (!gathering) {
    MutexLock lock(mutex_);
    caller.stream->draw_on(allowance_of(caller.hello.source()));
    lock.unlock();
    if (caller.hello.stream() == wire::Hello::COMPARISON)
      return rivals_ != nullptr ? rivals_->answer(caller) : ok();
    return exchange_->serve(std::move(caller));
  }
  if (!gathering->received.exchange(true)) {
    const MutexLock lock(receiving_);
    migrations_->receive(caller.hello, std::shared_ptr<Link>(gathering, &gathering->link));
  }
  return caller.join(gathering->link);
}

Result<std::shared_ptr<DataPort::Gathering>> DataPort::gathering_for(const wire::Hello& hello) {
  constexpr int kMostPerSource = 128;  // Each takes a dozen threads.
  constexpr size_t kMostInAll = 512;
  const MutexLock lock(mutex_);
  std::erase_if(links_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Gathering>& known = links_[{hello.source(), hello.migration(), hello.attempt()}];
  std::shared_ptr<Gathering> gathering = known.lock();
  if (!gathering) {
    const auto same_source = [&](const auto& entry) {
      return std::get<0>(entry.first) == hello.source();
    };
    if (std::ranges::count_if(links_, same_source) > kMostPerSource) {
      return error(Code::kResourceExhausted, "{} has {} migrations to this host, which is the most",
                   hello.source(), kMostPerSource);
    }
    if (links_.size() > kMostInAll)
      return error(Code::kResourceExhausted, "this host takes {} migrations at most", kMostInAll);
    known = gathering = std::make_shared<Gathering>(hello, allowance_of(hello.source()));
  }
  return gathering;
}

std::shared_ptr<Allowance> DataPort::allowance_of(const std::string& source) {
  std::erase_if(allowances_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Allowance> allowance = allowances_[source].lock();
  if (!allowance) allowances_[source] = allowance = std::make_shared<Allowance>();
  return allowance;
}

}  // namespace caravan
