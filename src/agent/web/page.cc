#include "agent/web/page.h"

#include <algorithm>
#include <filesystem>

#include "agent/web/files.h"
#include "base/ids.h"
#include "base/json/json.h"
#include "registry/records/entries.h"

namespace caravan {
namespace {

HttpReply file_reply(const WebFile& file) {
  const std::map<std::string, std::string> types = {{".css", "text/css"},
                                                    {".html", "text/html"},
                                                    {".js", "text/javascript"},
                                                    {".svg", "image/svg+xml"}};
  return {std::string(file.text),
          types.at(std::filesystem::path(file.name).extension()) + "; charset=utf-8"};
}

HttpReply json_reply(const Json& json) { return {to_line(json), "application/json"}; }

// The newest first: all that are under way, and the last of the others. None has its lists of VMs.
Json summaries_of(std::vector<api::Migration> migrations) {
  std::ranges::sort(migrations, std::greater(), &api::Migration::started_unix_ms);
  Json summaries = Json::array();
  size_t ended = 0;
  for (api::Migration& status : migrations) {
    if (is_final(status) && ++ended > Overview::kMostEnded) continue;
    const int vms = status.vms_size();
    status.clear_vms();
    status.clear_committed_vms();
    status.clear_guests();
    status.clear_timeline();
    summaries.emplace_back(as_json(status))["vm_count"] = vms;
  }
  return summaries;
}

// The hook's command line or its output may hold a secret, and anybody may read the page.
Json progress_of(std::vector<api::Roll> rolls) {
  for (api::Roll& roll : rolls) {
    roll.clear_options();
    roll.clear_seal();
    for (api::RollHost& host : *roll.mutable_hosts()) host.clear_hook_output();
  }
  return as_json(rolls);
}

}  // namespace

void add_page(HttpServer& server, Outlook& outlook) {
  for (const WebFile& file : web_files()) {
    server.get(file.name == "index.html" ? "/" : fmt::format("/{}", file.name),
               [file](const std::string&) { return file_reply(file); });
  }
  server.get("/api/overview", [&](const std::string&) -> Result<HttpReply> {
    ASSIGN_OR_RETURN(Overview overview, outlook.overview());
    for (api::Host& host : overview.hosts) host.clear_templates();
    return json_reply({{"only_host", overview.only_host},
                       {"gaps", overview.gaps},
                       {"rolls", progress_of(std::move(overview.rolls))},
                       {"hosts", as_json(overview.hosts)},
                       {"migrations", summaries_of(std::move(overview.migrations))}});
  });
  server.get("/api/events", [&](const std::string&) -> Result<HttpReply> {
    ASSIGN_OR_RETURN(const std::vector<api::Event> events, outlook.events());
    return json_reply(as_json(events));
  });
  server.get("/api/hosts/*", [&](const std::string& name) -> Result<HttpReply> {
    RETURN_IF_ERROR(check_name("host", name));
    ASSIGN_OR_RETURN(const HostDetail detail, outlook.host(name));
    return json_reply({{"host", as_json(detail.host)},
                       {"vms", as_json(detail.vms)},
                       {"census", as_json(detail.census)}});
  });
  server.get("/api/migrations/*", [&](const std::string& id) -> Result<HttpReply> {
    RETURN_IF_ERROR(check_name("migration", id));
    ASSIGN_OR_RETURN(const api::Migration status, outlook.migration(id));
    return json_reply(as_json(status));
  });
}

}  // namespace caravan
