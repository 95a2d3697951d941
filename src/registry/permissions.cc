#include "registry/permissions.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "proto/etcd.pb.h"
#include "registry/etcd_members.h"
#include "registry/keys.h"

namespace caravan {
namespace {

using google::protobuf::Message;
using Role = Principal::Role;

constexpr const char* kRoot = "root";  // etcd's name for its administrators' role, and for a user.
constexpr const char* kEveryHost = "hosts";
constexpr const char* kViewers = "viewers";

// The role in etcd that marks a user as one of these.
std::string group_of(Role role) {
  if (role == Role::kHost) return kEveryHost;
  return role == Role::kOperator ? kRoot : kViewers;
}

std::string role_of_host(const std::string& host) { return "host-" + host; }

// Each of these does nothing if it has been done before.
class Auth {
 public:
  explicit Auth(EtcdMembers& members) : members_(members) {}

  // The role that a user has been admitted in, if any.
  Result<std::optional<Role>> role_of(const std::string& user) {
    etcd::AuthName request;
    request.set_name(user);
    etcd::Roles found;
    const Status status = call("UserGet", request, found);
    if (!status.ok() && !absl::IsFailedPrecondition(status)) return status;  // No such user.
    for (const Role role : {Role::kOperator, Role::kViewer, Role::kHost}) {
      if (std::ranges::count(found.roles(), group_of(role)) > 0) return role;
    }
    return std::nullopt;
  }

  Status add_role(const std::string& role, const std::vector<Permission>& permissions) {
    etcd::AuthName name;
    name.set_name(role);
    RETURN_IF_ERROR(ensure("RoleAdd", name));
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

  Status withdraw(const std::string& role, const KeyRange& range) {
    etcd::RoleRevokePermissionRequest request;
    request.set_role(role);
    request.set_key(range.begin);
    request.set_range_end(range.end);
    return ensure("RoleRevokePermission", request);
  }

  // It has no password, so only a certificate can stand for it.
  Status add_user(const std::string& user) {
    etcd::UserAddRequest request;
    request.set_name(user);
    request.mutable_options()->set_no_password(true);
    return ensure("UserAdd", request);
  }

  Status delete_user(const std::string& user) {
    etcd::AuthName request;
    request.set_name(user);
    return ensure("UserDelete", request);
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

  Status ensure(const std::string& method, const Message& request) {
    const Status status = call(method, request);
    return absl::IsFailedPrecondition(status) ? ok() : status;  // It is so already.
  }

  EtcdMembers& members_;
};

// At each change etcd works out every user's permissions afresh. So the steps go from the cheapest
// to the dearest, each for all users, and the last is the one that marks a user as done.
Status add_users(Auth& auth, const std::set<EtcdUser>& users) {
  RETURN_IF_ERROR(auth.add_role(kRoot, {}));
  RETURN_IF_ERROR(auth.add_role(kViewers, {{KeyRange::under(keys::all())}}));
  // An earlier release let them write there, and so fill etcd.
  RETURN_IF_ERROR(auth.withdraw(kViewers, KeyRange::under(keys::unused())));
  RETURN_IF_ERROR(auth.add_role(kEveryHost, permissions_of_every_host()));
  auto hosts =
      users | std::views::filter([](const auto& user) { return !user.holder.is_person(); });
  for (const EtcdUser& host : hosts)
    RETURN_IF_ERROR(
        auth.add_role(role_of_host(host.holder.name), {permission_of_host(host.holder.name)}));
  for (const EtcdUser& user : users) RETURN_IF_ERROR(auth.add_user(user.name));
  for (const EtcdUser& host : hosts)
    RETURN_IF_ERROR(auth.grant(host.name, role_of_host(host.holder.name)));
  for (const EtcdUser& user : users)
    RETURN_IF_ERROR(auth.grant(user.name, group_of(user.holder.role)));
  return ok();
}

Result<std::set<EtcdUser>> newcomers_among(const std::set<EtcdUser>& users, Auth& auth) {
  std::map<std::string, Role> roles;
  std::set<EtcdUser> newcomers;
  for (const EtcdUser& user : users) {
    ASSIGN_OR_RETURN(const std::optional<Role> admitted, auth.role_of(user.name));
    const Role first = roles.emplace(user.name, admitted.value_or(user.holder.role)).first->second;
    if (first != user.holder.role) {
      return invalid("etcd cannot tell {} from {}; rename one of them",
                     describe({first, user.name}), describe(user.holder));
    }
    if (!admitted) newcomers.insert(user);
  }
  return newcomers;
}

bool knows_users(std::string_view urls, const Security& security) {
  return security && urls.find("http://") == std::string_view::npos;
}

}  // namespace

std::vector<Permission> permissions_of_every_host() {
  std::vector<Permission> all = {{KeyRange::under(keys::hosts())},
                                 {KeyRange::under(keys::certs())}};
  for (const std::string& prefix :
       {keys::ports(), keys::templates(), keys::vm(), keys::vms_on(), keys::migrations(),
        keys::open(), keys::moving(), keys::claims(), keys::events(), keys::unused()}) {
    all.push_back({KeyRange::under(prefix), /*writable=*/true});
  }
  return all;
}

Permission permission_of_host(const std::string& host) {
  return {KeyRange::under(keys::host(host)), /*writable=*/true};
}

Result<std::set<Principal>> secure_etcd(std::string_view comma_separated_urls,
                                        const Security& security, std::set<EtcdUser> users) {
  if (!knows_users(comma_separated_urls, security)) {
    return invalid(
        "etcd knows its users by their certificates, so it must speak TLS: start it as "
        "docs/etcd.md says, and give https URLs");
  }
  const EtcdUser self = EtcdUser::in(security->credentials()->certificate);
  if (self.holder.role != Role::kOperator) return needs_an_operator(self.holder);
  users.insert({EtcdUser::of({Role::kOperator, kRoot}, 0), self});
  ASSIGN_OR_RETURN(const auto members, EtcdMembers::parse(comma_separated_urls, security));
  Auth auth(*members);
  ASSIGN_OR_RETURN(const std::set<EtcdUser> added, newcomers_among(users, auth));
  RETURN_IF_ERROR(add_users(auth, added));
  RETURN_IF_ERROR(auth.enable());

  const Status recognized = auth.role_of(self.name).status();
  std::set<Principal> holders;
  for (const EtcdUser& user : added) holders.insert(user.holder);
  if (recognized.ok()) return holders;
  if (!absl::IsInvalidArgument(recognized)) return recognized;
  return error(Code::kFailedPrecondition,
               "etcd now refuses everybody, because it does not take names from certificates ({}); "
               "restart its members with --client-cert-auth",
               message_of(recognized));
}

Status expel_from_etcd(std::string_view comma_separated_urls, const Security& security,
                       const std::set<EtcdUser>& users) {
  if (!knows_users(comma_separated_urls, security)) return ok();
  ASSIGN_OR_RETURN(const auto members, EtcdMembers::parse(comma_separated_urls, security));
  Auth auth(*members);
  for (const EtcdUser& user : users) {
    ASSIGN_OR_RETURN(const std::optional<Role> admitted, auth.role_of(user.name));
    if (admitted == user.holder.role) RETURN_IF_ERROR(auth.delete_user(user.name));
  }
  return ok();
}

}  // namespace caravan
