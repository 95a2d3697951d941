#include "base/process.h"

#include <unistd.h>

#include <csignal>

#include "base/testing.h"

namespace caravan {
namespace {

int run_shell(const std::string& script, const SpawnOptions& options) {
  return wait_for_exit(must(spawn({"sh", "-c", script}, options)));
}

TEST(Spawn, PassesOnTheDescriptorsNamedAndNoOthers) {
  const Fd first = must(create_memory_file("first", 0));
  const Fd second = must(create_memory_file("second", 0));
  const Fd inheritable(::dup(first.get()));
  // Each is to get the number that the other has.
  SpawnOptions options{
      std::vector(std::max(first.get(), second.get()) + 1, SpawnOptions::kDevNull)};
  options.descriptors[first.get()] = second.get();
  options.descriptors[second.get()] = first.get();
  const std::string script = fmt::format(
      "cd /proc/$$/fd; readlink {} | grep second && readlink {} | grep first && test ! -e {}",
      first.get(), second.get(), inheritable.get());
  EXPECT_EQ(run_shell(script, options), 0);
}

TEST(Spawn, OnlyAChildThatIsApartHeedsASignalThatWeIgnore) {
  const auto before = std::signal(SIGUSR1, SIG_IGN);
  EXPECT_EQ(run_shell("kill -USR1 $$; exit 3", {}), 3);
  EXPECT_EQ(run_shell("kill -USR1 $$; exit 3", {.apart = true}), 128 + SIGUSR1);
  std::signal(SIGUSR1, before);
}

TEST(OutputOf, GivesWhatWasPrintedOrSaysWhyNot) {
  EXPECT_EQ(must(output_of({"echo", "two words"})), "two words\n");
  EXPECT_THAT(output_of({"sh", "-c", "echo oh dear >&2; exit 7"}),
              FailsWith(Code::kInternal, "code 7: oh dear"));
  EXPECT_THAT(output_of({"no-such-program"}), FailsWith(Code::kInternal, "no-such-program"));
}

TEST(Process, IsDyingFromTheMomentThatItIsKilledAndNotWhileItIsFrozen) {
  for (const int signal : {SIGKILL, SIGTERM}) {
    for (int trial = 0; trial < 100; ++trial) {
      const pid_t child = must(spawn({"sleep", "100"}, {}));
      EXPECT_FALSE(is_dying(child));
      if (signal == SIGKILL) ::kill(child, SIGSTOP);
      EXPECT_FALSE(is_dying(child));
      ::kill(child, signal);
      for (int look = 0; look < 20; ++look) EXPECT_TRUE(is_dying(child));
      wait_for_exit(child);
    }
  }
}

}  // namespace
}  // namespace caravan
