#include "hypervisor/qemu/keeper/ethernet.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/ether.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "base/ids.h"
#include "base/random.h"

namespace caravan::qemu {
namespace {

constexpr uint64_t kMacBits = (uint64_t{1} << 48) - 1;

Mac mac_at(std::string_view frame, size_t offset) {
  Mac mac{};
  std::memcpy(&mac, &frame[offset], ETH_ALEN);
  return mac;
}

std::string bytes_of(Mac mac) { return {reinterpret_cast<const char*>(&mac), ETH_ALEN}; }

}  // namespace

// Locally administered, and not a multicast.
Mac mac_from(uint64_t seed) { return Mac{(seed << 8 | 0x52) & kMacBits}; }

Mac fresh_mac() { return mac_from(fresh_seed()); }

std::string to_string(Mac mac) {
  std::string text;
  for (const unsigned char byte : bytes_of(mac)) text += fmt::format(":{:02x}", byte);
  return text.substr(1);
}

Mac parse_mac(const std::string& text) {
  ether_addr address{};
  ::ether_aton_r(text.c_str(), &address);
  return mac_at({reinterpret_cast<const char*>(&address), ETH_ALEN}, 0);
}

Mac destination_of(std::string_view frame) { return mac_at(frame, 0); }
Mac source_of(std::string_view frame) { return mac_at(frame, ETH_ALEN); }

std::string with_source(std::string frame, Mac source) {
  frame.replace(ETH_ALEN, ETH_ALEN, bytes_of(source));
  return frame;
}

Endpoint ip_claimed_by(std::string_view frame) {
  constexpr size_t kSenderAt = ETH_HLEN + sizeof(arphdr) + ETH_ALEN;
  sockaddr_in ip{.sin_family = AF_INET};
  if (frame.size() >= kSenderAt + sizeof ip.sin_addr &&
      frame.substr(ETH_HLEN - 2).starts_with("\x08\x06"))
    std::memcpy(&ip.sin_addr, &frame[kSenderAt], sizeof ip.sin_addr);
  return Endpoint::of(*reinterpret_cast<const sockaddr*>(&ip));
}

std::string announcement_of(Mac mac) {
  using namespace std::string_literals;
  const std::string own = bytes_of(mac) + "\0\0\0\0"s;
  std::string frame = bytes_of(Mac{kMacBits}) + bytes_of(mac) +
                      "\x80\x35\x00\x01\x08\x00\x06\x04\x00\x03"s + own + own;
  frame.resize(ETH_ZLEN);
  return frame;
}

Result<Fd> plug_into(const std::string& bridge) {
  ASSIGN_OR_RETURN(Fd tap, open_file("/dev/net/tun", O_RDWR | O_NONBLOCK));
  ifreq device{};
  std::strcpy(device.ifr_name, "caravan%d");
  device.ifr_flags = IFF_TAP | IFF_NO_PI;
  if (::ioctl(tap.get(), TUNSETIFF, &device) != 0)
    return os_error("cannot make a tap, which takes CAP_NET_ADMIN");

  // A bridge takes the lowest address of its ports for its own, and must not change that now.
  ifreq address = device;
  address.ifr_hwaddr.sa_family = ARPHRD_ETHER;
  bytes_of(Mac{raw(fresh_mac()) | 0xfe}).copy(address.ifr_hwaddr.sa_data, ETH_ALEN);
  ifreq joining{};
  bridge.copy(joining.ifr_name, IFNAMSIZ - 1);
  joining.ifr_ifindex = static_cast<int>(::if_nametoindex(device.ifr_name));
  device.ifr_flags = IFF_UP;
  const Fd any(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (::ioctl(any.get(), SIOCSIFHWADDR, &address) != 0 ||
      ::ioctl(any.get(), SIOCBRADDIF, &joining) != 0 ||
      ::ioctl(any.get(), SIOCSIFFLAGS, &device) != 0)
    return os_error("cannot put a tap on the bridge {}", bridge);
  return tap;
}

}  // namespace caravan::qemu
