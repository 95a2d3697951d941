#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "sim/life.h"
#include "sim/world.h"

namespace caravan::sim {

// A client of one VM, which holds each reply against all that clients were told before. Its calls
// block. Only one client at a time may use a page.
//
// It follows redirects. When its patience is over it closes its connection, and what it has sent
// still arrives. When it has no connection it tries any process that the VM has, as clients with
// old addresses do.
class Client {
 public:
  Client(World& world, const std::string& vm) : world_(world), life_(world.oracle.lives().at(vm)) {}

  // To one of the VM's processes. False if none that lives is wanted.
  bool connect(absl::FunctionRef<bool(const Copy&)> wanted);

  // These return whether every reply came in time.
  bool write(uint32_t page, Duration patience) { return pipeline(page, "w", patience); }
  bool read(uint32_t page, Duration patience) { return pipeline(page, "r", patience); }
  // Sends a read for each `r` and a write for each `w`, that far apart, before it takes any reply.
  bool pipeline(uint32_t page, std::string_view kinds, Duration patience, Duration gap = {});
  // How often its last call was sent on.
  int redirects() const { return redirects_; }
  bool answered_on_loan() const { return on_loan_; }  // Its last reply.

 private:
  using Requests = std::deque<std::optional<Life::Word>>;  // A read has no word.

  void send(uint32_t page, const Requests& requests, Duration gap);
  // Removes the requests that are answered. Returns the redirection, if all the others had one.
  std::optional<std::string> take_replies(uint32_t page, Requests& requests, Time deadline);
  std::optional<std::string> next_reply(Time deadline);
  void note_value(uint32_t page, Life::Word word, const Requests& later);
  void note_unexecuted(uint32_t page, Life::Word word);

  World& world_;
  Life& life_;
  Copy* copy_ = nullptr;
  std::shared_ptr<Socket> socket_;
  int redirects_ = 0;
  bool on_loan_ = false;
};

}  // namespace caravan::sim
