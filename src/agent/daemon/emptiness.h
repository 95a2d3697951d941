#pragma once

#include "agent/daemon/template_exchange.h"
#include "agent/host/migrations.h"

namespace caravan {

// The one answer to whether this machine may be switched off. Call it without the lock. See
// journal/switching-off.md.
api::Emptiness check_empty(Host& host, const Migrations& migrations, Templates& templates,
                           TemplateExchange& exchange);

}  // namespace caravan
