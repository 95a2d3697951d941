#pragma once

#include <thread>

#include "migration/transport/pacer.h"
#include "migration/transport/stream.h"

namespace caravan {

// Sends a template's bytes: packed, and within a rate, of which 0 is none.
class PacedWriter {
 public:
  PacedWriter(Stream& stream, uint64_t bits_per_s) : stream_(stream), pacer_(bits_per_s) {
    pacer_.note_backlog(true);
  }

  Status write(const google::protobuf::MessageLite& header, std::span<const std::byte> payload) {
    const auto packed = payload.empty() ? std::nullopt : compressor_.compress(payload);
    const std::span<const std::byte> bytes = packed.value_or(payload);
    std::this_thread::sleep_for(pacer_.debt(Clock::now()));
    pacer_.charge(bytes.size(), Clock::now());
    RETURN_IF_ERROR(stream_.write(header, bytes, packed.has_value()));
    return stream_.flush();
  }

 private:
  Stream& stream_;
  Pacer pacer_;
  Compressor compressor_;
};

}  // namespace caravan
