#include "security/authority.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/file.h"
#include "base/ids.h"
#include "base/random.h"
#include "base/socket.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;
using Role = Principal::Role;

constexpr const char* kFirstOperator = "operator";
constexpr const char* kLedgers = "issued";

bool is_there(const fs::path& path) {
  std::error_code unknown;
  return fs::exists(path, unknown);
}

std::string stem_of(const Principal& holder) {
  return fmt::format("{}-{}", name_of(holder.role), holder.name);
}

IdentityFiles files_of(const fs::path& directory, const Principal& holder) {
  if (holder.role == Role::kHost) return IdentityFiles::of_host(directory, holder.name);
  if (holder.role == Role::kEtcd) return IdentityFiles::of_etcd(directory);
  const bool first = holder == Principal{Role::kOperator, kFirstOperator};
  return IdentityFiles::of_operator(first ? directory : directory / stem_of(holder));
}

fs::path ledger_of(const fs::path& directory, const Principal& holder) {
  return directory / kLedgers / stem_of(holder);
}

Result<Identity> read_authority(const fs::path& directory) {
  Result<Identity> authority = read_identity(IdentityFiles::of_authority(directory));
  if (authority.ok()) return authority;
  return invalid("{}; certificates are issued in the folder that `caravan certs init` made",
                 message_of(authority.status()));
}

Result<Revocations> read_revocations(const fs::path& directory, const X509& authority) {
  const fs::path file = revocations_file(directory);
  if (!is_there(file)) return Revocations();
  ASSIGN_OR_RETURN(const std::string pem, read_file(file, Revocations::kMaxBytes));
  Result<Revocations> list = Revocations::parse(pem, authority);
  return list.ok() ? list : invalid("{}: {}", file.string(), message_of(list.status()));
}

// Whoever writes the list, or signs a certificate on the strength of it, holds the folder's lock
// from before it reads the list.
Result<Revocations> write_revocations(const fs::path& directory,
                                      const std::set<std::string>& entries,
                                      const Revocations::Dates& earlier) {
  ASSIGN_OR_RETURN(const Identity authority, read_authority(directory));
  const Revocations list = Revocations::sign(entries, authority, earlier);
  RETURN_IF_ERROR(replace_file(revocations_file(directory), list.pem, 0644));
  return list;
}

Result<Revocations> read_revocations(const fs::path& directory) {
  ASSIGN_OR_RETURN(const OpenSsl<X509> authority,
                   read_certificate(IdentityFiles::of_authority(directory).certificate));
  return read_revocations(directory, *authority);
}

// Of every certificate that the folder knows of. It goes by the names in the ledger, whose files
// were empty in earlier releases.
Result<std::map<Principal, std::set<std::string>>> serials_in(const fs::path& directory) {
  ASSIGN_OR_RETURN(const std::vector<Issued> latest, certificates_in(directory));
  std::map<Principal, std::set<std::string>> serials;
  for (const Issued& issued : latest) serials[issued.holder].insert(issued.serial);
  std::error_code missing;
  for (const fs::path& ledger : fs::directory_iterator(directory / kLedgers, missing)) {
    const std::string stem = ledger.filename();
    for (const Role role : {Role::kOperator, Role::kViewer, Role::kHost}) {
      const Principal holder{role, stem.substr(stem.find('-') + 1)};
      if (stem != stem_of(holder)) continue;
      for (const fs::path& entry : fs::directory_iterator(ledger, missing)) {
        if (from_hex(entry.filename())) serials[holder].insert(entry.filename());
      }
    }
  }
  return serials;
}

Result<Issued> to_issued(const X509& certificate, const fs::path& file) {
  std::string pem = to_pem(certificate);
  ASSIGN_OR_RETURN(const Certificate parsed, Certificate::parse(pem));
  return Issued{parsed, file, std::move(pem)};
}

// A stray file must not be renewed into a certificate of ours.
std::optional<Issued> read_issued(const fs::path& file, X509& authority,
                                  const Revocations& revoked) {
  const Result<OpenSsl<X509>> found = read_certificate(file);
  if (!found.ok() || !signed_by(&authority, found->get())) return std::nullopt;
  Result<Issued> issued = to_issued(**found, file);
  if (!issued.ok()) return std::nullopt;
  issued->revoked = revoked.covers(*issued);
  return *std::move(issued);
}

