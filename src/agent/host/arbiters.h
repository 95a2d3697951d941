#pragma once

#include <memory>
#include <string>
#include <vector>

#include "registry/host_registry.h"

namespace caravan {

// Who decides a host's local moves in place of the registry. Thread-safe, and nothing here blocks.
class Arbiters {
 public:
  virtual ~Arbiters() = default;

  // Of a move or a round. For one that this host has no note of, it has forgotten everything.
  virtual std::shared_ptr<HostRegistry> of(const std::string& id) = 0;
  // Those that the registry has yet to hear of, oldest first.
  virtual std::vector<calls::Deed> deeds() const = 0;
  virtual void forget(const calls::Deed& deed) = 0;
};

}  // namespace caravan
