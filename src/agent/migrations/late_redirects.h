#pragma once

#include <memory>
#include <vector>

#include "agent/host/host.h"

namespace caravan {

// Renews the redirections that have lapsed, or soon will, by the time that a source hears of a
// commit.
//
// That news does not say how old it is, so after a long doubt the address that a VM got may have
// become another's. It has not while the VM is recorded there and not missed, since a host needs
// the registry to give a port out again.
class LateRedirects {
 public:
  // The host and the migration's record must outlive it. One thread uses it.
  LateRedirects(Host& host, const records::Migration& record) : host_(host), record_(record) {}

  // A copy is held until `renew` finds that it has come home, or has moved and needs nothing more.
  void watch(std::shared_ptr<Vm> copy) REQUIRES(host_lock) { copies_.push_back(std::move(copy)); }
  // Asks the registry if need be. Returns false if that has not answered. Call it without the lock.
  bool renew();
  // Asks for as long as an old address lasts, and lets go of every copy. Likewise.
  void finish();

 private:
  Host& host_;
  const records::Migration& record_;
  std::vector<std::shared_ptr<Vm>> copies_;
};

}  // namespace caravan
