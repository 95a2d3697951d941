#include "hypervisor/qemu/keeper/first_boot.h"

#include <poll.h>
#include <unistd.h>

#include "hypervisor/qemu/keeper/cloud_init.h"
#include "hypervisor/qemu/keeper/prompt.h"

namespace caravan::qemu {
namespace {

constexpr Duration kBootLimit = 5min;
constexpr Duration kImageBootLimit = 20min;
constexpr Duration kAgentAfterCloudInit = 30s;

class Onlooker {
 public:
  Onlooker(const Qemu& qemu, const std::string& ready_on, const std::atomic<bool>& beaten)
      : qemu_(qemu), ready_on_(ready_on), beaten_(beaten) {}

  Status watch() {
    Status ready = qemu_.guest_agent() ? await_cloud_init() : ok();
    if (ready.ok()) ready = await_text();
    if (ready.ok()) return ready;
    return invalid("{}. Its last words were:\n{}", message_of(ready), last_);
  }

 private:
  Status await_cloud_init() {
    GuestAgent agent(qemu_.guest_agent(),
                     [this](int fd, Instant until) { return wait(fd, until); });
    const Status greeted = agent.greet(Clock::now() + kImageBootLimit);
    if (absl::IsDeadlineExceeded(greeted))
      return invalid(
          "QEMU's guest agent does not answer, so install qemu-guest-agent in the image");
    RETURN_IF_ERROR(greeted);
    greeted_ = true;
    return finish_cloud_init(agent);
  }

  Status await_text() {
    const Instant until = Clock::now() + kBootLimit;
    while (!ready_on_.empty() && !ready_.hear("")) {
      if (!wait(-1, until).ok() || Clock::now() >= until)
        return invalid("the guest's console never printed '{}'", ready_on_);
    }
    return ok();
  }

  Result<bool> wait(int fd, Instant until) {
    std::array watched = {pollfd{qemu_.console().get(), POLLIN}, pollfd{fd, POLLIN}};
    const Duration pause = std::clamp<Duration>(until - Clock::now(), 0ms, 100ms);
    ::poll(watched.data(), watched.size(), static_cast<int>(pause / 1ms));
    if (beaten_) return error(Code::kCancelled, "it was the slower");
    if (watched[0].revents != 0) {
      RETURN_IF_ERROR(listen());
    } else if (panic_.hear("")) {
      return invalid("the guest's kernel has panicked");
    }
    if (!greeted_ && Clock::now() > agent_due_) return error(Code::kDeadlineExceeded, "it is late");
    return watched[1].revents != 0;
  }

  Status listen() {
    constexpr size_t kQuotedBytes = 600;
    std::array<char, 4096> buffer;
    const ssize_t bytes = ::read(qemu_.console().get(), buffer.data(), buffer.size());
    if (bytes <= 0) return invalid("the guest has powered off");
    const std::string_view printed(buffer.data(), bytes);
    ready_.hear(printed);
    panic_.hear(printed);
    if (cloud_init_done_.hear(printed))
      agent_due_ = std::min(agent_due_, Clock::now() + kAgentAfterCloudInit);
    last_ += printed;
    last_.erase(0, last_.size() - std::min(last_.size(), kQuotedBytes));
    return ok();
  }

  const Qemu& qemu_;
  const std::string& ready_on_;
  const std::atomic<bool>& beaten_;
  Prompt ready_{ready_on_};
  Prompt panic_{"Kernel panic - not syncing"};
  Prompt cloud_init_done_{". Datasource DataSource"};  // From its last line.
  Instant agent_due_ = kNever;
  bool greeted_ = false;
  std::string last_;
};

}  // namespace

Status await_ready(const Qemu& qemu, const std::string& ready_on, const std::atomic<bool>& beaten) {
  return Onlooker(qemu, ready_on, beaten).watch();
}

}  // namespace caravan::qemu
