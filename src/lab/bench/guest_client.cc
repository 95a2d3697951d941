#include "lab/bench/guest_client.h"

#include <absl/strings/escaping.h>
#include <hiredis/hiredis.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include "base/insist.h"
#include "base/random.h"

namespace caravan {
namespace {

constexpr double kShareOfWrites = 0.25;
constexpr Duration kRetryDelay = 1ms;
constexpr Duration kConnectTimeout = 100ms;

std::string encode(std::initializer_list<std::string_view> words) {
  std::string command = fmt::format("*{}\r\n", words.size());
  for (const std::string_view word : words)
    command += fmt::format("${}\r\n{}\r\n", word.size(), word);
  return command;
}

std::string excerpt(std::string_view text) {
  return absl::CHexEscape(std::string(text.substr(0, std::min<size_t>(text.find('\0'), 80))));
}

}  // namespace

bool page_holds(std::string_view page, std::string_view value) {
  return page.size() == kPageBytes && page.starts_with(value) &&
         page.find_first_not_of('\0', value.size()) == std::string_view::npos;
}

GuestClient::GuestClient(std::string name, Endpoint home, Duration mean_think_time, uint64_t seed,
                         const Fd& epoll)
    : name_(std::move(name)),
      home_(home),
      address_(home),
      mean_think_time_(mean_think_time),
      seed_(hash_text(name_, seed)),
      epoll_(epoll.get()),
      timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)),
      reader_(nullptr, redisReaderFree) {
  watch(timer_);
  wake_in(kRetryDelay);
}

GuestClient::~GuestClient() = default;

Result<std::optional<GuestClient::Reply>> GuestClient::advance(bool may_ask) {
  uint64_t expirations = 0;
  if (::read(timer_.get(), &expirations, sizeof expirations) <= 0) return receive();
  if (!request_ && may_ask) request_ = next_request();
  if (request_) send();
  return std::nullopt;
}

GuestClient::Request GuestClient::next_request() {
  Request request{.page = static_cast<uint32_t>(wrote_every_page() ? to_range(draw(), kClientPages)
                                                                   : answered_)};
  if (!wrote_every_page() || to_fraction(draw()) < kShareOfWrites) {
    request.value = fmt::format("{} request {} {:016x}", name_, answered_, draw());
  }
  request.asked = Clock::now();
  return request;
}

void GuestClient::send() {
  if (!socket_) {
    socket_ = connect_to(address_, kConnectTimeout).value_or(Fd());
    if (!socket_) return start_over();
    reader_.reset(redisReaderCreate());
    watch(socket_);
  }
  const std::string key = std::to_string(request_->page);
  const std::string command =
      request_->value ? encode({"SET", key, *request_->value}) : encode({"GET", key});
  if (::send(socket_.get(), command.data(), command.size(), MSG_NOSIGNAL) != std::ssize(command)) {
    start_over();
  }
}

Result<std::optional<GuestClient::Reply>> GuestClient::receive() {
  if (!socket_) return std::nullopt;
  std::array<char, 2 * kPageBytes> buffer;
  const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size <= 0) {
    if (size == 0 || errno != EAGAIN) start_over();
    return std::nullopt;
  }

  void* parsed = nullptr;
  redisReaderFeed(reader_.get(), buffer.data(), size);
  if (redisReaderGetReply(reader_.get(), &parsed) != REDIS_OK) {
    return error(Code::kDataLoss, "{} broke the protocol: {}", name_, reader_->errstr);
  }
  if (parsed == nullptr) return std::nullopt;
  const std::unique_ptr<void, void (*)(void*)> owner(parsed, freeReplyObject);
  return handle(*static_cast<const redisReply*>(parsed));
}

Result<std::optional<GuestClient::Reply>> GuestClient::handle(const redisReply& reply) {
  constexpr std::string_view kMoved = "MOVED 0 ";
  const Instant now = Clock::now();
  const std::string_view text(reply.str, reply.len);
  if (!request_) return error(Code::kDataLoss, "{} said '{}' unasked", name_, excerpt(text));

  if (reply.type == REDIS_REPLY_ERROR && text.starts_with(kMoved)) {
    ASSIGN_OR_RETURN(address_, Endpoint::parse(text.substr(kMoved.size())));
    socket_ = Fd();
    // An address can name itself, and an earlier build's can name each other.
    if (std::exchange(request_->redirected, true)) {
      wake_in(kRetryDelay);
    } else {
      send();
    }
    return std::nullopt;
  }

  const auto [page, value, asked, redirected] = *std::exchange(request_, std::nullopt);
  const bool right = value ? reply.type == REDIS_REPLY_STATUS && text == "OK"
                           : reply.type == REDIS_REPLY_STRING && page_holds(text, values_[page]);
  if (!right) {
    return error(Code::kDataLoss, "{} at {} answered {} {} with '{}', not '{}'", name_,
                 address_.to_string(), value ? "SET" : "GET", page, excerpt(text),
                 value ? "OK" : values_[page]);
  }
  if (value) values_[page] = *value;
  ++answered_;
  wake_in(from_seconds(to_seconds(mean_think_time_) * (0.5 + to_fraction(draw()))));
  return Reply{asked, now};
}

// The first address always knows where the guest is, and after an abort it is the only one.
void GuestClient::start_over() {
  socket_ = Fd();
  address_ = home_;
  if (request_) wake_in(kRetryDelay);
}

void GuestClient::watch(const Fd& source) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = this}};
  insist("watch a client",
         [&] { return ::epoll_ctl(epoll_, EPOLL_CTL_ADD, source.get(), &event) == 0; });
}

void GuestClient::wake_in(Duration delay) {
  const itimerspec once{.it_value = {.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()}};
  ::timerfd_settime(timer_.get(), 0, &once, nullptr);
}

}  // namespace caravan
