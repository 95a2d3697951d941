#include "lab/network/switch.h"

#include <net/ethernet.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <list>

#include "lab/network/gateway.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

constexpr Duration kOrderLimit = 5s;

// An order is two packed Endpoints. Its answer is an address, or else what went wrong.
using Order = std::array<uint64_t, 2>;
fs::path orders_socket(const fs::path& folder) { return folder / "orders"; }

// What does not fit is dropped, as on any network.
void send_to(const Fd& socket, std::string_view message) {
  ::send(socket.get(), message.data(), message.size(), MSG_NOSIGNAL);
}

class Switch {
 public:
  Switch(Fd frames, Fd orders) : frames_(std::move(frames)), orders_(std::move(orders)) {}

  void serve() {
    std::vector<pollfd> watched = {{frames_.get(), POLLIN}, {orders_.get(), POLLIN}};
    for (const Fd& port : ports_) watched.push_back({port.get(), POLLIN});
    gateway_.poll(watched);
    auto request = watched.begin() + 2;
    ports_.remove_if([&](const Fd& port) { return request++->revents != 0 && !take_from(port); });
    if (Fd port = watched[0].revents != 0 ? accept_from(frames_) : Fd())
      ports_.push_back(std::move(port));
    if (watched[1].revents != 0) obey(accept_from(orders_));
  }

 private:
  static constexpr size_t kMostMacs = 1 << 16;

  // False if the port has closed.
  bool take_from(const Fd& port) {
    constexpr int kFramesPerTurn = 64;
    std::array<char, 2048> buffer;
    for (int count = 0; count < kFramesPerTurn; ++count) {
      const ssize_t bytes = ::recv(port.get(), buffer.data(), buffer.size(), 0);
      if (bytes < 0) break;
      if (bytes == 0) {
        std::erase_if(seen_at_, [&](const auto& entry) { return entry.second == &port; });
        return false;
      }
      if (bytes < ETH_HLEN) continue;
      const std::string_view frame(buffer.data(), bytes);
      if (!pass(frame, &port)) gateway_.take(frame);
    }
    return true;
  }

  // A null port is the gateway's. Returns whether the frame is of no concern to that.
  bool pass(std::string_view frame, const Fd* from) {
    if (seen_at_.size() >= kMostMacs)
      std::erase_if(seen_at_, [](const auto& entry) { return entry.second != nullptr; });
    if (!is_multicast(frame.substr(ETH_ALEN)))
      seen_at_[std::string(frame.substr(ETH_ALEN, ETH_ALEN))] = from;
    if (const auto known = seen_at_.find(frame.substr(0, ETH_ALEN)); known != seen_at_.end()) {
      const Fd* const to = known->second;
      if (to != nullptr && to != from) send_to(*to, frame);
      return to != nullptr;
    }
    for (const Fd& port : ports_) {
      if (&port != from) send_to(port, frame);
    }
    if (is_multicast(frame)) return false;
    if (from == nullptr) gateway_.ask_again(frame);
    return true;
  }

  static bool is_multicast(std::string_view mac) { return (mac[0] & 1) != 0; }

  void obey(const Fd& caller) {
    Order order{};
    if (!caller || !wait_for(caller.get(), POLLIN, kOrderLimit) ||
        ::recv(caller.get(), &order, sizeof order, 0) != sizeof order)
      return;
    const Result<Endpoint> local =
        gateway_.forward(Endpoint::unpack(order[0]), Endpoint::unpack(order[1]));
    send_to(caller, local.ok() ? local->to_string() : message_of(local.status()));
  }

  const Fd frames_;
  const Fd orders_;
  std::list<Fd> ports_;
  std::map<std::string, const Fd*, std::less<>> seen_at_;  // By MAC.
  Gateway gateway_{[this](std::string_view frame) { pass(frame, nullptr); }};
};

}  // namespace

Status run_switch(const fs::path& folder) {
  RETURN_IF_ERROR(make_folder(folder));
  ASSIGN_OR_RETURN(Fd orders, listen_at(orders_socket(folder)));
  ASSIGN_OR_RETURN(Fd frames, listen_at(switch_socket(folder)));
  for (Switch network(std::move(frames), std::move(orders));;) network.serve();
}

Result<Endpoint> forward_port(const fs::path& folder, Endpoint local, Endpoint guest) {
  ASSIGN_OR_RETURN(const Fd socket, connect_at(orders_socket(folder)));
  const Order order = {local.pack(), guest.pack()};
  send_to(socket, {reinterpret_cast<const char*>(&order), sizeof order});
  std::string answer(1024, '\0');
  wait_for(socket.get(), POLLIN, kOrderLimit);
  answer.resize(std::max<ssize_t>(::recv(socket.get(), answer.data(), answer.size(), 0), 0));
  if (answer.empty()) return error(Code::kUnavailable, "the switch does not answer");
  const Result<Endpoint> address = Endpoint::parse(answer);
  if (address.ok()) return address;
  return invalid("{}", answer);
}

}  // namespace caravan
