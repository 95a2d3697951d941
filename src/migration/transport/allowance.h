#pragma once

// What a peer may make this agent hold in memory, by what it sends.

#include <google/protobuf/descriptor.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "base/status.h"
#include "base/units.h"

namespace caravan {

// One peer's, shared by all of its streams. Thread-safe.
class Allowance {
 public:
  // The largest honest messages list every page of a guest of 64 GiB, and count as 3/4 of it.
  static constexpr uint64_t kBytes = 512 * kMiB;

  // A buffer's part of it. Buffers are kept from message to message, so it only grows.
  class Claim {
   public:
    explicit Claim(std::shared_ptr<Allowance> allowance) : allowance_(std::move(allowance)) {}
    Claim(Claim&&) = delete;
    ~Claim() { allowance_->claimed_ -= bytes_; }

    Status grow_to(uint64_t bytes);

   private:
    const std::shared_ptr<Allowance> allowance_;
    uint64_t bytes_ = 0;
  };

 private:
  std::atomic<uint64_t> claimed_ = 0;
};

// At least the memory that decoding this would take, which can be a hundred times its length.
// Empty if it is malformed.
std::optional<uint64_t> decoded_bytes(const google::protobuf::Descriptor& type,
                                      std::string_view encoded);

}  // namespace caravan
