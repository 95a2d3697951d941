#pragma once

#include "agent/daemon/disk_keeper.h"
#include "agent/daemon/reports/prospects.h"
#include "agent/daemon/template_exchange.h"
#include "agent/daemon/template_keeper.h"
#include "agent/drain/drains.h"
#include "agent/host/sync_loop.h"
#include "agent/migrations/migrations.h"
#include "agent/saves/saves.h"
#include "agent/templates/template_reports.h"

namespace caravan {

// The one list of what an agent is made of. A feature is a member
// here that implements Part and is named in the constructor. Service passes its calls on to it.
struct Parts {
  // All must last as long as the process.
  Parts(Host& host, Migrations& migrations, Saves& saves, SyncLoop& loop, Folder& template_folder,
        const TlsContext& tls)
      : host(host),
        migrations(migrations),
        saves(saves),
        templates(host, template_folder),
        template_reports(host, templates, loop),
        exchange(host, templates, tls) {
    const Locked locked(host.lock);
    host.parts = {&saves, &template_keeper, &disk_keeper, &prospects};
  }

  Host& host;
  Migrations& migrations;
  Saves& saves;
  Templates templates;
  TemplateReports template_reports;
  TemplateExchange exchange;
  Drains drains{host, migrations, saves};
  Prospects prospects{host, migrations, drains, saves.site().folder};
  TemplateKeeper template_keeper{host, templates, template_reports, exchange};
  DiskKeeper disk_keeper{host, templates};
};

}  // namespace caravan
