#include "control/client/direct.h"

#include "base/file.h"

namespace caravan {
namespace {

class NoStore final : public Store {
 public:
  Result<Reply> transact(const Transaction&) override { return refusal(); }
  Result<LeaseId> grant_lease(std::chrono::seconds) override { return refusal(); }
  Result<bool> renew_lease(LeaseId) override { return refusal(); }
  Status revoke_lease(LeaseId) override { return refusal(); }

 private:
  static Status refusal() {
    return invalid(
        "this needs a member, so leave --agent out; it serves `host show`, `vm list`, `vm resume`, "
        "`migration show`, `watch` and `cancel`, and `drain --to-disk`");
  }
};

}  // namespace

Result<Security> identity_for_agent(const Settings& settings) {
  if (settings.insecure) return Security();
  Result<Security> person = Keyring::of_person(settings.certs);
  if (person.ok()) return person;
  std::vector<std::string> hosts;
  for (const auto& file :
       list_folder(settings.certs).value_or(std::vector<std::filesystem::path>())) {
    const std::string stem = file.stem();
    const std::string host = stem.substr(stem.find('-') + 1);
    if (IdentityFiles::of_host(settings.certs, host).key == file) hosts.push_back(host);
  }
  return hosts.size() == 1 ? Keyring::of_host(settings.certs, hosts.front()) : person;
}

std::shared_ptr<Store> store_without_members() { return std::make_shared<NoStore>(); }

}  // namespace caravan
