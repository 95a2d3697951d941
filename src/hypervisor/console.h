#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace caravan {

// A guest's serial console. Only the latest of what it prints is kept.
class Console {
 public:
  virtual ~Console() = default;

  // What it has printed on this host from `position` on, which this advances. It starts at 0.
  virtual std::string read(uint64_t& position) const = 0;
  // False, having typed nothing, if there is no room for so many keys just now.
  virtual bool type(std::string_view keys) = 0;
  virtual bool busy() const = 0;  // It has yet to take some keys.
};

}  // namespace caravan
