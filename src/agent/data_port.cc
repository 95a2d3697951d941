#include "agent/data_port.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <semaphore>
#include <thread>

#include "link/greeting.h"

namespace caravan {

void DataPort::serve(const Fd& listener) {
  // Strangers can hold up only this many threads, each for a few seconds.
  std::counting_semaphore<> greeters(256);
  while (true) {
    wait_for(listener.get(), POLLIN, 1h);
    greeters.acquire();
    std::thread([this, &greeters, socket = accept_from(listener)]() mutable {
      const Status admitted = socket ? admit_caller(std::move(socket)) : ok();
      if (!admitted.ok())
        spdlog::warn("turned away a caller on the data port: {}", message_of(admitted));
      greeters.release();
    }).detach();
  }
}

Status DataPort::admit_caller(Fd socket) {
  ASSIGN_OR_RETURN(Caller caller, answer(std::move(socket), tls_, kSilenceLimit));
  return caller.join(*link_for(caller.hello));
}

std::shared_ptr<Link> DataPort::link_for(const wire::Hello& hello) {
  const std::lock_guard lock(mutex_);
  std::erase_if(links_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Link>& known = links_[{hello.source(), hello.migration()}];
  std::shared_ptr<Link> link = known.lock();
  if (!link) {
    known = link = std::make_shared<Link>(hello.bandwidth_bits_per_s());
    migrations_.receive(hello, link);
  }
  return link;
}

}  // namespace caravan
