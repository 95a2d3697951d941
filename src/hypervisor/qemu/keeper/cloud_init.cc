#include "hypervisor/qemu/keeper/cloud_init.h"

#include <unistd.h>

#include "base/random.h"

namespace caravan::qemu {
namespace {

// By default cloud-init would bind the card to the MAC that it has now, and wait for a lease.
constexpr const char* kNetwork = R"(version: 2
ethernets:
  card: {match: {name: "e*"}, dhcp4: true, optional: true}
)";

// Its code 2 is for warnings, and user data that it cannot parse is only one of those.
constexpr const char* kFinish = R"sh(
if command -v cloud-init >/dev/null; then
  cloud-init status --wait --long || [ $? = 2 ] || exit 1
  ! grep -s -m1 -A3 'Failed loading yaml blob' /var/log/cloud-init.log || exit 1
  touch /etc/cloud/cloud-init.disabled
fi
sync
)sh";

}  // namespace

// The user's data is only linked, so that no secret is left behind if the boot is interrupted.
Status write_seed(const std::filesystem::path& folder, const std::filesystem::path& user_data) {
  const std::string meta =
      fmt::format("instance-id: caravan-{:x}\nlocal-hostname: template\n", fresh_seed());
  RETURN_IF_ERROR(replace_file(folder / "meta-data", meta, 0600));
  RETURN_IF_ERROR(replace_file(folder / "network-config", kNetwork, 0600));
  if (user_data.empty()) return replace_file(folder / "user-data", "#cloud-config\n{}\n", 0600);
  if (::symlink(absolute(user_data).c_str(), (folder / "user-data").c_str()) == 0) return ok();
  return os_error("cannot write in {}", folder.string());
}

Status finish_cloud_init(GuestAgent& agent) {
  return agent.run("cloud-init", kFinish, 1h).status();
}

}  // namespace caravan::qemu
