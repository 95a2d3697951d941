#pragma once

// A cluster's own certificate authority, kept in a folder:
//
//   ca.crt  ca.key                 the authority
//   ca.crl                         the list of what it has revoked
//   operator.crt  operator.key     for the command line
//   operator-NAME/  viewer-NAME/   a folder for one person, with ca.crt and a pair like that
//   host-NAME.crt  host-NAME.key   for the agent of that name
//   etcd.crt  etcd.key             for the members
//   signer.crt  signer.key         for members that admit and renew hosts; see signer.h
//   issued/ROLE-NAME/SERIAL        the ledger: every certificate, since any may still be in use
//
// Each holder needs only ca.crt and its own pair. Only issuing, renewing and revoking need ca.key.

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "security/credentials.h"
#include "security/ledger.h"

namespace caravan {

// Makes the folder if need be, an authority, and an operator's identity. ALREADY_EXISTS rather than
// overwrite any of them.
Status init_authority(const std::filesystem::path& directory);

// How long a new certificate lasts. Empty is what is usual for its role.
using Life = std::optional<Duration>;

// These replace an earlier pair, which stays valid. A failure leaves that pair in place. The key is
// new, except that the members keep theirs. `addresses` are the IP addresses and DNS names that
// appear in etcd's URLs.
Result<Issued> issue_certificate(const std::filesystem::path& directory, const Principal& holder,
                                 Life life = {});
Result<Issued> issue_etcd_certificate(const std::filesystem::path& directory,
                                      std::span<const std::string> addresses, Life life = {});
Result<Issued> issue_signer(const std::filesystem::path& directory);
// It is not kept in the folder, since its record in etcd says whether it holds.
Result<Credentials> issue_token(const std::filesystem::path& directory, const std::string& id,
                                Duration life);

// The same key, for another term. A life that was shorter than usual stays so. Nothing secret is
// made, so the result can travel by any way. If `old` has been replaced since it was read, this
// renews its successor.
Result<Issued> renew_certificate(const std::filesystem::path& directory, const Issued& old,
                                 Life life = {});

// Revokes every certificate that these have been given so far, and any renewal of one, whichever
// copy of the folder made it. NOT_FOUND for a name that is neither known to the folder nor one of
// the fleet's `hosts`. Give those only if the folder has just had the fleet's list.
Status revoke_certificates(const std::filesystem::path& directory,
                           const std::set<Principal>& holders,
                           const std::optional<std::set<std::string>>& hosts = {});
// Adds to the folder's list whatever another copy of the folder has revoked, and gives the result.
// Text that the authority did not sign adds nothing.
Result<Revocations> merge_revocations(const std::filesystem::path& directory,
                                      std::string_view other_pem);

}  // namespace caravan
