#include "control/client/certificates.h"

#include <map>
#include <thread>

#include "control/client/parallel.h"
#include "registry/records/access.h"
#include "registry/records/joining_keys.h"
#include "registry/recovery/generation.h"
#include "security/grpc_security.h"

namespace caravan {
namespace {

// A host that is shut out cannot sign off, and would look alive until it was missed.
Status end_sign_of_life(const Client& client, const std::string& host) {
  const Result<HostEntry> entry = client.registry().host(host);
  if (!entry.ok()) return absl::IsUnavailable(entry.status()) ? entry.status() : ok();
  return entry->alive ? client.registry().sign_off({host, entry->record.incarnation()}) : ok();
}

// Of one key, an agent keeps the certificate that lasts longer. Of two keys, the one with the later
// renewal is in use, unless it has been revoked or that date is yet to come.
bool is_as_good(const std::string& pem, const Issued& ours, const Keyring& keyring) {
  const Result<Certificate> there = Certificate::parse(pem);
  if (!there.ok() || !keyring.admit(*there).ok()) return pem == ours.pem;
  return have_one_key(*parse_certificate(pem), *parse_certificate(ours.pem))
             ? there->expires_unix_ms >= ours.expires_unix_ms
             : there->issued_unix_ms > ours.issued_unix_ms && there->issued_unix_ms <= unix_ms();
}

enum class Answer { kHasIt, kNotYet, kKeepsLongerLived };
using Question = std::function<Answer(const records::Host&)>;

// Only an agent's own answer counts, since whoever is being revoked may be able to write to etcd.
// `expected` are hosts to name even if etcd does not list them.
Result<Delivery> await(const Client& client, std::set<std::string> expected,
                       const std::function<bool(const std::string&)>& concerns,
                       const Question& ask) {
  const Instant deadline = Clock::now() + 4 * Keyring::kLookInterval;
  Delivery delivery;
  std::set<std::string> settled;
  for (;; std::this_thread::sleep_for(500ms)) {
    ASSIGN_OR_RETURN(std::vector<HostEntry> hosts, client.registry().hosts());
    std::erase_if(hosts, [&](const HostEntry& host) {
      return !concerns(host.record.name()) || settled.contains(host.record.name());
    });
    const std::vector<Answer> answers =
        map_in_parallel(hosts, [&](const HostEntry& host) { return ask(host.record); });
    delivery.unconfirmed.clear();
    for (size_t i = 0; i < hosts.size(); ++i) {
      const std::string& name = hosts[i].record.name();
      expected.insert(name);
      if (answers[i] == Answer::kHasIt || answers[i] == Answer::kKeepsLongerLived) {
        settled.insert(name);
        (answers[i] == Answer::kHasIt ? delivery.confirmed : delivery.longer_lived).push_back(name);
      } else if (hosts[i].alive) {
        delivery.unconfirmed.push_back(name);
      }
    }
    if (delivery.unconfirmed.empty() || Clock::now() > deadline) break;
  }
  settled.insert(delivery.unconfirmed.begin(), delivery.unconfirmed.end());
  std::ranges::set_difference(expected, settled, std::back_inserter(delivery.unreachable));
  std::ranges::sort(delivery.confirmed);
  std::ranges::sort(delivery.longer_lived);
  return delivery;
}

}  // namespace

Status fetch_revocations(const Client& client, const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const Snapshot found,
                   client.store().read({KeyRange::only(keys::revocations())}));
  return merge_revocations(directory, found.value_of(keys::revocations())).status();
}

Result<bool> publish_revocations(const Client& client, const std::filesystem::path& directory) {
  const KeyRange key = KeyRange::only(keys::revocations());
  bool changed = false;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot before, client.store().read({key}));
    ASSIGN_OR_RETURN(const Revocations merged,
                     merge_revocations(directory, before.value_of(key.begin)));
    changed = !merged.pem.empty() && !before.has(key.begin, merged.pem);
    if (!changed) return true;
    return try_write(client.store(),
                     {.conditions = {Condition::not_written_since(key, before.revision)},
                      .writes = {{key.begin, merged.pem}}});
  }));
  return changed;
}

Result<bool> publish_renewals(const Client& client, std::span<const Issued> hosts) {
  bool changed = false;
  for (const std::span<const Issued> batch : batches_of(hosts, Transaction::kMaxOperations / 2)) {
    std::map<std::string, const Issued*> by_key;
    for (const Issued& issued : batch) by_key.emplace(keys::renewal(issued.holder.name), &issued);
    std::vector<KeyRange> ranges;
    for (const auto& [key, issued] : by_key) ranges.push_back(KeyRange::only(key));
    RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
      ASSIGN_OR_RETURN(const Snapshot before, client.store().read(ranges));
      Transaction write;
      for (const auto& [key, issued] : by_key) {
        if (is_as_good(before.value_of(key), *issued, *client.security())) continue;
        write.conditions.push_back(
            Condition::not_written_since(KeyRange::only(key), before.revision));
        write.writes.push_back({key, issued->pem});
      }
      if (write.writes.empty()) return true;
      changed = true;
      return try_write(client.store(), write);
    }));
  }
  return changed;
}

