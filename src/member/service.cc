#include "member/service.h"

#include <future>

#include "base/threads.h"
#include "member/agreement.h"
#include "proto/member.grpc.pb.h"
#include "registry/recovery/generation.h"
#include "security/grpc_security.h"

namespace caravan::member {
namespace {

using Context = grpc::ServerContext;
using Role = Principal::Role;

class Service final : public Member::Service {
 public:
  Service(RegistryServer& server, LocalEtcd& etcd, const PaceKeeper& keeper,
          std::function<View()> describe)
      : server_(server), etcd_(etcd), keeper_(keeper), describe_(std::move(describe)) {}

  grpc::Status Describe(Context*, const Nothing*, View* view) override {
    return serve({Role::kEtcd, Role::kOperator, Role::kViewer}, [&] {
      *view = describe_();
      const Caller caller = server_.admit_without_etcd().value_or(Caller());
      if (view->state() != View::WORKING || view->slow() || (caller && caller->role == Role::kEtcd))
        return ok();
      const Status admitted = server_.admit().status();
      if (admitted.ok()) view->set_awaited_hosts(count_awaited(*server_.store()).value_or(0));
      view->set_awaits_upgrade(absl::IsUnimplemented(admitted));
      if (absl::IsUnavailable(admitted)) view->set_state(View::NO_LEADER);
      view->set_detail(message_of(admitted));
      return absl::IsUnauthenticated(admitted) ? admitted : ok();
    });
  }

  grpc::Status Snapshot(Context*, const Nothing*, grpc::ServerWriter<Chunk>* stream) override {
    return serve({Role::kOperator}, [&] {
      RETURN_IF_ERROR(server_.admit_after_roll_call().status());
      std::promise<Status> verdict;
      std::future<Status> checked = verdict.get_future();
      const Task checking([&] { verdict.set_value(check_data()); });
      // The caller gives up a stream that stalls.
      while (checked.wait_for(1s) != std::future_status::ready) stream->Write(Chunk());
      RETURN_IF_ERROR(checked.get());
      return etcd_.snapshot([&](std::string_view bytes) {
        Chunk chunk;
        chunk.set_bytes(bytes.data(), bytes.size());
        return stream->Write(chunk) ? ok() : error(Code::kCancelled, "the caller has gone");
      });
    });
  }

  grpc::Status AddSeat(Context*, const Seat* seat, Nothing*) override {
    return serve({Role::kEtcd}, [&] { return etcd_.add_seat(*seat); });
  }

  grpc::Status RemoveSeat(Context*, const Seat* seat, Nothing*) override {
    return serve({Role::kEtcd}, [&] { return etcd_.remove_seat(*seat); });
  }

  grpc::Status Defragment(Context*, const Nothing*, Nothing*) override {
    return serve({Role::kEtcd}, [&] { return etcd_.defragment(); });
  }

  grpc::Status GetHash(Context*, const HashRequest* request, Hash* hash) override {
    return serve({Role::kEtcd}, [&]() -> Status {
      ASSIGN_OR_RETURN(*hash, etcd_.hash(*request));
      return ok();
    });
  }

  grpc::Status GetPace(Context*, const Nothing*, Pace* pace) override {
    return serve({Role::kEtcd}, [&] {
      *pace = keeper_.pace();
      return ok();
    });
  }

 private:
  // Damage since the last comparison would otherwise outlast the member that has it.
  Status check_data() {
    const Result<Comparison> found = compare_data(etcd_, describe_(), server_.security());
    if (found.ok() && found->verdict(Agreement::kConfirmed) == Agreement::kConfirmed) return ok();
    if (found.ok())
      return error(Code::kDataLoss, "the members' data differs, so no snapshot was made");
    return error(Code::kUnavailable, "etcd: {}", message_of(found.status()));
  }

  grpc::Status serve(const std::set<Role>& allowed, const std::function<Status()>& method) {
    const Result<Caller> caller = server_.admit_without_etcd();
    if (!caller.ok()) return to_grpc(caller.status());
    if (*caller && !allowed.contains((*caller)->role)) {
      return to_grpc(error(Code::kPermissionDenied, "{} may not ask that of a member",
                           caravan::describe(**caller)));
    }
    return to_grpc(method());
  }

  RegistryServer& server_;
  LocalEtcd& etcd_;
  const PaceKeeper& keeper_;
  const std::function<View()> describe_;
};

}  // namespace

std::unique_ptr<grpc::Service> make_service(RegistryServer& server, LocalEtcd& etcd,
                                            const PaceKeeper& keeper,
                                            std::function<View()> describe) {
  return std::make_unique<Service>(server, etcd, keeper, std::move(describe));
}

}  // namespace caravan::member
