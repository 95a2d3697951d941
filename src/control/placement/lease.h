#pragma once

#include <memory>
#include <string>
#include <thread>

#include "base/notifier.h"
#include "registry/store/store.h"

namespace caravan {

// A key in etcd that one process has at a time, and keeps for as long as this exists. It goes
// within kLife of that process's death, but also if the process only stands still for so long.
class LeasedKey {
 public:
  static constexpr std::chrono::seconds kLife = 5s;

  // Null while another process has it. Any `witness` is a second key, for those who may not read
  // the first. It holds `proof()` for as long as this process has had the key all along.
  static Result<std::unique_ptr<LeasedKey>> acquire(Store& store, const std::string& key,
                                                    const std::string& witness = "");
  LeasedKey(Store& store, const std::string& key, LeaseId lease);
  ~LeasedKey();

  // Whether this process has had it all along. If so it has it for kLife more.
  Result<bool> is_unbroken() const { return store_.renew_lease(first_lease_); }
  std::string proof() const;

 private:
  Store& store_;
  const LeaseId first_lease_;
  Notifier ending_;
  std::jthread renewer_;
};

}  // namespace caravan
