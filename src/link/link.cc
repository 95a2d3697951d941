#include "link/link.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>

#include <algorithm>

#include "base/socket.h"
#include "link/queue_keeper.h"

namespace caravan {
namespace {

// An idle stream carries an empty parcel this often, so that silence means something.
constexpr Duration kKeepAliveInterval = 500ms;

void tune(const Stream& stream, Lane lane) {
  choose_congestion_control(stream.fd());
  if (lane == Lane::kControl) return;
  const int unsent_bytes = 512 << 10;
  ::setsockopt(stream.fd(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent_bytes, sizeof unsent_bytes);
}

}  // namespace

Status Link::add(std::unique_ptr<Stream> stream, Lane lane, Direction direction, size_t most) {
  const std::lock_guard lock(mutex_);
  const size_t rank = std::ranges::count_if(
      pumps_, [&](const Pump& pump) { return pump.lane == lane && pump.direction == direction; });
  if (closed_) return error(Code::kAborted, "the migration is over");
  if (rank >= most) return protocol_error("a stream too many");
  if (direction == Direction::kSend) tune(*stream, lane);
  Pump& pump = pumps_.emplace_back(Pump{std::move(stream), lane, direction, rank});
  if (started_) run(pump);
  return ok();
}

void Link::start(Ports ports) {
  const std::lock_guard lock(mutex_);
  if (closed_) return;
  ports_ = std::move(ports);
  started_ = true;
  for (Pump& pump : pumps_) run(pump);
}

void Link::run(Pump& pump) {
  pump.thread = std::thread([this, &pump] {
    ::pthread_setname_np(::pthread_self(),
                         fmt::format("{}-{}", pump.lane == Lane::kBulk ? "bulk" : "control",
                                     pump.direction == Direction::kSend ? "out" : "in")
                             .c_str());
    ports_.failed(pump.direction == Direction::kSend ? send(pump) : receive(pump));
  });
}

void Link::close() {
  const std::lock_guard lock(mutex_);
  closed_ = true;
  for (Event* event : {&control_wanted_, &bulk_wanted_, &closing_}) event->close();
  for (const Pump& pump : pumps_) pump.stream->shut_down();
  for (Pump& pump : pumps_) {
    if (pump.thread.joinable()) pump.thread.join();
  }
  pumps_.clear();
}

Status Link::receive(const Pump& pump) const {
  QueueKeeper keeper(pump.stream->fd());
  Parcel parcel;
  while (true) {
    RETURN_IF_ERROR(pump.stream->read(parcel.message, &parcel.payload));
    if (pump.lane == Lane::kBulk)
      keeper.received(parcel.payload.size(), sending_bytes_per_s_, Clock::now());
    if (parcel.message.kind_case() != wire::Message::KIND_NOT_SET)
      ports_.consume(pump.lane, parcel);
  }
}

Status Link::send(const Pump& pump) {
  Stream& stream = *pump.stream;
  Event& wanted = pump.lane == Lane::kControl ? control_wanted_ : bulk_wanted_;
  Parcel parcel;
  for (Instant last_sent = Clock::now(); closing_.wait(0s);) {
    const bool its_turn = wait_for_turn(pump);
    if (!its_turn || !ports_.produce(pump.lane, parcel)) {
      if (its_turn) wanted.wait(kKeepAliveInterval);
      if (Clock::now() - last_sent < kKeepAliveInterval) continue;
      parcel.clear();
    }
    last_sent = Clock::now();
    pacer_.charge(parcel.wire_bytes(), last_sent);
    if (pump.lane == Lane::kBulk) bulk_bytes_ += parcel.payload.size();
    if (pump.lane == Lane::kBulk && width_ > 1) wanted.signal();
    RETURN_IF_ERROR(stream.write(parcel.message, parcel.payload.bytes()));
    RETURN_IF_ERROR(stream.flush());
  }
  return error(Code::kCancelled, "the link was closed");
}

bool Link::wait_for_turn(const Pump& pump) {
  // What is urgent may run up a debt, which bulk then waits out.
  constexpr Duration kUrgentCredit = 20ms;
  constexpr Duration kRecheck = 10ms;
  const bool bulk = pump.lane == Lane::kBulk;
  if (bulk && pump.rank == 0) choose_width(pump);

  const Duration debt = pacer_.debt(Clock::now()) - (bulk ? 0ms : kUrgentCredit);
  if (pump.rank >= width_ || debt > kRecheck) {
    std::this_thread::sleep_for(kRecheck);
    return false;
  }
  if (debt > 0s) std::this_thread::sleep_for(debt);
  return !bulk || wait_for(pump.stream->fd(), POLLOUT, kRecheck);
}

void Link::choose_width(const Pump& first) {
  // Well under what one stream can do, so that using all of it leads to another.
  constexpr double kStreamBytesPerS = 200e6;
  constexpr double kStreamWindowBytes = 1e6;

  const Instant now = Clock::now();
  if (now - width_chosen_at_ < 5ms) return;
  width_chosen_at_ = now;
  bulk_rate_.sample(bulk_bytes_, now);
  const double each = std::min(
      kStreamBytesPerS, kStreamWindowBytes / to_seconds(shortest_round_trip(first.stream->fd())));
  sending_bytes_per_s_ = bulk_rate_.per_second();
  width_ = 1 + static_cast<size_t>(bulk_rate_.per_second() / each);
}

}  // namespace caravan
