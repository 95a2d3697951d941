#include "registry/permissions.h"

#include <algorithm>

#include "proto/etcd.pb.h"
#include "registry/etcd_members.h"
#include "registry/keys.h"

namespace caravan {
namespace {

using google::protobuf::Message;

constexpr const char* kRoot = "root";  // etcd's name for its administrators' role, and for a user.
constexpr const char* kEveryHost = "hosts";

std::string role_of_host(const std::string& host) { return "host-" + host; }

// Each of these does nothing if it has been done before.
class Auth {
 public:
  explicit Auth(EtcdMembers& members) : members_(members) {}

  Result<bool> has_role(const std::string& user, const std::string& role) {
    etcd::AuthName request;
    request.set_name(user);
    etcd::Roles found;
    const Status status = call("UserGet", request, found);
    if (!status.ok() && !absl::IsFailedPrecondition(status)) return status;  // No such user.
    return std::ranges::count(found.roles(), role) > 0;
  }

  Status add_role(const std::string& role, const std::vector<Permission>& permissions) {
    etcd::AuthName name;
    name.set_name(role);
    RETURN_IF_ERROR(add("RoleAdd", name));
    for (const Permission& permission : permissions) {
      using Grant = etcd::RoleGrantPermissionRequest::Permission;
      etcd::RoleGrantPermissionRequest request;
      request.set_role(role);
      Grant& grant = *request.mutable_permission();
      grant.set_type(permission.writable ? Grant::READWRITE : Grant::READ);
      grant.set_key(permission.range.begin);
      grant.set_range_end(permission.range.end);
      RETURN_IF_ERROR(call("RoleGrantPermission", request));
    }
    return ok();
  }

  // It has no password, so only a certificate can stand for it.
  Status add_user(const std::string& user) {
    etcd::UserAddRequest request;
    request.set_name(user);
    request.mutable_options()->set_no_password(true);
    return add("UserAdd", request);
  }

  Status grant(const std::string& user, const std::string& role) {
    etcd::UserGrantRoleRequest request;
    request.set_user(user);
    request.set_role(role);
    return call("UserGrantRole", request);
  }

  Status enable() { return call("AuthEnable", etcd::Empty()); }

 private:
  Status call(const std::string& method, const Message& request, Message& response) {
    return members_.call(EtcdMembers::kAuthService + method, request, response);
  }

  Status call(const std::string& method, const Message& request) {
    etcd::Empty response;
    return call(method, request, response);
  }

  Status add(const std::string& method, const Message& request) {
    const Status status = call(method, request);
    return absl::IsFailedPrecondition(status) ? ok() : status;  // It is there already.
  }

  EtcdMembers& members_;
};

Status add_operators(Auth& auth, const std::set<std::string>& operators) {
  RETURN_IF_ERROR(auth.add_role(kRoot, {}));
  for (const std::string& name : operators) {
    RETURN_IF_ERROR(auth.add_user(name));
    RETURN_IF_ERROR(auth.grant(name, kRoot));
  }
  return ok();
}

// At each change etcd works out every user's permissions afresh. So the steps go from the cheapest
// to the dearest, each for all hosts, and the last is the one that marks a host as done.
Status add_hosts(Auth& auth, const std::vector<std::string>& hosts) {
  RETURN_IF_ERROR(auth.add_role(kEveryHost, permissions_of_every_host()));
  for (const std::string& host : hosts) {
    RETURN_IF_ERROR(auth.add_role(role_of_host(host), {permission_of_host(host)}));
  }
  for (const std::string& host : hosts) RETURN_IF_ERROR(auth.add_user(host));
  for (const std::string& host : hosts) RETURN_IF_ERROR(auth.grant(host, role_of_host(host)));
  for (const std::string& host : hosts) RETURN_IF_ERROR(auth.grant(host, kEveryHost));
  return ok();
}

Status name_clash(const std::string& name) {
  return invalid(
      "'{}' names both a host and an operator, and etcd cannot tell their certificates apart; "
      "rename one of them",
      name);
}

}  // namespace

std::vector<Permission> permissions_of_every_host() {
  std::vector<Permission> all = {{KeyRange::under(keys::hosts())}};
  for (const std::string& prefix :
       {keys::ports(), keys::templates(), keys::vm(), keys::vms_on(), keys::migrations(),
        keys::open(), keys::moving(), keys::claims(), keys::unused()}) {
    all.push_back({KeyRange::under(prefix), /*writable=*/true});
  }
  return all;
}

Permission permission_of_host(const std::string& host) {
  return {KeyRange::under(keys::host(host)), /*writable=*/true};
}

Result<std::vector<std::string>> secure_etcd(std::string_view comma_separated_urls,
                                             const Security& security,
                                             std::set<std::string> operators,
                                             const std::set<std::string>& hosts) {
  if (!security || comma_separated_urls.find("http://") != std::string_view::npos) {
    return invalid(
        "etcd knows its users by their certificates, so it must speak TLS: start it as "
        "docs/etcd.md says, and give https URLs");
  }
  ASSIGN_OR_RETURN(const Principal self, principal_of(security->certificate));
  operators.insert({kRoot, self.name});
  ASSIGN_OR_RETURN(const auto members, EtcdMembers::parse(comma_separated_urls, security));
  Auth auth(*members);

  for (const std::string& name : operators) {
    ASSIGN_OR_RETURN(const bool is_host, auth.has_role(name, kEveryHost));
    if (is_host || hosts.contains(name)) return name_clash(name);
  }
  std::vector<std::string> added;
  for (const std::string& name : hosts) {
    ASSIGN_OR_RETURN(const bool known, auth.has_role(name, kEveryHost));
    if (known) continue;
    ASSIGN_OR_RETURN(const bool is_operator, auth.has_role(name, kRoot));
    if (is_operator) return name_clash(name);
    added.push_back(name);
  }
  RETURN_IF_ERROR(add_operators(auth, operators));
  RETURN_IF_ERROR(add_hosts(auth, added));
  RETURN_IF_ERROR(auth.enable());

  const Status recognized = auth.has_role(self.name, kRoot).status();
  if (recognized.ok()) return added;
  if (!absl::IsInvalidArgument(recognized)) return recognized;
  return error(Code::kFailedPrecondition,
               "etcd now refuses everybody, because it does not take names from certificates ({}); "
               "restart its members with --client-cert-auth",
               message_of(recognized));
}

}  // namespace caravan
