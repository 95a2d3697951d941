#include "hypervisor/simulated/guest/guest.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "base/units.h"

namespace caravan {
namespace {

// A batch lasts about 100 us, which is how long a client or the lease can go unnoticed.
constexpr int kStepsPerBatch = 64;
constexpr int kRequestsPerBatch = 64;
// Fewer are not worth a guest that is slower to stop, and more would hold the host's lock too long.
constexpr size_t kLeastWritesAhead = 4;
constexpr size_t kMostWritesAhead = 32;

// Past these, a client's requests wait until it has taken its replies.
constexpr size_t kMaxUnsentBytesEach = 8 * kMiB;
constexpr size_t kMaxUnsentBytesInAll = 16 * kMiB;

// For so long, others wait for the leftovers of a client that is getting nowhere.
constexpr Duration kPatience = 500ms;
constexpr const char* kOvertaken = "-ERR not executed: a later write to this page went ahead\r\n";

// A client that is held up in sending, and takes no reply for so long, reads only when it has sent.
constexpr Duration kDeadlockAfter = 10s;
constexpr const char* kTooLong =
    "-ERR not executed, nor is anything behind it: too many replies are unread\r\n";

// For a pipeline to arrive whole, before its connection is closed between any two requests.
constexpr Duration kPipelineTime = 5s;

// A client that has taken all its replies is served whatever the others do.
bool has_room(const Connection& connection, size_t unsent_in_all) {
  const size_t unsent = connection.unsent_bytes();
  return unsent == 0 || (unsent <= kMaxUnsentBytesEach && unsent_in_all <= kMaxUnsentBytesInAll);
}

bool has_begun_reply(const Client* client) { return client->connection.has_begun_reply(); }

}  // namespace

Result<std::unique_ptr<Guest>> Guest::boot(const GuestRegion& region, const Arena& arena,
                                           Endpoint address) {
  ASSIGN_OR_RETURN(const WorkloadSpec spec, parse_boot_string(region.boot()));
  if (region.pages() < kMinGuestPages) {
    return invalid("a VM needs at least {} pages, not {}: try a larger template", kMinGuestPages,
                   region.pages());
  }
  return std::unique_ptr<Guest>(new Guest(region, arena, spec, address));
}

Guest::Guest(const GuestRegion& region, const Arena& arena, const WorkloadSpec& spec,
             Endpoint address)
    : address_(address),
      control_(region.control()),
      queue_(region.queue()),
      memory_(region, arena),
      workload_(spec, region.pages()),
      pacer_(spec) {
  if (queue_ != nullptr) waiting_room_.emplace(*queue_, std::bind_front(&Clients::find, &clients_));
}

Connection& Guest::connection(int id, Instant unseen_since) {
  return clients_.mention(id, unseen_since, moment_).connection;
}

Guest::Effects Guest::run(Instant now) {
  now_ = now;
  note_arrivals();
  effects_ = {.retired = control_.retired};
  if (!control_.booted) control_.booted = effects_.ring_agent = true;

  if (control_.life_query != ControlBlock::Query::kNone) {
    effects_.ring_agent |=
        control_.life_query.exchange(ControlBlock::Query::kNone) == ControlBlock::Query::kWoken;
  }

  const std::optional<Endpoint> there = moved_to();
  if (there) {
    take_requests([&](Client& client) {
      client.connection.send_on(*there);
      return true;
    });
  } else if (queue_ != nullptr && queue_->mode == ClientQueue::Mode::kLent) {
    waiting_room_->resume_loan();
    serve_clients(/*lent=*/true);
  }
  if (control_.gate.may_lapse() && has_come(control_.pause_lapses_at)) control_.gate.lapse();
  // It tries the gate even with nothing to do, so that it is rung whenever its state was replaced.
  if ((!effects_.retired || control_.gate.owes_writes()) && control_.gate.try_enter()) {
    if (!effects_.retired && now < control_.lease_end.load()) {
      execute_batch(/*serve=*/!there && now < control_.turn_away_at.load());
    } else {
      control_.gate.take_owed_writes();
    }
    effects_.ring_agent |= control_.gate.leave_and_ring();
  }

  if (waiting_room_) hand_out_replies(there);
  if (!there) turn_away_if_due();
  if (control_.has_begun_replies != 0 && std::ranges::none_of(clients_.busy(), has_begun_reply))
    control_.has_begun_replies = 0;

  const Instant exit_at = control_.exit_at;
  effects_.exit = now >= exit_at;
  effects_.wake_at = std::min(effects_.wake_at, exit_at);
  return effects_;
}

void Guest::agent_died(Instant now) { control_.note_agents_death(now); }

void Guest::note_arrivals() {
  moment_ = std::max(now_, moment_ + 1ns);
  kept_out_since_ = kNever;
  const bool was_serving = std::exchange(serving_, false);
  clients_.set_idle_ones_aside();
  for (Client* const each : clients_.busy()) {
    Client& client = *each;
    Connection& connection = client.connection;
    if (!connection.in_doubt()) connection.was_open_at(moment_);
    const bool proved =
        std::exchange(client.open_until, connection.open_until()) < connection.open_until();
    if (proved || !was_serving) client.stuck_since = kNever;
    connection.had_arrived_by(now_);
    if (connection.request() != nullptr) client.waits_since = std::min(client.waits_since, moment_);
    const bool reads = connection.has_read_more();
    if (reads) client.reading_until = now_ + kPatience;
    if (reads) client.doubted_since = now_;
    if (reads || connection.output().empty()) client.deaf_since = now_;
  }
}

bool Guest::may_have_moved() {
  return control_.may_move_to != 0 && has_come(control_.may_have_moved_at);
}

std::optional<Endpoint> Guest::moved_to() {
  const uint64_t word = may_have_moved() ? control_.may_move_to : control_.moved_to;
  const Instant until = control_.moved_until;
  if (word == 0 || (until != Instant{} && now_ >= until)) return std::nullopt;
  return control_.moved_to_ipv6.named_by(word);
}

void Guest::hand_out_replies(std::optional<Endpoint> moved_to) {
  if (waiting_room_->hand_out(moved_to)) {
    // That has made room, here and on the destination.
    effects_.wake_at = now_;
    effects_.ring_agent |= queue_->requests.consumed != queue_->requests.written;
  }
  if (may_have_moved()) waiting_room_->give_up();
  waiting_room_->show_wait(kept_out_since_);
}

void Guest::turn_away_if_due() {
  if (!has_come(control_.turn_away_at)) return;
  clients_.abandon_all();
  effects_.turned_away = true;
}

bool Guest::has_come(Instant instant) {
  if (now_ < instant) effects_.wake_at = std::min(effects_.wake_at, instant);
  return now_ >= instant;
}

void Guest::execute_batch(bool serve) {
  prepare();
  if (workload_.pages_to_prepare(control_.cpu) > 0) return;
  if (control_.started) {
    if (queue_ != nullptr) execute_queued();
    if (serve && waiting_room_)
      waiting_room_->execute_rest([&](const Request& request) { return try_to_execute(request); });
    if (serve) serve_clients(/*lent=*/false);
    take_steps();
  }
  control_.steps = control_.cpu.steps;
  if (!control_.prepared) control_.prepared = effects_.ring_agent = true;
}

void Guest::prepare() {
  if (control_.workload_faults.count != 0) return;
  for (int done = 0; workload_.pages_to_prepare(control_.cpu) > 0; ++done) {
    if (done == kStepsPerBatch || control_.gate.closing()) {
      effects_.wake_at = now_;
      return;
    }
    if (const std::optional<Fault> fault = workload_.prepare(control_.cpu, memory_)) {
      if (fault->access != Access::kRead) return post_pages_to_prepare(fault->access);
      return post(control_.workload_faults, fault->access, {&fault->page, 1});
    }
  }
}

void Guest::post_pages_to_prepare(Access access) {
  std::vector<PageNumber> pages(
      std::min(workload_.pages_to_prepare(control_.cpu), FaultLine::kMaxPages));
  for (uint32_t i = 0; i < pages.size(); ++i) pages[i] = workload_.page_to_prepare(control_.cpu, i);
  post(control_.workload_faults, access, pages);
}

void Guest::take_steps() {
  // While a fault is out, the agent may be moving the very page that the next step needs.
  if (control_.workload_faults.count != 0) return;
  const uint64_t owed_until = control_.gate.take_owed_writes() ? owed_until_ : 0;
  CpuState& cpu = control_.cpu;
  double next = workload_.next_step_time(cpu);
  if (std::isinf(next)) return;

  pacer_.advance(now_, workload_.last_step_time(cpu), next);
  for (int done = 0; done < kStepsPerBatch && pacer_.due(next); ++done) {
    if (cpu.steps >= owed_until && control_.gate.closing()) break;
    if (cpu.steps >= owed_until && throttled()) return;
    if (const std::optional<Fault> fault = workload_.step(cpu, memory_)) {
      if (fault->access == Access::kWrite) return post_due_writes(fault->page);
      return post(control_.workload_faults, fault->access, {&fault->page, 1});
    }
    next = workload_.next_step_time(cpu);
  }
  if (!std::isinf(next)) effects_.wake_at = std::min(effects_.wake_at, pacer_.wake_for(next));
}

// A round trip to the agent costs several times what a split does, so one serves all the writes
// that are due. Each page counts as dirtied once it is granted, so they keep within the dirty
// limit.
void Guest::post_due_writes(PageNumber first) {
  const uint64_t limit = control_.dirty_limit;
  const uint64_t room = limit - std::min<uint64_t>(limit, control_.pages_dirtied);
  const Workload::Outlook outlook = workload_.look_ahead(
      control_.cpu, pacer_.time(), kStepsPerBatch, std::min<uint64_t>(room, kMostWritesAhead));
  std::vector<PageNumber> pages{first};
  for (const PageNumber page : outlook.pages_written) {
    if (page != first && memory_.is_protected(page)) pages.push_back(page);
  }
  if (pages.size() < kLeastWritesAhead || ([] { static const bool off = std::getenv("X_NOBATCH") != nullptr; return off; }()))
    return post(control_.workload_faults, Access::kWrite, {&first, 1});
  owed_until_ = outlook.last_write;
  post(control_.workload_faults, Access::kWriteAhead, pages);
}

bool Guest::throttled() {
  const uint64_t limit = control_.dirty_limit;
  // On loan the limit keeps a checkpoint within its size, and the lease ends the wait.
  const Instant lapses_at = control_.limit_lapses_at;
  const bool can_lapse = lapses_at != Instant{} && control_.lease_end.load() == kNever;
  if (control_.pages_dirtied < limit || (can_lapse && has_come(lapses_at))) {
    waiting_at_limit_.reset();
    return false;
  }
  effects_.ring_agent |= waiting_at_limit_ != limit;
  waiting_at_limit_ = limit;
  return true;
}

std::optional<Reply> Guest::try_to_execute(const Request& request) {
  ReplyOrFault result = execute(request, memory_, address_);
  const Fault* const fault = std::get_if<Fault>(&result);
  if (fault == nullptr) return std::get<Reply>(std::move(result));
  post(control_.client_faults, fault->access, {&fault->page, 1});
  return std::nullopt;
}

void Guest::execute_queued() {
  queue_->executing = true;
  for (int done = 0; queue_->mode == ClientQueue::Mode::kBorrowed; ++done) {
    if (done == kRequestsPerBatch || control_.gate.closing()) {
      effects_.wake_at = now_;
      break;
    }
    const std::optional<Ring::Record> next = queue_->requests.front();
    if (!next || !execute_queued(*next)) break;
  }
  queue_->executing = false;
}

bool Guest::execute_queued(const Ring::Record& record) {
  if (!queue_->replies.has_room_for(kMostReplyBytes)) return false;
  std::string_view bytes = record.bytes;
  const Request request = RequestParser().parse(bytes).value_or(Request{.violation = "no request"});
  const std::optional<Reply> reply = try_to_execute(request);
  if (!reply) return false;
  queue_->replies.push(record.ticket, reply->bytes);
  queue_->requests.consumed = record.end;
  // A client that came here too early may have left an older write behind.
  if (const std::optional<uint32_t> page = page_written_by(request))
    order_.note_write(*page, moment_);
  effects_.ring_agent |= !control_.polled;
  return true;
}

void Guest::serve_clients(bool lent) {
  order_.begin_batch();
  const size_t unsent = unsent_bytes();
  for (Client* const client : clients_.busy()) {
    const Connection& connection = client->connection;
    if (connection.request() == nullptr || !has_room(connection, unsent))
      client->stuck_since = std::min(client->stuck_since, now_);
    if (keeps_place(*client, unsent)) order_.keep_place_of(connection, client->served_at);
  }
  serving_ = true;
  held_back_ = false;
  if (take_requests([&](Client& client) { return serve(client, lent); }) > 0 && held_back_)
    effects_.wake_at = now_;
  // It is not a client's fault if the loan stands still.
  for (Client* const client : clients_.busy()) {
    if (lent && client->connection.deferred_bytes() > 0) client->stuck_since = kNever;
  }
}

// Others wait for a client only while it is getting on.
bool Guest::keeps_place(const Client& client, size_t unsent_in_all) {
  const Connection& connection = client.connection;
  if (connection.was_sent_on()) return false;
  if (connection.awaits_confirmation() && has_come(client.doubted_since + kPatience)) return false;
  if (connection.backed_up())
    return client.stuck_since == kNever || !has_come(client.stuck_since + kPatience);
  return connection.hung_up() && (has_room(connection, unsent_in_all) ||
                                  connection.output().empty() || !has_come(client.reading_until));
}

bool Guest::serve(Client& client, bool lent) {
  if (!lent && control_.gate.closing()) {
    effects_.wake_at = now_;
    return false;
  }
  if (lent) client.kept_out_since = std::min(client.kept_out_since, now_);
  Connection& connection = client.connection;
  if (connection.was_sent_on() && has_key(*connection.request())) {
    connection.answer(tell_to_reconnect(client));
    return true;
  }

  const std::optional<uint32_t> page = connection.page_to_write();
  const Instant sent_by = std::min({client.waits_since, moment_, connection.open_until()});
  const uint64_t serial = client.name.serial;
  switch (page ? order_.judge(connection, serial, *page, sent_by)
               : WriteOrder::Disposition::kExecute) {
    case WriteOrder::Disposition::kRefuse:
      connection.answer({kOvertaken});
      return true;
    case WriteOrder::Disposition::kAwaitOthers:
      held_back_ = true;
      // It will need that after the others have written. In turn, each would wait for its own.
      if (!lent && connection.backed_up() && connection.is_presumed_open()) seek_proof(client);
      return false;
    case WriteOrder::Disposition::kExecute:
      if (lent && !queue_for(client)) {
        client.stuck_since = kNever;  // It waits for room, which is not its fault.
        return false;
      }
      if (!lent && !execute_for(client)) break;
      if (page) order_.note_write(*page, sent_by, serial);
      return true;
    case WriteOrder::Disposition::kSeekProof:
      seek_proof(client);
      break;
    case WriteOrder::Disposition::kAwaitProof:
      break;
  }
  client.stuck_since = std::min(client.stuck_since, now_);
  if (connection.backed_up()) has_come(client.stuck_since + kPatience);
  return false;
}

// A reply that has begun cannot become MOVED, so none begins while the guest is about to move.
void Guest::seek_proof(Client& client) {
  control_.has_begun_replies = 1;
  if (control_.may_move_to != 0 || !has_come(control_.begins_no_reply_until)) return;
  if (!client.connection.awaits_confirmation()) client.doubted_since = now_;
  client.connection.seek_proof();
  has_come(client.doubted_since + kPatience);
}

bool Guest::execute_for(Client& client) {
  const Request& request = *client.connection.request();
  if (waiting_room_ && waiting_room_->holds_up(client.name, client.connection.page_to_write()))
    return false;
  std::optional<Reply> reply = try_to_execute(request);
  if (!reply) return false;
  client.connection.answer(*std::move(reply));
  return true;
}

bool Guest::queue_for(Client& client) {
  if (std::optional<Reply> reply = answer_without_guest(*client.connection.request(), address_)) {
    client.connection.answer(*std::move(reply));
    return true;
  }
  const Instant sent_at = std::max(client.connection.arrived_at(), client.kept_itself_waiting_at);
  if (!waiting_room_->enter(client.name, client.connection, client.kept_out_since, sent_at))
    return false;
  effects_.ring_agent = true;
  return true;
}

// Sends a client to the guest's own address. After any MOVED, a request may have been sent behind
// one that the client has yet to repeat, and only a new connection shows that it was not. A client
// that ignores this answer gets one by the close, which is put where it is unlikely to break a
// request.
Reply Guest::tell_to_reconnect(Client& client) {
  const Connection& connection = client.connection;
  client.told_to_reconnect_at = std::min(client.told_to_reconnect_at, now_);
  Reply reply = redirect(*connection.request(), address_);
  reply.last = !connection.has_more() && (!connection.follows_another() ||
                                          now_ >= client.told_to_reconnect_at + kPipelineTime);
  return reply;
}

size_t Guest::unsent_bytes() const {
  size_t unsent = 0;
  for (const Client* const client : clients_.busy()) unsent += client->connection.unsent_bytes();
  return unsent;
}

template <typename Take>
int Guest::take_requests(Take take) {
  std::vector<Client*> line;
  for (Client* const client : clients_.busy()) {
    if (client->connection.request() != nullptr) line.push_back(client);
  }
  std::ranges::sort(line, {}, &Client::turn);

  size_t unsent = unsent_bytes();
  int answered = 0;
  for (Client* const client : line) {
    Connection& connection = client->connection;
    while (connection.request() != nullptr && answered < kRequestsPerBatch) {
      const size_t before = connection.unsent_bytes();
      if (!has_room(connection, unsent)) {
        client->kept_out_since = kNever;  // It waits for itself.
        client->kept_itself_waiting_at = now_;
        if (!connection.backed_up() || !has_come(client->deaf_since + kDeadlockAfter)) break;
        connection.answer({.bytes = kTooLong, .last = true});
      } else if (std::optional<Reply> refusal = connection.refuse_transaction()) {
        connection.answer(*std::move(refusal));
      } else if (!take(*client)) {
        break;
      }
      unsent += connection.unsent_bytes() - before;
      client->waits_since = client->stuck_since = client->kept_out_since = kNever;
      client->served_at = moment_;
      ++answered;
    }
    kept_out_since_ = std::min(kept_out_since_, client->kept_out_since);
  }
  if (answered == kRequestsPerBatch) effects_.wake_at = now_;
  return answered;
}

// If the line is busy the access is simply tried again, when the agent rings for the earlier fault.
void Guest::post(FaultLine& line, Access access, std::span<const PageNumber> pages) {
  if (line.count != 0) return;
  line.access = access;
  std::ranges::copy(pages, line.pages.begin());
  line.count = pages.size();
  effects_.ring_agent = true;
}

}  // namespace caravan
