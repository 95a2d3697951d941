#pragma once

// The gRPC server of an agent or a member: who may make which call, and how much of it strangers
// and viewers can take together.

#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>
#include <grpcpp/server_context.h>

#include <memory>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/socket.h"
#include "base/status.h"
#include "base/units.h"
#include "security/credentials.h"

namespace caravan {

class HeldCalls;
struct HeldMethod;

class ApiServer {
 public:
  static constexpr size_t kMostViewersCalls = 128;              // Each has a thread.
  static constexpr size_t kMostViewersRequestBytes = 1 * kMiB;  // Once it is decoded.

  // Operators may make every call, and viewers those of `for_viewers`, such as
  // "/caravan.api.Agent/GetHost". The server's own host may make those of `for_own_host`. Each
  // connection gets the latest credentials, and each call is checked against the latest
  // revocations. The services must outlive the server.
  static Result<std::unique_ptr<ApiServer>> start(Endpoint address, const Security& security,
                                                  const std::vector<grpc::Service*>& services,
                                                  std::set<std::string> for_viewers = {},
                                                  std::set<std::string> for_own_host = {});
  // Likewise, but it admits every role, and leaves the rest to the methods. `most_unknown` limits
  // the connections that have yet to make a call, and `patience` how long they may take.
  // The calls of `held` get no thread; see held_calls.h.
  static Result<std::unique_ptr<ApiServer>> start_for_all(
      Endpoint address, const Security& security, const std::vector<grpc::Service*>& services,
      size_t most_unknown, Duration patience, HeldMethod held);
  ~ApiServer();  // It cancels the calls that are under way.

  Endpoint address() const { return Endpoint::of_socket(listener_); }
  void serve(const Fd& connection);  // One that has been accepted, at whatever address.

  // Every method of the service must begin by asking this, on its own thread, and return a failure
  // at once. gRPC 1.51's own way to refuse a call, a metadata processor, dies of certain headers.
  static Status admission();
  // That of an admitted call, for as long as its method runs. Null in plain text.
  static const Certificate* callers_certificate();
  static const std::string& method();  // Likewise.
  // Whether its caller has stopped waiting.
  static bool is_abandoned();

 private:
  class Gate;
  class Call;
  class Calls;

  ApiServer();
  static Result<std::unique_ptr<ApiServer>> start(Endpoint address, std::shared_ptr<Gate> gate,
                                                  const std::vector<grpc::Service*>& services,
                                                  HeldMethod held);
  void accept_all(const std::stop_token& stop);

  Fd listener_;
  std::shared_ptr<Gate> gate_;
  std::shared_ptr<grpc::ServerCredentials> credentials_;
  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor_;
  std::unique_ptr<HeldCalls> held_;
  std::unique_ptr<grpc::Server> server_;
  std::jthread accepting_;
};

}  // namespace caravan
