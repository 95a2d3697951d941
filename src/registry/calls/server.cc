#include "registry/calls/server.h"

#include <condition_variable>

#include "base/threads.h"
#include "registry/calls/hosts_service.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/recovery/strays.h"
#include "registry/store/keys_service.h"
#include "registry/store/shunning.h"

namespace caravan {
namespace {

// After an outage a whole fleet dials at once, and from far away a handshake takes a second.
constexpr size_t kMostNewcomers = 2048;
constexpr Duration kNewcomersPatience = 40s;

void keep_reloading(const std::stop_token& stop, Keyring& keyring) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  while (!never.wait_for(lock, stop, Keyring::kLookInterval, [&] { return stop.stop_requested(); }))
    keyring.reload().IgnoreError();  // The files may be half replaced.
}

}  // namespace

Status check_operator(const Caller& caller) {
  return !caller || caller->role == Principal::Role::kOperator ? ok() : needs_an_operator(*caller);
}

RegistryServer::RegistryServer(std::shared_ptr<Store> store, Security security, MemberHooks hooks)
    : store_(std::move(store)),
      security_(std::move(security)),
      hooks_(std::move(hooks)),
      lookout_(store_, security_) {
  add(make_keys_service(*this, hooks_));
  add(make_hosts_service(*this, hosts_method_, hear_beacons_at_));
}

RegistryServer::~RegistryServer() = default;

void RegistryServer::add(std::unique_ptr<grpc::Service> service) {
  services_.push_back(std::move(service));
}

Status RegistryServer::listen(Endpoint address) {
  std::vector<grpc::Service*> services;
  for (const auto& service : services_) services.push_back(service.get());
  ASSIGN_OR_RETURN(api_, ApiServer::start_for_all(address, security_, services, kMostNewcomers,
                                                  kNewcomersPatience, hosts_method_));
  hear_beacons_at_(api_->address());
  listening_ = true;
  if (security_)
    reloading_ =
        own_thread([this](const std::stop_token& stop) { keep_reloading(stop, *security_); });
  return ok();
}

Status RegistryServer::open() {
  RETURN_IF_ERROR(hooks_.ready());
  RETURN_IF_ERROR(lookout_.look());
  return hooks_.open();
}

bool RegistryServer::is_plainly_meant(const grpc::ServerContext& call) const {
  const Expectation expected = Expectation::of(call);
  return expected.urls == 0 || hooks_.members == 0 || expected.is_met_by(hooks_.members) ||
         (expected.chosen != 0 && expected.chosen == hooks_.cluster_id());
}

Status RegistryServer::check_meant(grpc::ServerContext& call) {
  if (hooks_.is_slow() && shunning::send_elsewhere(call))
    return error(Code::kUnavailable, "a member is slow; see `caravan etcd status`");
  if (is_plainly_meant(call)) {
    const Expectation expected = Expectation::of(call);
    if (expected.urls != 0 && expected.is_met_by(hooks_.members))
      Card{Card::kLarge}.attach_to(call);
    return ok();
  }
  RETURN_IF_ERROR(admit().status());
  ASSIGN_OR_RETURN(const Store::Reply past,
                   store_->transact({.reads = {{KeyRange::under(keys::hosts()), 1},
                                               {KeyRange::only(keys::restored())}}}));
  const bool blank = names_under(past, keys::hosts()).empty() && !past.has(keys::restored());
  Card{blank ? Card::kBlank : Card::kUsed, hooks_.cluster_id()}.attach_to(call);
  return error(Code::kUnavailable, "its caller has not chosen this cluster");
}

Result<Caller> RegistryServer::admit_after_roll_call() {
  if (roll_call_.is_on()) {
    RETURN_IF_ERROR(admit().status());
    RETURN_IF_ERROR(roll_call_.wait());
  }
  return admit();  // A host may have brought a revocation.
}

Result<Caller> RegistryServer::admit() {
  ++calls_;
  RETURN_IF_ERROR(admit_without_etcd().status());
  RETURN_IF_ERROR(open());
  // Another member has answered, or the caller has given up.
  if (ApiServer::is_abandoned()) return absl::CancelledError();
  return admit_without_etcd();
}

Result<Caller> RegistryServer::admit_without_etcd() const {
  Status verdict = ApiServer::admission();
  const Certificate* const shown = ApiServer::callers_certificate();
  if (verdict.ok() && shown != nullptr) verdict = security_->check_unrevoked(*shown);
  // A client tells by the code that its certificate is at fault, and not its request.
  if (absl::IsPermissionDenied(verdict)) return Status(Code::kUnauthenticated, verdict.message());
  RETURN_IF_ERROR(verdict);
  return shown != nullptr ? Caller(shown->holder) : std::nullopt;
}

}  // namespace caravan
