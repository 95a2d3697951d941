#include "hypervisor/qemu/keeper/port.h"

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

#include "base/random.h"
#include "base/socket.h"

namespace caravan::qemu {
namespace {

// In either direction. A full queue drops frames, as any network may.
constexpr size_t kMostFrames = 2048;
constexpr size_t kLongestFrame = 65536 + ETH_HLEN;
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

// The default unless it is ARP.
Endpoint ip_claimed_by(std::string_view frame) {
  constexpr size_t kSenderAt = ETH_HLEN + sizeof(arphdr) + ETH_ALEN;
  sockaddr_in ip{.sin_family = AF_INET};
  if (frame.size() >= kSenderAt + sizeof ip.sin_addr &&
      frame.substr(ETH_HLEN - 2).starts_with("\x08\x06"))
    std::memcpy(&ip.sin_addr, &frame[kSenderAt], sizeof ip.sin_addr);
  return Endpoint::of(*reinterpret_cast<const sockaddr*>(&ip));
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

void Port::arrive(Mac mac) {
  mac_ = mac;
  here_ = true;
  announcements_ = 0;
  announce(Clock::now());
}

// A frame can be lost, so this is said again.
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
  const auto read = [&](auto& to) {
    return ::recv(card.get(), to.data(), to.size(), MSG_DONTWAIT);
  };
  release();
  const uint64_t checkpoint = control_.checkpoints_taken + 1;
  each_frame(read, [&](std::string_view frame) {
    if (!control_.started || held_.size() == kMostFrames) return;
    mac_ = source_of(frame);
    if (const Endpoint ip = ip_claimed_by(frame); !ip.is_wildcard()) address_ = ip.pack();
    if (held_.empty() && checkpoint <= control_.checkpoints_acknowledged) return transmit(frame);
    held_.push_back({checkpoint, std::string(frame)});
    if (control_.checkpoint_wanted.exchange(checkpoint) < checkpoint && !control_.polled)
      agent_.ring();
  });
}

// Without a lease the guest may be running at home, and its own name would win the switches back.
void Port::release() {
  const uint64_t acknowledged = control_.checkpoints_acknowledged;
  if (const uint64_t discards = control_.discards; std::exchange(discards_, discards) != discards) {
    held_.clear();
    take_back_delivered();
  }
  while (!delivered_.empty() && delivered_.front().checkpoint <= acknowledged)
    delivered_.pop_front();
  for (; !held_.empty() && held_.front().checkpoint <= acknowledged; held_.pop_front())
    has_lease() ? transmit(held_.front().frame) : transmit_as_stranger(held_.front().frame);
}

void Port::take_from_uplink() {
  const auto read = [&](auto& to) {
    const ssize_t bytes = ::read(uplink(), to.data(), to.size());
    if (bytes < 0 && errno == EBADFD) uplink_ = {};  // Somebody has deleted the tap.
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

void Port::take_back_delivered() {
  for (; !delivered_.empty(); delivered_.pop_back())
    waiting_.push_front(std::move(delivered_.back().frame));
}

// The guest has turned up elsewhere, and the switches now know the way. Without these frames its
// clients would wait for TCP to resend them. They go in a stranger's name, since a client's own
// would teach the switches that the client is here.
void Port::pass_on_waiting() {
  if (control_.gate.closing() || !has_lease()) here_ = false;
  if (here_) return;
  take_back_delivered();
  for (std::string& frame : std::exchange(waiting_, {})) {
    if (destination_of(frame) == mac_) transmit_as_stranger(std::move(frame));
  }
}

Instant Port::deliver(const Fd& card, Instant now) {
  if (!has_lease()) return kNever;
  if (!here_) arrive(mac_);
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const std::string& frame = waiting_.front();
    if (::send(card.get(), frame.data(), frame.size(), MSG_DONTWAIT) < 0) return now + 1ms;
    const uint64_t checkpoint = control_.checkpoints_taken + 1;
    if (checkpoint <= control_.checkpoints_acknowledged || destination_of(frame) != mac_) continue;
    if (delivered_.size() == kMostFrames) delivered_.pop_front();
    delivered_.push_back({checkpoint, frame});
  }
  return announce(now);
}

void Port::transmit_as_stranger(std::string frame) const {
  transmit(frame.replace(ETH_ALEN, ETH_ALEN, bytes_of(stranger_)));
}

void Port::transmit(std::string_view frame) const {
  [[maybe_unused]] const ssize_t written = ::write(uplink(), frame.data(), frame.size());
}

}  // namespace caravan::qemu
