#pragma once

#include <atomic>

#include "agent/drain/drains.h"
#include "agent/host/part.h"

namespace caravan {

// Adds to a host's figures what an operator wants to know before emptying it, and meanwhile.
class Prospects final : public Part {
 public:
  Prospects(Host& host, const Migrations& migrations, const Drains& drains, SaveFolder& folder)
      : host_(host), migrations_(migrations), drains_(drains), folder_(folder) {}

  void start() override;
  void describe(api::Host& host) const override;
  using Part::describe;

 private:
  void measure();

  Host& host_;
  const Migrations& migrations_;
  const Drains& drains_;
  SaveFolder& folder_;
  std::atomic<uint64_t> free_disk_bytes_ = 0;
  std::atomic<uint64_t> link_bytes_per_s_ = 0;
};

}  // namespace caravan
