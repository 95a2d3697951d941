#pragma once

// Which hosts a token may admit, and which it has admitted. Its terms are in etcd under its id.
//
// A name has one key until it is revoked. So a token admits a name that no host has ever had, or
// else the one revoked name that it was made for.

#include <map>
#include <string>

#include "proto/joining.pb.h"
#include "registry/store/store.h"
#include "security/credentials.h"
#include "security/ledger.h"
#include "security/signer.h"

namespace caravan::member {

// `in_folder` is what the authority's folder has issued. This fills in the rest of the terms, and
// erases the records of tokens that have expired.
Status add_token(Store& store, const std::string& id, joining::Terms terms,
                 const std::vector<Issued>& in_folder, const Revocations& revoked);
Status delete_token(Store& store, const std::string& id);

struct TokenEntry {
  joining::Terms terms;
  std::string state;  // "valid", "used up", "expired" or "void".
};
Result<std::map<std::string, TokenEntry>> read_tokens(Store& store);

// Spends one use, and gives the host's certificate. A repeat gives the same, and spends none.
Result<std::string> admit_host(Store& store, const Signer& signer, const Keyring& member,
                               const std::string& id, const joining::Request& request);

}  // namespace caravan::member
