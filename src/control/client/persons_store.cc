#include "control/client/persons_store.h"

#include <algorithm>
#include <atomic>

#include "registry/keys.h"

namespace caravan {
namespace {

bool writes(const Transaction& transaction) {
  return !transaction.writes.empty() || std::ranges::any_of(transaction.parts, writes);
}

class PersonsStore final : public Store {
 public:
  PersonsStore(std::shared_ptr<Store> etcd, Security keyring)
      : etcd_(std::move(etcd)), keyring_(std::move(keyring)) {}

  Result<Reply> transact(const Transaction& transaction) override {
    RETURN_IF_ERROR(admit(writes(transaction)));
    if (keyring_->holder().role == Principal::Role::kOperator) return etcd_->transact(transaction);
    // To etcd an ordered read is a write, and a viewer decides nothing by what it reads.
    Transaction plain = transaction;
    plain.ordered = false;
    return etcd_->transact(plain);
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override {
    RETURN_IF_ERROR(admit(/*writing=*/true));
    return etcd_->grant_lease(ttl);
  }
  // etcd lets anybody renew a lease, so one whom it has shut out would keep a roll from the others.
  Result<bool> renew_lease(LeaseId lease) override {
    RETURN_IF_ERROR(admit(/*writing=*/true));
    return etcd_->renew_lease(lease);
  }
  Status revoke_lease(LeaseId lease) override {
    RETURN_IF_ERROR(admit(/*writing=*/true));
    return etcd_->revoke_lease(lease);
  }

 private:
  Status admit(bool writing) {
    if (writing && keyring_->holder().role != Principal::Role::kOperator)
      return needs_an_operator(keyring_->holder());
    if (Clock::now() < next_look_.load()) return ok();
    keyring_->reload().IgnoreError();  // The files may be half replaced.
    RETURN_IF_ERROR(keyring_->vet(keyring_->credentials()->certificate).status());
    ASSIGN_OR_RETURN(const Snapshot found, etcd_->glance({KeyRange::only(keys::revocations())}));
    if (keyring_->offer_revocations(found.value_of(keys::revocations())))
      RETURN_IF_ERROR(keyring_->vet(keyring_->credentials()->certificate).status());
    next_look_ = Clock::now() + Keyring::kLookInterval;
    return ok();
  }

  const std::shared_ptr<Store> etcd_;
  const Security keyring_;
  std::atomic<Instant> next_look_{Instant()};
};

}  // namespace

std::shared_ptr<Store> store_for_person(std::shared_ptr<Store> etcd, Security keyring) {
  return std::make_shared<PersonsStore>(std::move(etcd), std::move(keyring));
}

}  // namespace caravan
