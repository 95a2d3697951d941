#pragma once

// The protocol's messages, as they are on the wire.

#include <optional>

#include "base/status.h"
#include "migration/protocol/events.h"
#include "proto/wire.pb.h"

namespace caravan {

void encode(const protocol::PeerMessage& header, wire::Header& encoded);
// Empty if it is not one of the protocol's. What it names is checked against the size of the group.
Result<std::optional<protocol::Event>> decode(const wire::Header& encoded, size_t guests);

}  // namespace caravan
