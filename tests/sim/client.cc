#include "sim/client.h"

#include <algorithm>
#include <cstring>

#include "migration/protocol/timing.h"

namespace caravan::sim {

bool Client::write(uint32_t page, Duration patience) {
  const Life::Word word = world_.dice.bits();
  const std::string bytes(reinterpret_cast<const char*>(&word), sizeof word);
  life_.possible[page].push_back(word);
  const auto check_unexecuted = [&] {
    const Copy* const home = life_.copy_that_is(Standing::kResident);
    if (home != nullptr &&
        std::memcmp(home->arena().read(home->frame(page)).data(), &word, sizeof word) == 0)
      world_.chronicle.violation("a write to {} was answered MOVED, and executed", home->name());
  };
  if (!call({"SETRANGE", std::to_string(page), "0", bytes}, patience, check_unexecuted))
    return false;
  life_.possible[page] = {word};
  return true;
}

bool Client::read(uint32_t page, Duration patience) {
  const auto reply = call({"GETRANGE", std::to_string(page), "0", "7"}, patience);
  if (!reply) return false;
  Life::Word word = 0;
  std::memcpy(&word, &(*reply)[std::strlen("$8\r\n")], sizeof word);
  if (std::ranges::count(life_.possible[page], word) == 0) {
    world_.chronicle.violation("P2 or P4: a client reads {:#x} from page {} of {} on {}, not {:#x}",
                               word, page, copy_->name(), copy_->machine().name(),
                               life_.possible[page].front());
  }
  life_.possible[page] = {word};
  return true;
}

std::optional<std::string> Client::call(const std::vector<std::string>& words, Duration patience,
                                        absl::FunctionRef<void()> on_redirect) {
  constexpr std::string_view kMoved = "-MOVED 0 ";
  std::string request = fmt::format("*{}\r\n", words.size());
  for (const std::string& word : words) request += fmt::format("${}\r\n{}\r\n", word.size(), word);

  const Time asked_at = world_.scheduler.now();
  const Time deadline = asked_at + patience;
  if ((!socket_ || socket_->closed) && !connect([](const Copy&) { return true; })) return {};
  for (redirects_ = 0;; ++redirects_) {
    // It may pass by every old address, and go there and back with each loan.
    const int64_t loans = 1 + (world_.scheduler.now() - asked_at) / kRest;
    if (redirects_ > std::ssize(life_.copies) + 2 * loans) {
      world_.chronicle.violation("a client of {} is sent round in a loop", life_.spec.name);
      return {};
    }
    socket_->to_guest += request;
    copy_->ring();
    socket_->changed.wait_until([&] { return socket_->closed || !socket_->to_client.empty(); },
                                deadline - world_.scheduler.now());
    std::string reply = std::exchange(socket_->to_client, {});
    if (!reply.empty() && !reply.starts_with(kMoved)) {
      CHECK(reply.front() != '-');
      if (copy_->is(Standing::kArriving)) world_.chronicle.reach("a lent guest answered a client");
      return reply;
    }
    world_.chronicle.trace("a client of {} is {} by {}", life_.spec.name,
                           reply.empty() ? "not answered" : "sent on", copy_->machine().name());
    hang_up();
    if (!reply.empty()) on_redirect();
    const auto is_there = [&](const Copy& copy) {
      return reply == fmt::format("{}{}\r\n", kMoved, copy.address().to_string());
    };
    if (reply.empty() || !connect(is_there)) return {};
    world_.chronicle.reach("a client followed a redirect");
  }
}

bool Client::connect(absl::FunctionRef<bool(const Copy&)> wanted) {
  std::vector<Copy*> copies = life_.copies;
  std::erase_if(copies, [&](const Copy* copy) { return !copy->alive() || !wanted(*copy); });
  if (copies.empty()) return false;
  copy_ = world_.dice.pick(copies);
  socket_ = copy_->connect();
  return true;
}

void Client::hang_up() { std::exchange(socket_, nullptr)->closed = true; }

}  // namespace caravan::sim
