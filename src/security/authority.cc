#include "security/authority.h"

#include <fmt/format.h>

#include <optional>
#include <vector>

#include "base/file.h"
#include "base/ids.h"
#include "base/random.h"
#include "base/socket.h"
#include "security/x509.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFirstOperator = "operator";

Result<Identity> read_authority(const fs::path& directory) {
  Result<Identity> authority = read_identity(IdentityFiles::of_authority(directory));
  if (authority.ok()) return authority;
  return invalid("{}; certificates are issued in the folder that `caravan certs init` made",
                 message_of(authority.status()));
}

Status issue(const fs::path& directory, const Profile& profile, const IdentityFiles& files) {
  ASSIGN_OR_RETURN(const Identity authority, read_authority(directory));
  return write_identity(make_identity(profile, &authority), files);
}

// The name in a certificate, if there is one of that unit at `path`.
std::optional<std::string> holder_of(const fs::path& path, std::string_view unit) {
  const Result<OpenSsl<X509>> certificate = read_certificate(path);
  if (!certificate.ok() || subject_field(**certificate, NID_organizationalUnitName) != unit)
    return std::nullopt;
  return subject_field(**certificate, NID_commonName);
}

}  // namespace

Status init_authority(const fs::path& directory) {
  const auto authority_files = IdentityFiles::of_authority(directory);
  const auto operator_files = IdentityFiles::of_operator(directory);
  std::error_code unknown;
  for (const fs::path& path : {authority_files.certificate, authority_files.key,
                               operator_files.certificate, operator_files.key}) {
    if (fs::exists(path, unknown)) {
      return error(Code::kAlreadyExists,
                   "{} exists, and a new authority would disown every certificate of the old one; "
                   "choose another folder",
                   path.string());
    }
  }
  RETURN_IF_ERROR(make_folder(directory));

  // A name of its own, so that one cluster's authority is never mistaken for another's.
  const std::string name = fmt::format("Caravan {:016x}", fresh_seed());
  RETURN_IF_ERROR(write_identity(make_identity({kAuthorityUnit, name}, nullptr), authority_files));
  return issue(directory, {kOperatorUnit, kFirstOperator}, operator_files);
}

Status issue_host_certificate(const fs::path& directory, std::string_view host) {
  RETURN_IF_ERROR(check_name("host", host));
  return issue(directory, {kHostUnit, std::string(host), fmt::format("DNS:{}", host)},
               IdentityFiles::of_host(directory, host));
}

fs::path folder_of_operator(const fs::path& directory, std::string_view name) {
  return directory / fmt::format("operator-{}", name);
}

Holders holders_in(const fs::path& directory) {
  Holders holders;
  std::error_code missing;
  for (const fs::path& entry : fs::directory_iterator(directory, missing)) {
    const bool is_folder = fs::is_directory(entry, missing);
    const fs::path file = is_folder ? IdentityFiles::of_operator(entry).certificate : entry;
    if (file.extension() != ".crt") continue;
    if (const auto name = holder_of(file, kHostUnit)) {
      holders.hosts.insert(*name);
    } else if (const auto person = holder_of(file, kOperatorUnit)) {
      holders.operators.insert(*person);
    }
  }
  return holders;
}

Status check_distinct(const fs::path& directory, const Principal& holder) {
  const std::string& name = holder.name;
  const fs::path folder = name == kFirstOperator ? directory : folder_of_operator(directory, name);
  const IdentityFiles namesake = holder.role == Principal::Role::kHost
                                     ? IdentityFiles::of_operator(folder)
                                     : IdentityFiles::of_host(directory, name);
  std::error_code unknown;
  if (name != "root" && name != "etcd" && !fs::exists(namesake.certificate, unknown)) return ok();
  return invalid("etcd would take {} for somebody else of that name; choose another",
                 describe(holder));
}

Status issue_operator_certificate(const fs::path& directory, std::string_view name) {
  RETURN_IF_ERROR(check_name("operator", name));
  RETURN_IF_ERROR(read_authority(directory).status());
  const fs::path folder = folder_of_operator(directory, name);
  RETURN_IF_ERROR(make_folder(folder));
  std::error_code failure;
  fs::copy_file(IdentityFiles::of_authority(directory).certificate,
                IdentityFiles::of_authority(folder).certificate,
                fs::copy_options::overwrite_existing, failure);
  if (failure) return invalid("cannot write in {}: {}", folder.string(), failure.message());
  return issue(directory, {kOperatorUnit, std::string(name)}, IdentityFiles::of_operator(folder));
}

Status issue_etcd_certificate(const fs::path& directory, std::span<const std::string> addresses) {
  if (addresses.empty()) return invalid("etcd's certificate needs at least one address");
  std::vector<std::string> names;
  for (const std::string& address : addresses) {
    RETURN_IF_ERROR(check_name("etcd host", address));
    names.push_back((Endpoint::parse(address + ":1").ok() ? "IP:" : "DNS:") + address);
  }
  return issue(directory, {kEtcdUnit, "etcd", fmt::to_string(fmt::join(names, ","))},
               IdentityFiles::of_etcd(directory));
}

}  // namespace caravan