// Dates are in whole seconds, so a revoked certificate and its successor may have the same.
std::optional<Issued> latest_in(const fs::path& ledger, X509& authority,
                                const Revocations& revoked) {
  const auto order = [](const Issued& one) { return std::pair(!one.revoked, one.issued_unix_ms); };
  std::optional<Issued> latest;
  std::error_code missing;
  for (const fs::path& entry : fs::directory_iterator(ledger, missing)) {
    std::optional<Issued> issued = read_issued(entry, authority, revoked);
    if (issued && (!latest || order(*issued) > order(*latest))) latest = std::move(issued);
  }
  return latest;
}

bool is_renewal(const fs::path& directory, const Issued& issued) {
  const OpenSsl<X509> certificate = parse_certificate(issued.pem);
  std::error_code missing;
  for (const fs::path& entry :
       fs::directory_iterator(ledger_of(directory, issued.holder), missing)) {
    const Result<OpenSsl<X509>> other = read_certificate(entry);
    if (other.ok() && entry.filename() != issued.serial &&
        EVP_PKEY_eq(X509_get0_pubkey(other->get()), X509_get0_pubkey(certificate.get())) == 1)
      return true;
  }
  return false;
}

Status enter_in_ledger(const fs::path& directory, const Issued& issued) {
  const fs::path ledger = ledger_of(directory, issued.holder);
  RETURN_IF_ERROR(make_folder(ledger));
  return replace_file(ledger / issued.serial, issued.pem, 0644);
}

// The ledger comes first, so that there is never a certificate that cannot be revoked.
Result<Issued> file_away(const fs::path& directory, const Identity& authority,
                         const X509& certificate, const fs::path& file) {
  ASSIGN_OR_RETURN(Issued issued, to_issued(certificate, file));
  RETURN_IF_ERROR(enter_in_ledger(directory, issued));
  RETURN_IF_ERROR(make_folder(file.parent_path()));
  RETURN_IF_ERROR(replace_file(file, issued.pem, 0644));
  if (issued.holder.is_person()) {
    const fs::path beside = IdentityFiles::of_authority(file.parent_path()).certificate;
    RETURN_IF_ERROR(replace_file(beside, to_pem(*authority.certificate), 0644));
  }
  return issued;
}

Result<Issued> issue(const fs::path& directory, const Principal& holder,
                     const std::string& alternative_names, Life life) {
  ASSIGN_OR_RETURN(const Identity authority, read_authority(directory));
  ASSIGN_OR_RETURN(const Fd lock, lock_folder(directory));
  ASSIGN_OR_RETURN(const Revocations revoked, read_revocations(directory, *authority.certificate));
  const Identity made =
      make_identity({holder, alternative_names, life.value_or(usual_life(holder.role)),
                     revoked.generation_for(holder)},
                    &authority);
  const IdentityFiles files = files_of(directory, holder);
  RETURN_IF_ERROR(make_folder(files.key.parent_path()));
  RETURN_IF_ERROR(replace_file(files.key, to_pem(*made.key), 0600));
  return file_away(directory, authority, *made.certificate, files.certificate);
}

}  // namespace

Status init_authority(const fs::path& directory) {
  const auto authority_files = IdentityFiles::of_authority(directory);
  const auto operator_files = IdentityFiles::of_operator(directory);
  for (const fs::path& path : {authority_files.certificate, authority_files.key,
                               operator_files.certificate, operator_files.key}) {
    if (is_there(path)) {
      return error(Code::kAlreadyExists,
                   "{} exists, and a new authority would disown every certificate of the old one; "
                   "choose another folder",
                   path.string());
    }
  }
  RETURN_IF_ERROR(make_folder(directory));

  // A name of its own, so that one cluster's authority is never mistaken for another's.
  const Principal self{Role::kAuthority, fmt::format("Caravan {:016x}", fresh_seed())};
  const Identity authority = make_identity({self, "", usual_life(self.role)}, nullptr);
  RETURN_IF_ERROR(replace_file(authority_files.key, to_pem(*authority.key), 0600));
  RETURN_IF_ERROR(replace_file(authority_files.certificate, to_pem(*authority.certificate), 0644));
  RETURN_IF_ERROR(
      replace_file(revocations_file(directory), Revocations::sign({}, authority).pem, 0644));
  return issue_certificate(directory, {Role::kOperator, kFirstOperator}).status();
}

