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

  Credentials of_operator() const { return must(load_operator_credentials(path())); }
  Credentials of_host(const std::string& host) const {
    must(issue_host_certificate(path(), host));
    return must(load_host_credentials(path(), host));
  }
};

}  // namespace caravan
