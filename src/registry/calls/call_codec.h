#pragma once

// The registry's structs as messages of calls.proto, and back.

#include <vector>

#include "proto/calls.pb.h"
#include "registry/records/entries.h"

namespace caravan {

template <typename Item>
std::vector<Item> vector_of(const google::protobuf::RepeatedPtrField<Item>& items) {
  return {items.begin(), items.end()};
}

calls::Outcome to_message(std::optional<Outcome> outcome);
std::optional<Outcome> from_message(calls::Outcome outcome);

calls::Migration to_message(const Decision& decision);
calls::Migration to_message(const MigrationEntry& entry);
MigrationEntry from_message(const calls::Migration& message);

}  // namespace caravan
