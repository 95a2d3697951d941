#pragma once

// The operator's rules on where VMs may be, and what they forbid. This does no I/O.
//
// A rule only ever forbids a move. It makes none, so VMs that are together in spite of one may go
// on moving together.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "proto/fleet.pb.h"

namespace caravan {

// A VM that a rule selects.
struct Binding {
  std::string vm;
  std::string rule;
  api::Rule::Kind kind;
};
using Bindings = std::vector<Binding>;

Bindings bindings_of(const std::string& vm, const std::map<std::string, std::string>& labels,
                     const std::vector<api::Rule>& rules);

// The proviso that stands while a command has that host's turn. See rule_store.h.
inline std::string turn_proviso(const std::string& host) { return "turn/" + host; }

// Why the group may not leave its host. Empty if it may.
std::string why_held(const Bindings& group);

// Where the VMs are that rules select.
class RuleMap {
 public:
  void add(const std::string& host, const Bindings& bindings);
  void move_all(const std::string& from, const std::string& to);
  void move(const std::set<std::string>& vms, const std::string& from, const std::string& to);

  const Bindings& on(const std::string& host) const;
  // Why the group may not come to `host`. Empty if it may.
  std::string why_barred(const Bindings& group, const std::string& host) const;
  // The rule with its VMs, and the hosts on which it is broken.
  api::Rule describe(api::Rule rule) const;

 private:
  std::map<std::string, Bindings> by_host_;
};

}  // namespace caravan
