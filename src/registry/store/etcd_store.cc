#include "registry/store/etcd_store.h"

#include "base/ids.h"
#include "registry/store/store_wire.h"

namespace caravan {
namespace {

std::string method(const char* name) { return std::string("/caravan.store.Keys/") + name; }

class RemoteStore final : public Store {
 public:
  explicit RemoteStore(std::shared_ptr<EtcdMembers> members) : members_(std::move(members)) {}

  Result<Reply> transact(const Transaction& transaction) override {
    store::Reply reply;
    RETURN_IF_ERROR(
        members_->call(method("Transact"), to_wire(transaction), reply, transaction.urgent));
    return from_wire(std::move(reply));
  }

  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override {
    store::Lease request;
    request.set_ttl_s(static_cast<uint32_t>(ttl.count()));
    store::Lease reply;
    RETURN_IF_ERROR(members_->call(method("GrantLease"), request, reply));
    return LeaseId{reply.id()};
  }

  Result<bool> renew_lease(LeaseId lease) override {
    store::Lease reply;
    RETURN_IF_ERROR(members_->call(method("RenewLease"), naming(lease), reply, /*urgent=*/false,
                                   /*redial=*/true));
    return !reply.ended();
  }

  Status revoke_lease(LeaseId lease) override {
    store::Lease reply;
    return members_->call(method("RevokeLease"), naming(lease), reply);
  }

 private:
  static store::Lease naming(LeaseId lease) {
    store::Lease request;
    request.set_id(raw(lease));
    return request;
  }

  const std::shared_ptr<EtcdMembers> members_;
};

}  // namespace

std::shared_ptr<Store> store_behind(std::shared_ptr<EtcdMembers> members) {
  return std::make_shared<RemoteStore>(std::move(members));
}

Result<std::shared_ptr<Store>> connect_to_etcd(std::string_view comma_separated_urls,
                                               const Security& security, uint64_t first_member) {
  ASSIGN_OR_RETURN(auto members, EtcdMembers::parse(comma_separated_urls, security));
  members->prefer(first_member);
  return store_behind(std::move(members));
}

Result<Upgrade> upgrade_etcd(std::string_view comma_separated_urls, const Security& security) {
  ASSIGN_OR_RETURN(const auto members, EtcdMembers::parse(comma_separated_urls, security));
  store::UpgradeReply reply;
  RETURN_IF_ERROR(members->call(method("Upgrade"), store::UpgradeRequest(), reply));
  return Upgrade{reply.needed(), {reply.dropped().begin(), reply.dropped().end()}};
}

}  // namespace caravan
