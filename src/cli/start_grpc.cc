#include "cli/start_grpc.h"

#include <grpc/support/log.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/security/credentials.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <thread>
#include <tuple>

#include "cli/command.h"

namespace caravan {

// gRPC starts its threads with its first channel, and does not notice if it cannot. Its deadlines
// may then never pass, and the end of its last channel waits for ever for threads that never were.
// So one channel is never used and never ends, and there must be room for a thread after it.
Status start_grpc() {
  // Whatever gRPC logs also comes back as a status, which is reported once and in better words.
  // So its log is off. Set GRPC_VERBOSITY to see it when you debug a connection; the gain was not
  // measured. No journal entry discusses it.
  if (std::getenv("GRPC_VERBOSITY") == nullptr) gpr_set_log_function([](gpr_log_func_args*) {});
  // It aborts if the kernel refuses it the descriptors that it polls with.
  const auto usual = std::signal(SIGABRT, [](int) {
    constexpr std::string_view kWords = "caravan: cannot start gRPC: too many files are open\n";
    std::ignore = ::write(STDERR_FILENO, kWords.data(), kWords.size());
    std::_Exit(static_cast<int>(Exit::kFailed));
  });
  [[gnu::used]] static const auto* const idle =
      new auto(grpc::CreateChannel("ipv4:127.0.0.1:1", grpc::InsecureChannelCredentials()));
  std::signal(SIGABRT, usual);
  try {
    std::thread([] {}).join();
    return ok();
  } catch (const std::system_error& failure) {
    return error(Code::kFailedPrecondition,
                 "cannot start a thread ({}): end some processes, or raise the limit on them, "
                 "which `ulimit -u` shows",
                 failure.what());
  }
}

}  // namespace caravan
