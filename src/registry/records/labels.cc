#include "registry/records/labels.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "registry/records/access.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

Result<Snapshot> read_keys(Store& store, std::span<const records::Vm> vms) {
  if (vms.size() > Registry::kMaxGroup) return store.glance({KeyRange::under(keys::labels())});
  std::vector<KeyRange> ranges;
  for (const records::Vm& vm : vms) ranges.push_back(KeyRange::only(keys::labels(vm.name())));
  return store.glance(ranges);
}

Labels labels_in(const Snapshot& snapshot, const records::Vm& vm) {
  const std::string key = keys::labels(vm.name());
  if (!snapshot.has(key)) return {};
  const auto record = decode<records::Labels>(snapshot, key, [](auto&, auto&) { return ok(); });
  if (!record.ok() || record->uid() != vm.uid()) return {};
  return {record->labels().begin(), record->labels().end()};
}

Transaction replacement(const Snapshot& snapshot, const records::Vm& vm, const Labels& labels) {
  const std::string key = keys::labels(vm.name());
  records::Labels record;
  record.set_uid(vm.uid());
  record.mutable_labels()->insert(labels.begin(), labels.end());
  // Even without labels it is not erased, or a late copy of an earlier write would not be void.
  return {.conditions = {Condition::not_written_since(KeyRange::only(key), snapshot.revision)},
          .writes = {{key, record.SerializeAsString()}}};
}

}  // namespace

bool has_labels(const Labels& labels, const Labels& selector) {
  return std::ranges::includes(labels, selector);
}

std::string format_labels(const Labels& labels) {
  return absl::StrJoin(labels, ",", absl::PairFormatter("="));
}

Result<std::map<std::string, Labels>> read_labels(Store& store, std::span<const records::Vm> vms) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, read_keys(store, vms));
  std::map<std::string, Labels> labels;
  for (const records::Vm& vm : vms)
    labels.emplace_hint(labels.end(), vm.name(), labels_in(snapshot, vm));
  return labels;
}

Status change_labels(Store& store, const records::Vm& vm, const LabelChange& change) {
  return until_applied([&]() -> Result<bool> {
    const std::string key = keys::vm(vm.name());
    ASSIGN_OR_RETURN(const Snapshot snapshot,
                     store.read({KeyRange::only(key), KeyRange::only(keys::labels(vm.name()))}));
    // A later VM of the same name keeps its labels under the same key.
    records::Vm current;
    if (!snapshot.has(key) || !current.ParseFromString(snapshot.value_of(key)) ||
        current.uid() != vm.uid())
      return error(Code::kNotFound, "VM {} has just been deleted", vm.name());
    Labels labels = change.set;
    labels.merge(labels_in(snapshot, vm));
    for (const std::string& removed : change.removed) labels.erase(removed);
    Transaction write = replacement(snapshot, vm, labels);
    // A revision says nothing to an etcd that has been restored meanwhile.
    write.conditions.push_back(Condition::equals(key, snapshot.value_of(key)));
    return try_write(store, write);
  });
}

Status erase_labels(Store& store, std::span<const records::Vm> vms) {
  for (const auto group : batches_of(vms, Registry::kMaxGroup)) {
    ASSIGN_OR_RETURN(const Snapshot snapshot, read_keys(store, group));
    std::vector<Transaction> parts;
    for (const records::Vm& vm : group) {
      const std::string key = keys::labels(vm.name());
      records::Labels record;
      if (!snapshot.has(key) || !record.ParseFromString(snapshot.value_of(key)) ||
          record.uid() != vm.uid()) {
        continue;
      }
      parts.push_back({{Condition::not_written_since(KeyRange::only(key), snapshot.revision)},
                       {Write::erase(key)}});
    }
    Transaction erasure{.repeatable = true};
    erasure.add_parts(std::move(parts));
    if (!erasure.parts.empty()) RETURN_IF_ERROR(store.transact(erasure).status());
  }
  return ok();
}

}  // namespace caravan
