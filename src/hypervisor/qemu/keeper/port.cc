#include "hypervisor/qemu/keeper/port.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/ether.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "base/random.h"
#include "base/socket.h"

namespace caravan::qemu {
namespace {

// In either direction. A full queue drops frames, as any network may.
constexpr size_t kMostFrames = 2048;
constexpr size_t kLongestFrame = 2048;
constexpr uint64_t kMacBits = (uint64_t{1} << 48) - 1;

Mac mac_at(std::string_view frame, size_t offset) {
  Mac mac{};
  std::memcpy(&mac, &frame[offset], ETH_ALEN);
  return mac;
}
Mac destination_of(std::string_view frame) { return mac_at(frame, 0); }
Mac source_of(std::string_view frame) { return mac_at(frame, ETH_ALEN); }

std::string bytes_of(Mac mac) { return {reinterpret_cast<const char*>(&mac), ETH_ALEN}; }

// A request of reverse ARP, which nobody answers and every switch learns from.
std::string announcement_of(Mac mac) {
  using namespace std::string_literals;
  const std::string own = bytes_of(mac) + "\0\0\0\0"s;
  std::string frame = bytes_of(Mac{kMacBits}) + bytes_of(mac) +
                      "\x80\x35\x00\x01\x08\x00\x06\x04\x00\x03"s + own + own;
  frame.resize(ETH_ZLEN);
  return frame;
}

// Zero unless it is ARP.
uint32_t ip_claimed_by(std::string_view frame) {
  constexpr size_t kSenderAt = ETH_HLEN + sizeof(arphdr) + ETH_ALEN;
  uint32_t ip = 0;
  if (frame.size() >= kSenderAt + sizeof ip && frame.substr(ETH_HLEN - 2).starts_with("\x08\x06"))
    std::memcpy(&ip, &frame[kSenderAt], sizeof ip);
  return ntohl(ip);
}

// Calls `take` with each frame that is waiting, but not for ever.
void each_frame(auto read, auto take) {
  std::array<char, kLongestFrame> buffer;
  for (size_t count = 0; count < kMostFrames; ++count) {
    const ssize_t bytes = read(buffer);
    if (bytes <= 0) return;
    if (bytes >= ETH_HLEN) take(std::string_view(buffer.data(), bytes));
  }
}

}  // namespace

// Locally administered, and not a multicast.
Mac fresh_mac() { return Mac{(fresh_seed() << 8 | 0x52) & kMacBits}; }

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

Result<Fd> plug_into(const std::string& bridge) {
  if (bridge.starts_with('/')) return connect_at(bridge);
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

void Port::arrive(Mac mac) {
  mac_ = mac;
  here_ = true;
  announcements_ = 0;
  announce(Clock::now());
}

// A frame that the last host releases late would win the switches back, so this is said again.
Instant Port::announce(Instant now) {
  constexpr std::array<Duration, 6> kPauses = {0ms, 10ms, 40ms, 150ms, 300ms, 1s};
  if (!control_.started || announcements_ == kPauses.size()) return kNever;
  if (const Instant due = announced_at_ + kPauses[announcements_]; now < due) return due;
  transmit(announcement_of(mac_));
  announced_at_ = now;
  ++announcements_;
  return now;
}

void Port::take_from_guest(const Fd& card) {
  discard_if_told();
  const uint64_t next_checkpoint = control_.checkpoints_taken + 1;
  const auto read = [&](auto& to) {
    return ::recv(card.get(), to.data(), to.size(), MSG_DONTWAIT);
  };
  each_frame(read, [&](std::string_view frame) {
    if (!control_.started || held_.size() == kMostFrames) return;
    mac_ = source_of(frame);
    if (const uint32_t ip = ip_claimed_by(frame); ip != 0) address_ = Endpoint(ip, 0).pack();
    held_.push_back({next_checkpoint, std::string(frame)});
    if (control_.checkpoints_acknowledged >= next_checkpoint) return;
    if (control_.checkpoint_wanted.exchange(next_checkpoint) < next_checkpoint && !control_.polled)
      agent_.ring();
  });
}

void Port::take_from_uplink() {
  const auto read = [&](auto& to) {
    const ssize_t bytes = ::read(uplink(), to.data(), to.size());
    if (bytes == 0) uplink_ = {};  // The switch has gone.
    return bytes;
  };
  each_frame(read, [&](std::string_view frame) {
    if (frame == announcement_of(mac_)) {
      pass_on_waiting();
    } else if (here_ && control_.started && waiting_.size() < kMostFrames) {
      waiting_.emplace_back(frame);
    }
  });
}

// The guest has turned up elsewhere, and the switches now know the way. Without these frames its
// clients would wait for TCP to resend them. They go in a stranger's name, since a client's own
// would teach the switches that the client is here.
void Port::pass_on_waiting() {
  if (control_.gate.closing() || Clock::now() >= control_.lease_end.load()) here_ = false;
  if (here_) return;
  const std::string stranger = bytes_of(fresh_mac());
  for (std::string& frame : std::exchange(waiting_, {})) {
    if (destination_of(frame) == mac_) transmit(frame.replace(ETH_ALEN, ETH_ALEN, stranger));
  }
}

Instant Port::send(const Fd* card, Instant now) {
  const uint64_t acknowledged = control_.checkpoints_acknowledged;
  discard_if_told();
  for (; !held_.empty() && held_.front().checkpoint <= acknowledged; held_.pop_front())
    transmit(held_.front().frame);
  if (card == nullptr) return kNever;
  if (!here_) arrive(mac_);
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const std::string& frame = waiting_.front();
    if (::send(card->get(), frame.data(), frame.size(), MSG_DONTWAIT) < 0) return now + 1ms;
  }
  return announce(now);
}

void Port::discard_if_told() {
  const uint64_t discards = control_.discards;
  if (std::exchange(discards_, discards) != discards) held_.clear();
}

void Port::transmit(std::string_view frame) const {
  [[maybe_unused]] const ssize_t written = ::write(uplink(), frame.data(), frame.size());
}

}  // namespace caravan::qemu
