#include "hypervisor/qemu/keeper/prompt.h"

#include <gtest/gtest.h>

namespace caravan::qemu {
namespace {

TEST(Prompt, HearsItsTextButNotInAnyEchoOfTheCommand) {
  const std::string echoes = "echo READY; true\r\n/ # echo REA\r\nDY; true\r\n";
  Prompt prompt("READY", "echo READY; true");
  for (const char letter : echoes + "READ") EXPECT_FALSE(prompt.hear({&letter, 1}));
  EXPECT_TRUE(prompt.hear("Y"));
}

TEST(Prompt, NeedsNoEcho) { EXPECT_TRUE(Prompt("READY", "echo READY").hear("READY\r\n")); }

}  // namespace
}  // namespace caravan::qemu
