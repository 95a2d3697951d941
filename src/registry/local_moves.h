#pragma once

// How the registry learns of a move that was decided without it.
//
// With each leave the source signs a *deed*, which the destination keeps and hands on with the VMs.
// Hosts send their deeds with their inventories. A deed only shows that a VM may have left, so it
// counts together with a host's word that it runs the VM, or the source's that it does not.

#include <map>
#include <optional>
#include <vector>

#include "proto/inventory.pb.h"
#include "registry/judge.h"
#include "registry/store.h"
#include "security/credentials.h"

namespace caravan {

// Without certificates, nothing is signed and nothing disproved.
void sign(calls::Deed& deed, const Security& security);
void mark_forged_deeds(calls::Inventory& inventory, const Security& security);

// The well-formed deeds of an inventory.
class Deeds {
 public:
  Deeds(const calls::Inventory& inventory, Store& store);

  bool have_brought(const records::Vm& copy) const { return !origins_of(copy).empty(); }
  // Adds what has become of the places that a copy has left, by one move or several.
  Status weigh(const records::Vm& copy, Evidence& evidence);
  // Where the host of `record` has last sent that VM, if it has done so since.
  Result<std::optional<records::Vm>> successor_of(const records::Vm& record);

 private:
  struct Origin {
    records::Vm place;
    bool proven = false;  // No deed on the way from there has been disproved.
  };
  struct Move {
    Origin from;
    std::string to;
  };

  std::vector<Move> moves_of(const records::Vm& vm) const;
  std::vector<Origin> origins_of(const records::Vm& copy) const;
  Status read_peer(const std::string& host);

  Store& store_;
  std::multimap<uint64_t, Move> moves_;  // By uid, and then oldest first.
  std::map<std::string, Snapshot> peers_;
};

}  // namespace caravan
