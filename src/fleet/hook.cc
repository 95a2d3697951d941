#include "fleet/hook.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <openssl/hmac.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/check.h"

namespace caravan {
namespace {

Result<pid_t> spawn_apart(std::vector<std::string> words) {
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_adddup2(&files, STDERR_FILENO, STDOUT_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  pid_t child = 0;
  const int failure =
      ::posix_spawnp(&child, arguments[0], &files, &attributes, arguments.data(), environ);
  ::posix_spawn_file_actions_destroy(&files);
  ::posix_spawnattr_destroy(&attributes);
  errno = failure;
  return failure == 0 ? Result<pid_t>(child) : os_error("cannot run the hook");
}

}  // namespace

std::string seal_of(const api::Roll& roll, const Security& security) {
  const std::string key = security ? security->key : "";
  const std::string text = roll.id() + '\0' + roll.options().exec();
  std::array<unsigned char, 32> seal{};
  CHECK(::HMAC(::EVP_sha256(), key.data(), static_cast<int>(key.size()),
               reinterpret_cast<const unsigned char*>(text.data()), text.size(), seal.data(),
               nullptr) != nullptr);
  return absl::BytesToHexString({reinterpret_cast<const char*>(seal.data()), seal.size()});
}

Status run_hook(const std::string& command, const std::string& host) {
  ASSIGN_OR_RETURN(const pid_t child,
                   spawn_apart({"env", "CARAVAN_HOST=" + host, "sh", "-c", command, "hook", host}));
  int ending = 0;
  while (::waitpid(child, &ending, 0) < 0) {
    if (errno != EINTR) return os_error("cannot tell how the hook ended");
  }
  if (ending == 0) return ok();
  return WIFEXITED(ending)
             ? error(Code::kInternal, "its hook exited with {}", WEXITSTATUS(ending))
             : error(Code::kInternal, "its hook was killed by signal {}", WTERMSIG(ending));
}

}  // namespace caravan
