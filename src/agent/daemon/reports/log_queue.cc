#include "agent/daemon/reports/log_queue.h"

#include <poll.h>
#include <spdlog/pattern_formatter.h>
#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <thread>
#include <utility>

#include "base/socket.h"
#include "base/threads.h"

namespace caravan {
namespace {

// A line at a time, so that lines stay whole in a pipe that others write to as well. What cannot be
// written at all is lost: there is nobody to tell.
void write_lines(int fd, std::string_view lines) {
  while (!lines.empty()) {
    const size_t line = std::min(lines.find('\n'), lines.size() - 1) + 1;
    const ssize_t written = ::write(fd, lines.data(), line);
    if (written > 0) {
      lines.remove_prefix(written);
    } else if (errno == EAGAIN) {
      wait_for(fd, POLLOUT, 1s);
    } else if (errno != EINTR) {
      return;
    }
  }
}

}  // namespace

LogQueue::LogQueue(int fd) {
  set_pattern("%+");
  own_thread([shared = shared_, fd] { shared->write_until_closed(fd); }).detach();
}

LogQueue::~LogQueue() {
  const MutexLock lock(shared_->mutex);
  shared_->closed = true;
  shared_->changed.notify_all();
}

void LogQueue::log(const spdlog::details::log_msg& event) {
  const MutexLock lock(shared_->mutex);
  if (shared_->lines.size() < kMostBytes) {
    shared_->append(event);
  } else if (shared_->dropped++ == 0) {
    shared_->logger_name.assign(event.logger_name.data(), event.logger_name.size());
  }
  shared_->changed.notify_all();
}

void LogQueue::flush() {
  MutexLock lock(shared_->mutex);
  shared_->changed.wait_for(lock, 1s, [&]() REQUIRES(shared_->mutex) {
    return shared_->lines.empty() && !shared_->writing;
  });
}

void LogQueue::set_pattern(const std::string& pattern) {
  set_formatter(std::make_unique<spdlog::pattern_formatter>(pattern));
}

void LogQueue::set_formatter(std::unique_ptr<spdlog::formatter> formatter) {
  const MutexLock lock(shared_->mutex);
  shared_->formatter = std::move(formatter);
}

void LogQueue::Shared::append(const spdlog::details::log_msg& event) {
  spdlog::memory_buf_t line;
  formatter->format(event, line);
  lines.append(line.data(), line.size());
}

void LogQueue::Shared::write_until_closed(int fd) {
  ::pthread_setname_np(::pthread_self(), "log");
  MutexLock lock(mutex);
  while (true) {
    changed.wait(lock, [&]() REQUIRES(mutex) { return closed || !lines.empty(); });
    if (lines.empty()) return;
    if (dropped > 0) {
      const std::string notice =
          fmt::format("dropped={} the log was not read fast enough", std::exchange(dropped, 0));
      append({logger_name, spdlog::level::warn, notice});
    }
    const std::string batch = std::exchange(lines, {});
    writing = true;
    lock.unlock();
    write_lines(fd, batch);
    lock.lock();
    writing = false;
    changed.notify_all();
  }
}

}  // namespace caravan
