#include "registry/store/keys_service.h"

#include <algorithm>

#include "base/ids.h"
#include "proto/store.grpc.pb.h"
#include "registry/records/keys.h"
#include "registry/store/store_wire.h"
#include "registry/upgrade/format.h"
#include "registry/upgrade/old_rolls.h"
#include "registry/upgrade/old_signatures.h"
#include "security/grpc_security.h"

namespace caravan {
namespace {

using Role = Principal::Role;
using Context = grpc::ServerContext;

// False if the transaction is more than a viewer's.
bool gather_reads(const Transaction& transaction, std::vector<Read>& reads) {
  const auto is_ours = [](const auto& step) {
    return KeyRange::under(keys::all()).covers(step.range);
  };
  reads.insert(reads.end(), transaction.reads.begin(), transaction.reads.end());
  return transaction.writes.empty() && std::ranges::all_of(transaction.conditions, is_ours) &&
         std::ranges::all_of(transaction.reads, is_ours) &&
         std::ranges::all_of(transaction.parts, [&](const Transaction& part) {
           return part.conditions.empty() && gather_reads(part, reads);
         });
}

// etcd writes an ordered or a nested transaction to its log, even one that only reads. So a
// viewer's becomes plain reads, at one revision.
Result<Store::Reply> view(Store& store, const Principal& viewer, const Transaction& transaction) {
  std::vector<Read> reads;
  if (!gather_reads(transaction, reads)) return needs_an_operator(viewer);
  ASSIGN_OR_RETURN(Store::Reply reply, store.transact({.conditions = transaction.conditions,
                                                       .reads = transaction.reads,
                                                       .pick = transaction.pick}));
  for (size_t next = transaction.reads.size(); reply.applied && next < reads.size();) {
    Transaction more;
    while (next < reads.size() && more.reads.size() < Transaction::kMaxOperations) {
      Read& read = more.reads.emplace_back(reads[next++]);
      if (read.revision == Revision::kNone) read.revision = reply.revision;
    }
    ASSIGN_OR_RETURN(Store::Reply found, store.transact(more));
    reply.entries.merge(found.entries);
  }
  return reply;
}

Result<Store::Reply> transact_as(Store& store, const Caller& caller,
                                 const Transaction& transaction) {
  if (caller && caller->role == Role::kViewer) return view(store, *caller, transaction);
  RETURN_IF_ERROR(check_operator(caller));
  return store.transact(transaction);
}

bool writes_revocations(const Transaction& transaction) {
  return std::ranges::count(transaction.writes, keys::revocations(), &Write::key) > 0 ||
         std::ranges::any_of(transaction.parts, writes_revocations);
}

class KeysService final : public store::Keys::Service {
 public:
  KeysService(RegistryServer& server, MemberHooks hooks)
      : server_(server), store_(*server.store()), hooks_(std::move(hooks)) {}

  grpc::Status Transact(Context* context, const store::Transaction* request,
                        store::Reply* reply) override {
    return to_grpc([&]() -> Status {
      RETURN_IF_ERROR(server_.check_meant(*context));
      ASSIGN_OR_RETURN(const PeoplesCalls::Place place, server_.peoples_calls().enter());
      ASSIGN_OR_RETURN(const Caller caller, server_.admit_after_roll_call());
      // Another member has answered, or the caller has given up.
      if (context->IsCancelled()) return absl::CancelledError();
      Transaction transaction = from_wire(*request);
      if (writes_revocations(transaction)) {
        // A caller who is revoked while this is under way must not undo that.
        const KeyRange list = KeyRange::only(keys::revocations());
        ASSIGN_OR_RETURN(const Snapshot before, store_.glance({list}));
        RETURN_IF_ERROR(server_.admit().status());
        transaction.conditions.push_back(Condition::not_written_since(list, before.revision));
      }
      ASSIGN_OR_RETURN(Store::Reply result,
                       transact_as(*server_.store_for_call(), caller, transaction));
      *reply = to_wire(std::move(result));
      return ok();
    }());
  }

  grpc::Status GrantLease(Context* context, const store::Lease* request,
                          store::Lease* reply) override {
    return for_operator(*context, [&]() -> Status {
      const std::chrono::seconds ttl(request->ttl_s());
      ASSIGN_OR_RETURN(const LeaseId lease, store_.grant_lease(ttl));
      reply->set_id(raw(lease));
      return ok();
    });
  }

  grpc::Status RenewLease(Context* context, const store::Lease* request,
                          store::Lease* reply) override {
    return for_operator(*context, [&]() -> Status {
      ASSIGN_OR_RETURN(const bool lasts, store_.renew_lease(LeaseId{request->id()}));
      reply->set_ended(!lasts);
      return ok();
    });
  }

  grpc::Status RevokeLease(Context* context, const store::Lease* request, store::Lease*) override {
    return for_operator(*context, [&] { return store_.revoke_lease(LeaseId{request->id()}); });
  }

  grpc::Status Upgrade(Context*, const store::UpgradeRequest*,
                       store::UpgradeReply* reply) override {
    return to_grpc(upgrade(*reply));
  }

 private:
  grpc::Status for_operator(Context& context, const std::function<Status()>& act) {
    return to_grpc([&]() -> Status {
      RETURN_IF_ERROR(server_.check_meant(context));
      ASSIGN_OR_RETURN(const Caller caller, server_.admit());
      RETURN_IF_ERROR(check_operator(caller));
      return act();
    }());
  }

  Status upgrade(store::UpgradeReply& reply) {
    ASSIGN_OR_RETURN(const Caller caller, server_.admit_without_etcd());
    RETURN_IF_ERROR(check_operator(caller));
    RETURN_IF_ERROR(hooks_.ready());
    const Security& security = server_.security();
    RETURN_IF_ERROR(hooks_.unlock_etcd([&](const std::string& revocations) {
      if (security) security->offer_revocations(revocations);
      return server_.admit_without_etcd().status();
    }));

    const auto check = [&](Store& old) {
      RETURN_IF_ERROR(drop_unsigned_orders(old, security).status());
      return note_abandoned_hooks(old);
    };
    ASSIGN_OR_RETURN(const caravan::Upgrade done, upgrade_format(store_, check));
    reply.set_needed(done.needed);
    for (const std::string& key : done.dropped) reply.add_dropped(key);
    return ok();
  }

  RegistryServer& server_;
  Store& store_;
  const MemberHooks hooks_;
};

}  // namespace

std::unique_ptr<grpc::Service> make_keys_service(RegistryServer& server, MemberHooks hooks) {
  return std::make_unique<KeysService>(server, std::move(hooks));
}

}  // namespace caravan
