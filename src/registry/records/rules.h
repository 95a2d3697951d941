#pragma once

// The operator's rules as they are stored, and the VMs that they select. plan/rules.h has what they
// forbid.

#include <map>
#include <string>
#include <vector>

#include "proto/fleet.pb.h"
#include "registry/records/labels.h"

namespace caravan {

// The proviso that has a new value after each new rule, or change of labels under rules. It is
// empty in a fleet that has never had one.
inline constexpr const char* kEditionProviso = "edition";
Result<std::string> read_edition(Store& store);

Status validate_rule(const api::Rule& rule, const std::string& key);
bool selects(const api::Rule& rule, const Labels& labels);

struct RuleList {
  std::vector<api::Rule> rules;
  std::map<std::string, Status> damaged;  // By name.
};
Result<RuleList> list_rules(Store& store);
// For whoever must keep them. It fails if one is damaged, since to pass over that would break it.
Result<std::vector<api::Rule>> read_rules(Store& store);

// The names of those that any rule selects.
Result<std::vector<std::string>> find_bound(Store& store, std::span<const records::Vm> vms);

}  // namespace caravan
