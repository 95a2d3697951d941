#include "hypervisor/qemu/keeper/disk_server.h"

#include <endian.h>
#include <linux/nbd.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/units.h"

namespace caravan::qemu {
namespace {

constexpr uint32_t kLongestRequestBytes = 32 * kMiB;

// All of the "oldstyle" handshake.
struct Greeting {
  std::array<char, 8> name = {'N', 'B', 'D', 'M', 'A', 'G', 'I', 'C'};
  uint64_t magic = htobe64(0x0000'4202'8186'1253);
  uint64_t bytes = 0;
  uint32_t flags = htobe32(NBD_FLAG_HAS_FLAGS | NBD_FLAG_SEND_FLUSH);
  std::array<char, 124> reserved{};
};

}  // namespace

Result<std::unique_ptr<DiskServer>> DiskServer::start(Disk& disk) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return os_error("cannot make a socket for the disk");
  return std::unique_ptr<DiskServer>(new DiskServer(disk, Fd(ends[0]), Fd(ends[1])));
}

DiskServer::~DiskServer() { ::shutdown(near_.get(), SHUT_RDWR); }

void DiskServer::serve() {
  const Greeting greeting{.bytes = htobe64(disk_.bytes())};
  std::vector<std::byte> data;
  if (send(std::as_bytes(std::span(&greeting, 1)))) {
    while (answer_next(data)) continue;
  }
  ::shutdown(near_.get(), SHUT_RDWR);
}

// False once QEMU has gone, or talks nonsense.
bool DiskServer::answer_next(std::vector<std::byte>& data) {
  nbd_request request{};
  if (!receive(std::as_writable_bytes(std::span(&request, 1))) ||
      be32toh(request.magic) != NBD_REQUEST_MAGIC || be32toh(request.len) > kLongestRequestBytes)
    return false;
  data.resize(be32toh(request.len));
  const uint32_t type = be32toh(request.type);
  bool done = false;
  switch (type) {
    case NBD_CMD_READ:
      done = disk_.read(be64toh(request.from), data);
      break;
    case NBD_CMD_WRITE:
      if (!receive(data)) return false;
      done = disk_.write(be64toh(request.from), data);
      break;
    case NBD_CMD_FLUSH:
      done = disk_.flush();
      break;
    default:
      return false;
  }
  nbd_reply reply{.magic = htobe32(NBD_REPLY_MAGIC), .error = htobe32(done ? 0 : EIO)};
  std::memcpy(reply.handle, request.handle, sizeof reply.handle);
  return send(std::as_bytes(std::span(&reply, 1))) && (type != NBD_CMD_READ || !done || send(data));
}

// A signal that only stops the process, or a tracer, can cut either of these short.

bool DiskServer::send(std::span<const std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t sent = ::send(near_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) return false;
    bytes = bytes.subspan(std::max<ssize_t>(sent, 0));
  }
  return true;
}

bool DiskServer::receive(std::span<std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t got = ::recv(near_.get(), bytes.data(), bytes.size(), MSG_WAITALL);
    if (got == 0 || (got < 0 && errno != EINTR)) return false;
    bytes = bytes.subspan(std::max<ssize_t>(got, 0));
  }
  return true;
}

}  // namespace caravan::qemu
