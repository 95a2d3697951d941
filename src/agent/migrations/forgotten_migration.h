#pragma once

#include <set>
#include <string>

#include "agent/host/host.h"

namespace caravan {

// A source's report of a migration that etcd has forgotten, which goes by where the VMs are. One
// has moved once it is on record past the commit. It has not if it runs here, if an operator has
// revived it, or if every host has reported and none runs it. A destination that was only given up
// has not reported. Until one of those holds for each VM, the migration is unconfirmed.
class ForgottenMigration {
 public:
  // A VM that is at home now has stayed, wherever a later migration takes it.
  void note_homecomings(const Host& host, const records::Migration& record) REQUIRES(host_lock);
  // The status that follows the `last`, once no protocol settles this host's copies any more.
  api::Migration report(const Host& host, const records::Migration& record,
                        const HostRegistry::Located& located, api::Migration last) const
      REQUIRES(host_lock);

 private:
  std::set<std::string> stayed_;
};

}  // namespace caravan
