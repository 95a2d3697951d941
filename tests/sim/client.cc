#include "sim/client.h"

#include <algorithm>
#include <cstring>

#include "migration/protocol/timing.h"

namespace caravan::sim {
namespace {

constexpr std::string_view kMoved = "-MOVED 0 ";
constexpr std::string_view kValue = "$8\r\n";

std::string request_for(uint32_t page, std::optional<Life::Word> word) {
  const std::string key = std::to_string(page);
  if (!word) return to_bytes({{"GETRANGE", key, "0", "7"}});
  return to_bytes({{"SETRANGE", key, "0", {reinterpret_cast<const char*>(&*word), sizeof *word}}});
}

}  // namespace

bool Client::pipeline(uint32_t page, std::string_view kinds, Duration patience, Duration gap) {
  const Time asked_at = world_.scheduler.now();
  Requests requests;
  for (const char kind : kinds)
    requests.push_back(kind == 'w' ? std::optional(world_.dice.bits()) : std::nullopt);
  if ((!socket_ || socket_->closed) && !connect([](const Copy&) { return true; })) return false;
  for (redirects_ = 0;; ++redirects_) {
    // It may pass by every old address.
    if (redirects_ > std::ssize(life_.copies)) {
      world_.chronicle.violation("a client of {} is sent round in a loop", life_.spec.name);
      return false;
    }
    const size_t sent = requests.size();
    send(page, requests, gap);
    const std::optional<std::string> moved = take_replies(page, requests, asked_at + patience);
    if (requests.empty()) return true;

    world_.chronicle.trace("a client of {} is {} by {}", life_.spec.name,
                           moved ? "sent on" : "not answered", copy_->machine().name());
    for (const std::optional<Life::Word> word : requests) {
      if (word && !moved && !socket_->closed) life_.given_up.insert(*word);
    }
    std::exchange(socket_, nullptr)->closed = true;
    copy_->ring();
    const auto is_there = [&](const Copy& copy) {
      return moved == fmt::format("{}{}\r\n", kMoved, copy.address().to_string());
    };
    if (!moved || !connect(is_there)) return false;
    world_.chronicle.reach("a client followed a redirect");
    if (requests.size() < sent) world_.chronicle.reach("a pipeline was sent on halfway");
    if (sent > 1) requests.emplace_front();  // This would show any that was executed after all.
  }
}

void Client::send(uint32_t page, const Requests& requests, Duration gap) {
  for (const std::optional<Life::Word> word : requests) {
    if (word) life_.possible[page].push_back(*word);
    socket_->to_guest += request_for(page, word);
    socket_->sent_at = copy_->machine().now();
    copy_->ring();
    if (gap > 0s) world_.scheduler.sleep(gap);
  }
}

std::optional<std::string> Client::take_replies(uint32_t page, Requests& requests, Time deadline) {
  std::optional<std::string> moved;
  for (size_t next = 0; next < requests.size();) {
    const std::optional<std::string> reply = next_reply(deadline);
    if (!reply) return std::nullopt;
    if (reply->starts_with(kMoved)) {
      moved = reply;
      if (const std::optional<Life::Word> word = requests[next++]) note_unexecuted(page, *word);
      continue;
    }
    CHECK(reply->front() != '-');
    if (moved) {
      world_.chronicle.violation("{} executes a request behind one that it sent on", copy_->name());
      return std::nullopt;
    }
    on_loan_ = copy_->is(Standing::kLent) && !copy_->may_execute();
    if (on_loan_) world_.chronicle.reach("a lent guest answered a client");
    Life::Word word = requests.front().value_or(0);
    if (!requests.front()) std::memcpy(&word, &reply->at(kValue.size()), sizeof word);
    requests.pop_front();
    note_value(page, word, requests);
  }
  return moved;
}

std::optional<std::string> Client::next_reply(Time deadline) {
  std::string& bytes = socket_->to_client;
  socket_->changed.wait_until([&] { return socket_->closed || !bytes.empty(); },
                              std::max<Duration>(deadline - world_.scheduler.now(), 0s));
  if (bytes.empty()) return std::nullopt;
  const size_t size =
      bytes.starts_with(kValue) ? kValue.size() + sizeof(Life::Word) + 2 : bytes.find('\n') + 1;
  std::string reply = bytes.substr(0, size);
  bytes.erase(0, size);
  return reply;
}

// A write that was given up may yet land, but not on a later one.
void Client::note_value(uint32_t page, Life::Word word, const Requests& later) {
  std::vector<Life::Word>& possible = life_.possible[page];
  const auto is_later = [&](Life::Word each) {
    return std::ranges::count(later, std::optional(each)) > 0;
  };
  const auto found = std::ranges::find(possible, word);
  if (found == possible.end() || is_later(word)) {
    world_.chronicle.violation("P2 or P4: a client reads {:#x} from page {} of {} on {}, not {:#x}",
                               word, page, copy_->name(), copy_->machine().name(),
                               possible.front());
    possible = {word};
    return;
  }
  possible.erase(possible.begin(), found);
  std::erase_if(possible, [&](Life::Word each) {
    return each != word && !is_later(each) && !life_.given_up.contains(each);
  });
}

void Client::note_unexecuted(uint32_t page, Life::Word word) {
  std::erase(life_.possible[page], word);
  const Copy* const home = life_.copy_that_is(Standing::kResident);
  if (home != nullptr &&
      std::memcmp(home->arena().read(home->frame(page)).data(), &word, sizeof word) == 0)
    world_.chronicle.violation("a write to {} was answered MOVED, and executed", home->name());
}

bool Client::connect(absl::FunctionRef<bool(const Copy&)> wanted) {
  std::vector<Copy*> copies = life_.copies;
  std::erase_if(copies, [&](const Copy* copy) { return !copy->alive() || !wanted(*copy); });
  if (copies.empty()) return false;
  copy_ = world_.dice.pick(copies);
  socket_ = copy_->connect();
  return true;
}

}  // namespace caravan::sim
