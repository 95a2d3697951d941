#include "agent/daemon/template_exchange.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "agent/host/name_claim.h"

namespace caravan {
namespace {

constexpr Duration kBusyPause = 500ms;

template <typename Labels>
std::string site_in(const Labels& labels) {
  const auto site = labels.find("site");
  return site != labels.end() ? site->second : "";
}

}  // namespace

Result<api::Template> TemplateExchange::fetch(const api::FetchTemplateRequest& request,
                                              const CalledOff& called_off) {
  RETURN_IF_ERROR(check_bandwidth(request.bandwidth_bits_per_s()));
  if (request.only_own()) {
    RETURN_IF_ERROR(templates_.resolve(request.name(), TemplateUse::kCopy).status());
    return templates_.find(request.name()).value_or(api::Template());
  }
  const Locked locked(host_.lock);
  const NameClaim claim(host_.lock, fetching_, request.name());
  Result<api::Template> fetched;
  host_.lock.unlocked([&] { fetched = fetch_unless_held(request, called_off); });
  return fetched;
}

Result<api::Template> TemplateExchange::fetch_unless_held(const api::FetchTemplateRequest& request,
                                                          const CalledOff& called_off) {
  templates_.note_request(request.name(), request.id());
  ASSIGN_OR_RETURN(const TemplateIdentity meant,
                   templates_.resolve(request.name(), TemplateUse::kCopy));
  const api::TemplateList checked = templates_.check({request.name()});
  for (const api::Template& own : checked.templates()) {
    if (!own.held()) continue;
    templates_.note_request(request.name());  // It may have been created just now.
    if (own.on_disk()) return own;
    return error(Code::kFailedPrecondition, "host {} has template {} in memory, but {}",
                 host_.name(), own.name(), own.problem());
  }
  return fetch_from_any(meant, request, called_off);
}

bool TemplateExchange::vouches(const std::string& host, const records::Template& record) {
  const Result<HostEntry> holder = host_.registry.host(host);
  if (!holder.ok()) return false;
  const Result<Endpoint> address = Endpoint::parse(holder->record.data_address());
  if (!address.ok()) return false;
  const Status sound = ask_to_vouch(host_.name(), {host, *address}, record, tls_);
  if (!sound.ok())
    spdlog::info("template {}: the copy on {} does not count: {}", record.name(), host,
                 tidy_text(message_of(sound)));
  return sound.ok();
}

// Others who need the template wait until it is known to stay.
Status TemplateExchange::with_template(const std::string& name, const CalledOff& called_off,
                                       const std::function<Status()>& work) {
  const Result<TemplateIdentity> meant = templates_.resolve(name, TemplateUse::kNewVm);
  RETURN_IF_ERROR(meant.status());
  const auto fetch_and_work = [&] {
    RETURN_IF_ERROR(host_.check_open());
    const bool is_new = !templates_.find(name);
    api::FetchTemplateRequest request;
    request.set_name(name);
    RETURN_IF_ERROR(fetch_from_any(*meant, request, called_off).status());
    Status done = work();
    if (!done.ok() && is_new) templates_.undo_import(name);
    return done;
  };
  {
    const Locked locked(host_.lock);
    const NameClaim claim(host_.lock, fetching_, name);
    if (!host_.store().templates().held_as(name)) {
      Status done;
      host_.lock.unlocked([&] { done = fetch_and_work(); });
      return done;
    }
  }
  return work();
}

Result<api::Template> TemplateExchange::fetch_from_any(const TemplateIdentity& meant,
                                                       const api::FetchTemplateRequest& request,
                                                       const CalledOff& called_off) {
  const std::string& name = request.name();
  const TemplateOrder order{.identity = meant,
                            .bandwidth_bits_per_s = request.bandwidth_bits_per_s(),
                            .called_off = called_off};

  std::map<std::string, std::string> failures;  // By holder.
  for (bool busy = true; busy && !called_off();) {
    busy = false;
    ASSIGN_OR_RETURN(const std::vector<HostEntry> holders, nearest_holders(request));
    for (const HostEntry& holder : holders) {
      if (failures.contains(holder.record.name())) continue;
      // A neighbour that is busy is still better than another site.
      if (busy && site_in(holder.record.labels()) != site_in(holders.front().record.labels()))
        break;
      const Result<Fetched> fetched = fetch_from(holder.record, order);
      if (absl::IsNotFound(fetched.status()) || absl::IsDataLoss(fetched.status())) {
        failures[holder.record.name()] = message_of(fetched.status());
        continue;
      }
      RETURN_IF_ERROR(fetched.status());
      if (*fetched) return **fetched;
      busy = true;
    }
    if (busy) host_.platform.sleep(kBusyPause);
  }
  return error(
      Code::kFailedPrecondition,
      "host {} cannot fetch template {} from any host that holds it ({}); see `caravan "
      "template list`",
      host_.name(), name,
      failures.empty() ? "none is up" : absl::StrJoin(failures, "; ", absl::PairFormatter(": ")));
}

// A host that has the template only on disk counts among the holders itself.
Result<std::vector<HostEntry>> TemplateExchange::nearest_holders(
    const api::FetchTemplateRequest& request) {
  ASSIGN_OR_RETURN(std::vector<HostEntry> holders, host_.registry.holders_of(request.name()));
  std::ranges::shuffle(holders, std::mt19937_64(host_.platform.fresh_seed()));
  std::ranges::stable_sort(holders, {}, [&](const HostEntry& holder) {
    return std::tuple(holder.record.name() != host_.name(), holder.record.name() != request.from(),
                      site_in(holder.record.labels()) != site_in(host_.labels));
  });
  return holders;
}

Result<Fetched> TemplateExchange::fetch_from(const records::Host& holder, TemplateOrder order) {
  const Result<Endpoint> address = Endpoint::parse(holder.data_address());
  if (!address.ok()) return error(Code::kNotFound, "its record in etcd is damaged");
  const Peer peer{holder.name(), *address};
  Result<Fetched> fetched = receive_template(host_, templates_, order, peer, tls_);
  // Frames that came with a migration may be wrong, and another release may read a recipe
  // otherwise.
  if (absl::IsDataLoss(fetched.status())) {
    order.thrifty = false;
    fetched = receive_template(host_, templates_, order, peer, tls_);
  }
  if (fetched.ok() && *fetched)
    spdlog::info("template {}: fetched from {}", order.identity.name, holder.name());
  return fetched;
}

Status TemplateExchange::serve(Caller caller) {
  if (!take_place(caller.hello.source()))
    return send_template(host_, templates_, *caller.stream, /*busy=*/true);
  host_.platform.spawn("template", [this, fetcher = std::make_shared<Caller>(std::move(caller))] {
    const Status sent = send_template(host_, templates_, *fetcher->stream, /*busy=*/false);
    if (!sent.ok())
      spdlog::warn("cannot send a template to {}: {}", fetcher->hello.source(), message_of(sent));
    const MutexLock lock(mutex_);
    fetchers_.erase(fetchers_.find(fetcher->hello.source()));
  });
  return ok();
}

bool TemplateExchange::take_place(const std::string& fetcher) {
  const MutexLock lock(mutex_);
  if (fetchers_.size() >= kMostSentAtOnce || fetchers_.count(fetcher) >= kMostSentToOne)
    return false;
  fetchers_.insert(fetcher);
  return true;
}

}  // namespace caravan
