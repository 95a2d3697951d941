#pragma once

// The kernel's count of the processes that hold a host's memory.
//
// Each host has a range of bytes in a file that every process of the machine can open, and that
// nobody can remove or replace: the one that stands for their user namespace. The agent locks the
// first byte. Before it starts a guest it locks another, which the process inherits and holds until
// it has exited. So a process counts from before it can be recognised until after its last write.
//
// A guest locks the same byte of the state folder too, where it can, for the sake of an agent that
// is started in another user namespace.

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/status.h"

namespace caravan {

// An agent's claim to a host, of which there is one at a time. Thread-safe.
class HostClaim {
 public:
  // Which byte is a guest's. It follows from the file of its region.
  using Place = uint32_t;
  static Result<Place> place_of(int region_file);

  // ALREADY_EXISTS while another agent has it, however frozen that is.
  static Result<HostClaim> take(const std::string& token, const std::filesystem::path& folder);

  const std::string& token() const { return token_; }
  // The descriptors that a guest's process must inherit.
  Result<std::vector<Fd>> share_for(int region_file) const;
  // Whether any process holds a share for another place than these.
  Result<bool> shared_beyond(const std::set<Place>& known) const;

 private:
  HostClaim(std::string token, std::filesystem::path folder, Fd file);
  Result<bool> shared_beyond(const std::set<Place>& known, const Fd& file) const;

  std::string token_;
  std::filesystem::path folder_;
  Fd file_;
  int64_t agents_byte_;
};

Status another_agent();

}  // namespace caravan
