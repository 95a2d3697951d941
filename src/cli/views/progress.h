#pragma once

#include <optional>
#include <string>

#include "base/clock.h"
#include "proto/model.pb.h"

namespace caravan {

// Turns a migration's statuses into text for standard error. A terminal gets one line that is
// redrawn; a log gets a line for each change of phase or reason, and one every few seconds.
class Progress {
 public:
  static constexpr Duration kLogInterval = 3s;

  // `columns` is the terminal's width, or nothing for a log.
  explicit Progress(std::optional<size_t> columns) : columns_(columns) {}
  static Progress for_standard_error();

  // What to print now, which may be nothing.
  std::string update(const api::Migration& status, Instant now);
  // What to print to leave the cursor on an empty line.
  std::string finish() const;

 private:
  std::optional<size_t> columns_;
  std::string logged_phase_;
  Instant logged_at_;
};

}  // namespace caravan
