#include "control/client/persons_store.h"

#include <algorithm>
#include <atomic>

#include "registry/records/keys.h"

namespace caravan {
namespace {

// Of a few ranges, which do not hold the revocations.
bool is_plain_read(const Transaction& transaction) {
  const auto is_plain = [](const Read& read) {
    return read.revision == Revision::kNone &&
           !read.range.covers(KeyRange::only(keys::revocations()));
  };
  return transaction.conditions.empty() && transaction.writes.empty() &&
         transaction.parts.empty() && !transaction.pick &&
         transaction.reads.size() < Transaction::kMaxOperations / 2 &&
         std::ranges::all_of(transaction.reads, is_plain);
}

class PersonsStore final : public Store {
 public:
  PersonsStore(std::shared_ptr<Store> etcd, Security keyring)
      : etcd_(std::move(etcd)), keyring_(std::move(keyring)) {}

  Result<Reply> transact(const Transaction& transaction) override {
    if (Clock::now() < next_look_.load()) return etcd_->transact(transaction);
    keyring_->reload().IgnoreError();  // The files may be half replaced.
    RETURN_IF_ERROR(vet_own());
    // A plain read shares its round trip with the look. If that brings news, it is made again.
    const bool shares = is_plain_read(transaction);
    const KeyRange list = KeyRange::only(keys::revocations());
    Transaction look = shares ? transaction : Transaction();
    look.reads.push_back({list});
    ASSIGN_OR_RETURN(Reply found, etcd_->transact(look));
    const bool is_news = keyring_->offer_revocations(found.value_of(list.begin));
    if (is_news) RETURN_IF_ERROR(vet_own());
    next_look_ = Clock::now() + Keyring::kLookInterval;
    if (is_news || !shares) return etcd_->transact(transaction);
    found.entries.erase(list.begin);
    return found;
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override { return etcd_->grant_lease(ttl); }
  Result<bool> renew_lease(LeaseId lease) override { return etcd_->renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return etcd_->revoke_lease(lease); }

 private:
  Status vet_own() const { return keyring_->vet(keyring_->credentials()->certificate).status(); }

  const std::shared_ptr<Store> etcd_;
  const Security keyring_;
  std::atomic<Instant> next_look_{Instant()};
};

}  // namespace

std::shared_ptr<Store> store_for_person(std::shared_ptr<Store> etcd, Security keyring) {
  return std::make_shared<PersonsStore>(std::move(etcd), std::move(keyring));
}

}  // namespace caravan
