#include "base/http/bounded_server.h"

#include <openssl/err.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "base/accept/accept.h"
#include "base/socket.h"
#include "base/threads.h"
#include "base/units.h"

namespace caravan {
namespace {

constexpr size_t kThreads = 8;  // Any more connections wait in the kernel, to be accepted.
constexpr size_t kMostRequestBytes = 64 * kKiB;
constexpr Duration kFirstByteLimit = 1s;  // Browsers open connections that they may never use.
constexpr Duration kRequestLimit = 5s;
constexpr Duration kReplyLimit = 30s;
constexpr Duration kReaderPatience = 5s;

class Connection final : public httplib::Stream {
 public:
  explicit Connection(Fd socket) : socket_(std::move(socket)) {}

  bool shake_hands(SSL_CTX& context) {
    tls_.reset(SSL_new(&context));
    return tls_ && SSL_set_fd(tls_.get(), socket_.get()) == 1 &&
           through_tls([&] { return SSL_accept(tls_.get()); }) > 0;
  }

  bool is_readable() const override {
    return !unread_.empty() || ready(POLLIN, opened_at_ + kRequestLimit);
  }
  bool is_writable() const override {
    if (!reply_began_at_) reply_began_at_ = Clock::now();
    return ready(POLLOUT, std::min(*reply_began_at_ + kReplyLimit, Clock::now() + kReaderPatience));
  }

  ssize_t read(char* to, size_t size) override {
    if (unread_.empty()) {
      if (received_ >= kMostRequestBytes) return -1;
      const ssize_t count = receive();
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
    if (tls_)
      return through_tls([&] { return SSL_write(tls_.get(), from, static_cast<int>(size)); });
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
  ssize_t receive() {
    if (tls_)
      return through_tls([&] { return SSL_read(tls_.get(), buffer_.data(), kBufferBytes); });
    return is_readable() ? ::recv(socket(), buffer_.data(), buffer_.size(), MSG_DONTWAIT) : -1;
  }

  int through_tls(const std::function<int()>& step) const {
    while (true) {
      ERR_clear_error();
      const int done = step();
      if (done > 0) return done;
      const int want = SSL_get_error(tls_.get(), done);
      if ((want != SSL_ERROR_WANT_READ && want != SSL_ERROR_WANT_WRITE) ||
          !ready(want == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT, opened_at_ + kRequestLimit))
        return -1;
    }
  }

  bool ready(short events, Instant deadline) const {
    const Duration left = deadline - Clock::now();
    return left > 0s && wait_for(socket(), events, left);
  }

  static constexpr int kBufferBytes = 4096;

  const Fd socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  const Instant opened_at_ = Clock::now();
  mutable std::optional<Instant> reply_began_at_;
  std::array<char, kBufferBytes> buffer_{};
  std::string_view unread_;
  size_t received_ = 0;
};

}  // namespace

BoundedServer::BoundedServer(std::shared_ptr<SSL_CTX> tls) : tls_(std::move(tls)) { warm_up(); }

Result<Endpoint> BoundedServer::start(Endpoint endpoint) {
  ASSIGN_OR_RETURN(listener_, listen_on(endpoint));
  while (threads_.size() < kThreads) {
    threads_.push_back(own_thread([this](const std::stop_token& stop) {
      accept_all(listener_, stop, [this](Fd socket) { answer(std::move(socket)); });
    }));
  }
  return Endpoint::of_socket(listener_);
}

// The library makes its static tables at its first request. The thread sanitizer cannot see their
// guards, so that request comes before there are threads.
void BoundedServer::warm_up() {
  constexpr std::string_view kRequest = "GET / HTTP/1.1\r\n\r\n";
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return;
  const Fd client(ends[0]);
  Connection connection{Fd(ends[1])};
  bool closed = false;
  if (::send(client.get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL) > 0)
    process_request(connection, /*close_connection=*/true, closed, nullptr);
}

void BoundedServer::answer(Fd socket) {
  Connection connection(std::move(socket));
  bool closed = false;
  if (wait_for(connection.socket(), POLLIN, kFirstByteLimit) &&
      (!tls_ || connection.shake_hands(*tls_))) {
    process_request(connection, /*close_connection=*/true, closed, nullptr);
  }
  ::shutdown(connection.socket(), SHUT_RDWR);
}

}  // namespace caravan
