#include "migration/transport/link.h"

#include <poll.h>

#include <algorithm>

#include "base/socket.h"
#include "migration/transport/path.h"
#include "migration/transport/window_limiter.h"

#include "base/trace.h"
namespace caravan {
namespace {

// An idle stream carries an empty message this often, so that silence means something.
constexpr Duration kKeepAliveInterval = 500ms;

// Checkpoints are small and many. Waiting this long gathers them, and saves most of their cost.
constexpr Duration kLinger = 1ms;

constexpr Duration kRecheck = 10ms;

// Well under what one stream can do, so that using all of it leads to another.
constexpr double kStreamBytesPerS = 150e6;

}  // namespace

Status Link::add(std::unique_ptr<Stream> stream, Lane lane, Direction direction, size_t most) {
  const MutexLock lock(mutex_);
  const size_t rank = std::ranges::count_if(
      pumps_, [&](const Pump& pump) { return pump.lane == lane && pump.direction == direction; });
  if (closed_) return error(Code::kAborted, "the migration is over");
  if (rank >= most) return protocol_error("a stream too many");
  if (lane == Lane::kBulk && direction == Direction::kSend) ++bulk_senders_;
  stream->draw_on(allowance_);
  if (const std::optional<PeerHost>& peer = stream->peer()) {
    const MutexLock noting(peers_mutex_);
    peers_.push_back(*peer);
  }
  Pump& pump = pumps_.emplace_back(Pump{std::move(stream), lane, direction, rank});
  if (started_) run(pump);
  return ok();
}

void Link::start(Ports ports) {
  const MutexLock lock(mutex_);
  if (closed_) return;
  ports_ = std::move(ports);
  started_ = true;
  for (Pump& pump : pumps_) run(pump);
}

void Link::run(Pump& pump) {
  pump.task.emplace([this, &pump] {
    ::pthread_setname_np(::pthread_self(),
                         fmt::format("{}-{}", pump.lane == Lane::kBulk ? "bulk" : "control",
                                     pump.direction == Direction::kSend ? "out" : "in")
                             .c_str());
    // A source says nothing until it has all its streams, which takes a while on a busy host or a
    // narrow path. So each one that comes is life.
    if (pump.stream->role() == Stream::Role::kAccepted) note_part();
    ports_.failed(pump.direction == Direction::kSend ? send(pump) : receive(pump));
  });
}

// TCP's wait between tries doubles, so it sleeps through the end of a cut for up to as long again.
// Only the kernel can tell a cut from a peer that stands still, which a new link would not cure.
// A link that was cut off stays so: each stream sleeps by itself, and one that wakes proves little.
// Bytes that wait behind no more than a delayed acknowledgement are held back by a closed window.
Carrier::Bottleneck Link::bottleneck() const {
  if (pacer_.debt(Clock::now()) > 0s) return Bottleneck::kPath;
  const MutexLock lock(mutex_);
  const auto first = std::ranges::find_if(pumps_, [](const Pump& pump) {
    return pump.lane == Lane::kBulk && pump.direction == Direction::kSend;
  });
  if (first == pumps_.end()) return Bottleneck::kSender;
  const tcp_info info = info_of(first->stream->fd());
  if (info.tcpi_notsent_bytes == 0) return Bottleneck::kSender;
  return info.tcpi_unacked > 2 ? Bottleneck::kPath : Bottleneck::kReceiver;
}

bool Link::cut_off() const {
  const MutexLock lock(mutex_);
  was_cut_off_ |= std::ranges::any_of(pumps_, [](const Pump& pump) {
    if (pump.lane != Lane::kControl || pump.direction != Direction::kSend) return false;
    const tcp_info info = info_of(pump.stream->fd());
    return info.tcpi_retransmits > 0 &&
           info.tcpi_last_ack_recv * 1ms > kCutOffAfter + 4 * info.tcpi_rtt * 1us;
  });
  return was_cut_off_;
}

Status Link::check_peer() const {
  const MutexLock lock(peers_mutex_);
  for (const PeerHost& peer : peers_) RETURN_IF_ERROR(peer.check());
  return ok();
}

// The pumps may be waiting for the host's lock, whose holder may ask this link how it is doing. So
// they are awaited without `mutex_`.
void Link::close() {
  const MutexLock closing(closing_mutex_);
  MutexLock lock(mutex_);
  closed_ = true;
  std::list<Pump> pumps;
  pumps.swap(pumps_);
  lock.unlock();
  for (Notifier* event : {&control_wanted_, &bulk_wanted_, &closing_}) event->close();
  for (Notifier& event : called_up_) event.close();
  for (const Pump& pump : pumps) pump.stream->shut_down();
  for (Pump& pump : pumps) pump.task.reset();
}

void Link::note_part() {
  ports_.consume_part();
  part_came_at_ = Clock::now();
}

Status Link::receive(const Pump& pump) {
  Stream& stream = *pump.stream;
  if (pump.lane == Lane::kBulk) {
    // The source dials, so what comes in on a stream that was dialled is on the way back.
    const bool yields = stream.role() == Stream::Role::kDialled;
    stream.read_in_bulk();
    stream.on_progress([limiter = WindowLimiter(stream.fd(), gauge_, yields)]() mutable {
      limiter.tend(Clock::now());
    });
  }
  Instant part_at{};
  if (pump.lane == Lane::kControl) {
    stream.on_bytes([&] {
      if (Clock::now() - part_at < kPartInterval) return;
      note_part();
      part_at = Clock::now();
    });
  }
  stream.wait_from(part_came_at_);  // On a narrow path it waits behind those.
  Message message;
  while (true) {
    std::optional<Duration> arrived_at;
    if (pump.lane == Lane::kControl) {
      ASSIGN_OR_RETURN(arrived_at, stream.await_arrival());
      part_at = Clock::now();
    }
    const uint64_t before = stream.bytes_read();
    RETURN_IF_ERROR(stream.read(message.header, &message.payload));
    const uint64_t bytes = stream.bytes_read() - before;
    bytes_received_ += bytes - std::min<uint64_t>(bytes, message.client_bytes());
    if (message.header.lossy_path()) lossy_path_ = true;
    if (message.header.kind_case() != wire::Header::KIND_NOT_SET) {
      ports_.consume(pump.lane, message);
    } else if (QueueGauge::Probe probe; arrived_at && message.payload.size() == probe.size()) {
      std::ranges::copy(message.payload.bytes(), probe.begin());
      gauge_.hear(probe, *arrived_at);
    }
  }
}

Status Link::send(const Pump& pump) {
  const bool bulk = pump.lane == Lane::kBulk;
  Notifier& wanted = bulk ? bulk_wanted_ : control_wanted_;
  Outflow outflow(pump.stream->fd());
  Compressor compressor;
  Message message;
  Instant probe_at = bulk ? kNever : Clock::now();
  for (Instant last_sent = Clock::now(); !closing_.closed();) {
    outflow.tend(Clock::now(), lossy_path_);
    if (bulk) tend_bulk(pump, outflow);
    const Opening opening = wait_for_opening(pump);
    const bool produced = opening == Opening::kOnlyBrief
                              ? ports_.produce_brief(message)
                              : opening != Opening::kNotYet && ports_.produce(pump.lane, message);
    if (bulk && opening != Opening::kNotYet) pacer_.note_backlog(produced);
    if (!produced) {
      if (opening != Opening::kNotYet)
        wanted.wait(opening == Opening::kOnlyBrief ? kRecheck
                                                   : outflow.longest_idle(kKeepAliveInterval));
      if (Clock::now() - last_sent < outflow.longest_idle(kKeepAliveInterval)) continue;
      message.clear();
    }
    last_sent = Clock::now();
    if (bulk && width_ > 1) wanted.signal();
    if (!bulk) message.header.set_lossy_path(lossy_path_);
    if (last_sent >= probe_at && !outflow.backed_up()) {
      RETURN_IF_ERROR(write_probe(pump));
      probe_at =
          last_sent + QueueGauge::kProbeInterval * 9 / 10;  // Heartbeats come a little early too.
    }

    // While the link waits for us, compressing would only make it wait longer. But even one stream
    // compresses faster than a slow link sends, so there a message sent whole never pays.
    const bool slow_link = message.header.has_frames() && sending_bytes_per_s_ < kStreamBytesPerS;
    const bool compress = compress_ && bulk && !message.header.has_padding() &&
                          (slow_link || opening == Opening::kLinkBusy || outflow.backed_up());
    RETURN_IF_ERROR(transmit(pump, message, compress ? &compressor : nullptr, slow_link));
    if (message.can_gather) std::this_thread::sleep_for(last_sent + kLinger - Clock::now());
  }
  return error(Code::kCancelled, "the link was closed");
}

// A probe is the payload of a message of no kind. It leaves in one packet with the next message,
// which in a migration is at worst the heartbeat.
Status Link::write_probe(const Pump& pump) {
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  const QueueGauge::Probe probe = gauge_.probe(now, shortest_round_trip(pump.stream->fd()));
  pacer_.charge(Message::kPrefixBytes + probe.size(), Clock::now());
  bytes_sent_ += Message::kPrefixBytes + probe.size();
  return pump.stream->write(wire::Header(), probe);
}

void Link::tend_bulk(const Pump& pump, Outflow& outflow) {
  outflow.limit_unsent(sending_bytes_per_s_ / static_cast<double>(width_));
  if (pump.rank > 0) return;
  // The busier direction is taken to show what the other could carry.
  receiving_rate_.sample(bytes_received_, Clock::now());
  if (receiving_rate_.per_second() > 1.1 * sending_bytes_per_s_)
    outflow.catch_up(receiving_rate_.per_second(), Clock::now());
}

Status Link::transmit(const Pump& pump, const Message& message, Compressor* compressor,
                      bool slow_link) {
  const std::span<const std::byte> plain = message.payload.bytes();
  const Instant began = Clock::now();
  const int level = slow_link ? effort_.level() : Compressor::kQuickest;
  const auto packed = compressor != nullptr ? compressor->compress(plain, level) : std::nullopt;
  if (packed && slow_link) effort_.spend(Clock::now() - began);
  const size_t bytes = message.own_bytes() - plain.size() + packed.value_or(plain).size();
  pacer_.charge(bytes, Clock::now());
  bytes_sent_ += bytes;
  payload_bytes_ += plain.size();
  RETURN_IF_ERROR(pump.stream->write(message.header, packed.value_or(plain), packed.has_value()));
  return pump.stream->flush();
}

Link::Opening Link::wait_for_opening(const Pump& pump) {
  // What is urgent may run up a debt, which bulk then waits out.
  constexpr Duration kUrgentCredit = 20ms;
  const bool bulk = pump.lane == Lane::kBulk;
  if (bulk && pump.rank == 0) choose_width(pump);
  if (pump.rank >= width_) {
    called_up_.at(pump.rank).wait(kKeepAliveInterval);
    return Opening::kNotYet;
  }

  const Duration debt = pacer_.debt(Clock::now()) - (bulk ? 0ms : kUrgentCredit);
  // One large message can run up seconds of it, which heartbeats and leases cannot wait for.
  if (debt > kRecheck && !bulk) return Opening::kOnlyBrief;
  if (debt > kRecheck) {
    std::this_thread::sleep_for(kRecheck);
    return Opening::kNotYet;
  }
  if (debt > 0s) std::this_thread::sleep_for(debt);
  if (bulk && !wait_for(pump.stream->fd(), POLLOUT, kRecheck)) return Opening::kNotYet;
  return debt > -1ms ? Opening::kLinkBusy : Opening::kLinkIdle;
}

void Link::choose_width(const Pump& first) {
  constexpr double kStreamWindowBytes = 1e6;
  constexpr double kShareForCompression = 1.0 / 3;  // Of the host's processors.
  constexpr double kBusyShareOfStream = 2.0 / 3;    // With more, the link would wait for it.

  const Instant now = Clock::now();
  if (now - width_chosen_at_ < 5ms) return;
  width_chosen_at_ = now;
  payload_rate_.sample(payload_bytes_, now);
  sending_rate_.sample(bytes_sent_, now);
  sending_bytes_per_s_ = sending_rate_.per_second();
  effort_.review(std::min(kShareForCompression * processors_,
                          kBusyShareOfStream * static_cast<double>(bulk_senders_)),
                 bytes_sent_, now);
  const double for_processors = std::max(payload_rate_.per_second() / kStreamBytesPerS,
                                         effort_.processors() / kBusyShareOfStream);
  const double held_s =
      to_seconds(shortest_round_trip(first.stream->fd())) * (lossy_path_ ? kRepairRoundTrips : 1);
  const double for_windows = sending_rate_.per_second() * held_s / kStreamWindowBytes;
  const size_t width = std::min(1 + static_cast<size_t>(std::max(for_processors, for_windows)),
                                std::min<size_t>(bulk_senders_.load(), knob("WIDTH", 99)));
  for (size_t rank = width_.exchange(width); rank < width; ++rank) called_up_.at(rank).signal();
}

}  // namespace caravan
