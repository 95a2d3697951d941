#include "hypervisor/qemu/keeper/identity.h"

#include "base/random.h"

namespace caravan::qemu {
namespace {

// It is given $name, $mac and $id. Those three services have read the machine id, and the last two
// would go on using the origin's DHCP lease.
constexpr const char* kScript = R"sh(
set -e
grep -qx "$mac" /sys/class/net/e*/address || { echo 'it needs `ip` to change its MAC'; exit 1; }
old=$(cat /proc/sys/kernel/hostname)
echo "$name" >/proc/sys/kernel/hostname
echo "$name" >/etc/hostname
[ ! -f /etc/hosts ] || sed -i "/^127\.0\.1\.1/s/$old/$name/g" /etc/hosts
umount /etc/machine-id 2>/dev/null || true
for file in /etc/machine-id /var/lib/dbus/machine-id; do
  [ ! -f $file ] || echo "$id" >$file
done
for key in /etc/ssh/ssh_host_*_key; do
  [ -f "$key" ] || continue
  type=${key#*_host_}
  rm -f "$key" "$key.pub"
  ssh-keygen -q -t "${type%_key}" -N '' -f "$key"
done
[ ! -s /run/sshd.pid ] || kill -HUP "$(cat /run/sshd.pid)" || true
[ ! -d /run/systemd/system ] ||
  systemctl try-restart systemd-journald.servic[e] systemd-networkd.servic[e] NetworkManager.servic[e]
)sh";

Result<Mac> mac_of_card(Qemu& qemu) {
  ASSIGN_OR_RETURN(const Qemu::Json cards, qemu.call("query-rx-filter"));
  const Qemu::Json mac = cards.flatten()["/0/main-mac"];
  if (!mac.is_string()) return error(Code::kInternal, "QEMU's network card has no MAC");
  return parse_mac(mac);
}

}  // namespace

Result<Endpoint> give_identity(GuestAgent& agent, const std::string& name, Mac mac,
                               const std::string& init) {
  constexpr Duration kStepLimit = 3min;
  RETURN_IF_ERROR(agent.greet(Clock::now() + 1min));
  ASSIGN_OR_RETURN(const std::string answer,
                   agent.run("the renewal of its MAC and randomness",
                             fmt::format("{}; {}", kDropAddresses, renewal(mac)), kStepLimit));
  RETURN_IF_ERROR(check_renewed(answer));
  // It also fails for want of `hwclock`, after it has set the time.
  const Duration time_of_day = std::chrono::system_clock::now().time_since_epoch();
  const Status timed =
      agent.call("guest-set-time", {{"time", time_of_day.count()}}, Clock::now() + kStepLimit)
          .status();
  if (!absl::IsInvalidArgument(timed)) RETURN_IF_ERROR(timed);

  const std::string script = fmt::format("name='{}' mac={} id={:016x}{:016x}{}", name,
                                         to_string(mac), fresh_seed(), fresh_seed(), kScript);
  RETURN_IF_ERROR(agent.run("the renewal of its name and keys", script, kStepLimit).status());
  if (!init.empty()) RETURN_IF_ERROR(agent.run("--init", init, kInitLimit).status());
  ASSIGN_OR_RETURN(
      const std::string addresses,
      agent.run("sync", fmt::format("sync; {} | grep -m1 ' inet '; true", kAddressQuery),
                kInitLimit));
  return address_in(addresses);
}

Result<Mac> give_identity(Shell& shell, Qemu& qemu, bool is_fork, const std::string& init,
                          std::string_view ready_on) {
  ASSIGN_OR_RETURN(const Mac inherited, mac_of_card(qemu));
  RETURN_IF_ERROR(shell.renew(fresh_mac(), is_fork));
  if (!init.empty()) RETURN_IF_ERROR(shell.tell(init, ready_on, kInitLimit));
  ASSIGN_OR_RETURN(const Mac own, mac_of_card(qemu));
  if (own == inherited)
    return invalid("the VM still has its origin's MAC, {}; it needs `ip`", to_string(own));
  return own;
}

}  // namespace caravan::qemu
