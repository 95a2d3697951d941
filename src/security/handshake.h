#pragma once

// gRPC says only that a handshake has failed, or that the peer has hung up. This finds out why.

#include <string>

#include "base/endpoint.h"
#include "security/credentials.h"

namespace caravan {

bool may_be_of_a_handshake(const std::string& failure);  // By gRPC's words.

// If so, this makes another, for up to a few seconds. It
// gives what is wrong and what to do, or nothing if it finds no fault. A member's certificate must
// also name the address at which it is called.
std::string handshake_fault(const std::string& failure, const HostPort& peer,
                            const Security& security);

}  // namespace caravan
