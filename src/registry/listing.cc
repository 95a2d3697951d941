#include "registry/listing.h"

#include "registry/access.h"
#include "registry/keys.h"
#include "registry/store_wire.h"

namespace caravan {
namespace {

using store::Page;
using store::Query;

// `take` says how many items the page had.
Status for_each_page(Store& store, Query query, const std::function<size_t(Page&)>& take) {
  do {
    ASSIGN_OR_RETURN(Page page, store.list(query));
    const size_t items = take(page);
    if (query.limit() > 0 && items >= query.limit()) break;
    if (query.limit() > 0) query.set_limit(query.limit() - items);
    query.set_first(page.next());
  } while (!query.first().empty());
  return ok();
}

}  // namespace

std::string site_of(const records::Host& host) {
  return host.labels().contains("site") ? host.labels().at("site") : "";
}

Result<std::vector<HostEntry>> find_hosts(Store& store, Query query) {
  query.set_of(Query::HOSTS);
  std::vector<HostEntry> hosts;
  RETURN_IF_ERROR(for_each_page(store, query, [&](Page& page) {
    const Store::Reply found = from_wire(std::move(*page.mutable_keys()));
    const std::vector<std::string> names = names_under(found, keys::hosts());
    for (const std::string& name : names) {
      // A host whose record is damaged cannot be reached, but it may well have guests.
      hosts.push_back(host_in(found, name).value_or(HostEntry()));
      hosts.back().record.set_name(name);
    }
    return names.size();
  }));
  return hosts;
}

Result<FoundVms> find_vms(Store& store, Query query) {
  query.set_of(Query::VMS);
  FoundVms found;
  RETURN_IF_ERROR(for_each_page(store, query, [&](Page& page) {
    std::ranges::move(*page.mutable_vms(), std::back_inserter(found.vms));
    for (const auto& [vm, own] : page.labels())
      found.labels[vm].insert(own.labels().begin(), own.labels().end());
    return page.vms_size();
  }));
  return found;
}

Result<Rosters> find_rosters(Store& store, const std::vector<std::string>& hosts) {
  Query query;
  query.set_of(Query::ROSTERS);
  query.mutable_hosts()->Add(hosts.begin(), hosts.end());
  Rosters rosters;
  RETURN_IF_ERROR(for_each_page(store, query, [&](Page& page) {
    const Store::Reply found = from_wire(std::move(*page.mutable_keys()));
    for (const std::string& name : names_under(found, keys::hosts())) {
      Result<records::Roster> roster = decode<records::Roster>(found, keys::roster(name));
      if (roster.ok() && found.has(keys::alive(name)) &&
          found.has(keys::incarnation(name), std::to_string(roster->incarnation())))
        rosters[name] = *std::move(roster);
    }
    return 0;
  }));
  return rosters;
}

}  // namespace caravan
