#include "member/joining_service.h"

#include "member/tokens.h"
#include "proto/joining.grpc.pb.h"
#include "security/grpc_security.h"

namespace caravan::member {
namespace {

using Context = grpc::ServerContext;

class JoiningService final : public joining::Joining::Service {
 public:
  JoiningService(RegistryServer& server, std::filesystem::path certs)
      : server_(server), certs_(std::move(certs)) {}

  grpc::Status CheckSigner(Context*, const joining::Nothing*, joining::Nothing*) override {
    return to_grpc([&]() -> Status {
      ASSIGN_OR_RETURN(const Caller caller, server_.admit());
      RETURN_IF_ERROR(check_operator(caller));
      return read_signer().status();
    }());
  }

  grpc::Status Join(Context*, const joining::Request* request, joining::Answer* answer) override {
    return to_grpc([&]() -> Status {
      ASSIGN_OR_RETURN(const Caller caller, server_.admit_after_roll_call());
      if (!caller || caller->role != Principal::Role::kToken)
        return error(Code::kPermissionDenied, "a host can join only with a token");
      ASSIGN_OR_RETURN(const Signer signer, read_signer());
      const MutexLock turn(turn_);
      if (ApiServer::is_abandoned()) return absl::CancelledError();
      ASSIGN_OR_RETURN(
          *answer->mutable_certificate(),
          admit_host(*server_.store(), signer, *server_.security(), caller->name, *request));
      return ok();
    }());
  }

 private:
  Result<Signer> read_signer() const {
    Result<Signer> signer = Signer::read(certs_);
    if (signer.ok()) return signer;
    return Status(Code::kUnimplemented, signer.status().message());
  }

  RegistryServer& server_;
  const std::filesystem::path certs_;
  Mutex turn_;  // Hosts that share a token would only void each other's writes.
};

}  // namespace

std::unique_ptr<grpc::Service> make_joining_service(RegistryServer& server,
                                                    std::filesystem::path certs) {
  return std::make_unique<JoiningService>(server, std::move(certs));
}

}  // namespace caravan::member
