#include "lab/bench/bare_copy.h"

#include <fcntl.h>
#include <openssl/evp.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <span>

#include "base/ids.h"
#include "base/random.h"
#include "base/resources.h"
#include "base/socket.h"
#include "base/threads.h"
#include "base/units.h"

namespace caravan {
namespace {

constexpr size_t kRecordBytes = 256 * kKiB;
constexpr unsigned kMostStreams = 16;
constexpr int kTries = 3;
constexpr Duration kPatience = 30s;

using Bytes = std::span<unsigned char>;

// The kernel supplies each huge page as it is first touched.
class FreshMemory {
 public:
  explicit FreshMemory(size_t size)
      : size_(size),
        start_(::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
    ::madvise(start_, size, MADV_HUGEPAGE);
  }
  FreshMemory(const FreshMemory&) = delete;
  FreshMemory& operator=(const FreshMemory&) = delete;
  ~FreshMemory() { ::munmap(start_, size_); }

  bool ok() const { return start_ != MAP_FAILED; }
  Bytes part(size_t index, size_t size) const {
    return {static_cast<unsigned char*>(start_) + index * size, size};
  }

 private:
  size_t size_;
  void* start_;
};

// It stands for the cost of encryption, and keeps no secret.
class Cipher {
 public:
  explicit Cipher(bool encrypts) {
    const std::array<unsigned char, 16> zeros{};
    EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, zeros.data(), zeros.data(),
                      encrypts ? 1 : 0);
  }
  void apply(Bytes from, Bytes to) {
    int written = 0;
    EVP_CipherUpdate(context_.get(), to.data(), &written, from.data(),
                     static_cast<int>(from.size()));
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

bool transfer(const Fd& socket, Bytes bytes, bool sends) {
  while (!bytes.empty()) {
    const ssize_t done = sends ? ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL)
                               : ::recv(socket.get(), bytes.data(), bytes.size(), 0);
    if (done > 0) {
      bytes = bytes.subspan(done);
    } else if (done == 0 || errno != EAGAIN ||
               !wait_for(socket.get(), sends ? POLLOUT : POLLIN, kPatience)) {
      return false;
    }
  }
  return true;
}

// One end of a stream. It gives the hash of its pages, unless the stream fails.
std::optional<uint64_t> carry(const Fd& socket, Bytes memory, bool sends, bool encrypted) {
  Cipher cipher(sends);
  std::vector<unsigned char> record(kRecordBytes);
  for (size_t at = 0; at < memory.size(); at += kRecordBytes) {
    const Bytes pages = memory.subspan(at, kRecordBytes);
    if (encrypted && sends) cipher.apply(pages, record);
    if (!transfer(socket, encrypted ? Bytes(record) : pages, sends)) return std::nullopt;
    if (encrypted && !sends) cipher.apply(record, pages);
  }
  uint64_t hash = 0;
  for (size_t at = 0; at < memory.size(); at += kPageBytes)
    hash += hash_bytes(std::as_bytes(memory.subspan(at, kPageBytes)), at);
  return hash;
}

// The sending end of each stream, and then its receiving end.
Result<std::vector<Fd>> connect_streams(const Network& network, unsigned streams) {
  ASSIGN_OR_RETURN(const Endpoint anywhere, Endpoint::parse_ip(network.destination().ip));
  Result<Fd> listener;
  RETURN_IF_ERROR(network.destination().space->visit(
      [&] { return (listener = listen_on(anywhere)).status(); }));
  std::vector<Fd> ends;
  RETURN_IF_ERROR(network.source().space->visit([&]() -> Status {
    for (unsigned i = 0; i < streams; ++i) {
      ASSIGN_OR_RETURN(ends.emplace_back(), connect_to(Endpoint::of_socket(*listener), kPatience));
      wait_for(listener->get(), POLLIN, kPatience);
      ends.push_back(accept_from(*listener));
    }
    return ok();
  }));
  return ends;
}

}  // namespace

Result<double> bare_copy_bytes_per_s(const Network& network, uint64_t bytes, bool encrypted) {
  const unsigned streams = std::clamp(usable_processors() / 2, 1U, kMostStreams);
  const size_t each = std::max<size_t>(bytes / streams / kHugePageBytes, 1) * kHugePageBytes;
  ASSIGN_OR_RETURN(const std::vector<Fd> ends, connect_streams(network, streams));
  const FreshMemory source(streams * each);
  if (!source.ok()) return os_error("cannot map memory for the bare copy");
  for (size_t i = 0; i < streams; ++i) std::ranges::fill(source.part(i, each), i + 1);

  Duration best = Duration::max();
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const FreshMemory destination(streams * each);
    if (!destination.ok()) return os_error("cannot map memory for the bare copy");
    std::vector<std::optional<uint64_t>> hashes(ends.size());
    const Instant start = Clock::now();
    std::vector<std::jthread> threads;
    threads.reserve(ends.size());
    for (size_t i = 0; i < ends.size(); ++i) {
      threads.push_back(own_thread([&, i] {
        const bool sends = i % 2 == 0;
        hashes[i] =
            carry(ends[i], (sends ? source : destination).part(i / 2, each), sends, encrypted);
      }));
    }
    threads.clear();
    best = std::min(best, Clock::now() - start);
    for (size_t i = 0; i < ends.size(); i += 2) {
      if (!hashes[i] || hashes[i] != hashes[i + 1])
        return error(Code::kInternal, "the bare copy did not arrive whole");
    }
  }
  return static_cast<double>(streams * each) / to_seconds(best);
}

}  // namespace caravan
