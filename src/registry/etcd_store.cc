#include "registry/etcd_store.h"

#include "base/ids.h"
#include "proto/etcd.pb.h"
#include "registry/etcd_members.h"
#include "registry/keys.h"

namespace caravan {
namespace {

template <typename Request>
void set_range(Request& request, const KeyRange& range) {
  request.set_key(range.begin);
  if (range.end != KeyRange::only(range.begin).end) request.set_range_end(range.end);
}

void encode(const Condition& condition, etcd::Compare& compare) {
  set_range(compare, condition.range);
  if (condition.value) {
    compare.set_target(etcd::Compare::VALUE);
    compare.set_relation(etcd::Compare::EQUAL);
    compare.set_value(*condition.value);
  } else {
    compare.set_target(etcd::Compare::MOD);
    compare.set_relation(etcd::Compare::LESS);
    compare.set_mod_revision(raw(condition.revision) + 1);
  }
}

void encode(const Write& write, etcd::RequestOp& operation) {
  if (!write.value) return operation.mutable_delete_range()->set_key(write.key);
  etcd::PutRequest& put = *operation.mutable_put();
  put.set_key(write.key);
  put.set_value(*write.value);
  put.set_lease(raw(write.lease));
}

void encode(const Read& read, etcd::RequestOp& operation) {
  etcd::RangeRequest& range = *operation.mutable_range();
  set_range(range, read.range);
  range.set_limit(static_cast<int64_t>(read.limit));
  range.set_revision(raw(read.revision));
}

void encode(const Transaction& transaction, etcd::TxnRequest& request) {
  for (const Condition& condition : transaction.conditions) {
    encode(condition, *request.add_compare());
  }
  if (transaction.ordered) encode(Write::erase(keys::unused()), *request.add_success());
  for (const Write& write : transaction.writes) encode(write, *request.add_success());
  for (const Transaction& part : transaction.parts) {
    encode(part, *request.add_success()->mutable_txn());
  }
  for (const Read& read : transaction.reads) {
    encode(read, *request.add_success());
    if (!transaction.conditions.empty()) encode(read, *request.add_failure());
  }
}

void collect(const etcd::TxnResponse& response, Snapshot& snapshot) {
  for (const etcd::ResponseOp& result : response.responses()) {
    if (result.has_txn()) collect(result.txn(), snapshot);
    for (const etcd::KeyValue& found : result.range().kvs()) {
      snapshot.entries[found.key()] = {found.value(), LeaseId{found.lease()}};
    }
  }
}

class EtcdStore final : public Store {
 public:
  explicit EtcdStore(std::unique_ptr<EtcdMembers> members) : members_(std::move(members)) {}

  Result<Reply> transact(const Transaction& transaction) override {
    etcd::TxnRequest request;
    encode(transaction, request);
    etcd::TxnResponse response;
    const Status status =
        members_->call("/etcdserverpb.KV/Txn", request, response, transaction.urgent);
    if (absl::IsNotFound(status)) {
      return error(Code::kUnavailable, "etcd was so slow that a new lease ended before its use");
    }
    RETURN_IF_ERROR(status);
    Reply reply;
    reply.revision = Revision{response.header().revision()};
    reply.applied = response.succeeded();
    collect(response, reply);
    return reply;
  }

  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override {
    etcd::LeaseGrantRequest request;
    request.set_ttl_s(ttl.count());
    etcd::LeaseResponse response;
    RETURN_IF_ERROR(members_->call("/etcdserverpb.Lease/LeaseGrant", request, response));
    return LeaseId{response.id()};
  }

  // To etcd this is a stream, but a stream of one message each way is the same on the wire.
  Result<bool> renew_lease(LeaseId lease) override {
    ASSIGN_OR_RETURN(const auto response, call_on(lease, EtcdMembers::kRenewal));
    return response.ttl_s() > 0;
  }

  Status revoke_lease(LeaseId lease) override {
    const Status status = call_on(lease, "/etcdserverpb.Lease/LeaseRevoke").status();
    return absl::IsNotFound(status) ? ok() : status;
  }

 private:
  Result<etcd::LeaseResponse> call_on(LeaseId lease, const std::string& method) {
    etcd::LeaseRequest request;
    request.set_id(raw(lease));
    etcd::LeaseResponse response;
    RETURN_IF_ERROR(members_->call(method, request, response));
    return response;
  }

  std::unique_ptr<EtcdMembers> members_;
};

}  // namespace

Result<std::shared_ptr<Store>> connect_to_etcd(std::string_view comma_separated_urls,
                                               const Security& security, uint64_t first_member) {
  ASSIGN_OR_RETURN(auto members, EtcdMembers::parse(comma_separated_urls, security));
  members->prefer(first_member);
  return std::make_shared<EtcdStore>(std::move(members));
}

}  // namespace caravan
