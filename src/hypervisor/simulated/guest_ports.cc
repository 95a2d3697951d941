#include "hypervisor/simulated/guest_ports.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <utility>

#include "base/random.h"
#include "base/units.h"

namespace caravan {
namespace {

constexpr int64_t kInUse = 0;  // In the file, in place of a time.

}  // namespace

GuestPorts::GuestPorts(Endpoint host, PortRange range, std::filesystem::path file,
                       Duration cooldown)
    : host_(host),
      first_port_(first_of_block(range.first + kBlockPorts - 1)),
      blocks_in_range_(std::max(0, (range.last + 1 - first_port_) / kBlockPorts)),
      file_(std::move(file)),
      cooldown_(cooldown),
      cursor_(first_port_ +
              static_cast<int>(to_range(fresh_seed(), blocks_in_range_)) * kBlockPorts) {
  load();
}

Result<GuestPorts::Listener> GuestPorts::listen(VmId vm) {
  const std::lock_guard lock(mutex_);
  end_cooldowns();
  // A port for each copy lets a client tell them apart, but retries of a large group would use up
  // the range. So once half of it is taken, a VM gets its own port again.
  const bool scarce = 2 * std::ssize(blocks_) > blocks_in_range_;
  Result<Listener> listener = scarce ? listen_at_own(vm) : listen_at_next();
  if (!listener.ok()) listener = scarce ? listen_at_next() : listen_at_own(vm);
  if (!listener.ok()) {
    return error(Code::kResourceExhausted,
                 "no port for a VM can be opened on {}: each is in use, or was another VM's "
                 "less than {} ago; wait, or widen --guest-ports",
                 host_.ip(), format_duration(cooldown_));
  }
  latest_ports_[vm] = Endpoint::of_socket(listener->socket).port();
  save();
  return listener;
}

Result<GuestPorts::Listener> GuestPorts::listen_again(uint16_t port) {
  const std::lock_guard lock(mutex_);
  return listen_at(port);
}

GuestPorts::Lease GuestPorts::lease(uint16_t port) {
  const std::lock_guard lock(mutex_);
  return lease_of(keep(first_of_block(port)));
}

GuestPorts::Lease GuestPorts::lease_of(const std::shared_ptr<Block>& block) {
  ++block->leases;
  return {block.get(), [block](void*) {
            block->used_unix_ms = unix_ms();
            --block->leases;
          }};
}

// If somebody else has bound its first port, that keeps other agents out just as well.
const std::shared_ptr<GuestPorts::Block>& GuestPorts::keep(int first_port) {
  std::shared_ptr<Block>& block = blocks_[first_port];
  if (block) return block;
  block = std::make_shared<Block>();
  if (Result<Fd> claim = reserve_port(host_.with_port(first_port)); claim.ok())
    block->claim = *std::move(claim);
  return block;
}

Result<GuestPorts::Listener> GuestPorts::listen_at(int port) {
  ASSIGN_OR_RETURN(Fd socket, listen_on(host_.with_port(port)));
  return Listener{std::move(socket), lease_of(keep(first_of_block(port)))};
}

Result<GuestPorts::Listener> GuestPorts::listen_at_own(VmId vm) {
  const auto own = latest_ports_.find(vm);
  if (own == latest_ports_.end()) return error(Code::kNotFound, "it has had no port here");
  return listen_at(own->second);
}

Result<GuestPorts::Listener> GuestPorts::listen_at_next() {
  while (open_block_ || claim_next_block()) {
    Result<Listener> listener = listen_at(++cursor_);
    if (cursor_ % kBlockPorts == kBlockPorts - 1) open_block_.reset();
    if (listener.ok()) return listener;
  }
  return error(Code::kResourceExhausted, "every block is taken");
}

bool GuestPorts::claim_next_block() {
  const int last = std::max(0, cursor_ - first_port_) / kBlockPorts;
  for (int step = 1; step <= blocks_in_range_; ++step) {
    const int first_port = first_port_ + (last + step) % blocks_in_range_ * kBlockPorts;
    if (blocks_.contains(first_port)) continue;
    if (const std::shared_ptr<Block>& block = keep(first_port); block->claim) {
      open_block_ = lease_of(block);
      cursor_ = first_port;
      return true;
    }
    blocks_.erase(first_port);
  }
  return false;
}

void GuestPorts::end_cooldowns() {
  const int64_t limit = unix_ms() - cooldown_ / 1ms;
  const auto over = [&](const auto& entry) {
    return entry.second->leases == 0 && entry.second->used_unix_ms <= limit;
  };
  if (std::erase_if(blocks_, over) == 0) return;
  std::erase_if(latest_ports_,
                [&](const auto& entry) { return !blocks_.contains(first_of_block(entry.second)); });
}

// The file has the cursor's block, and then each block's first port and when it was last used.
void GuestPorts::load() {
  std::ifstream file(file_);
  uint16_t port = 0;
  if (file >> port) cursor_ = port;
  for (int64_t used = 0; file >> port >> used;)
    keep(first_of_block(port))->used_unix_ms = used == kInUse ? unix_ms() : used;
}

void GuestPorts::save() {
  std::string text = fmt::format("{}\n", first_of_block(cursor_));
  for (const auto& [first_port, block] : blocks_)
    text +=
        fmt::format("{} {}\n", first_port, block->leases > 0 ? kInUse : block->used_unix_ms.load());
  if (text == saved_) return;
  saved_ = std::move(text);

  const std::string draft = file_.string() + ".new";
  const bool written = (std::ofstream(draft) << saved_ << std::flush) &&
                       std::rename(draft.c_str(), file_.c_str()) == 0;
  if (!written && !std::exchange(warned_, true)) {
    spdlog::warn("cannot write {}, so the next agent may reuse a VM's port too soon",
                 file_.string());
  }
}

}  // namespace caravan
