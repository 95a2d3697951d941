#pragma once

// Where this host and those that it has had migrations with can compare their VMs (rivals.h).
//
// A forger can spoil any address in etcd. So each agent has a second port for comparisons, which it
// names whenever it dials another, and which the host's next agent takes again. The state folder
// keeps these addresses. They need not outlive a reboot, since no VM does.

#include <filesystem>
#include <map>
#include <set>
#include <string>

#include "base/background_writer.h"
#include "base/mutex.h"
#include "base/socket.h"

namespace caravan {

// Thread-safe.
class Peers {
 public:
  Peers(std::string host, std::filesystem::path file);

  // On the last agent's port, unless that has been taken.
  Result<Fd> listen(Endpoint on);
  std::string own_address() const { return address_of(host_); }

  // What a peer has said of itself. An earlier release says no address.
  void note(const std::string& peer, const std::string& address);
  // What another host has said of it, which counts only if nothing else is known.
  void introduce(const std::string& peer, const std::string& address);
  // Unless it has called this agent, which may be about to get VMs from it.
  void forget(const std::string& peer);
  std::set<std::string> names() const;
  std::string address_of(const std::string& peer) const;  // Empty if it is not known.
  // For the next agent, once the state folder is there.
  void save();

 private:
  void write() const;

  const std::string host_;
  const std::filesystem::path file_;
  mutable Mutex mutex_;
  std::map<std::string, std::string> addresses_ GUARDED_BY(mutex_);  // This host's among them.
  std::set<std::string> callers_ GUARDED_BY(mutex_);
  BackgroundWriter writer_{[this] { write(); }};
};

}  // namespace caravan