Result<std::set<std::string>> hosts_of_fleet(const Client& client) {
  ASSIGN_OR_RETURN(const Recovery recovery, read_recovery(client.store()));
  ASSIGN_OR_RETURN(const std::vector<HostEntry> listed, client.registry().hosts());
  std::set<std::string> names(recovery.awaited.begin(), recovery.awaited.end());
  for (const HostEntry& host : listed) names.insert(host.record.name());
  return names;
}

Result<std::vector<std::string>> joined_hosts(const Client& client) {
  ASSIGN_OR_RETURN(const Snapshot found, client.store().read({KeyRange::under(keys::joined())}));
  return names_under(found, keys::joined());
}

void wait_until_key_is_made(const Certificate& certificate) {
  std::this_thread::sleep_for(
      std::min<Duration>(certificate.key_made_unix_s * 1s - unix_ms() * 1ms, 1s));
}

Result<Delivery> deliver_revocations(const Client& client, const std::filesystem::path& directory,
                                     const std::set<Principal>& revoked) {
  ASSIGN_OR_RETURN(const Revocations list, revocations_in(directory));
  ASSIGN_OR_RETURN(std::set<std::string> expected, hosts_of_fleet(client));
  // Whoever is being revoked may have erased a host's record.
  ASSIGN_OR_RETURN(const std::vector<Issued> issued, certificates_in(directory));
  for (const Issued& each : issued) {
    if (each.holder.role == Principal::Role::kHost && !each.revoked)
      expected.insert(each.holder.name);
  }
  for (const std::string& host : hosts_among(revoked)) {
    expected.erase(host);
    RETURN_IF_ERROR(end_sign_of_life(client, host));
  }
  const auto is_revoked = [&](const std::string& host) {
    return revoked.contains({Principal::Role::kHost, host});
  };
  // A revoked host's VMs run on, and only this can tell it whom to keep from them.
  const bool of_a_person = std::ranges::any_of(revoked, &Principal::is_person);
  const auto without_list = std::make_shared<Keyring>(*client.security()->credentials());
  const auto has_it = [&](const records::Host& host) {
    const std::string& address = host.api_address();
    const AgentClient agent =
        is_revoked(host.name())
            ? AgentClient(host.name(), address,
                          channel_to_agent(without_list, host.name(), address), "")
            : client.agent(host.name(), address);
    return agent.take_revocations(list.pem).ok() ? Answer::kHasIt : Answer::kNotYet;
  };
  return await(
      client, expected, [&](const std::string& host) { return of_a_person || !is_revoked(host); },
      has_it);
}

Result<Delivery> deliver_renewals(const Client& client, const std::filesystem::path& directory,
                                  std::span<const Issued> hosts) {
  std::map<std::string, int64_t> expiries;
  for (const Issued& issued : hosts) expiries.emplace(issued.holder.name, issued.expires_unix_ms);
  const auto has_it = [&](const records::Host& host) {
    const Result<api::Host> said = client.agent(host.name(), host.api_address()).get_host();
    const int64_t wanted = expiries.at(host.name());
    if (!said.ok() || said->certificate_expires_unix_ms() < wanted) return Answer::kNotYet;
    return said->certificate_expires_unix_ms() == wanted ? Answer::kHasIt
                                                         : Answer::kKeepsLongerLived;
  };
  std::set<std::string> names;
  for (const auto& [name, expiry] : expiries) names.insert(name);
  const auto is_named = [&](const std::string& host) { return names.contains(host); };
  ASSIGN_OR_RETURN(Delivery delivery, await(client, names, is_named, has_it));
  if (delivery.unreachable.empty()) return delivery;

  // A host takes only a renewal of its own key, which the date that it last published tells.
  ASSIGN_OR_RETURN(const std::vector<HostEntry> fleet, client.registry().hosts());
  for (const HostEntry& host : fleet) {
    const std::string& name = host.record.name();
    const int64_t expiry = host.figures.certificate_expires_unix_ms();
    if (expiry == 0 || std::ranges::count(delivery.unreachable, name) == 0) continue;
    const auto renewal =
        std::ranges::find(hosts, Principal{Principal::Role::kHost, name}, &Issued::holder);
    ASSIGN_OR_RETURN(const bool fits, had_key_of(directory, *renewal, expiry));
    if (fits) continue;
    std::erase(delivery.unreachable, name);
    delivery.unconfirmed.push_back(name);
  }
  std::ranges::sort(delivery.unconfirmed);
  return delivery;
}

}  // namespace caravan
