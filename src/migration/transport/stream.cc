#include "migration/transport/stream.h"

#include <endian.h>
#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/units.h"

#include "base/trace.h"
namespace caravan {
namespace {

// The records of a full message of pages leave in one call. In plain text the buffer is only for
// small messages, and a larger payload passes it by.
[[maybe_unused]] constexpr long kTlsBufferBytes = 264 << 10;
constexpr long kPlainBufferBytes = 32 << 10;
constexpr size_t kBufferGrowth = 2;  // A buffer may take this many times what it was asked for.

constexpr uint32_t kCompressed = 1U << 31;

using Prefix = std::array<uint32_t, 2>;
static_assert(sizeof(Prefix) == Message::kPrefixBytes);

void make_blocking(int socket, Duration patience) {
  ::fcntl(socket, F_SETFL, ::fcntl(socket, F_GETFL) & ~O_NONBLOCK);
  const timeval limit{.tv_sec = patience / 1s, .tv_usec = patience % 1s / 1us};
  ::setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
  ::setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
}

// By offering protocols with long names, which an agent ignores.
void pad_first_message(SSL* session) {
  constexpr uint8_t kNameBytes = 127;  // Each name follows its length.
  std::array<uint8_t, 12 * (kNameBytes + 1)> offers;
  offers.fill(kNameBytes);
  SSL_set_alpn_protos(session, offers.data(), offers.size());
}

}  // namespace

void Stream::FreeChain::operator()(BIO* chain) const { BIO_free_all(chain); }

Result<std::unique_ptr<Stream>> Stream::open(Fd socket, Role role, const TlsContext& tls,
                                             Duration patience, bool large_first_packet) {
  make_blocking(socket.get(), patience);
  std::unique_ptr<Stream> stream(new Stream(std::move(socket), role, patience));
  BIO* const buffer = BIO_new(BIO_f_buffer());
  stream->chain_.reset(BIO_push(buffer, BIO_new_socket(stream->fd(), BIO_NOCLOSE)));
  BIO_set_write_buffer_size(buffer, tls ? knob("WBUF", 264) << 10 : kPlainBufferBytes);
  if (!tls) return stream;

  ASSIGN_OR_RETURN(const std::shared_ptr<SSL_CTX> context, tls->context());
  BIO* const filter = BIO_new_ssl(context.get(), role == Role::kDialled ? 1 : 0);
  stream->chain_.reset(BIO_push(filter, stream->chain_.release()));
  BIO_get_ssl(filter, &stream->session_);
  SSL* const session = stream->session_;
  SSL_set_quiet_shutdown(session, 1);
  if (large_first_packet) pad_first_message(session);
  // Reads bypass the buffer, which would wait to be filled.
  SSL_set0_rbio(session, BIO_new_socket(stream->fd(), BIO_NOCLOSE));
  for (errno = 0; SSL_do_handshake(session) != 1; errno = 0) RETURN_IF_ERROR(stream->diagnose());
  const Result<PeerHost> peer = tls->peer_host(session);
  if (!peer.ok() && role == Role::kAccepted) stream->welcome(peer.status()).IgnoreError();
  RETURN_IF_ERROR(peer.status());
  stream->peer_ = *peer;
  stream->peer_host_ = peer->certificate.holder.name;
  return stream;
}

Status Stream::diagnose() const {
  const int cause = errno;
  if (ERR_peek_error() != 0 && ERR_GET_LIB(ERR_peek_error()) == ERR_LIB_SSL) {
    return error(Code::kUnavailable, "TLS failed: {}", tls_failure());
  }
  ERR_clear_error();
  if (cause == EINTR) return ok();
  if (cause == EAGAIN && wait_from_ != nullptr && Clock::now() < wait_from_->load() + patience_)
    return ok();
  if (cause == EAGAIN || cause == ETIMEDOUT)
    return error(Code::kDeadlineExceeded, "nothing moved for {}", format_duration(patience_));
  return error(Code::kUnavailable, "{}",
               cause == 0 ? "the connection was closed" : std::generic_category().message(cause));
}

Status Stream::write(const google::protobuf::MessageLite& header,
                     std::span<const std::byte> payload, bool compressed) {
  scratch_.resize(sizeof(Prefix));
  header.AppendToString(&scratch_);
  const Prefix prefix = {htole32(scratch_.size() - sizeof(Prefix)),
                         htole32(payload.size() | (compressed ? kCompressed : 0))};
  std::memcpy(scratch_.data(), prefix.data(), sizeof prefix);
  RETURN_IF_ERROR(write_bytes(std::as_bytes(std::span(scratch_))));
  return write_bytes(payload);
}

Status Stream::welcome(const Status& verdict) {
  wire::Welcome welcome;
  welcome.set_refusal(message_of(verdict));
  RETURN_IF_ERROR(write(welcome));
  return flush();
}

Status Stream::write_bytes(std::span<const std::byte> bytes) {
  for (size_t done = 0; !bytes.empty(); bytes = bytes.subspan(std::exchange(done, 0))) {
    if (peer_) RETURN_IF_ERROR(peer_->check());
    errno = 0;
    if (BIO_write_ex(chain_.get(), bytes.data(), bytes.size(), &done) != 1)
      RETURN_IF_ERROR(diagnose());
  }
  return ok();
}

Status Stream::flush() {
  for (errno = 0; BIO_flush(chain_.get()) != 1; errno = 0) RETURN_IF_ERROR(diagnose());
  return ok();
}

Result<std::optional<Duration>> Stream::await_arrival() {
  constexpr int kOn = 1;
  if (!std::exchange(stamps_arrivals_, true))
    ::setsockopt(fd(), SOL_SOCKET, SO_TIMESTAMPNS, &kOn, sizeof kOn);
  // TLS reads ahead, so the message may have left the socket already.
  if (session_ != nullptr && SSL_has_pending(session_) == 1) return std::nullopt;

  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  for (errno = 0; ::recvmsg(fd(), &message, MSG_PEEK) != 1; errno = 0) RETURN_IF_ERROR(diagnose());
  if (message.msg_controllen == 0) return std::nullopt;
  timespec time{};
  std::memcpy(&time, control.data() + CMSG_LEN(0), sizeof time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// TLS by itself makes a system call for each record. The buffer would wait until it had all that it
// is asked for, so TLS must ask for no more than it needs.
void Stream::read_in_bulk() {
  if (knob("RBUF", 264) == 0) return;
  if (session_ == nullptr) return;
  BIO* const buffer = BIO_new(BIO_f_buffer());
  BIO_set_read_buffer_size(buffer, knob("RBUF", 264) << 10);
  SSL_set_read_ahead(session_, 0);
  SSL_set0_rbio(session_, BIO_push(buffer, BIO_new_socket(fd(), BIO_NOCLOSE)));
}

void Stream::on_bytes(std::function<void()> callback) {
  on_bytes_ = std::move(callback);
  BIO* const socket = session_ != nullptr ? SSL_get_rbio(session_) : BIO_next(chain_.get());
  BIO_set_callback_arg(socket, reinterpret_cast<char*>(this));
  BIO_set_callback_ex(
      socket, [](BIO* bio, int call, const char*, size_t, int, long, int result, size_t*) -> long {
        if (call == (BIO_CB_READ | BIO_CB_RETURN) && result > 0)
          reinterpret_cast<Stream*>(BIO_get_callback_arg(bio))->on_bytes_();
        return result;
      });
}

Status Stream::read(google::protobuf::Message& header, Payload* payload) {
  Prefix prefix{};
  RETURN_IF_ERROR(read_bytes(std::as_writable_bytes(std::span(prefix))));
  const size_t message_bytes = le32toh(prefix[0]);
  const size_t payload_bytes = le32toh(prefix[1]) & ~kCompressed;
  const bool compressed = (le32toh(prefix[1]) & kCompressed) != 0;
  if (message_bytes > (payload != nullptr ? Message::kMaxPartBytes : kMaxGreetingBytes) ||
      payload_bytes > (payload != nullptr ? Message::kMaxPartBytes : 0)) {
    return protocol_error("a message of {} and {} bytes", message_bytes, payload_bytes);
  }
  RETURN_IF_ERROR(read_message(header, message_bytes));
  return payload != nullptr ? read_payload(*payload, payload_bytes, compressed) : ok();
}

Status Stream::read_message(google::protobuf::Message& header, size_t bytes) {
  RETURN_IF_ERROR(claims_->encoded.grow_to(kBufferGrowth * bytes));
  scratch_.resize(bytes);
  RETURN_IF_ERROR(read_bytes(std::as_writable_bytes(std::span(scratch_))));
  const std::optional<uint64_t> decoded = decoded_bytes(*header.GetDescriptor(), scratch_);
  RETURN_IF_ERROR(claims_->decoded.grow_to(decoded.value_or(0)));
  if (decoded && header.ParseFromString(scratch_)) return ok();
  return protocol_error("a message cannot be decoded");
}

Status Stream::read_payload(Payload& payload, size_t bytes, bool compressed) {
  Payload& arriving = compressed ? packed_ : payload;
  RETURN_IF_ERROR((compressed ? claims_->packed : claims_->payload).grow_to(kBufferGrowth * bytes));
  arriving.resize(0);
  arriving.resize(bytes);
  RETURN_IF_ERROR(read_bytes(arriving.bytes()));
  if (!compressed) return ok();
  ASSIGN_OR_RETURN(const size_t plain_bytes, Decompressor::plain_bytes(packed_.bytes()));
  RETURN_IF_ERROR(claims_->payload.grow_to(kBufferGrowth * plain_bytes));
  return decompressor_.decompress(packed_.bytes(), payload);
}

Status Stream::read_bytes(std::span<std::byte> bytes) {
  bytes_read_ += bytes.size();
  BIO* const reader = peer_host_ ? chain_.get() : BIO_next(chain_.get());
  for (size_t done = 0; !bytes.empty(); bytes = bytes.subspan(std::exchange(done, 0))) {
    errno = 0;
    if (BIO_read_ex(reader, bytes.data(), bytes.size(), &done) != 1) RETURN_IF_ERROR(diagnose());
    if (on_progress_) on_progress_();
  }
  return peer_ ? peer_->check() : ok();
}

void Stream::shut_down() const { ::shutdown(fd(), SHUT_RDWR); }

}  // namespace caravan
