#pragma once

#include <google/protobuf/message.h>

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/clock.h"
#include "base/file.h"
#include "migration/transfer/message.h"
#include "migration/transport/allowance.h"
#include "migration/transport/compressor.h"
#include "migration/transport/tls.h"

namespace caravan {

// One TCP connection between two agents, with TLS on it unless the cluster is insecure.
//
// After the greeting it carries messages one way only, so a single thread owns it and may block on
// it. Any other thread may call `shut_down`.
class Stream {
 public:
  enum class Role { kDialled, kAccepted };

  // Shakes hands. A read or write that makes no progress for `patience` fails.
  static Result<std::unique_ptr<Stream>> open(Fd socket, Role role, const TlsContext& tls,
                                              Duration patience, bool large_first_packet = false);

  Role role() const { return role_; }
  int fd() const { return socket_.get(); }
  // Empty in plain text, where anybody may claim to be anybody.
  const std::optional<std::string>& peer_host() const { return peer_host_; }
  // Once it has been revoked, nothing more is read or written.
  const std::optional<PeerHost>& peer() const { return peer_; }

  // Writes are buffered until `flush`.
  Status write(const google::protobuf::MessageLite& header, std::span<const std::byte> payload = {},
               bool compressed = false);
  Status flush();
  // Tells a caller that it is welcome, or why not.
  Status welcome(const Status& verdict);
  // With no `payload` to read into, only a short message will do.
  static constexpr size_t kMaxGreetingBytes = 4096;
  Status read(google::protobuf::Message& header, Payload* payload = nullptr);
  // Waits for the next message without reading it, and gives the time at which the kernel had it,
  // since the epoch of the wall clock. That is not known for the first few, nor for one that was
  // read together with an earlier one.
  Result<std::optional<Duration>> await_arrival();
  // For a stream of large messages, on which nobody calls `await_arrival` or `on_bytes`.
  void read_in_bulk();
  // `callback` is called whenever some bytes have been read, also in the middle of a message.
  void on_progress(std::function<void()> callback) { on_progress_ = std::move(callback); }
  // Likewise, but for bytes from the socket, of which TLS may need many before it gives any.
  void on_bytes(std::function<void()> callback);
  // A read is out of patience only if that long has passed since this instant too.
  void wait_from(const std::atomic<Instant>& instant) { wait_from_ = &instant; }
  // A stream has an allowance of its own until it is told its peer's. Call this before any message.
  void draw_on(const std::shared_ptr<Allowance>& allowance) { claims_.emplace(allowance); }
  uint64_t bytes_read() const { return bytes_read_; }
  size_t bytes_waiting() const;  // About so many have come, and have not been read.
  void shut_down() const;

 private:
  struct FreeChain {
    void operator()(BIO* chain) const;
  };

  struct Claims {
    explicit Claims(const std::shared_ptr<Allowance>& allowance)
        : encoded(allowance), decoded(allowance), packed(allowance), payload(allowance) {}

    Allowance::Claim encoded, decoded, packed, payload;
  };

  Stream(Fd socket, Role role, Duration patience)
      : socket_(std::move(socket)), role_(role), patience_(patience) {}
  Status read_message(google::protobuf::Message& header, size_t bytes);
  Status read_payload(Payload& payload, size_t bytes, bool compressed);
  Status write_bytes(std::span<const std::byte> bytes);
  Status read_bytes(std::span<std::byte> bytes);
  // OK if the call that just failed should simply be made again.
  Status diagnose() const;

  Fd socket_;
  Role role_;
  Duration patience_;
  std::unique_ptr<BIO, FreeChain> chain_;  // TLS, if any; then a buffer; then the socket.
  SSL* session_ = nullptr;                 // The chain owns it.
  std::optional<std::string> peer_host_;
  std::optional<PeerHost> peer_;
  std::string scratch_;
  Payload packed_;
  Decompressor decompressor_;
  std::optional<Claims> claims_{std::in_place, std::make_shared<Allowance>()};
  uint64_t bytes_read_ = 0;
  bool stamps_arrivals_ = false;
  std::function<void()> on_progress_;
  std::function<void()> on_bytes_;
  const std::atomic<Instant>* wait_from_ = nullptr;
};

}  // namespace caravan
