#pragma once

// For tests only: a throwaway authority.

#include <string>

#include "base/testing.h"
#include "security/authority.h"
#include "security/credentials.h"

namespace caravan {

class TestAuthority : public ScratchFolder {
 public:
  TestAuthority() { must(init_authority(path())); }

  Security of_operator() const { return must(Keyring::of_person(path())); }
  Security of_viewer(const std::string& name) const {
    const Issued issued = must(issue_certificate(path(), {Principal::Role::kViewer, name}));
    return must(Keyring::of_person(issued.file.parent_path()));
  }
  Security of_host(const std::string& host) const {
    must(issue_certificate(path(), {Principal::Role::kHost, host}));
    return must(Keyring::of_host(path(), host));
  }
  Security of_member() const {
    must(issue_etcd_certificate(path(), {{"127.0.0.1"}}));
    return must(Keyring::of_member(path()));
  }

  // Another authority's `identity`, which trusts this one.
  Security trusted_by(const Security& identity) const {
    Credentials credentials = *identity->credentials();
    credentials.authority = of_operator()->credentials()->authority;
    return std::make_shared<Keyring>(credentials);
  }

  // Gives the new list.
  std::string revoke(const Security& identity) const {
    must(revoke_certificates(path(), {identity->holder()}));
    return must(merge_revocations(path(), "")).pem;
  }
};

}  // namespace caravan
