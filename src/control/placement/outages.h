#pragma once

#include <atomic>
#include <memory>

#include "control/client/client.h"

namespace caravan {

// A way into the same cluster that counts the calls which the registry has not answered. So a
// failure that may be only the registry's can be told from a host's. Thread-safe, and `client` must
// outlive it.
class OutageCounter {
 public:
  explicit OutageCounter(const Client& client)
      : store_(std::make_shared<Counting>(client.store())), client_(store_, client.security()) {}

  const Client& client() const { return client_; }
  uint64_t silences() const { return store_->silences; }

 private:
  struct Counting final : Store {
    explicit Counting(Store& store) : inner(store) {}

    Result<Reply> transact(const Transaction& transaction) override {
      return noted(inner.transact(transaction));
    }
    Result<LeaseId> grant_lease(std::chrono::seconds ttl) override {
      return noted(inner.grant_lease(ttl));
    }
    Result<bool> renew_lease(LeaseId lease) override { return noted(inner.renew_lease(lease)); }
    Status revoke_lease(LeaseId lease) override { return inner.revoke_lease(lease); }

    template <typename T>
    Result<T> noted(Result<T> result) {
      if (absl::IsUnavailable(result.status())) ++silences;
      return result;
    }

    Store& inner;
    std::atomic<uint64_t> silences = 0;
  };

  const std::shared_ptr<Counting> store_;
  const Client client_;
};

}  // namespace caravan
