#pragma once

#include <memory>
#include <optional>
#include <string>

#include "sim/life.h"
#include "sim/world.h"

namespace caravan::sim {

// A client of one VM, which holds each reply against all that clients were told before. Its calls
// block. Only one client at a time may use a page.
//
// It follows redirects. When it has no connection it tries any process that the VM has, as clients
// with old addresses do.
class Client {
 public:
  Client(World& world, const std::string& vm) : world_(world), life_(world.oracle.lives().at(vm)) {}

  // To one of the VM's processes. False if none that lives is wanted.
  bool connect(absl::FunctionRef<bool(const Copy&)> wanted);

  // These return whether a reply came in time.
  bool write(uint32_t page, Duration patience);
  bool read(uint32_t page, Duration patience);
  // How often its last request was sent on.
  int redirects() const { return redirects_; }

 private:
  std::optional<std::string> call(
      const std::vector<std::string>& words, Duration patience,
      absl::FunctionRef<void()> on_redirect = [] {});
  void hang_up();

  World& world_;
  Life& life_;
  Copy* copy_ = nullptr;
  std::shared_ptr<Socket> socket_;
  int redirects_ = 0;
};

}  // namespace caravan::sim
