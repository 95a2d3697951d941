#pragma once

#include <google/protobuf/message.h>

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
                                              Duration patience);

  int fd() const { return socket_.get(); }
  // Empty in plain text, where anybody may claim to be anybody.
  const std::optional<std::string>& peer_host() const { return peer_host_; }

  // Writes are buffered until `flush`.
  Status write(const google::protobuf::MessageLite& header, std::span<const std::byte> payload = {},
               bool compressed = false);
  Status flush();
  // With no `payload` to read into, only a short message will do.
  Status read(google::protobuf::Message& header, Payload* payload = nullptr);
  // A stream has an allowance of its own until it is told its peer's. Call this before any message.
  void draw_on(const std::shared_ptr<Allowance>& allowance) { claims_.emplace(allowance); }
  uint64_t bytes_read() const { return bytes_read_; }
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

  Stream(Fd socket, Duration patience) : socket_(std::move(socket)), patience_(patience) {}
  Status read_message(google::protobuf::Message& header, size_t bytes);
  Status read_payload(Payload& payload, size_t bytes, bool compressed);
  Status write_bytes(std::span<const std::byte> bytes);
  Status read_bytes(std::span<std::byte> bytes);
  // OK if the call that just failed should simply be made again.
  Status diagnose() const;

  Fd socket_;
  Duration patience_;
  std::unique_ptr<BIO, FreeChain> chain_;  // TLS, if any; then a buffer; then the socket.
  std::optional<std::string> peer_host_;
  std::string scratch_;
  Payload packed_;
  Decompressor decompressor_;
  std::optional<Claims> claims_{std::in_place, std::make_shared<Allowance>()};
  uint64_t bytes_read_ = 0;
};

}  // namespace caravan
