#pragma once

#include <spdlog/sinks/sink.h>

#include <condition_variable>
#include <cstdint>
#include <memory>
#include <string>

#include "base/mutex.h"

namespace caravan {

// Writes the log from a thread of its own. Events are logged under the host's lock, and if they
// waited for a full pipe or a hung disk, so would every guest's faults. Lines that find the queue
// full are dropped, and a later line says how many.
class LogQueue final : public spdlog::sinks::sink {
 public:
  static constexpr size_t kMostBytes = 1 << 20;

  // The descriptor must stay open for as long as there is something to write.
  explicit LogQueue(int fd);
  ~LogQueue() override;

  void log(const spdlog::details::log_msg& event) override;
  // Waits until all has been written, but for a second at most.
  void flush() override;
  void set_pattern(const std::string& pattern) override;
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override;

 private:
  // A writer that is stuck cannot be joined, so it shares this and may outlive the queue.
  struct Shared {
    void append(const spdlog::details::log_msg& event) REQUIRES(mutex);
    void write_until_closed(int fd);

    Mutex mutex;  // Never held while writing.
    std::condition_variable changed;
    std::unique_ptr<spdlog::formatter> formatter GUARDED_BY(mutex);
    std::string lines GUARDED_BY(mutex);
    uint64_t dropped GUARDED_BY(mutex) = 0;
    std::string logger_name GUARDED_BY(mutex);  // Of the lines that were dropped.
    bool writing GUARDED_BY(mutex) = false;
    bool closed GUARDED_BY(mutex) = false;
  };

  const std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace caravan
