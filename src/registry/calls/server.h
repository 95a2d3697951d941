#pragma once

// The server that stands before a member's etcd, and is the only way to it.

#include <grpcpp/impl/service_type.h>

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "base/socket.h"
#include "base/status.h"
#include "registry/calls/lookout.h"
#include "registry/calls/ranks.h"
#include "registry/recovery/roll_call.h"
#include "registry/store/store.h"
#include "security/api_server.h"
#include "security/credentials.h"
#include "security/held_calls.h"

namespace caravan {

// Whose certificate a call came with. Empty under --insecure, which checks nobody.
using Caller = std::optional<Principal>;

// Fails unless the caller is an operator, or is unchecked.
Status check_operator(const Caller& caller);

struct MemberHooks {
  // While this fails, calls that need etcd fail likewise. It should give UNAVAILABLE.
  std::function<Status()> ready = ok;
  // Turns etcd's own access control off, when an operator asks for the upgrade, unless `vet`
  // refuses that operator by etcd's list of revocations.
  using Vet = std::function<Status(const std::string& revocations)>;
  std::function<Status(const Vet& vet)> unlock_etcd = [](const Vet&) { return ok(); };
  // Before each call that is admitted, once the data is known to be of this release.
  std::function<Status()> open = ok;
  std::function<void(const std::string& host)> note_host = [](auto&) {};  // It has registered.
  // A host has shown it with a heartbeat. This must not wait.
  std::function<void(const Certificate&, const grpc::ServerContext&)> note_certificate =
      [](auto&, auto&) {};
  std::function<bool()> is_slow = [] { return false; };  // See shunning.h.
  // See Catalogue::for_one_call. Without it, calls use the server's store.
  std::function<std::shared_ptr<Store>()> store_for_call;
  size_t members = 0;  // In its --members. With 0, it serves whoever calls.
  std::function<uint64_t()> cluster_id = [] { return 0; };  // Once it is ready.
};

// Thread-safe once it listens. etcd_members.cc says which failures of a method send its caller on
// to another member. Any other is the answer.
class RegistryServer {
 public:
  // `security` is the members' identity.
  RegistryServer(std::shared_ptr<Store> store, Security security, MemberHooks hooks = {});
  ~RegistryServer();  // It cancels the calls that are under way, and waits for their methods.

  // Before `listen`. Its methods must be synchronous, and begin with one of the two admissions.
  void add(std::unique_ptr<grpc::Service> service);
  Status listen(Endpoint address);
  // Each call does this first. It marks empty data as this release's.
  Status open();
  Endpoint address() const { return api_->address(); }

  // Once, before a call that a caller may send to any of its URLs. It fails if this member may be
  // a stray for that caller (strays.h), or if the caller had better ask another (shunning.h).
  Status check_meant(grpc::ServerContext& call);
  bool is_plainly_meant(const grpc::ServerContext& call) const;  // That then needs no etcd.

  // Who makes the call that this thread serves: an operator, a viewer, a host or a member. It
  // fails if that certificate had been revoked when the call began, if etcd cannot say whether it
  // had, or if the data awaits its upgrade. What the caller may do is for the method to judge.
  Result<Caller> admit();
  Result<Caller> admit_after_roll_call();  // For a person who is to be shown the data.
  // Goes by the revocations that were last seen, for a method that must work while etcd does not.
  Result<Caller> admit_without_etcd() const;

  bool serves() const { return listening_ && hooks_.ready().ok(); }
  const std::shared_ptr<Store>& store() const { return store_; }
  // For one call, once `admit` has let it in.
  std::shared_ptr<Store> store_for_call() const {
    return hooks_.store_for_call ? hooks_.store_for_call() : store_;
  }
  PeoplesCalls& peoples_calls() { return peoples_calls_; }
  const Security& security() const { return security_; }
  const MemberHooks& hooks() const { return hooks_; }
  RollCall& roll_call() { return roll_call_; }
  uint64_t calls() const { return calls_; }  // How many have asked `admit`.

 private:
  const std::shared_ptr<Store> store_;
  const Security security_;
  const MemberHooks hooks_;
  Lookout lookout_;
  PeoplesCalls peoples_calls_;
  RollCall roll_call_{*store_};
  std::atomic<bool> listening_ = false;
  std::atomic<uint64_t> calls_ = 0;
  std::vector<std::unique_ptr<grpc::Service>> services_;
  HeldMethod hosts_method_;
  std::function<void(Endpoint)> hear_beacons_at_;
  std::unique_ptr<ApiServer> api_;
  std::jthread reloading_;
};

}  // namespace caravan
