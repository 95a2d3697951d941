#include "lab/bench/packet_loss.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <cstring>
#include <set>

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

#pragma pack(push, 1)
struct Headers {
  OffloadHeader offload;
  ether_header ethernet;
  iphdr ip;
  tcphdr tcp;
};
#pragma pack(pop)

// Three bytes of `payload` to a packet, starting at sequence number 100.
Batch batch_of(std::string_view payload) {
  Headers headers{.offload = {.kind = OffloadHeader::kTcpBatch, .packet_payload_bytes = 3}};
  headers.ip.ihl = headers.tcp.doff = 5;
  headers.tcp.seq = htonl(100);
  headers.tcp.fin = 1;
  Batch batch(sizeof headers + payload.size());
  std::memcpy(batch.data(), &headers, sizeof headers);
  std::memcpy(batch.data() + sizeof headers, payload.data(), payload.size());
  return batch;
}

std::vector<std::string> after_losing(const std::set<int>& lost, const std::set<int>& late = {}) {
  int packet = -1;
  const auto draw = [&] {
    if (lost.contains(++packet)) return Fate::kLost;
    return late.contains(packet) ? Fate::kLate : Fate::kOnTime;
  };
  std::vector<std::string> runs;
  for (const auto& [fate, run] : surviving_runs(batch_of("aaabbbcccdd"), draw)) {
    Headers headers;
    std::memcpy(&headers, run.data(), sizeof headers);
    const std::string bytes(reinterpret_cast<const char*>(run.data()), run.size());
    runs.push_back(std::to_string(ntohl(headers.tcp.seq)) + " " + bytes.substr(sizeof headers) +
                   (headers.tcp.fin ? " fin" : "") + (fate == Fate::kLate ? " late" : ""));
  }
  EXPECT_EQ(packet, 3);
  return runs;
}

TEST(PacketLoss, CutsABatchOnlyWhereItLosesAPacket) {
  EXPECT_THAT(after_losing({}), ElementsAre("100 aaabbbcccdd fin"));
  EXPECT_THAT(after_losing({1}), ElementsAre("100 aaa", "106 cccdd fin"));
  EXPECT_THAT(after_losing({0, 3}), ElementsAre("103 bbbccc"));
  EXPECT_THAT(after_losing({0, 1, 2, 3}), IsEmpty());
}

TEST(PacketLoss, ALatePacketLeavesItsBatch) {
  EXPECT_THAT(after_losing({}, {1}), ElementsAre("100 aaa", "103 bbb late", "106 cccdd fin"));
  EXPECT_THAT(after_losing({1}, {2, 3}), ElementsAre("100 aaa", "106 cccdd fin late"));
}

}  // namespace
}  // namespace caravan
