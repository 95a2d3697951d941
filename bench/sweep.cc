// Runs in a guest of bench/qemu, and touches one word of each page of a large area when asked.
//
//   sweep MIB < ORDERS     An order is a number: the percentage of the pages to write, scattered.
//                          With 0 it only reads. It answers each with the sum of the words.

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <vector>

int main(int argc, char** argv) {
  constexpr size_t kWordsPerPage = 512;
  if (argc != 2) return 2;
  const size_t pages = std::strtoul(argv[1], nullptr, 10) * 256;
  std::vector<uint64_t> words(pages * kWordsPerPage, 1);
  std::puts("GUEST-READY");
  std::fflush(stdout);
  for (unsigned percent = 0; std::scanf("%u", &percent) == 1;) {
    uint64_t sum = 0;
    for (size_t page = 0; page < pages; ++page) {
      uint64_t& word = words[page * kWordsPerPage];
      if ((page * 0x9e37'79b9'7f4a'7c15 >> 32) % 100 < percent) ++word;
      sum += word;
    }
    std::printf("%lu\n", sum);
    std::fflush(stdout);
  }
}
