// A guest's client port. The input is what one client sends, cut into pieces of a size that its
// last byte picks.

#include <algorithm>

#include "base/check.h"
#include "base/random.h"
#include "hypervisor/simulated/guest/testing/rig.h"
#include "hypervisor/simulated/scenario/layout.h"

namespace caravan {
namespace {

constexpr int kFuzzed = 1;  // Rig::ask uses client 0, which stands for everybody else.

class IdleGuest : public Rig {
 public:
  IdleGuest() : Rig("reads_per_s=0 writes_per_s=0", kClientPages + 2) { start(); }

  uint64_t digest_of_workload_pages() const {
    return hash_bytes(read(PageNumber{kClientPages}),
                      hash_bytes(read(PageNumber{kClientPages + 1})));
  }
};

// Lets a short input pass the limits on words and lines.
std::string stretch(std::string bytes) {
  for (int times = 0; times < 3; ++times) {
    if (const size_t at = bytes.find('~'); at != std::string::npos) bytes.replace(at, 1, 4090, '0');
  }
  return bytes;
}

void talk(IdleGuest& rig, std::string_view bytes, size_t piece) {
  Connection& client = rig.guest->connection(kFuzzed);
  for (; !bytes.empty() && client.wants_input();
       bytes.remove_prefix(std::min(piece, bytes.size()))) {
    rig.send(bytes.substr(0, piece), kFuzzed);
    while (client.request() != nullptr) {
      rig.run_for(0s);
      const std::string replies = rig.take_output(kFuzzed);
      CHECK(replies.ends_with("\r\n"));
    }
  }
  client.end_input();
  CHECK(client.finished());
  rig.guest->disconnect(kFuzzed);
}

}  // namespace
}  // namespace caravan

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace caravan;
  static IdleGuest rig;
  static const uint64_t digest = rig.digest_of_workload_pages();
  if (size == 0) return 0;
  talk(rig, stretch({data, data + size}), 1 + data[size - 1] * data[size - 1]);

  for (const uint32_t page : rig.harvest()) CHECK(page < kClientPages);
  CHECK(rig.digest_of_workload_pages() == digest);
  CHECK(rig.ask("PING") == "+PONG\r\n");
  return 0;
}
