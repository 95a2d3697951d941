#pragma once

#include <string>
#include <vector>

#include "proto/calls.pb.h"
#include "registry/store/store.h"

namespace caravan {

// The keys that a call rests on.
struct Grounds {
  // `authorize` reads these, and the call writes nothing once one has changed.
  std::vector<KeyRange> records;
  // It reads these too, for a limit that need not be exact.
  std::vector<KeyRange> advice;
  // The call writes nothing if one has changed since its caller sent it. Whatever undoes the call
  // writes one of them, so that a late copy of it cannot do it again.
  std::vector<KeyRange> fences;
};

// Safe for any request.
Grounds grounds_of(const std::string& caller, const calls::Request& request);

// The migration or round that the call names, if any.
std::string migration_named(const calls::Request& request);

// Null unless the call is a step of one.
const calls::Step* step_in(const calls::Request& request);

}  // namespace caravan
