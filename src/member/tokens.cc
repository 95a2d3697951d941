#include "member/tokens.h"

#include <openssl/x509v3.h>

#include "base/endpoint.h"
#include "registry/records/access.h"
#include "registry/records/events.h"
#include "registry/records/joining_keys.h"
#include "registry/recovery/generation.h"

namespace caravan::member {
namespace {

using joining::Terms;
using Role = Principal::Role;

constexpr const char* kValid = "valid";
constexpr const char* kVoid = "void";

// The snapshot needs the generation too. A damaged record admits nobody.
TokenEntry entry_in(const Snapshot& found, const std::string& id) {
  Terms terms;
  if (!terms.ParseFromString(found.value_of(keys::token(id))) || !sanitize(terms).ok())
    terms.Clear();
  if (std::cmp_greater_equal(terms.joined_size(), terms.uses())) return {terms, "used up"};
  if (unix_ms() >= terms.expires_unix_ms()) return {terms, "expired"};
  return {terms, terms.data_generation() == generation_in(found).id() ? kValid : kVoid};
}

// Any of these shows that somebody has had a certificate in that name.
std::vector<KeyRange> traces_of(const std::string& host) {
  return {KeyRange::only(keys::incarnation(host)), KeyRange::only(keys::awaited(host)),
          KeyRange::only(keys::renewal(host)), KeyRange::only(keys::joined(host))};
}

Status taken(const std::string& host) {
  return error(Code::kAlreadyExists,
               "the name '{0}' is another host's; choose another, or to replace that host run "
               "`caravan certs revoke --host {0}` and then `caravan token create --host {0}`",
               host);
}

// Callers know a member by its address, and etcd knows its peers by their name.
Status check_not_a_members(const std::string& host, const Keyring& member) {
  const OpenSsl<X509> own = parse_certificate(member.credentials()->certificate);
  if (host != member.holder().name && !host.ends_with('.') && !Endpoint::parse_ip(host).ok() &&
      X509_check_host(own.get(), host.c_str(), 0, 0, nullptr) != 1)
    return ok();
  return invalid("a host named '{}' could pass for a member; choose another name", host);
}

Status check_terms(const TokenEntry& token, const std::string& host, uint32_t generation) {
  if (token.state != kValid) {
    return error(Code::kPermissionDenied, "the token is {}{}; `caravan token create` makes another",
                 token.state, token.state == kVoid ? ", since etcd has been restored" : "");
  }
  const Terms& terms = token.terms;
  if (!terms.host().empty() && terms.host() != host)
    return invalid("the token is for host '{}', and not for '{}'; see --name", terms.host(), host);
  if (generation == terms.name_generation()) return ok();
  return error(Code::kAlreadyExists,
               "host '{0}' has been revoked, so its name needs a token that was made since, by "
               "`caravan token create --host {0}`",
               host);
}

}  // namespace

Status add_token(Store& store, const std::string& id, Terms terms,
                 const std::vector<Issued>& in_folder, const Revocations& revoked) {
  const Principal named{Role::kHost, terms.host()};
  std::vector<std::string> issued;
  for (const Issued& each : in_folder) {
    if (each.holder.role == Role::kHost && !each.revoked) issued.push_back(each.holder.name);
  }
  if (named.name.empty()) {
    std::vector<KeyRange> ranges = {KeyRange::only(keys::generation())};
    for (const std::string& host : issued)
      ranges.push_back(KeyRange::only(keys::incarnation(host)));
    ASSIGN_OR_RETURN(const Snapshot known, store.read(ranges));
    for (const std::string& host : issued) {
      if (!known.has(keys::incarnation(host))) terms.add_reserved(host);
    }
  } else {
    terms.set_name_generation(revoked.generation_for(named));
    ASSIGN_OR_RETURN(const Snapshot traces, store.read(traces_of(named.name)));
    if (std::ranges::count(issued, named.name) > 0 ||
        (terms.name_generation() == 0 && !traces.entries.empty()))
      return taken(named.name);
  }
  ASSIGN_OR_RETURN(const Snapshot found, store.read({KeyRange::under(keys::token()),
                                                     KeyRange::only(keys::generation())}));
  terms.set_data_generation(generation_in(found).id());
  // A late copy of this write must not give spent uses back.
  Transaction write{{Condition::absent(KeyRange::only(keys::token(id)))},
                    {{keys::token(id), terms.SerializeAsString()}}};
  for (const std::string& other : names_under(found, keys::token())) {
    if (entry_in(found, other).terms.expires_unix_ms() < unix_ms() &&
        write.writes.size() < Transaction::kMaxOperations / 2)
      write.writes.push_back(Write::erase(keys::token(other)));
  }
  return store.transact(write).status();
}

Status delete_token(Store& store, const std::string& id) {
  ASSIGN_OR_RETURN(const Snapshot found, store.read({KeyRange::only(keys::token(id))}));
  if (found.entries.empty())
    return error(Code::kNotFound, "no token has the id '{}'; see `caravan token list`", id);
  const Transaction erasure{
      .conditions = {Condition::equals(keys::token(id), found.value_of(keys::token(id)))},
      .writes = {Write::erase(keys::token(id))}};
  ASSIGN_OR_RETURN(const bool erased, try_write(store, erasure));
  return erased ? ok() : delete_token(store, id);  // A host has just used it.
}

Result<std::map<std::string, TokenEntry>> read_tokens(Store& store) {
  ASSIGN_OR_RETURN(const Snapshot found, store.read({KeyRange::under(keys::token()),
                                                     KeyRange::only(keys::generation())}));
  std::map<std::string, TokenEntry> all;
  for (const std::string& id : names_under(found, keys::token())) all[id] = entry_in(found, id);
  return all;
}

Result<std::string> admit_host(Store& store, const Signer& signer, const Keyring& member,
                               const std::string& id, const joining::Request& request) {
  const std::string& host = request.host();
  RETURN_IF_ERROR(check_name("host", host));
  RETURN_IF_ERROR(check_not_a_members(host, member));
  const OpenSsl<EVP_PKEY> key = parse_public_der(request.key());
  if (!key) return invalid("the host's key is not one of P-256");
  // If the name is revoked from now on, that covers this certificate too.
  const Revocations revoked = member.revocations();
  const uint32_t generation = revoked.generation_for({Role::kHost, host});
  const int64_t key_made = std::max(unix_ms() / 1000, revoked.cutoff_for({Role::kHost, host}) + 1);

  const std::vector<KeyRange> signs_of_another =
      generation == 0 ? traces_of(host) : std::vector{KeyRange::only(keys::alive(host))};
  std::vector<KeyRange> ranges = signs_of_another;
  for (const std::string& each : {keys::token(id), keys::joined(host), keys::generation()})
    ranges.push_back(KeyRange::only(each));

  std::string pem;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot found, store.read(ranges));
    if (!found.has(keys::token(id))) {
      return error(Code::kPermissionDenied,
                   "the token has been deleted; `caravan token create` makes another");
    }
    pem = found.value_of(keys::joined(host));
    const Result<Certificate> earlier = Certificate::parse(pem);
    if (earlier.ok() && generation_of(earlier->serial) >= generation) {
      const std::string its = public_der(*X509_get0_pubkey(parse_certificate(pem).get()));
      const bool is_repeat = its == request.key() || its == request.installed_key();
      if (is_repeat && member.admit(*earlier).ok()) return true;
      return taken(host);
    }
    TokenEntry token = entry_in(found, id);
    RETURN_IF_ERROR(check_terms(token, host, generation));
    if (std::ranges::count(token.terms.reserved(), host) > 0) return taken(host);

    Transaction write{
        {Condition::equals(keys::token(id), found.value_of(keys::token(id))),
         Condition::not_written_since(KeyRange::only(keys::joined(host)), found.revision)}};
    for (const KeyRange& sign : signs_of_another) {
      if (found.has(sign.begin)) return taken(host);
      write.conditions.push_back(Condition::absent(sign));
    }
    ASSIGN_OR_RETURN(
        pem, signer.certify_host(host, *key, usual_life(Role::kHost), generation, key_made));
    token.terms.add_joined(host);
    write.writes = {{keys::token(id), token.terms.SerializeAsString()}, {keys::joined(host), pem}};
    ASSIGN_OR_RETURN(const bool applied, try_write(store, write));
    if (applied) {
      const api::Event event =
          event_of(token.terms.made_by(), {"join", "with token " + id, "", {host}});
      record_events(store, {&event, 1}).IgnoreError();
    }
    return applied;
  }));
  return pem;
}

}  // namespace caravan::member
