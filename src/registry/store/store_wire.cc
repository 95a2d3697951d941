#include "registry/store/store_wire.h"

#include "base/ids.h"

namespace caravan {
namespace {

void set(store::KeyRange& message, const KeyRange& range) {
  message.set_begin(range.begin);
  if (range.end != KeyRange::only(range.begin).end) message.set_end(range.end);
}

KeyRange range_of(const auto& step) {
  const store::KeyRange& range = step.range();
  return range.end().empty() ? KeyRange::only(range.begin()) : KeyRange{range.begin(), range.end()};
}

std::optional<std::string> value_of(const auto& step) {
  return step.has_value() ? std::optional(step.value()) : std::nullopt;
}

}  // namespace

store::Transaction to_wire(const Transaction& transaction) {
  store::Transaction message;
  for (const Condition& condition : transaction.conditions) {
    store::Condition& out = *message.add_conditions();
    set(*out.mutable_range(), condition.range);
    if (condition.value) out.set_value(*condition.value);
    out.set_revision(raw(condition.revision));
  }
  for (const Write& write : transaction.writes) {
    store::Write& out = *message.add_writes();
    out.set_key(write.key);
    if (write.value) out.set_value(*write.value);
    out.set_lease(raw(write.lease));
  }
  for (const Transaction& part : transaction.parts) *message.add_parts() = to_wire(part);
  for (const Read& read : transaction.reads) {
    store::Read& out = *message.add_reads();
    set(*out.mutable_range(), read.range);
    out.set_limit(static_cast<uint32_t>(read.limit));
    out.set_revision(raw(read.revision));
  }
  message.set_ordered(transaction.ordered);
  if (const std::optional<HostPick>& pick = transaction.pick) {
    message.mutable_pick()->mutable_labels()->insert(pick->labels.begin(), pick->labels.end());
    message.mutable_pick()->set_neighbours_of(pick->neighbours_of);
    message.mutable_pick()->set_limit(pick->limit);
  }
  return message;
}

Transaction from_wire(const store::Transaction& message) {
  Transaction transaction{.ordered = message.ordered()};
  for (const store::Condition& each : message.conditions())
    transaction.conditions.push_back({range_of(each), value_of(each), Revision{each.revision()}});
  for (const store::Write& each : message.writes())
    transaction.writes.push_back({each.key(), value_of(each), LeaseId{each.lease()}});
  for (const store::Transaction& each : message.parts())
    transaction.parts.push_back(from_wire(each));
  for (const store::Read& each : message.reads())
    transaction.reads.push_back({range_of(each), each.limit(), Revision{each.revision()}});
  if (const store::HostPick& pick = message.pick(); message.has_pick())
    transaction.pick = {
        {pick.labels().begin(), pick.labels().end()}, pick.neighbours_of(), pick.limit()};
  return transaction;
}

store::Reply to_wire(Store::Reply reply) {
  store::Reply message;
  message.set_revision(raw(reply.revision));
  message.set_applied(reply.applied);
  for (auto& [key, entry] : reply.entries) {
    store::Reply::Entry& out = *message.add_entries();
    out.set_key(key);
    out.set_value(std::move(entry.value));
    out.set_lease(raw(entry.lease));
  }
  return message;
}

Store::Reply from_wire(store::Reply message) {
  Store::Reply reply;
  reply.revision = Revision{message.revision()};
  reply.applied = message.applied();
  for (store::Reply::Entry& each : *message.mutable_entries()) {
    reply.entries.emplace_hint(
        reply.entries.end(), std::move(*each.mutable_key()),
        Snapshot::Entry{std::move(*each.mutable_value()), LeaseId{each.lease()}});
  }
  return reply;
}

}  // namespace caravan
