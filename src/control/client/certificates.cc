#include "control/client/certificates.h"

#include <map>
#include <thread>

#include "registry/access.h"
#include "registry/keys.h"
#include "registry/permissions.h"

namespace caravan {
namespace {

Result<std::set<Principal>> revoked_in(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const std::vector<Issued> latest, certificates_in(directory));
  std::set<Principal> revoked;
  for (const Issued& issued : latest) {
    if (issued.revoked) revoked.insert(issued.holder);
  }
  return revoked;
}

// etcd lets anybody renew a lease, so a host that it has shut out would still look alive.
Status end_sign_of_life(const Client& client, const std::string& host) {
  const Result<HostEntry> entry = client.registry().host(host);
  if (!entry.ok()) return absl::IsUnavailable(entry.status()) ? entry.status() : ok();
  return entry->alive ? client.registry().sign_off({host, entry->record.incarnation()}) : ok();
}

// `has_it` looks at what a host has published, and is empty for one that is not concerned.
Result<Delivery> await(const Client& client,
                       const std::function<std::optional<bool>(const HostEntry&)>& has_it) {
  const Instant deadline = Clock::now() + 4 * Keyring::kLookInterval;
  for (;; std::this_thread::sleep_for(500ms)) {
    ASSIGN_OR_RETURN(const std::vector<HostEntry> hosts, client.registry().hosts());
    Delivery delivery;
    for (const HostEntry& host : hosts) {
      const std::optional<bool> done = has_it(host);
      if (!done) continue;
      auto& behind = host.alive ? delivery.unconfirmed : delivery.unreachable;
      (*done ? delivery.confirmed : behind).push_back(host.record.name());
    }
    if (delivery.unconfirmed.empty() || Clock::now() > deadline) return delivery;
  }
}

}  // namespace

Result<Revocations> publish_revocations(const Client& client, const std::string& etcd_urls,
                                        const std::filesystem::path& directory) {
  const KeyRange key = KeyRange::only(keys::revocations());
  Revocations merged;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot before, client.store().read({key}));
    ASSIGN_OR_RETURN(merged, merge_revocations(directory, before.value_of(key.begin)));
    if (merged.serials.empty() || before.has(key.begin, merged.pem)) return true;
    return try_write(client.store(),
                     {.conditions = {Condition::not_written_since(key, before.revision)},
                      .writes = {{key.begin, merged.pem}}});
  }));
  if (merged.serials.empty()) return merged;

  ASSIGN_OR_RETURN(const std::set<Principal> revoked, revoked_in(directory));
  RETURN_IF_ERROR(expel_from_etcd(etcd_urls, client.security(), revoked));
  for (const Principal& holder : revoked) {
    if (!holder.is_person()) RETURN_IF_ERROR(end_sign_of_life(client, holder.name));
  }
  return merged;
}

Result<Delivery> deliver_revocations(const Client& client, const std::string& etcd_urls,
                                     const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const Revocations list, publish_revocations(client, etcd_urls, directory));
  ASSIGN_OR_RETURN(const std::set<Principal> revoked, revoked_in(directory));
  return await(client, [&](const HostEntry& host) -> std::optional<bool> {
    if (revoked.contains({Principal::Role::kHost, host.record.name()})) return std::nullopt;
    return host.figures.revoked_certificates() >= list.serials.size();
  });
}

Result<Delivery> deliver_renewals(const Client& client, std::span<const Issued> hosts) {
  std::map<std::string, int64_t> expiries;
  for (const std::span<const Issued> batch : batches_of(hosts, Transaction::kMaxOperations / 2)) {
    Transaction write;
    for (const Issued& issued : batch) {
      if (expiries.emplace(issued.holder.name, issued.expires_unix_ms).second)
        write.writes.push_back({keys::renewal(issued.holder.name), issued.pem});
    }
    RETURN_IF_ERROR(client.store().transact(write).status());
  }
  std::set<std::string> longer_lived;
  const auto has_it = [&](const HostEntry& host) -> std::optional<bool> {
    const auto wanted = expiries.find(host.record.name());
    if (wanted == expiries.end()) return std::nullopt;
    const int64_t in_use = host.figures.certificate_expires_unix_ms();
    if (in_use <= wanted->second) return in_use == wanted->second;
    longer_lived.insert(wanted->first);
    return std::nullopt;
  };
  ASSIGN_OR_RETURN(Delivery delivery, await(client, has_it));
  delivery.longer_lived.assign(longer_lived.begin(), longer_lived.end());
  return delivery;
}

}  // namespace caravan
