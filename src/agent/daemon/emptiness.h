#pragma once

#include "agent/daemon/template_exchange.h"
#include "agent/migrations/migrations.h"

namespace caravan {

// The one answer to whether this machine may be switched off. Call it without the lock. See
// journal/switching-off.md.
api::Emptiness check_empty(Host& host, const Migrations& migrations, Templates& templates,
                           TemplateExchange& exchange);

// Returns once the agent's end would take no last copy of a template with it. Meanwhile it tries to
// write their files, and says in the log what it waits for. Call it without the lock.
void await_saved_templates(Host& host, Templates& templates, TemplateExchange& exchange);

// FAILED_PRECONDITION unless the host has a cordon that only an operator can lift.
Status check_lasting_cordon(Host& host);

}  // namespace caravan
