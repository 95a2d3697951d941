#include "lab/bench/packet_loss.h"

#include <arpa/inet.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <cstring>

namespace caravan {
namespace {

constexpr size_t kIpOffset = sizeof(OffloadHeader) + sizeof(ether_header);

// Headers are copied in and out because they are not aligned.
template <typename Header>
Header load(const Batch& batch, size_t offset) {
  Header header;
  std::memcpy(&header, batch.data() + offset, sizeof header);
  return header;
}

template <typename Header>
void store(Batch& batch, size_t offset, const Header& header) {
  std::memcpy(batch.data() + offset, &header, sizeof header);
}

// An Internet checksum's sum, after one of the 16-bit words under it has changed (RFC 1624).
uint16_t replace_in_sum(uint16_t sum, uint16_t old_word, uint16_t new_word) {
  uint32_t total = uint32_t{sum} + static_cast<uint16_t>(~old_word) + new_word;
  while (total > UINT16_MAX) total = (total & UINT16_MAX) + (total >> 16);
  return static_cast<uint16_t>(total);
}

class TcpBatch {
 public:
  explicit TcpBatch(const Batch& batch)
      : batch_(batch),
        ip_(load<iphdr>(batch, kIpOffset)),
        tcp_offset_(kIpOffset + ip_.ihl * 4UL),
        tcp_(load<tcphdr>(batch, tcp_offset_)),
        payload_offset_(tcp_offset_ + tcp_.doff * 4UL),
        packet_bytes_(load<OffloadHeader>(batch, 0).packet_payload_bytes) {}

  size_t packets() const { return (payload_bytes() + packet_bytes_ - 1) / packet_bytes_; }

  // Packets `first` up to `end`, as a batch of their own.
  Batch slice(size_t first, size_t end) const {
    const size_t from = first * packet_bytes_;
    const size_t to = std::min(end * packet_bytes_, payload_bytes());
    const std::byte* const payload = batch_.data() + payload_offset_;
    Batch part(batch_.data(), payload);
    part.insert(part.end(), payload + from, payload + to);

    iphdr ip = ip_;
    ip.tot_len = htons(part.size() - kIpOffset);
    ip.check = ~replace_in_sum(~ip_.check, ip_.tot_len, ip.tot_len);
    store(part, kIpOffset, ip);

    tcphdr tcp = tcp_;
    tcp.seq = htonl(ntohl(tcp_.seq) + from);
    if (end < packets()) tcp.fin = tcp.psh = 0;
    // With offloads, this field holds the plain sum of the addresses and the length alone.
    tcp.check = replace_in_sum(tcp_.check, ip_.tot_len, ip.tot_len);
    store(part, tcp_offset_, tcp);
    return part;
  }

 private:
  size_t payload_bytes() const { return batch_.size() - payload_offset_; }

  const Batch& batch_;
  iphdr ip_;
  size_t tcp_offset_;
  tcphdr tcp_;
  size_t payload_offset_;
  size_t packet_bytes_;
};

}  // namespace

std::vector<PacketRun> surviving_runs(Batch batch, const std::function<Fate()>& draw) {
  std::vector<PacketRun> runs;
  Fate fate = draw();
  size_t first = 0;
  if (load<OffloadHeader>(batch, 0).kind == OffloadHeader::kTcpBatch) {
    const TcpBatch tcp(batch);
    for (size_t packet = 1; packet < tcp.packets(); ++packet) {
      const Fate next = draw();
      if (next == fate) continue;
      if (fate != Fate::kLost) runs.push_back({fate, tcp.slice(first, packet)});
      fate = next;
      first = packet;
    }
    if (first > 0) batch = tcp.slice(first, tcp.packets());
  }
  if (fate != Fate::kLost) runs.push_back({fate, std::move(batch)});
  return runs;
}

}  // namespace caravan
