#pragma once

// The labels of VMs. They are the operators' alone: no agent reads them, and a move does not touch
// them. Each VM's are under /caravan/labels/NAME with its uid, so a later VM of that name has none.

#include <map>
#include <span>
#include <string>
#include <vector>

#include "proto/records.pb.h"
#include "registry/store/store.h"

namespace caravan {

using Labels = std::map<std::string, std::string>;

// Whether `labels` has all that `selector` has.
bool has_labels(const Labels& labels, const Labels& selector);
// Such as "role=db,tier=1".
std::string format_labels(const Labels& labels);

// By the VMs' names. Every one of them has an entry.
Result<std::map<std::string, Labels>> read_labels(Store& store, std::span<const records::Vm> vms);

struct LabelChange {
  Labels set;
  std::vector<std::string> removed;
};
Status change_labels(Store& store, const records::Vm& vm, const LabelChange& change);
// For VMs that have been deleted.
Status erase_labels(Store& store, std::span<const records::Vm> vms);

}  // namespace caravan
