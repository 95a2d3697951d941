#include "security/ledger.h"

#include <algorithm>
#include <tuple>

#include "base/file.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;
using Role = Principal::Role;

constexpr const char* kLedgers = "issued";

std::string stem_of(const Principal& holder) {
  return fmt::format("{}-{}", name_of(holder.role), holder.name);
}

std::optional<Principal> holder_named(const std::string& stem) {
  for (const Role role : {Role::kOperator, Role::kViewer, Role::kHost}) {
    Principal holder{role, stem.substr(stem.find('-') + 1)};
    if (stem == stem_of(holder)) return holder;
  }
  return std::nullopt;
}

bool is_absence(const Status& failure) {
  return errno_of(failure) == ENOENT || errno_of(failure) == ENOTDIR;
}

Result<std::vector<fs::path>> list_if_there(const fs::path& folder) {
  Result<std::vector<fs::path>> entries = list_folder(folder);
  return is_absence(entries.status()) ? std::vector<fs::path>() : entries;
}

// Dates are in whole seconds, so a revoked certificate and its successor may have the same.
Result<std::optional<Issued>> latest_in(const fs::path& ledger, X509& authority,
                                        const Revocations& revoked) {
  const auto order = [](const Issued& one) {
    return std::tuple(!one.revoked, one.key_made_unix_s, one.issued_unix_ms);
  };
  ASSIGN_OR_RETURN(const std::vector<fs::path> entries, list_if_there(ledger));
  std::optional<Issued> latest;
  for (const fs::path& entry : entries) {
    ASSIGN_OR_RETURN(std::optional<Issued> issued, read_issued(entry, authority, revoked));
    if (issued && (!latest || order(*issued) > order(*latest))) latest = std::move(issued);
  }
  return latest;
}

struct Relative : Issued {
  bool has_same_key = false;
};

// All in its holder's ledger, itself too.
Result<std::vector<Relative>> relatives_of(const fs::path& directory, const Issued& issued) {
  const OpenSsl<X509> certificate = parse_certificate(issued.pem);
  ASSIGN_OR_RETURN(const auto entries, list_if_there(ledger_of(directory, issued.holder)));
  std::vector<Relative> relatives;
  for (const fs::path& entry : entries) {
    const Result<OpenSsl<X509>> other = read_certificate(entry);
    if (errno_of(other.status()) != 0) return other.status();
    const Result<Issued> read = other.ok() ? Issued::of(**other, entry) : other.status();
    if (read.ok()) relatives.push_back({*read, have_one_key(**other, *certificate)});
  }
  return relatives;
}

Result<bool> is_renewal(const fs::path& directory, const Issued& issued) {
  ASSIGN_OR_RETURN(const std::vector<Relative> relatives, relatives_of(directory, issued));
  return std::ranges::any_of(relatives, [&](const Relative& other) {
    return other.file.filename() != issued.serial && other.has_same_key;
  });
}

}  // namespace

Result<Issued> Issued::of(const X509& certificate, const fs::path& file) {
  std::string pem = to_pem(certificate);
  ASSIGN_OR_RETURN(const Certificate parsed, Certificate::parse(pem));
  return Issued{parsed, file, std::move(pem)};
}

IdentityFiles files_of(const fs::path& directory, const Principal& holder) {
  if (holder.role == Role::kHost) return IdentityFiles::of_host(directory, holder.name);
  if (holder.role == Role::kEtcd) return IdentityFiles::of_etcd(directory);
  if (holder.role == Role::kAuthority) return IdentityFiles::of_signer(directory);
  const bool first = holder == Principal{Role::kOperator, kFirstOperator};
  return IdentityFiles::of_operator(first ? directory : directory / stem_of(holder));
}

fs::path ledger_of(const fs::path& directory, const Principal& holder) {
  return directory / kLedgers / stem_of(holder);
}

Result<Revocations> revocations_in(const fs::path& directory) {
  ASSIGN_OR_RETURN(const OpenSsl<X509> authority,
                   read_certificate(IdentityFiles::of_authority(directory).certificate));
  const fs::path file = revocations_file(directory);
  ASSIGN_OR_RETURN(const std::optional<std::string> text, Revocations::read(file));
  Revocations sum;
  if (!text) return sum;
  for (const Result<Revocations>& list : Revocations::parse_each(*text, *authority)) {
    if (!list.ok()) {
      return invalid("{}: {}; move it aside, and `caravan certs publish` fetches the fleet's",
                     file.string(), message_of(list.status()));
    }
    sum.add(*list);
    sum.pem += list->pem;
  }
  return sum;
}

