// The data port's framing, decoder and decompression. The input is all that a caller sends, from
// its Hello on.

#include "migration/transport/stream.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "base/check.h"

namespace caravan {
namespace {

// One connection serves every input. It does not block, so the end of an input looks like silence.
class Wire {
 public:
  Wire() {
    std::array<int, 2> ends{};
    CHECK(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
    caller_ = Fd(ends[1]);
    stream_ = *Stream::open(Fd(ends[0]), Stream::Role::kAccepted, /*tls=*/nullptr, 1s);
    ::fcntl(stream_->fd(), F_SETFL, O_NONBLOCK);
  }

  void carry(std::span<const uint8_t> bytes) {
    CHECK(::write(caller_.get(), bytes.data(), bytes.size()) == std::ssize(bytes));
    const uint64_t before = stream_->bytes_read();
    if (wire::Hello hello; stream_->read(hello).ok()) {
      while (stream_->read(message_.header, &message_.payload).ok()) {
        CHECK(message_.payload.size() <= Message::kMaxPartBytes);
        CHECK(stream_->bytes_read() - before <= bytes.size());
      }
    }
    for (std::array<char, 4096> rest; ::read(stream_->fd(), rest.data(), rest.size()) > 0;)
      continue;
  }

 private:
  Fd caller_;
  std::unique_ptr<Stream> stream_;
  Message message_;
};

}  // namespace
}  // namespace caravan

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static caravan::Wire wire;
  const google::protobuf::LogSilencer no_complaints_about_utf8;
  wire.carry({data, size});
  return 0;
}
