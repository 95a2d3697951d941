#include "security/authority.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>

#include "base/file.h"
#include "base/folder_sync.h"
#include "base/ids.h"
#include "base/random.h"
#include "base/socket.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;
using Role = Principal::Role;

// Only other programs need them, since Caravan goes by lineages. Each renewal adds one.
constexpr size_t kMostSerials = 2048;

Result<Identity> read_authority(const fs::path& directory) {
  Result<Identity> authority = read_identity(IdentityFiles::of_authority(directory));
  if (authority.ok()) return authority;
  return error(authority.status().code(),
               "{}; certificates are issued in the folder that `caravan certs init` made",
               message_of(authority.status()));
}

void remove_if_possible(const fs::path& file) {
  std::error_code ignored;
  fs::remove(file, ignored);
}

// Release 0.1.0 listed serial numbers without limit. Those that the fleet has are `kept`, or its
// hosts would have to keep that list beside this one.
Status drop_needless_serials(const fs::path& directory, Revocations& list,
                             const Revocations& kept) {
  ASSIGN_OR_RETURN(const auto serials, serials_in(directory));
  for (const auto& [holder, of_holder] : serials) {
    for (const std::string& serial : of_holder) {
      if (!kept.serials.contains(serial) &&
          list.lineages.contains(lineage_of(holder, generation_of(serial))))
        list.serials.erase(serial);
    }
  }
  return ok();
}

// Whoever writes the list, or signs a certificate on the strength of it, holds the folder's lock
// from before it reads the list.
Result<Revocations> write_revocations(const fs::path& directory, Revocations list,
                                      const Revocations& fleets = {}) {
  ASSIGN_OR_RETURN(const Identity authority, read_authority(directory));
  list.sign(authority);
  if (list.pem.size() > Revocations::kMaxBytes) {
    RETURN_IF_ERROR(drop_needless_serials(directory, list, fleets));
    list.sign(authority);
  }
  if (list.pem.size() > Revocations::kMaxBytes) {
    return error(Code::kResourceExhausted,
                 "a list of {} revocations is more than a fleet can take; make a new authority",
                 list.lineages.size());
  }
  RETURN_IF_ERROR(replace_file(revocations_file(directory), list.pem, 0644));
  return list;
}

Status enter_in_ledger(const fs::path& directory, const Issued& issued) {
  const fs::path ledger = ledger_of(directory, issued.holder);
  RETURN_IF_ERROR(make_folder(ledger));
  return replace_file(ledger / issued.serial, issued.pem, 0644);
}

// The certificate's own file comes last, since that puts it in force. One that does not get there
// leaves the ledger again, or it would be renewed in place of the one that its holder has.
Result<Issued> file_away(const fs::path& directory, const Identity& authority,
                         const X509& certificate, const fs::path& file) {
  ASSIGN_OR_RETURN(Issued issued, Issued::of(certificate, file));
  RETURN_IF_ERROR(make_folder(file.parent_path()));
  const fs::path beside = IdentityFiles::of_authority(file.parent_path()).certificate;
  if (issued.holder.is_person() && beside != IdentityFiles::of_authority(directory).certificate)
    RETURN_IF_ERROR(replace_file(beside, to_pem(*authority.certificate), 0644));
  Status filed = enter_in_ledger(directory, issued);
  if (filed.ok()) filed = replace_file(file, issued.pem, 0644);
  if (filed.ok()) return issued;
  remove_if_possible(ledger_of(directory, issued.holder) / issued.serial);
  return filed;
}

// A file could not be read, and may yet be there and sound.
bool is_unknown(const Status& failure) {
  return errno_of(failure) != 0 && errno_of(failure) != ENOENT;
}

// Ends a change of key, this command's or an interrupted one's, as the certificate has decided it.
Status settle_key(const IdentityFiles& files) {
  const Status matches = read_identity({files.certificate, files.next_key()}).status();
  if (!matches.ok()) {
    if (is_unknown(matches)) return matches;
    remove_if_possible(files.next_key());
    return ok();
  }
  if (std::rename(files.next_key().c_str(), files.key.c_str()) == 0)
    return sync_folder_of(files.key);
  return os_error("cannot move the new key {} into its place", files.next_key().string());
}

