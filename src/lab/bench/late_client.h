#pragma once

#include "base/clock.h"
#include "base/socket.h"
#include "base/status.h"

namespace caravan {

// How long a guest takes to answer a new connection. The crowd's clients follow their guests at the
// handover, so only this shows how a client fares that was idle until the drain had ended.
Result<Duration> time_first_reply(Endpoint address, Duration patience);

}  // namespace caravan
