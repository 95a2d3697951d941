#include "hypervisor/simulated/guest/redirector.h"

#include <utility>

namespace caravan {
namespace {

// A client that counts its redirections has asked for the layout, or given up, after so many.
constexpr int kMostRedirections = 16;

}  // namespace

// It is the CRC-16 of XMODEM, of the part in braces if there is one.
uint16_t slot_of(std::string_view key) {
  const size_t open = key.find('{');
  const size_t close = key.find('}', open);
  if (close != std::string_view::npos && close > open + 1)
    key = key.substr(open + 1, close - open - 1);
  uint32_t crc = 0;
  for (const char byte : key) {
    crc ^= static_cast<unsigned char>(byte) << 8U;
    for (int bit = 0; bit < 8; ++bit) crc = (crc << 1U) ^ ((crc & 0x8000U) != 0 ? 0x1021U : 0U);
  }
  return crc % 16384;
}

Reply Redirector::answer(const Request& request, bool alone, Endpoint address) {
  Reply reply = redirect(request, address);
  if (!reply.sends_on || !has_key(request)) return reply;
  if (!alone || request.words != last_request_) times_ = 0;
  if (!alone) return reply;
  last_request_ = request.words;
  if (times_ == kMostRedirections) {
    reply.bytes = redirection(address, slot_of(request.words[1]));
  } else if (++times_ > 1 && std::exchange(has_layout_, false)) {
    // The libraries then ask for the layout, and try again.
    reply.bytes = fmt::format("-CLUSTERDOWN the VM has moved to {}\r\n", address.to_string());
  }
  return reply;
}

}  // namespace caravan
