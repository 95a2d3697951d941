#include "exchange.h"

namespace caravan {

Exchange::Exchange(Hosts& hosts, const api::MigrationOptions& options, const std::string& refusal)
    : hosts_(hosts) {
  Group group = make_group();
  Source::Order order{.options = options};
  order.status.set_id("m-1");
  Destination::Ticket ticket{.id = "m-1", .refusal = refusal};
  ticket.resume_within = resume_within(options);
  for (const auto& vm : group) {
    order.status.add_vms(vm->name());
    if (refusal.empty()) ticket.guests.push_back({vm->name(), VmId{1}, Epoch{2}});
  }
  source_.emplace(hosts.source.host(), order, group, [](Duty) {});
  destination_.emplace(hosts.destination.host(), std::move(ticket), [](Duty) {});
  for (const Lane lane : {Lane::kControl, Lane::kBulk}) {
    streams_.push_back({*source_, *destination_, lane});
    streams_.push_back({*destination_, *source_, lane});
  }
}

// After the held template's pages, each guest has one of a template that the destination lacks, one
// that only the two share, one of its own, and one of zeros.
Group Exchange::make_group() {
  Victim& victim = hosts_.source;
  TemplateIndex& templates = victim.host().store().templates();
  Pins pins(victim.host().store());
  const FrameId foreign = victim.add_frame(pins, 10);
  const FrameId common = victim.add_frame(pins, 11);
  templates.insert({*templates.open({"foreign", "d2", 2}), PageNumber{0}}, foreign);

  Group group;
  for (const char* name : {"one", "two"}) {
    GuestMemory& memory = group.emplace_back(victim.add_guest(name))->memory();
    uint32_t page = Victim::kHeldPages;
    for (const FrameId frame : {foreign, common, victim.add_frame(pins, 12)}) {
      memory.map(PageNumber{page++}, frame);
    }
  }
  return group;
}

bool Exchange::produce(Stream& stream) {
  Message message;
  if (!stream.from.produce(stream.lane, message)) return false;
  for (size_t page = 0; page < message.payload.size() / kPageBytes; ++page) {
    Victim::check_not_secret(message.payload.pages(page, 1));
  }
  stream.in_flight.push_back(std::move(message));
  return true;
}

void Exchange::deliver(Stream& stream) {
  if (stream.in_flight.empty()) return;
  const Message message = std::move(stream.in_flight.front());
  stream.in_flight.pop_front();
  stream.to.consume(stream.lane, message);
}

void Exchange::pass(Duration time) {
  hosts_.world.time += time;
  for (Participant* participant : std::array<Participant*, 2>{&*destination_, &*source_}) {
    participant->tick();
    if (const std::optional<protocol::Request> request = participant->registry_request())
      participant->tell(std::visit([this](const auto& each) { return answer(each); }, *request));
  }
}

protocol::Event Exchange::answer(const protocol::Decide& decide) {
  return protocol::Decided{
      decide.round.number,
      outcomes_.try_emplace(decide.round.number, decide.proposal).first->second};
}

protocol::Event Exchange::answer(const protocol::List& list) {
  arrivals_.try_emplace(list.round.number, list.arrivals);
  return answer(protocol::Read{list.round});
}

protocol::Event Exchange::answer(const protocol::Read& read) {
  const uint32_t round = read.round.number;
  if (!arrivals_.contains(round)) return protocol::Reachable{};
  protocol::Listed listed{round, arrivals_.at(round)};
  if (words_.contains(round)) listed.peers_word = words_.at(round);
  return listed;
}

protocol::Event Exchange::answer(const protocol::Vouch& vouch) {
  words_.try_emplace(vouch.round.number, vouch.word);
  return protocol::Vouched{vouch.round.number};
}

protocol::Event Exchange::answer(const protocol::TakeBack& take_back) {
  protocol::TakenBack back{take_back.round.number, take_back.guests};
  for (const GuestIndex guest : take_back.guests) back.epochs[guest] = Epoch{3};
  return back;
}

void Exchange::round() {
  constexpr int kMostMessages = 4;  // A dry run would produce them for ever.
  for (Stream& stream : streams_) {
    while (!stream.in_flight.empty()) deliver(stream);
  }
  while (source_->work() || destination_->work()) continue;
  pass(kTickInterval);
  for (Stream& stream : streams_) {
    for (int count = 0; count < kMostMessages && produce(stream); ++count) continue;
  }
}

void Exchange::cut() {
  source_->link_failed(error(Code::kUnavailable, "cut"));
  destination_->link_failed(error(Code::kUnavailable, "cut"));
  for (Stream& stream : streams_) stream.in_flight.clear();
}

void Exchange::relink() {
  if (!source_->wants_link(/*cut_off=*/false)) return;
  cut();
  destination_->relinked();
  source_->relinked();
}

void Exchange::end() {
  hosts_.world.in_gap = nullptr;
  cut();
  pass(source_->terms().resume_within);
  for (int request = 0; request < 4; ++request) pass(kLeaseWait);
  while (source_->work() || destination_->work()) continue;
  CHECK(source_->finished() && destination_->finished());
  source_.reset();
  destination_.reset();
  for (Victim* victim : {&hosts_.source, &hosts_.destination}) {
    victim->check_intact();
    victim->check_no_leaks();
  }
}

}  // namespace caravan
