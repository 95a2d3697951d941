#pragma once

#include <httplib.h>
#include <openssl/ssl.h>

#include <memory>
#include <thread>
#include <vector>

#include "base/socket.h"

namespace caravan {

// The library's server, with limits that it lacks: to the length of a request, and to the time that
// a connection may last. Each carries one request. The library's own loop would end at an error.
class BoundedServer final : public httplib::Server {
 public:
  explicit BoundedServer(std::shared_ptr<SSL_CTX> tls = nullptr);

  // Serves on threads of its own until it is destroyed. Gives the port, if that was left as 0.
  Result<Endpoint> start(Endpoint endpoint);

 private:
  void warm_up();
  void answer(Fd socket);

  const std::shared_ptr<SSL_CTX> tls_;
  Fd listener_;
  std::vector<std::jthread> threads_;
};

}  // namespace caravan
