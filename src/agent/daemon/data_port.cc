#include "agent/daemon/data_port.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/threads.h"
#include "migration/transport/greeting.h"

namespace caravan {

void DataPort::serve(const Fd& listener) {
  while (true) {
    wait_for(listener.get(), POLLIN, 1h);
    accept_one(listener);
  }
}

void DataPort::accept_one(const Fd& listener) {
  greeters_.acquire();
  start_thread([this, socket = std::make_shared<Fd>(accept_from(listener))] {
    const Status admitted = *socket ? admit_caller(std::move(*socket)) : ok();
    if (!admitted.ok())
      spdlog::warn("turned away a caller on the data port: {}", message_of(admitted));
    greeters_.release();
  });
}

void DataPort::open(TemplateExchange& exchange) {
  exchange_ = &exchange;
  starting_.close();
}

// A local move's destination may come for a base disk. Any other caller must meet the silence of
// a port that is not served yet, so it is refused only once it has given up.
Status DataPort::await_opening(const wire::Hello& hello) {
  if (starting_.closed() || is_local(hello.migration()) ||
      (hello.stream() == wire::Hello::TEMPLATE && local_ != nullptr && local_->under_way()) ||
      !starting_.wait(kSilenceLimit - 100ms))
    return ok();
  std::this_thread::sleep_for(kSilenceLimit);
  return error(Code::kUnavailable, "the agent has yet to reach a member");
}

Status DataPort::admit_caller(Fd socket) {
  std::shared_ptr<Gathering> gathering;
  const auto admit = [&](const wire::Hello& hello) -> Status {
    RETURN_IF_ERROR(await_opening(hello));
    if (hello.stream() == wire::Hello::ARBITER)
      return local_ != nullptr ? ok() : invalid("this host takes no local moves");
    if (hello.stream() == wire::Hello::TEMPLATE) return ok();
    ASSIGN_OR_RETURN(gathering, gathering_for(hello));
    return ok();
  };
  const Duration patience = (starting_.closed() ? 1 : 2) * kSilenceLimit;
  ASSIGN_OR_RETURN(Caller caller, answer(std::move(socket), tls_, patience, admit));
  if (!gathering) {
    MutexLock lock(mutex_);
    caller.stream->draw_on(allowance_of(caller.hello.source()));
    lock.unlock();
    if (caller.hello.stream() == wire::Hello::ARBITER) return local_->serve(caller);
    TemplateExchange* const exchange = exchange_;
    return exchange != nullptr ? exchange->serve(std::move(caller)) : local_->serve_base(caller);
  }
  if (!gathering->received.exchange(true)) {
    const MutexLock lock(receiving_);
    migrations_.receive(caller.hello, std::shared_ptr<Link>(gathering, &gathering->link));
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
