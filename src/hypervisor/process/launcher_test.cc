#include "hypervisor/process/launcher.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <unistd.h>

#include <array>

#include "base/process.h"
#include "base/socket.h"

namespace caravan {
namespace {

constexpr int kNothing = SpawnOptions::kDevNull;

TEST(LauncherTest, AChildGetsItsDescriptorsInOrderAndNoOthers) {
  const Launcher launcher = *Launcher::start();
  const Fd output = *create_memory_file("output", 0);
  const Fd other = *create_memory_file("other", 0);
  const Result<pid_t> child = launcher.spawn(
      {"sh", "-c", "readlink /proc/$$/fd/3 /proc/$$/fd/4 /proc/$$/fd/5 /proc/$$/fd/6; exit 7"},
      {kNothing, output.get(), kNothing, other.get(), kNothing, output.get()});
  ASSERT_TRUE(child.ok());
  EXPECT_EQ(wait_for_exit(*child), 7);
  EXPECT_EQ(*read_file(fmt::format("/proc/self/fd/{}", output.get()), 1000),
            "/memfd:other (deleted)\n/dev/null\n/memfd:output (deleted)\n");
}

TEST(LauncherTest, ItKeepsNoDescriptorOfOursOpen) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe2(ends.data(), O_CLOEXEC), 0);
  const Fd reader(ends[0]);
  Fd writer(ends[1]);
  const Launcher launcher = *Launcher::start();
  EXPECT_EQ(wait_for_exit(*launcher.spawn({"true"}, {kNothing, writer.get()})), 0);
  writer = Fd();
  EXPECT_TRUE(wait_for(reader.get(), POLLIN, 0s));
}

TEST(LauncherTest, AMissingProgramIsNamed) {
  const Result<pid_t> child = Launcher::start()->spawn({"/no/such/program"}, {STDERR_FILENO});
  EXPECT_EQ(message_of(child.status()), "cannot start /no/such/program: No such file or directory");
}

}  // namespace
}  // namespace caravan