Result<std::vector<Issued>> certificates_in(const fs::path& directory) {
  ASSIGN_OR_RETURN(const OpenSsl<X509> authority,
                   read_certificate(IdentityFiles::of_authority(directory).certificate));
  ASSIGN_OR_RETURN(const Revocations revoked, revocations_in(directory));
  ASSIGN_OR_RETURN(const std::vector<fs::path> entries, list_folder(directory));
  ASSIGN_OR_RETURN(const std::vector<fs::path> ledgers, list_if_there(directory / kLedgers));
  std::vector<Issued> all;
  std::set<fs::path> ledgers_seen;
  for (const fs::path& entry : entries) {
    std::error_code unknown;
    const bool is_folder = fs::is_directory(entry, unknown);
    const fs::path file = is_folder ? IdentityFiles::of_operator(entry).certificate : entry;
    if (file.extension() != ".crt") continue;
    const Result<std::optional<Issued>> issued = read_issued(file, *authority, revoked);
    if (!issued.ok()) {  // It matters if it is a holder's, and the ledger cannot stand in for it.
      const auto holder = holder_named(is_folder ? entry.filename() : entry.stem());
      if (holder && !std::ranges::binary_search(ledgers, ledger_of(directory, *holder)))
        return issued.status();
    } else if (const std::optional<Issued>& found = *issued) {
      ledgers_seen.insert(ledger_of(directory, found->holder));
      all.push_back(*found);
    }
  }
  for (const fs::path& ledger : ledgers) {
    if (ledgers_seen.contains(ledger)) continue;
    ASSIGN_OR_RETURN(std::optional<Issued> issued, latest_in(ledger, *authority, revoked));
    if (!issued) continue;
    issued->file = files_of(directory, issued->holder).certificate;
    all.push_back(*std::move(issued));
  }
  std::ranges::sort(all, {}, &Issued::holder);
  return all;
}

// It goes by the names in the ledger, whose files were empty in earlier releases.
Result<std::map<Principal, std::set<std::string>>> serials_in(const fs::path& directory) {
  ASSIGN_OR_RETURN(const std::vector<Issued> latest, certificates_in(directory));
  std::map<Principal, std::set<std::string>> serials;
  for (const Issued& issued : latest) serials[issued.holder].insert(issued.serial);
  ASSIGN_OR_RETURN(const std::vector<fs::path> ledgers, list_if_there(directory / kLedgers));
  for (const fs::path& ledger : ledgers) {
    const std::optional<Principal> holder = holder_named(ledger.filename());
    if (!holder) continue;
    ASSIGN_OR_RETURN(const std::vector<fs::path> entries, list_if_there(ledger));
    for (const fs::path& entry : entries) {
      if (from_hex(entry.filename())) serials[*holder].insert(entry.filename());
    }
  }
  return serials;
}

Result<std::vector<Issued>> renewals_in(const fs::path& directory) {
  ASSIGN_OR_RETURN(const std::vector<Issued> latest, certificates_in(directory));
  std::vector<Issued> renewals;
  for (const Issued& issued : latest) {
    if (issued.holder.role != Role::kHost || issued.revoked) continue;
    ASSIGN_OR_RETURN(const bool renews, is_renewal(directory, issued));
    if (renews) renewals.push_back(issued);
  }
  return renewals;
}

Result<bool> had_key_of(const fs::path& directory, const Issued& issued, int64_t expires_unix_ms) {
  ASSIGN_OR_RETURN(std::vector<Relative> then, relatives_of(directory, issued));
  std::erase_if(then, [&](const Relative& one) { return one.expires_unix_ms != expires_unix_ms; });
  return !then.empty() && std::ranges::all_of(then, &Relative::has_same_key);
}

Result<std::optional<Issued>> read_issued(const fs::path& file, X509& authority,
                                          const Revocations& revoked) {
  const Result<OpenSsl<X509>> found = read_certificate(file);
  if (errno_of(found.status()) != 0 && !is_absence(found.status())) return found.status();
  if (!found.ok() || !signed_by(&authority, found->get())) return std::nullopt;
  ASSIGN_OR_RETURN(Issued issued, Issued::of(**found, file));
  issued.revoked = revoked.covers(issued);
  return issued;
}

}  // namespace caravan