// The members share one key, so with a new one the next renewal would not fit those that have the
// old. Their old certificate cannot be revoked, so a new key would shut nobody out either.
Result<OpenSsl<EVP_PKEY>> key_to_keep(const Principal& holder, const IdentityFiles& files) {
  if (holder.role != Role::kEtcd) return OpenSsl<EVP_PKEY>();
  Result<Identity> earlier = read_identity(files);
  if (earlier.ok()) return std::move(earlier->key);
  if (is_unknown(earlier.status())) return earlier.status();
  return OpenSsl<EVP_PKEY>();
}

Result<Issued> issue_under_lock(const fs::path& directory, const Identity& authority,
                                Profile profile) {
  ASSIGN_OR_RETURN(const Revocations revoked, revocations_in(directory));
  profile.generation = revoked.generation_for(profile.holder);
  profile.key_made_unix_s = std::max(unix_ms() / 1000, revoked.cutoff_for(profile.holder) + 1);
  const IdentityFiles files = files_of(directory, profile.holder);
  RETURN_IF_ERROR(make_folder(files.key.parent_path()));
  RETURN_IF_ERROR(settle_key(files));
  ASSIGN_OR_RETURN(OpenSsl<EVP_PKEY> kept, key_to_keep(profile.holder, files));
  const Identity made = make_identity(profile, &authority, std::move(kept));
  RETURN_IF_ERROR(replace_file(files.next_key(), to_pem(*made.key), 0600));
  Result<Issued> issued = file_away(directory, authority, *made.certificate, files.certificate);
  const Status settled = settle_key(files);
  return issued.ok() && !settled.ok() ? settled : issued;
}

Result<Issued> issue(const fs::path& directory, const Principal& holder,
                     const std::string& alternative_names, Life life) {
  ASSIGN_OR_RETURN(const Identity authority, read_authority(directory));
  ASSIGN_OR_RETURN(const Fd lock, lock_folder(directory));
  return issue_under_lock(directory, authority,
                          {holder, alternative_names, life.value_or(usual_life(holder.role))});
}

Status found_authority(const fs::path& directory) {
  // A name of its own, so that one cluster's authority is never mistaken for another's.
  const Principal self{Role::kAuthority, fmt::format("Caravan {:016x}", fresh_seed())};
  const Identity authority = make_identity({self, "", usual_life(self.role)}, nullptr);
  const auto files = IdentityFiles::of_authority(directory);
  RETURN_IF_ERROR(replace_file(files.key, to_pem(*authority.key), 0600));
  RETURN_IF_ERROR(replace_file(files.certificate, to_pem(*authority.certificate), 0644));
  RETURN_IF_ERROR(write_revocations(directory, {}).status());
  const Principal first{Role::kOperator, kFirstOperator};
  return issue_under_lock(directory, authority, {first, "", usual_life(first.role)}).status();
}

}  // namespace

Status init_authority(const fs::path& directory) {
  RETURN_IF_ERROR(make_folder(directory));
  ASSIGN_OR_RETURN(const Fd lock, lock_folder(directory));
  ASSIGN_OR_RETURN(const std::vector<fs::path> there, list_folder(directory));
  const auto authority = IdentityFiles::of_authority(directory);
  const auto first = IdentityFiles::of_operator(directory);
  const auto files = {authority.certificate, authority.key, first.certificate, first.key};
  if (const auto* const file = std::ranges::find_first_of(files, there); file != files.end()) {
    return error(Code::kAlreadyExists,
                 "{} exists, and a new authority would disown every certificate of the old one; "
                 "choose another folder",
                 file->string());
  }
  Status founded = found_authority(directory);
  if (!founded.ok()) std::ranges::for_each(files, remove_if_possible);
  return founded;
}

Result<Issued> issue_certificate(const fs::path& directory, const Principal& holder, Life life) {
  RETURN_IF_ERROR(check_name(name_of(holder.role), holder.name));
  // etcd's peer port admits whoever has that name.
  if (holder.name == "etcd") return invalid("the name 'etcd' is the members'; choose another");
  return issue(directory, holder, holder.role == Role::kHost ? "DNS:" + holder.name : "", life);
}

Result<Issued> issue_etcd_certificate(const fs::path& directory,
                                      std::span<const std::string> addresses, Life life) {
  if (addresses.empty()) return invalid("etcd's certificate needs at least one address");
  std::vector<std::string> names;
  for (const std::string& address : addresses) {
    ASSIGN_OR_RETURN(const std::string host, HostPort::parse_host(address));
    names.push_back((Endpoint::parse_ip(host).ok() ? "IP:" : "DNS:") + host);
  }
  return issue(directory, {Role::kEtcd, "etcd"}, fmt::to_string(fmt::join(names, ",")), life);
}

