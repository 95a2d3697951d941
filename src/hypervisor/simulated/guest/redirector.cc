#include "hypervisor/simulated/guest/redirector.h"

#include "base/random.h"

namespace caravan {
namespace {

constexpr int kTriesBeforeAsking = 10;
constexpr size_t kMostRemembered = 1024;
constexpr Duration kRememberFor = 2s;

// The key's CRC-16, as Redis Cluster has it. A page's number has no hash tag.
uint16_t slot_of(std::string_view key) {
  uint32_t crc = 0;
  for (const unsigned char byte : key) {
    crc ^= uint32_t{byte} << 8;
    for (int bit = 0; bit < 8; ++bit) crc = (crc << 1) ^ ((crc & 0x8000) != 0 ? 0x1021 : 0);
  }
  return crc % 16384;
}

}  // namespace

Reply Redirector::send_on(const Connection& connection, Endpoint to, Instant now) {
  const Request& request = *connection.request();
  if (!has_key(request)) return redirect(request, to, 0);
  if (now >= forget_at_ || redirections_.size() >= kMostRemembered) redirections_.clear();
  forget_at_ = now + kRememberFor;
  uint64_t hash = 0;
  for (const std::string& word : request.words) hash = mix(hash, hash_text(word));
  int& times = redirections_[hash];
  times = std::min(times + 1, kTriesBeforeAsking + 1);
  if (times <= kTriesBeforeAsking || connection.was_served()) return redirect(request, to, 0);
  times = 0;
  return redirect(request, to, slot_of(request.words[1]));
}

}  // namespace caravan