Result<std::vector<Issued>> certificates_in(const fs::path& directory) {
  ASSIGN_OR_RETURN(const OpenSsl<X509> authority,
                   read_certificate(IdentityFiles::of_authority(directory).certificate));
  ASSIGN_OR_RETURN(const Revocations revoked, read_revocations(directory, *authority));
  std::vector<Issued> all;
  std::set<fs::path> ledgers_seen;
  std::error_code missing;
  for (const fs::path& entry : fs::directory_iterator(directory, missing)) {
    const bool is_folder = fs::is_directory(entry, missing);
    const fs::path file = is_folder ? IdentityFiles::of_operator(entry).certificate : entry;
    if (file.extension() != ".crt") continue;
    if (std::optional<Issued> issued = read_issued(file, *authority, revoked)) {
      ledgers_seen.insert(ledger_of(directory, issued->holder));
      all.push_back(*std::move(issued));
    }
  }
  for (const fs::path& ledger : fs::directory_iterator(directory / kLedgers, missing)) {
    if (ledgers_seen.contains(ledger)) continue;
    if (std::optional<Issued> issued = latest_in(ledger, *authority, revoked)) {
      issued->file = files_of(directory, issued->holder).certificate;
      all.push_back(*std::move(issued));
    }
  }
  std::ranges::sort(all, {}, &Issued::holder);
  return all;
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

Result<Issued> renew_certificate(const fs::path& directory, const Issued& old, Life life) {
  ASSIGN_OR_RETURN(const Identity authority, read_authority(directory));
  ASSIGN_OR_RETURN(const Fd lock, lock_folder(directory));
  ASSIGN_OR_RETURN(const Revocations revoked, read_revocations(directory, *authority.certificate));
  if (revoked.covers(old)) {
    return invalid("the certificate of {} has been revoked; `caravan certs issue` makes a new key",
                   describe(old.holder));
  }
  RETURN_IF_ERROR(enter_in_ledger(directory, old));  // It may have been issued in another copy.
  const OpenSsl<X509> certificate = parse_certificate(old.pem);
  sign_for(life.value_or(std::min(old.life(), usual_life(old.holder.role))),
           generation_of(old.serial), *certificate, *authority.key);
  return file_away(directory, authority, *certificate, old.file);
}

// etcd and earlier releases know nothing of lineages, so the serial numbers are listed as well.
Status revoke_certificates(const fs::path& directory, const std::set<Principal>& holders) {
  ASSIGN_OR_RETURN(const Fd lock, lock_folder(directory));
  ASSIGN_OR_RETURN(auto serials, serials_in(directory));
  ASSIGN_OR_RETURN(const Revocations before, read_revocations(directory));
  std::set<std::string> entries = before.entries();
  for (const Principal& holder : holders) {
    if (!serials.contains(holder)) {
      return error(Code::kNotFound, "{} has issued no certificate to {}; see `caravan certs list`",
                   directory.string(), describe(holder));
    }
    std::set<uint32_t> generations{before.generation_for(holder)};
    for (const std::string& serial : serials.at(holder)) {
      entries.insert(serial);
      generations.insert(generation_of(serial));
    }
    for (const uint32_t generation : generations) entries.insert(lineage_of(holder, generation));
  }
  return write_revocations(directory, entries, before.dates).status();
}

Result<std::map<Principal, bool>> holders_in(const fs::path& directory) {
  ASSIGN_OR_RETURN(const auto serials, serials_in(directory));
  ASSIGN_OR_RETURN(const Revocations revoked, read_revocations(directory));
  std::map<Principal, bool> holders;
  for (const auto& of_one : serials) {
    const Principal& holder = of_one.first;
    holders[holder] = std::ranges::all_of(of_one.second, [&](const std::string& serial) {
      return revoked.covers(
          {.serial = serial, .lineage = lineage_of(holder, generation_of(serial))});
    });
  }
  return holders;
}

Result<std::vector<Issued>> renewals_in(const fs::path& directory) {
  ASSIGN_OR_RETURN(std::vector<Issued> latest, certificates_in(directory));
  std::erase_if(latest, [&](const Issued& issued) {
    return issued.holder.role != Role::kHost || issued.revoked || !is_renewal(directory, issued);
  });
  return latest;
}

Result<Revocations> merge_revocations(const fs::path& directory, std::string_view other_pem) {
  ASSIGN_OR_RETURN(const OpenSsl<X509> authority,
                   read_certificate(IdentityFiles::of_authority(directory).certificate));
  ASSIGN_OR_RETURN(const Fd lock, lock_folder(directory));
  ASSIGN_OR_RETURN(const Revocations ours, read_revocations(directory, *authority));
  const Revocations theirs = Revocations::parse(other_pem, *authority).value_or(Revocations());
  if (ours.includes(theirs)) return ours;
  if (!theirs.includes(ours)) {
    Revocations both = ours;
    both.add(theirs);
    return write_revocations(directory, both.entries(), both.dates);
  }
  RETURN_IF_ERROR(replace_file(revocations_file(directory), theirs.pem, 0644));
  return theirs;
}

}  // namespace caravan