Result<Issued> issue_signer(const fs::path& directory) {
  ASSIGN_OR_RETURN(const Identity authority, read_authority(directory));
  ASSIGN_OR_RETURN(const Certificate own, Certificate::parse(to_pem(*authority.certificate)));
  return issue(directory, own.holder, "", {});
}

Result<Credentials> issue_token(const fs::path& directory, const std::string& id, Duration life) {
  ASSIGN_OR_RETURN(const Identity authority, read_authority(directory));
  const Identity made = make_identity({{Role::kToken, id}, "", life}, &authority);
  return Credentials{to_pem(*authority.certificate), to_pem(*made.certificate), to_pem(*made.key)};
}

Result<Issued> renew_certificate(const fs::path& directory, const Issued& old, Life life) {
  ASSIGN_OR_RETURN(const Identity authority, read_authority(directory));
  ASSIGN_OR_RETURN(const Fd lock, lock_folder(directory));
  ASSIGN_OR_RETURN(const Revocations revoked, revocations_in(directory));
  ASSIGN_OR_RETURN(const auto there, read_issued(old.file, *authority.certificate, revoked));
  const Issued& latest = there && there->holder == old.holder ? *there : old;
  if (revoked.covers(latest)) {
    return invalid("the certificate of {} has been revoked; `caravan certs issue` makes a new key",
                   describe(old.holder));
  }
  RETURN_IF_ERROR(enter_in_ledger(directory, latest));  // It may have been issued in another copy.
  const OpenSsl<X509> certificate = parse_certificate(latest.pem);
  sign_for({.life = life.value_or(std::min(latest.life(), usual_life(old.holder.role))),
            .generation = generation_of(latest.serial),
            .key_made_unix_s = latest.key_made_unix_s},
           *certificate, *authority.key);
  return file_away(directory, authority, *certificate, old.file);
}

Status revoke_certificates(const fs::path& directory, const std::set<Principal>& holders,
                           const std::optional<std::set<std::string>>& hosts) {
  ASSIGN_OR_RETURN(const Fd lock, lock_folder(directory));
  ASSIGN_OR_RETURN(auto serials, serials_in(directory));
  ASSIGN_OR_RETURN(Revocations list, revocations_in(directory));
  for (const Principal& holder : holders) {
    uint32_t generation = list.generation_for(holder);
    if (!serials.contains(holder) && generation == 0 &&
        !(holder.role == Role::kHost && hosts && hosts->contains(holder.name))) {
      return error(Code::kNotFound,
                   "{} has issued no certificate to {}; see `caravan certs list`. If another copy "
                   "of the folder has, issue one here too, and then this revokes both",
                   directory.string(), describe(holder));
    }
    for (const std::string& serial : serials[holder]) {
      if (list.serials.size() < kMostSerials) list.serials.emplace(serial, unix_ms() / 1000);
      generation = std::max(generation, generation_of(serial));
    }
    list.revoke(holder, generation, /*closes=*/hosts.has_value());
  }
  return write_revocations(directory, list).status();
}

Result<Revocations> merge_revocations(const fs::path& directory, std::string_view other_pem) {
  ASSIGN_OR_RETURN(const OpenSsl<X509> authority,
                   read_certificate(IdentityFiles::of_authority(directory).certificate));
  ASSIGN_OR_RETURN(const Fd lock, lock_folder(directory));
  ASSIGN_OR_RETURN(Revocations ours, revocations_in(directory));
  Revocations theirs;
  size_t lists = 0;
  for (const Result<Revocations>& list : Revocations::parse_each(other_pem, *authority)) {
    if (!list.ok()) continue;
    theirs.add(*list);
    theirs.pem += list->pem;
    ++lists;
  }
  if (ours.includes(theirs) && ours.pem.size() <= Revocations::kMaxBytes) return ours;
  // Only a folder that has the authority's key can make one list of several.
  if (theirs.includes(ours) && (lists == 1 || !read_authority(directory).ok())) {
    RETURN_IF_ERROR(replace_file(revocations_file(directory), theirs.pem, 0644));
    return theirs;
  }
  ours.add(theirs);
  return write_revocations(directory, ours, theirs);
}

}  // namespace caravan
