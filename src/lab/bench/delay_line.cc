#include "lab/bench/delay_line.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/check.h"
#include "base/random.h"
#include "base/socket.h"
#include "base/threads.h"
#include "base/units.h"
#include "lab/bench/packet_loss.h"

namespace caravan {
namespace {

constexpr size_t kMaxBatchBytes = 65 * kKiB;
constexpr size_t kMaxBytesInFlight = 512 * kMiB;  // 25 Gbit/s for 170 ms.
constexpr Duration kStopCheckInterval = 20ms;

class OneWay {
 public:
  OneWay(int from, int to, Impairment impairment)
      : from_(from), to_(to), impairment_(impairment), buffer_(kMaxBatchBytes) {}

  void run(const std::stop_token& stop) {
    ::prctl(PR_SET_NAME, "delay-line");
    ::prctl(PR_SET_TIMERSLACK, 1);
    while (!stop.stop_requested()) {
      const bool took = take_one();
      const bool delivered = deliver_one();
      if (took || delivered) continue;
      wait_for(from_, POLLIN,
               in_flight_.empty() ? kStopCheckInterval : in_flight_.begin()->first - Clock::now());
    }
  }

 private:
  Fate draw() {
    const double percent = to_fraction(mix(++draws_)) * 100 - impairment_.loss_percent;
    if (percent < 0) return Fate::kLost;
    return percent < impairment_.reorder_percent ? Fate::kLate : Fate::kOnTime;
  }

  bool take_one() {
    const ssize_t size = ::read(from_, buffer_.data(), buffer_.size());
    if (size <= 0) return false;
    if (bytes_in_flight_ > kMaxBytesInFlight) return true;
    const Instant due = Clock::now() + impairment_.round_trip / 2;
    Batch batch(buffer_.data(), buffer_.data() + size);
    for (auto& [fate, run] : surviving_runs(std::move(batch), [this] { return draw(); })) {
      bytes_in_flight_ += run.size();
      in_flight_.emplace(fate == Fate::kLate ? due + Impairment::kLateness : due, std::move(run));
    }
    return true;
  }

  bool deliver_one() {
    if (in_flight_.empty() || in_flight_.begin()->first > Clock::now()) return false;
    const Batch& batch = in_flight_.begin()->second;
    // This fails while the far device is down, which loses the packet just as it should.
    std::ignore = ::write(to_, batch.data(), batch.size());
    bytes_in_flight_ -= batch.size();
    in_flight_.erase(in_flight_.begin());
    return true;
  }

  int from_;
  int to_;
  Impairment impairment_;
  Batch buffer_;
  std::multimap<Instant, Batch> in_flight_;  // By when they are due.
  size_t bytes_in_flight_ = 0;
  uint64_t draws_ = fresh_seed();
};

std::jthread carry(const Fd& from, const Fd& to, Impairment impairment) {
  return own_thread([way = OneWay(from.get(), to.get(), impairment)](
                        const std::stop_token& stop) mutable { way.run(stop); });
}

}  // namespace

Result<Tap> create_tap(const std::string& name, size_t queues) {
  if (name.empty() || name.size() >= IFNAMSIZ) {
    return invalid("'{}' cannot name a device: use 1 to {} characters", name, IFNAMSIZ - 1);
  }
  Tap tap(queues);
  for (Fd& queue : tap) {
    ASSIGN_OR_RETURN(queue, open_file("/dev/net/tun", O_RDWR | O_NONBLOCK));
    ifreq request{};
    name.copy(request.ifr_name, name.size());
    request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
    if (queues > 1) request.ifr_flags |= IFF_MULTI_QUEUE;
    if (::ioctl(queue.get(), TUNSETIFF, &request) != 0 ||
        ::ioctl(queue.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) != 0) {
      return os_error("cannot create the tap device {}", name);
    }
  }
  return tap;
}

size_t DelayLine::queues_for(double bits_per_s) {
  // A thread carries about 14 Gbit/s, but connections fall on the queues unevenly.
  constexpr double kQueueBitsPerS = 2e9;
  constexpr size_t kMostQueues = 16;
  return std::clamp<size_t>(static_cast<size_t>(bits_per_s / kQueueBitsPerS), 1, kMostQueues);
}

DelayLine::DelayLine(Tap one, Tap other, Impairment impairment)
    : one_(std::move(one)), other_(std::move(other)) {
  CHECK(one_.size() == other_.size());
  for (size_t queue = 0; queue < one_.size(); ++queue) {
    ways_.push_back(carry(one_[queue], other_[queue], impairment));
    ways_.push_back(carry(other_[queue], one_[queue], impairment));
  }
}

}  // namespace caravan
