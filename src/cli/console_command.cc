// caravan vm console.

#include <poll.h>
#include <termios.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>

#include "base/socket.h"
#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "control/client/vms.h"

namespace caravan {
namespace {

constexpr char kEscape = '\x1d';  // Ctrl-]

struct ConsoleFlags {
  std::string name;
  bool history = false;
  std::optional<std::string> until;
  Duration quiet = 2s;
};

// While it exists, every key on standard input goes to the guest as it is, even Ctrl-C.
class RawTerminal {
 public:
  RawTerminal() {
    ::tcgetattr(STDIN_FILENO, &before);
    on_interrupt([](int signal) {
      restore();
      std::signal(signal, SIG_DFL);
      std::raise(signal);
    });
    termios raw = before;
    ::cfmakeraw(&raw);
    ::tcsetattr(STDIN_FILENO, TCSANOW, &raw);
  }
  RawTerminal(const RawTerminal&) = delete;
  RawTerminal& operator=(const RawTerminal&) = delete;
  ~RawTerminal() {
    restore();
    tell("\n");
  }

 private:
  static void restore() { ::tcsetattr(STDIN_FILENO, TCSANOW, &before); }

  static inline termios before;
};

// Joins standard input and output to a console.
class Typist {
 public:
  explicit Typist(const ConsoleFlags& flags) : flags_(flags) {}

  Result<std::optional<std::string>> answer(const api::ConsoleReply& reply) {
    constexpr Duration kPollInterval = 20ms;
    if (!terminal_ && ::isatty(STDIN_FILENO) != 0) {
      tell(fmt::format("This is the console of {}. Leave it with Ctrl-].\n", flags_.name));
      terminal_.emplace();
    }
    ASSIGN_OR_RETURN(const bool awaited_line, show(reply.printed()));
    if (reply.busy() || !reply.printed().empty()) active_at_ = Clock::now();
    const bool quiet = ended_ && Clock::now() - active_at_ >= flags_.quiet;
    if (flags_.until ? awaited_line : quiet) return std::nullopt;

    // A person must be able to leave a guest that takes no keys.
    const bool reads = !ended_ && (terminal_ || !reply.busy());
    if (!wait_for(reads ? STDIN_FILENO : -1, POLLIN, kPollInterval)) return "";
    std::string keys(4 * kKiB, '\0');
    keys.resize(std::max<ssize_t>(::read(STDIN_FILENO, keys.data(), keys.size()), 0));
    ended_ = keys.empty();
    active_at_ = Clock::now();
    if (terminal_ && (ended_ || keys.find(kEscape) != std::string::npos)) return std::nullopt;
    return keys;
  }

 private:
  // Stops after the line of --until, and returns whether that has come.
  Result<bool> show(std::string_view printed) {
    const auto last = std::ranges::find_if(printed, [&](char each) { return ends_wait(each); });
    const bool over = last != printed.end();
    const size_t bytes = last - printed.begin() + (over ? 1 : 0);
    if (std::fwrite(printed.data(), 1, bytes, stdout) == bytes && std::fflush(stdout) == 0)
      return over;
    return os_error("cannot write to standard output");
  }

  bool ends_wait(char letter) {
    if (!flags_.until) return false;
    // What follows a carriage return hides what came before, such as bash's escape sequences.
    const bool returned = std::exchange(returned_, letter == '\r');
    if (letter == '\r') return false;
    if (returned && letter != '\n') line_.clear();
    if (letter == '\n') return std::exchange(line_, {}) == *flags_.until;
    if (line_.size() <= flags_.until->size()) line_ += letter;
    return false;
  }

  const ConsoleFlags& flags_;
  std::optional<RawTerminal> terminal_;
  bool ended_ = false;  // Standard input has.
  Instant active_at_;
  std::string line_;
  bool returned_ = false;
};

Result<Report> console(const Client& client, const ConsoleFlags& flags) {
  ASSIGN_OR_RETURN(const AgentClient owner, owner_of(client, flags.name));
  api::ConsoleRequest request;
  request.set_name(flags.name);
  request.set_history(flags.history);
  Typist typist(flags);
  RETURN_IF_ERROR(owner.open_console(request, std::bind_front(&Typist::answer, &typist)));
  return Report{};
}

}  // namespace

void add_console_command(Program& program, CLI::App& vm_group) {
  CLI::App& command = add_command(vm_group, "console",
                                  "A QEMU guest's serial console, on standard input and output",
                                  "caravan vm console web-0\n"
                                  "caravan vm console web-0 --until DONE <<<'sync; echo DONE'");
  ConsoleFlags& flags = program.on<ConsoleFlags>(command, console);
  add_name(command, "vm", "VM", flags.name, "")->required();
  command.add_flag("--history", flags.history,
                   "Begin with what it has printed on its present host");
  CLI::Option* const until = add_parsed(command, "--until", "LINE", flags.until, parse_text,
                                        "End when it prints just this on a line");
  add_parsed(command, "--quiet-for", "TIME", flags.quiet, parse_duration,
             "Once the input has ended, end after so long a silence (default: 2s)")
      ->excludes(until);
}

}  // namespace caravan
