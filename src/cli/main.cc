#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include "base/exit.h"
#include "base/insist.h"
#include "cli/command.h"
#include "hypervisor/process/sweeper.h"

namespace {

// The first files that we open would take the numbers of those that are closed, and get what we
// print. Output that was asked for must still fail.
// It runs before the libraries start, since one of them opens a file, and so before any sanitizer.
__attribute__((no_sanitize("address", "thread", "undefined"))) void fill_standard_streams() {
  for (int fd = STDIN_FILENO; fd <= STDERR_FILENO; ++fd) {
    if (::syscall(SYS_fcntl, fd, F_GETFD) < 0)
      ::syscall(SYS_openat, AT_FDCWD, "/dev/null", fd == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
}
[[gnu::used, gnu::section(".preinit_array")]] void (*const kFirstOfAll)() = fill_standard_streams;

int run(int argc, char** argv) {
  // Not a command: a guest starts it.
  if (argc == 4 && std::string_view(argv[1]) == "--agent" && std::string_view(argv[3]) == "--sweep")
    return caravan::sweep_host(argv[2]).ok() ? 0 : 1;
  caravan::Program program;
  add_all_commands(program);
  return program.run(argc, argv);
}

}  // namespace

int main(int argc, char** argv) {
  // If our parent ignored it, the kernel would reap our children before we saw how they ended.
  std::signal(SIGCHLD, SIG_DFL);
  // The default is standard output, which is for a command's result.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("caravan"));
  caravan::insist_on_memory();
  caravan::exit_without_handlers(run(argc, argv));
}
