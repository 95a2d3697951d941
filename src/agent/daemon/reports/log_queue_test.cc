#include "agent/daemon/reports/log_queue.h"

#include <gtest/gtest.h>
#include <spdlog/logger.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "base/file.h"

namespace caravan {
namespace {

TEST(LogQueue, NeverWaitsForItsReaderAndAccountsForEveryLine) {
  constexpr int kLines = 50'000;
  std::array<int, 2> pipe{};
  ASSERT_EQ(::pipe(pipe.data()), 0);
  const Fd writing(pipe[1]);
  spdlog::logger logger("h1", std::make_shared<LogQueue>(writing.get()));
  logger.set_pattern("%v");

  for (int i = 0; i < kLines; ++i) logger.info("{:<100}", i);
  logger.flush();

  const std::unique_ptr<FILE, int (*)(FILE*)> reading(::fdopen(pipe[0], "r"), std::fclose);
  std::array<char, 200> line{};
  int dropped = 0;
  for (int next = 0; next < kLines && std::fgets(line.data(), line.size(), reading.get());) {
    const std::string text = line.data();
    if (text.starts_with("dropped=")) {
      const int count = std::stoi(text.substr(text.find('=') + 1));
      dropped += count;
      next += count;
    } else {
      ASSERT_EQ(std::stoi(text), next++);
    }
  }
  EXPECT_GT(dropped, 0);
}

}  // namespace
}  // namespace caravan
