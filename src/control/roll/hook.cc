#include "control/roll/hook.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <openssl/hmac.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "base/notifier.h"
#include "base/process.h"
#include "base/random.h"
#include "base/socket.h"
#include "base/threads.h"
#include "base/units.h"
#include "control/roll/hook_processes.h"
#include "registry/records/validation.h"

namespace caravan {
namespace {

constexpr size_t kLinesKept = 10;
constexpr size_t kLineBytesKept = 300;
constexpr size_t kChunkBytes = 4096;
constexpr Duration kLookInterval = 100ms;

using LineSink = std::function<void(const std::string&)>;

// Follows the file that has a hook's output.
class Tail {
 public:
  Tail(const Fd& file, const LineSink& on_line) : file_(file), on_line_(on_line) {}

  void catch_up() {
    const off_t end = ::lseek(file_.get(), 0, SEEK_END);
    std::array<char, kChunkBytes> chunk{};
    while (offset_ < end) {
      const ssize_t got = ::pread(file_.get(), chunk.data(), chunk.size(), offset_);
      if (got <= 0) break;
      offset_ += got;
      for (const char c : std::string_view(chunk.data(), got)) {
        const bool ends = c == '\n' || c == '\r';
        if (!ends) line_ += c;
        if (ends || line_.size() >= kChunkBytes) end_line();
      }
    }
    // What has been read takes no memory.
    ::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, offset_);
  }

  void end_line() {
    if (!line_.empty()) on_line_(std::exchange(line_, {}));
  }

 private:
  const Fd& file_;
  const LineSink& on_line_;
  off_t offset_ = 0;
  std::string line_;
};

using Limit = std::function<Duration()>;

// False if the process has not ended within `patience`.
bool await_end(pid_t child, const Limit& patience) {
  const auto has_ended = [&] {
    const Result<Fd> process = watch_process(child);
    return wait_for(process.ok() ? process->get() : -1, POLLIN, kLookInterval);
  };
  for (const Instant began = Clock::now(); !has_ended();) {
    if (Clock::now() - began >= patience()) return false;
  }
  return true;
}

// Finding its processes can take a busy machine seconds, in which the hook must not go on.
void stop(pid_t hook, const std::string& mark) {
  HookProcesses processes{hook, mark};
  ::kill(-hook, SIGSTOP);
  processes.look();
  processes.send(SIGTERM);
  ::kill(-hook, SIGCONT);
  const Instant deadline = Clock::now() + 10s;
  // One that waits for a disk, or is another user's, may outlast even SIGKILL.
  for (int kills = 0; kills < 10 && processes.look(); std::this_thread::sleep_for(100ms)) {
    if (Clock::now() < deadline) continue;
    processes.send(SIGKILL);
    ++kills;
  }
}

// The hook writes to a pipe, because a file would be emptied by each `>/dev/stderr`. Its reader is
// a `cat` of its own, because the hook would die with that reader if this process did.
Status run_and_follow(const std::vector<std::string>& command, const std::string& mark,
                      const Limit& limit, const LineSink& on_line) {
  constexpr int kNull = SpawnOptions::kDevNull;
  ASSIGN_OR_RETURN(const Fd output, create_memory_file("hook", 0));
  ::fcntl(output.get(), F_SETFL, O_APPEND);
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return os_error("cannot start its hook");
  const Fd reading(ends[0]);
  Fd writing(ends[1]);
  ASSIGN_OR_RETURN(
      const pid_t relay,
      spawn({"cat"}, {.descriptors = {reading.get(), output.get(), kNull}, .apart = true}));
  // A slow reader holds this thread up, and not the one that keeps the time.
  Tail tail(output, on_line);
  Notifier over;
  std::jthread follower = own_thread([&] {
    while (over.wait(kLookInterval)) tail.catch_up();
  });
  const Result<pid_t> child =
      spawn(command, {.descriptors = {kNull, writing.get(), writing.get()}, .apart = true});
  writing = Fd();

  const bool overdue = child.ok() && !await_end(*child, limit);
  if (overdue) stop(*child, mark);
  if (overdue) start_thread([hook = *child] { wait_for_exit(hook); });  // It may never end.
  const int code = child.ok() && !overdue ? wait_for_exit(*child) : 0;
  // Something that the hook has left running may keep the pipe open.
  pollfd pipe{.fd = reading.get()};
  const Duration patience = ::poll(&pipe, 1, 0) > 0 ? Duration::max() : 1s;
  if (await_end(relay, [&] { return patience; })) {
    wait_for_exit(relay);
  } else {
    start_thread([relay] { wait_for_exit(relay); });
  }
  over.close();
  follower.join();
  tail.catch_up();
  tail.end_line();
  RETURN_IF_ERROR(child.status());
  if (overdue) {
    return error(Code::kDeadlineExceeded,
                 "its hook was stopped at the --hook-timeout of {}, and what that began on the "
                 "host may go on",
                 format_duration(limit()));
  }
  return code == 0 ? ok() : error(Code::kInternal, "its hook exited with {}", code);
}

}  // namespace

std::string bytes_of(const api::Roll& roll) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream sink(&bytes);
    google::protobuf::io::CodedOutputStream stream(&sink);
    stream.SetSerializationDeterministic(true);  // The selector is a map.
    roll.SerializeToCodedStream(&stream);
  }
  return bytes;
}

std::string plan_of(const api::Roll& roll) {
  api::Roll plan;
  plan.set_id(roll.id());
  *plan.mutable_options() = roll.options();
  for (const api::RollHost& host : roll.hosts()) plan.add_hosts()->set_name(host.name());
  return bytes_of(plan);
}

std::string signature_of(const api::Roll& roll, const Security& security) {
  const std::string key = security ? security->credentials()->key : "";
  const std::string text = plan_of(roll);
  std::array<unsigned char, 32> signature{};
  CHECK(::HMAC(::EVP_sha256(), key.data(), static_cast<int>(key.size()),
               reinterpret_cast<const unsigned char*>(text.data()), text.size(), signature.data(),
               nullptr) != nullptr);
  return absl::BytesToHexString(
      {reinterpret_cast<const char*>(signature.data()), signature.size()});
}

Status check_restart_is_stated(const api::RollOptions& options) {
  if (options.exec().empty() || options.expect_restart() || options.no_restart()) return ok();
  return invalid(
      "say whether the hook reboots its host: --expect-restart waits for the reboot before the "
      "host gets VMs again, and --no-restart gives it VMs as soon as the hook has returned");
}

HookEnding run_hook(const std::string& command, const std::string& host, const Limit& limit,
                    const LineSink& on_line) {
  std::vector<std::string> last;
  const auto keep = [&](const std::string& line) {
    on_line(line);
    if (last.size() == kLinesKept) last.erase(last.begin());
    last.push_back(printable(line.substr(0, kLineBytesKept)));
  };
  const std::string mark = fmt::format("CARAVAN_HOOK={:016x}", fresh_seed());
  Status result = run_and_follow(
      {"env", "CARAVAN_HOST=" + host, mark, "sh", "-c", command, "hook", host}, mark, limit, keep);
  return {std::move(result), std::move(last)};
}

}  // namespace caravan
