#include "base/http/bounded_server.h"

#include <httplib.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <mutex>

#include "base/socket.h"
#include "base/units.h"

namespace caravan {
namespace {

constexpr size_t kThreads = 8;
constexpr size_t kMostConnections = 64;  // Any more wait in the kernel, to be accepted.
constexpr size_t kMostRequestBytes = 64 * kKiB;
constexpr Duration kFirstByteLimit = 1s;  // Browsers open connections that they may never use.
constexpr Duration kRequestLimit = 5s;
constexpr Duration kReplyLimit = 30s;
constexpr Duration kReaderPatience = 5s;

class Connection final : public httplib::Stream {
 public:
  explicit Connection(int socket) : socket_(socket) {}

  bool is_readable() const override {
    return !unread_.empty() || ready(POLLIN, opened_at_ + kRequestLimit);
  }
  bool is_writable() const override {
    if (!reply_began_at_) reply_began_at_ = Clock::now();
    return ready(POLLOUT, std::min(*reply_began_at_ + kReplyLimit, Clock::now() + kReaderPatience));
  }

  ssize_t read(char* to, size_t size) override {
    if (unread_.empty()) {
      if (received_ >= kMostRequestBytes || !is_readable()) return -1;
      const ssize_t count = ::recv(socket(), buffer_.data(), buffer_.size(), MSG_DONTWAIT);
      if (count <= 0) return count;
      unread_ = {buffer_.data(), static_cast<size_t>(count)};
      received_ += unread_.size();
    }
    size = unread_.copy(to, size);
    unread_.remove_prefix(size);
    return static_cast<ssize_t>(size);
  }

  // The library takes a short write of the headers for a whole one.
  ssize_t write(const char* from, size_t size) override {
    for (size_t sent = 0; sent < size;) {
      if (!is_writable()) return -1;
      const ssize_t count = ::send(socket(), from + sent, size - sent, MSG_DONTWAIT | MSG_NOSIGNAL);
      if (count < 0 && errno != EAGAIN) return -1;
      sent += static_cast<size_t>(std::max<ssize_t>(count, 0));
    }
    return static_cast<ssize_t>(size);
  }

  void get_remote_ip_and_port(std::string&, int&) const override {}
  void get_local_ip_and_port(std::string&, int&) const override {}
  socket_t socket() const override { return socket_.get(); }

 private:
  bool ready(short events, Instant deadline) const {
    const Duration left = deadline - Clock::now();
    return left > 0s && wait_for(socket(), events, left);
  }

  const Fd socket_;
  const Instant opened_at_ = Clock::now();
  mutable std::optional<Instant> reply_began_at_;
  std::array<char, 4096> buffer_{};
  std::string_view unread_;
  size_t received_ = 0;
};

class BoundedQueue final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> task) override {
    std::unique_lock lock(mutex_);
    room_.wait(lock, [this] { return connections_ < kMostConnections; });
    ++connections_;
    lock.unlock();
    pool_.enqueue([this, task = std::move(task)] {
      task();
      const std::scoped_lock done(mutex_);
      --connections_;
      room_.notify_one();
    });
  }
  void shutdown() override { pool_.shutdown(); }

 private:
  std::mutex mutex_;
  std::condition_variable room_;
  size_t connections_ = 0;
  httplib::ThreadPool pool_{kThreads};
};

class BoundedServer final : public httplib::Server {
 public:
  BoundedServer() {
    new_task_queue = [] { return new BoundedQueue; };
    warm_up();
  }

 private:
  // The library makes its static tables at its first request. The thread sanitizer cannot see their
  // guards, so that request comes before there are threads.
  void warm_up() {
    constexpr std::string_view kRequest = "GET / HTTP/1.1\r\n\r\n";
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return;
    const Fd client(ends[0]);
    Connection connection(ends[1]);
    bool closed = false;
    if (::send(client.get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL) > 0)
      process_request(connection, /*close_connection=*/true, closed, nullptr);
  }

  bool process_and_close_socket(socket_t socket) override {
    Connection connection(socket);
    bool closed = false;
    const bool served = svr_sock_ != INVALID_SOCKET && wait_for(socket, POLLIN, kFirstByteLimit) &&
                        process_request(connection, /*close_connection=*/true, closed, nullptr);
    ::shutdown(socket, SHUT_RDWR);
    return served;
  }
};

}  // namespace

std::unique_ptr<httplib::Server> make_bounded_server() { return std::make_unique<BoundedServer>(); }

}  // namespace caravan
