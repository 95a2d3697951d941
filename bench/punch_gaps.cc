// How fast the kernel takes back the gaps of a shared arena, with nothing of Caravan's around it.
// See journal/bug-memory-returns-slowly.md.
//
//   c++ -std=c++20 -O2 -o punch_gaps bench/punch_gaps.cc
//   ./punch_gaps FRAMES_IN_A_GAP OTHER_PROCESSES

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>
#include <vector>

namespace {

constexpr size_t kFrameBytes = 4096;
constexpr size_t kMiB = 1 << 20;
constexpr size_t kArenaBytes = 128 * kMiB;

struct Arena {
  int file = ::memfd_create("arena", 0);
  char* bytes = nullptr;
};

// As the agent does it.
bool punch_each(const Arena& arena, std::span<const iovec> gaps) {
  return std::ranges::all_of(gaps, [&](const iovec& gap) {
    return ::fallocate(arena.file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                       static_cast<char*>(gap.iov_base) - arena.bytes,
                       static_cast<off_t>(gap.iov_len)) == 0;
  });
}

// Linux has allowed this since 6.13.
bool remove_many_a_call(const Arena&, std::span<const iovec> gaps) {
  const long self = ::syscall(SYS_pidfd_open, ::getpid(), 0);
  for (size_t count = 0; !gaps.empty(); gaps = gaps.subspan(count)) {
    count = std::min<size_t>(gaps.size(), IOV_MAX);
    if (::syscall(SYS_process_madvise, self, gaps.data(), count, MADV_REMOVE, 0) < 0) return false;
  }
  return true;
}

// Every other run of frames stays in use.
void measure(const char* name, auto give_back, const Arena& arena, size_t gap_bytes) {
  std::memset(arena.bytes, 1, kArenaBytes);
  std::vector<iovec> gaps;
  for (size_t at = 0; at + gap_bytes <= kArenaBytes; at += 2 * gap_bytes)
    gaps.push_back({arena.bytes + at, gap_bytes});
  const auto began = std::chrono::steady_clock::now();
  if (!give_back(arena, gaps)) return std::perror(name);
  const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - began;
  std::printf("%s: %.0f MiB/s\n", name,
              static_cast<double>(gaps.size() * gap_bytes) / kMiB / taken.count());
}

}  // namespace

int main(int count, char** words) {
  const size_t gap_bytes = count == 3 ? std::strtoul(words[1], nullptr, 10) * kFrameBytes : 0;
  if (gap_bytes == 0 || gap_bytes > kArenaBytes) {
    std::fputs("usage: punch_gaps FRAMES_IN_A_GAP OTHER_PROCESSES\n", stderr);
    return 2;
  }
  Arena arena;
  void* const bytes =
      ::mmap(nullptr, kArenaBytes, PROT_READ | PROT_WRITE, MAP_SHARED, arena.file, 0);
  std::array<int, 2> alive{};
  if (bytes == MAP_FAILED || ::ftruncate(arena.file, kArenaBytes) != 0 ||
      ::pipe(alive.data()) != 0) {
    std::perror("cannot make the arena");
    return 1;
  }
  arena.bytes = static_cast<char*>(bytes);
  // They only map the arena, as idle VMs do, until this process closes the pipe.
  for (long others = std::strtol(words[2], nullptr, 10); others > 0; --others) {
    if (::fork() != 0) continue;
    ::close(alive[1]);
    char byte = 0;
    ::_exit(::read(alive[0], &byte, 1) == 0 ? 0 : 1);
  }
  measure("one gap a call", punch_each, arena, gap_bytes);
  measure("1,024 gaps a call", remove_many_a_call, arena, gap_bytes);
  ::close(alive[1]);
  while (::wait(nullptr) > 0) continue;
}
