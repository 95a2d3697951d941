#pragma once

// What a guest does for its clients: "A VM's port" in docs/api.md.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>

#include "base/socket.h"
#include "hypervisor/simulated/guest/mmu.h"
#include "hypervisor/simulated/guest/request_parser.h"

namespace caravan {

struct Reply {
  std::string bytes;
  bool last = false;      // Close the connection after it.
  bool sends_on = false;  // It is MOVED.
};

// A request that faults has changed nothing, and is to be executed again.
using ReplyOrFault = std::variant<Reply, Fault>;

// No reply of `execute` that needs the guest is longer.
inline constexpr size_t kMostReplyBytes = kPageBytes + 64;

// `address` is the guest's own.
ReplyOrFault execute(const Request& request, Mmu& memory, Endpoint address);
// What that gives, if the request needs nothing of the guest, not even that it runs.
std::optional<Reply> answer_without_guest(const Request& request, Endpoint address);
// As a client would send it.
std::string to_bytes(const Request& request);

// The client page that it would write to, if any.
std::optional<uint32_t> page_written_by(const Request& request);
// How `execute` will begin its reply to such a request. That is never all of it.
std::string start_of_reply(const Request& write);
// The most bytes of a page that its reply will have.
size_t bytes_read_by(const Request& request);

bool has_key(const Request& request);

// The reply of a guest that is now at `address`. Nothing is executed.
Reply redirect(const Request& request, Endpoint address);
// What that is for any request that needs the guest.
std::string redirection(Endpoint address, uint16_t slot = 0);

// Whether it is the last request by which a client of Redis Cluster learns the layout.
bool ends_discovery(const Request& request);

// A VM has no transactions. To close the connection would not stop one, since a client may connect
// again by itself and send the rest. So each of its requests is refused, wherever the guest is.
class TransactionFilter {
 public:
  // Empty if the request has nothing to do with one. `more` says whether others have come behind
  // it.
  std::optional<Reply> refuse(const Request& request, bool more);

 private:
  enum class Place { kOutside, kInside, kBehind } place_ = Place::kOutside;
};

}  // namespace caravan
