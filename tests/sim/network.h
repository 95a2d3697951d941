#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "migration/transport/carrier.h"
#include "sim/scheduler.h"

namespace caravan::sim {

// Of a delay or a cut that a flapping wire brings about.
inline constexpr Duration kLongestMishap = 1400ms;

// One direction between two hosts. What is sent during a cut arrives after it, as with TCP.
struct Wire {
  double bits_per_s = 100e6;  // Network::set_rate changes it under a migration.
  Duration latency = 100us;
  Duration jitter = 0us;  // Each message is late by up to this, and holds up only its own stream.
  // With queues it has the delays of a Link over TCP: bulk waits in its socket, all messages wait
  // in the bottleneck's queue, and urgent ones wait for each other. Without, bulk is put only on an
  // idle wire and what is urgent never waits, which lets a test decide what is in flight.
  bool queues = false;
  int cuts = 0;
  // While it flaps, a dial may be slow or fail half way, and a new link may be cut at once.
  int flaps = 0;
  // A larger message never arrives, nor does what follows it on its stream.
  size_t largest_packet = SIZE_MAX;
  Time busy_until{};
  Time urgent_until{};
};

// A message on its way.
struct Crossing {
  const std::string& migration;
  bool forward;  // To the destination.
  Lane lane;
  const wire::Header& header;
};

class Tap {
 public:
  virtual ~Tap() = default;

  virtual void sent(const Crossing&) {}
  virtual void delivered(const Crossing&) {}
  virtual void consumed(const Crossing&) {}
  // While this says so, the message stays on the wire, and its stream takes no more.
  virtual bool holds(const Crossing&) { return false; }
};

// The streams of one migration. It behaves as two Links do: each stream keeps its order and has a
// thread at either end, senders pull, and a stream that is silent for too long fails the link.
class Circuit {
 public:
  struct Side {
    std::string host;
    Process* agent;
    Wire* outgoing;
  };

  Circuit(Scheduler& scheduler, const std::list<Tap*>& taps, const wire::Hello& hello, Side source,
          Side destination, size_t bulk_streams);

  const std::string& migration() const { return migration_; }
  Carrier& source_end() { return source_; }
  Carrier& destination_end() { return destination_; }
  bool touches(const std::string& host) const;
  // A bit for each stream that is cut, and for each agent that is frozen or dead.
  uint32_t faults() const;
  bool control_severed() const { return (faults() & 0b1111) != 0; }
  Duration round_trip() const;  // At most, on an empty link.
  bool severed() const { return faults() != 0 || source_.closed || destination_.closed; }

  // The streams of bulk on the way to the destination come last.
  size_t streams() const { return pipes_.size(); }
  // A stream is cut for as long as this is above 0.
  int& cuts_of_stream(size_t stream) { return pipes_.at(stream).cuts; }
  // What has yet to leave by this wire takes `factor` times as long.
  void retime(const Wire& wire, double factor);
  // As a firewall that has forgotten the connections would.
  void reset();
  // The kernel closes the sockets of an agent that has died.
  void hang_up(const Process& agent);

 private:
  struct InFlight {
    Time arrival;
    std::unique_ptr<Message> message;  // Null for the end of the stream.
  };

  struct End;
  struct Pipe {
    End& from;
    End& to;
    Lane lane;
    WaitList changed;
    std::deque<InFlight> queue;
    int cuts = 0;
  };

  struct End final : Carrier {
    End(Circuit& circuit, Side side) : circuit(circuit), side(std::move(side)) {}
    void start(Ports given) override;
    void wake(Lane lane) override;
    void set_bandwidth(uint64_t bits_per_s) override { circuit.bandwidth_bits_per_s_ = bits_per_s; }
    Bottleneck bottleneck() const override;
    bool cut_off() const override;
    void close() override;

    Circuit& circuit;
    const Side side;
    Ports ports;
    bool closed = false;
    mutable std::optional<Time> cut_since;  // As far as those who asked have seen.
    Instant part_came_at{};                 // Of a long message, by the control lane.
    int pumps = 0;
    WaitList pump_ended{circuit.scheduler_};
    std::array<bool, 2> wanted{};  // By lane, as is the next.
    std::array<WaitList, 2> senders{WaitList(circuit.scheduler_), WaitList(circuit.scheduler_)};
  };

  Status send(Pipe& pipe);
  Status wait_for_room(Pipe& pipe);
  double limited(double bits_per_s) const;
  void put(Pipe& pipe, std::unique_ptr<Message> message);
  Status receive(Pipe& pipe);
  Status wait_for_message(Pipe& pipe);
  Time begins_to_arrive(const Pipe& pipe) const;
  void shut_down(End& end);
  static bool cut(const Pipe& pipe);
  bool held(const Pipe& pipe) const;
  Crossing crossing(const Pipe& pipe, const Message& message) const;

  Scheduler& scheduler_;
  const std::list<Tap*>& taps_;
  const std::string migration_;
  uint64_t bandwidth_bits_per_s_;  // One for both ends.
  End source_;
  End destination_;
  std::deque<Pipe> pipes_;
  int retimings_ = 0;  // Each wakes those who wait for a time that it has moved.
};

class Network {
 public:
  using Accept = std::function<void(const wire::Hello&, std::shared_ptr<Carrier>)>;

  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  Wire& wire(const std::string& from, const std::string& to) { return wires_[{from, to}]; }
  void set_rate(Wire& wire, double bits_per_s);
  std::deque<Circuit>& circuits() { return circuits_; }
  Circuit* circuit_of(const std::string& migration);

  void listen(const std::string& host, Process& agent, Accept accept);
  Result<std::shared_ptr<Carrier>> dial(Process& agent, const std::string& host,
                                        const wire::Hello& hello);

  std::list<Tap*> taps;
  size_t bulk_streams = 1;
  // For scripted tests. It is called as a dial succeeds, and may hold it up.
  std::function<void(const wire::Hello&)> on_dialled = [](const wire::Hello&) {};

 private:
  struct Listener {
    Process* agent = nullptr;
    Accept accept;
  };

  void cut_briefly(Wire& there, Wire& back);

  Scheduler& scheduler_;
  std::map<std::pair<std::string, std::string>, Wire> wires_;
  std::map<std::string, Listener> listeners_;
  std::deque<Circuit> circuits_;
};

}  // namespace caravan::sim
