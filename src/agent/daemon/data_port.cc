#include "agent/daemon/data_port.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/daemon/rivals.h"
#include "base/threads.h"
#include "migration/transport/greeting.h"

namespace caravan {

void DataPort::serve(const Fd& listener) {
  while (true) {
    wait_for(listener.get(), POLLIN, 1h);
    greeters_.acquire();
    start_thread([this, socket = std::make_shared<Fd>(accept_from(listener))] {
      const Status admitted = *socket ? admit_caller(std::move(*socket)) : ok();
      if (!admitted.ok())
        spdlog::warn("turned away a caller on the data port: {}", message_of(admitted));
      greeters_.release();
    });
  }
}

Status DataPort::admit_caller(Fd socket) {
  ASSIGN_OR_RETURN(Caller caller, answer(std::move(socket), tls_, kSilenceLimit));
  if (!caller.hello.migration().empty())
    peers_.note(caller.hello.source(), caller.hello.comparison_address());
  if (caller.hello.stream() == wire::Hello::TEMPLATE) {
    MutexLock lock(mutex_);
    caller.stream->draw_on(allowance_of(caller.hello.source()));
    lock.unlock();
    if (is_comparison(caller.hello)) return answer_comparison(host_, peers_, caller);
    return exchange_.serve(std::move(caller));
  }
  for (const wire::Hello::Lead& lead : caller.hello.leads()) {
    if (check_name("host", lead.host()).ok()) peers_.introduce(lead.host(), lead.address());
  }
  ASSIGN_OR_RETURN(const std::shared_ptr<Link> link, link_for(caller.hello));
  return caller.join(*link);
}

Result<std::shared_ptr<Link>> DataPort::link_for(const wire::Hello& hello) {
  constexpr int kMostPerSource = 128;  // Each takes a dozen threads.
  constexpr size_t kMostInAll = 512;
  const MutexLock lock(mutex_);
  std::erase_if(links_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Link>& known = links_[{hello.source(), hello.migration(), hello.attempt()}];
  std::shared_ptr<Link> link = known.lock();
  if (!link) {
    const auto same_source = [&](const auto& entry) {
      return std::get<0>(entry.first) == hello.source();
    };
    if (std::ranges::count_if(links_, same_source) > kMostPerSource) {
      return error(Code::kResourceExhausted, "{} has {} migrations to this host, which is the most",
                   hello.source(), kMostPerSource);
    }
    if (links_.size() > kMostInAll)
      return error(Code::kResourceExhausted, "this host takes {} migrations at most", kMostInAll);
    known = link = std::make_shared<Link>(hello.bandwidth_bits_per_s(), hello.compress(),
                                          allowance_of(hello.source()));
    migrations_.receive(hello, link);
  }
  return link;
}

std::shared_ptr<Allowance> DataPort::allowance_of(const std::string& source) {
  std::erase_if(allowances_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Allowance> allowance = allowances_[source].lock();
  if (!allowance) allowances_[source] = allowance = std::make_shared<Allowance>();
  return allowance;
}

}  // namespace caravan
