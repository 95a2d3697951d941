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

DiskServer::~DiskServer() {
  closing_.request_stop();
  ::shutdown(socket_.get(), SHUT_RDWR);
}

void DiskServer::serve() {
  const Greeting greeting{.bytes = htobe64(disk_.bytes)};
  std::vector<std::byte> data;
  if (send(std::as_bytes(std::span(&greeting, 1)))) {
    while (answer_next(data)) continue;
  }
  ::shutdown(socket_.get(), SHUT_RDWR);
}

// False once QEMU has gone, or talks nonsense.
bool DiskServer::answer_next(std::vector<std::byte>& data) {
  nbd_request request{};
  if (!receive(std::as_writable_bytes(std::span(&request, 1))) ||
      be32toh(request.magic) != NBD_REQUEST_MAGIC || be32toh(request.len) > kLongestRequestBytes)
    return false;
  data.resize(be32toh(request.len));
  const uint32_t type = be32toh(request.type);
  if (type == NBD_CMD_DISC || (type == NBD_CMD_WRITE && !receive(data))) return false;
  const Status done = carry_out(type, be64toh(request.from), data);
  const bool full = absl::IsResourceExhausted(done);
  if (full) disk_.was_full = true;
  nbd_reply reply{.magic = htobe32(NBD_REPLY_MAGIC)};
  if (!done.ok()) reply.error = htobe32(full || DiskGate::was_put_off(done) ? ENOSPC : EIO);
  std::memcpy(reply.handle, request.handle, sizeof reply.handle);
  return send(std::as_bytes(std::span(&reply, 1))) &&
         (type != NBD_CMD_READ || !done.ok() || send(data));
}

Status DiskServer::carry_out(uint32_t command, uint64_t offset, std::span<std::byte> data) {
  const MutexLock lock(disk_.mutex);
  DiskGate* const gate = disk_.gate;
  const std::stop_token closing = closing_.get_token();
  if (command == NBD_CMD_READ)
    return gate != nullptr ? gate->read(offset, data, closing) : disk_.overlay.read(offset, data);
  if (command == NBD_CMD_WRITE)
    return gate != nullptr ? gate->write(offset, data, closing) : disk_.overlay.write(offset, data);
  if (command != NBD_CMD_FLUSH) return invalid("no such command was offered");
  Status flushed = gate != nullptr ? gate->flush(closing) : disk_.overlay.flush();
  if (absl::IsDataLoss(flushed)) disk_.failed = true;
  return flushed;
}

// A signal that only stops the process, or a tracer, can cut either of these short.

bool DiskServer::send(std::span<const std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t sent = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) return false;
    bytes = bytes.subspan(std::max<ssize_t>(sent, 0));
  }
  return true;
}

bool DiskServer::receive(std::span<std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t got = ::recv(socket_.get(), bytes.data(), bytes.size(), MSG_WAITALL);
    if (got == 0 || (got < 0 && errno != EINTR)) return false;
    bytes = bytes.subspan(std::max<ssize_t>(got, 0));
  }
  return true;
}

}  // namespace caravan::qemu
