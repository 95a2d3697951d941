#pragma once

#include <map>
#include <set>
#include <string>

#include "registry/store/key_history.h"

namespace caravan {

// The hosts by their labels, for reads that have a HostPick. Not thread-safe.
class HostIndex {
 public:
  explicit HostIndex(const KeyHistory& keys);

  void note(const Write& change);
  // `keys` must have had the same changes.
  Store::Reply answer(const Read& read, const HostPick& pick, const KeyHistory& keys) const;

 private:
  using Label = std::pair<std::string, std::string>;
  using Labels = std::map<std::string, std::string>;

  std::vector<std::string> picked_by(const HostPick& pick) const;

  std::map<std::string, Labels> hosts_;  // One whose record is damaged has none.
  std::map<Label, std::set<std::string>> labelled_;
};

}  // namespace caravan
