#include "control/client/certificates.h"

#include <map>
#include <thread>

#include "base/file.h"
#include "control/client/parallel.h"
#include "registry/access.h"
#include "registry/keys.h"

namespace caravan {
namespace {

// A host that is shut out cannot sign off, and would look alive until it was missed.
Status end_sign_of_life(const Client& client, const std::string& host) {
  const Result<HostEntry> entry = client.registry().host(host);
  if (!entry.ok()) return absl::IsUnavailable(entry.status()) ? entry.status() : ok();
  return entry->alive ? client.registry().sign_off({host, entry->record.incarnation()}) : ok();
}

enum class Answer { kHasIt, kNotYet, kKeepsLongerLived };
using Question = std::function<Answer(const AgentClient&)>;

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
    const std::vector<Answer> answers = map_in_parallel(hosts, [&](const HostEntry& host) {
      return ask(client.agent(host.record.name(), host.record.api_address()));
    });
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

Result<Revocations> publish_revocations(const Client& client,
                                        const std::filesystem::path& directory) {
  const KeyRange key = KeyRange::only(keys::revocations());
  Revocations merged;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot before, client.store().read({key}));
    ASSIGN_OR_RETURN(merged, merge_revocations(directory, before.value_of(key.begin)));
    if (merged.empty() || before.has(key.begin, merged.pem)) return true;
    return try_write(client.store(),
                     {.conditions = {Condition::not_written_since(key, before.revision)},
                      .writes = {{key.begin, merged.pem}}});
  }));
  if (merged.empty()) return merged;

  ASSIGN_OR_RETURN(const auto holders, holders_in(directory));
  for (const auto& [holder, is_revoked] : holders) {
    if (is_revoked && !holder.is_person()) RETURN_IF_ERROR(end_sign_of_life(client, holder.name));
  }
  return merged;
}

Status publish_renewals(const Client& client, const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const std::vector<Issued> renewals, renewals_in(directory));
  const auto order = [](const Certificate& one) {
    return std::pair(one.issued_unix_ms, one.expires_unix_ms);
  };
  for (const Issued& issued : renewals) {
    const KeyRange key = KeyRange::only(keys::renewal(issued.holder.name));
    RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
      ASSIGN_OR_RETURN(const Snapshot before, client.store().read({key}));
      const Result<Certificate> there = Certificate::parse(before.value_of(key.begin));
      if (there.ok() && order(*there) >= order(issued)) return true;
      return try_write(client.store(),
                       {.conditions = {Condition::not_written_since(key, before.revision)},
                        .writes = {{key.begin, issued.pem}}});
    }));
  }
  return ok();
}

Result<Delivery> deliver_revocations(const Client& client, const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const Revocations list, publish_revocations(client, directory));
  ASSIGN_OR_RETURN(const auto holders, holders_in(directory));
  std::set<std::string> trusted;
  std::set<std::string> revoked;
  for (const auto& [holder, is_revoked] : holders) {
    if (holder.role == Principal::Role::kHost) (is_revoked ? revoked : trusted).insert(holder.name);
  }
  const auto has_it = [&](const AgentClient& agent) {
    return agent.take_revocations(list.pem).ok() ? Answer::kHasIt : Answer::kNotYet;
  };
  return await(
      client, trusted, [&](const std::string& host) { return !revoked.contains(host); }, has_it);
}

Result<Delivery> deliver_renewals(const Client& client, std::span<const Issued> hosts) {
  std::map<std::string, int64_t> expiries;
  for (const std::span<const Issued> batch : batches_of(hosts, Transaction::kMaxOperations / 2)) {
    std::vector<Write> writes;
    std::vector<KeyRange> ranges;
    for (const Issued& issued : batch) {
      if (!expiries.emplace(issued.holder.name, issued.expires_unix_ms).second) continue;
      writes.push_back({keys::renewal(issued.holder.name), issued.pem});
      ranges.push_back(KeyRange::only(writes.back().key));
    }
    RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
      ASSIGN_OR_RETURN(const Snapshot before, client.store().read(ranges));
      Transaction write{.writes = writes};
      for (const KeyRange& key : ranges)
        write.conditions.push_back(Condition::not_written_since(key, before.revision));
      return try_write(client.store(), write);
    }));
  }
  const auto has_it = [&](const AgentClient& agent) {
    const Result<api::Host> said = agent.get_host();
    const int64_t wanted = expiries.at(agent.host());
    if (!said.ok() || said->certificate_expires_unix_ms() < wanted) return Answer::kNotYet;
    return said->certificate_expires_unix_ms() == wanted ? Answer::kHasIt
                                                         : Answer::kKeepsLongerLived;
  };
  std::set<std::string> names;
  for (const auto& [name, expiry] : expiries) names.insert(name);
  return await(
      client, names, [&](const std::string& host) { return names.contains(host); }, has_it);
}

}  // namespace caravan
