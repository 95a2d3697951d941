#pragma once

// The fleet's one roll, in etcd under /caravan/roll/:
//
//   head         api::Roll without its hosts. Every change rewrites it, and is conditional on it.
//   members      the hosts' names, a line each
//   hosts/HOST   api::RollHost; if it is absent or of an earlier roll, the host is pending
//   alive        there while a runner renews its lease
//
// The head names the runner, so one that has been replaced can write nothing. A host's cordon
// changes in the same transaction as its step, so no crash leaves one behind.

#include <functional>
#include <string>
#include <thread>

#include "base/notifier.h"
#include "proto/fleet.pb.h"
#include "registry/store.h"

namespace caravan {

struct StoredRoll {
  api::Roll roll;
  Revision revision = Revision::kNone;
};

// The latest roll, which may be over. NOT_FOUND if there has never been one.
Result<StoredRoll> read_roll(Store& store);
// The same without its hosts.
Result<api::Roll> read_roll_head(Store& store);
Result<bool> has_changed(Store& store, const StoredRoll& stored);

// Gives the new revision, or kNone if the roll has changed since `before`, if only by an earlier
// try of this same write. `after` may be a new roll.
Result<Revision> write_roll(Store& store, const StoredRoll& before, const api::Roll& after);
// Reads, changes and writes until that works.
Result<api::Roll> change_roll(Store& store, const std::function<Status(api::Roll&)>& change);

// A runner's sign of life, renewed for as long as this exists. It only keeps standbys waiting.
class RunnerLease {
 public:
  // Null while another runner has one.
  static Result<std::unique_ptr<RunnerLease>> acquire(Store& store);
  RunnerLease(Store& store, LeaseId lease);
  ~RunnerLease();

 private:
  Notifier ending_;
  std::jthread renewer_;
};

}  // namespace caravan
