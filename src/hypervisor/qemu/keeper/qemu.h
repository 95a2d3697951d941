#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "hypervisor/qemu/abi/machine.h"
#include "hypervisor/qemu/keeper/disk_server.h"
#include "hypervisor/qemu/shim/orders.h"

namespace caravan::qemu {

// What a guest with a disk has besides its Machine. It also has a guest agent, and may reboot.
struct Fittings {
  ServedDisk* disk = nullptr;
  std::string mac;             // That its card has after a reset.
  std::filesystem::path seed;  // A folder for cloud-init. Without one, its drive is blank.
};

// One QEMU process, which starts stopped and is killed when this is destroyed.
//
// Nearly anything that it is asked may touch the guest's RAM, and so wait for a fault to be served.
// Its owner therefore does the waiting.
class Qemu {
 public:
  // Returns once the descriptor is readable, or fails if that is no longer worth waiting for.
  using Await = std::function<Status(int fd)>;
  using Json = nlohmann::json;

  // One that boots.
  static Result<std::unique_ptr<Qemu>> boot(const Machine& machine, std::vector<std::string> flags,
                                            Await await, const Fittings& fittings);
  // The same, but its shim may map frames of this file until it is sealed.
  static Result<std::unique_ptr<Qemu>> boot(const Machine& machine, const Fd& arena, Await await,
                                            const Fittings& fittings);
  // One that waits for `resume_from`. Its shim may map frames too.
  static Result<std::unique_ptr<Qemu>> stand_by(const Machine& machine, const Fd& arena,
                                                Await await, const Fittings& fittings = {});
  Qemu(const Qemu&) = delete;
  Qemu& operator=(const Qemu&) = delete;
  ~Qemu();

  int pid() const { return pid_; }
  const Fd& process() const { return process_; }  // Readable once it has exited.
  const Fd& console() const { return console_; }
  const Fd& network() const { return network_; }  // A frame to a packet.
  const Fd& ram() const { return ram_; }
  const Fd& guest_agent() const { return guest_agent_; }  // If it has a disk.

  Result<Json> call(std::string_view command, const Json& arguments = Json::object());
  Result<uint64_t> order(Order::Kind kind, std::span<const Order::Run> runs = {},
                         int64_t clock_ns = 0);
  // Takes away all that it does not need for running the guest (shim/seal.h). Until then it has
  // seen nothing of the guest's and is trusted. From then on it may say anything.
  Status seal();

  // Under TCG its clock stands still with the guest, so this puts that forward. The `epoch` is as
  // in StateHeader, and is set anew for a guest that `is_new` or has stood for long.
  Status make_up_for_stop(Duration& epoch, bool is_new);
  // Stops the guest, and gives the state of its processors and devices.
  Result<std::string> stop();
  // What a state leaves out: the start of an ordinary migration, which has the ROMs.
  Result<std::string> save_roms(std::string_view devices);
  // For one that stands by, once. It stays stopped.
  Status resume_from(std::string_view roms, std::string_view devices);
  // For one that has run, and is stopped.
  Status replace_state(std::string_view devices);
  // It executes and writes no more, even if it waits for a page, and is of no further use.
  void freeze();

  // An error that says that it has exited, and quotes it.
  Status exited();

  // A guest's private pages are in QEMU's own memory. So a QEMU whose guest has stopped is *held*:
  // it is traced, and if it is killed, Linux keeps it just short of its end, with that memory.
  // Meanwhile only its shim may be asked anything. False if it cannot be traced.
  bool hold();
  bool held() const { return held_; }
  bool has_died() const;  // Or has been sent SIGTERM, which it must not hear.
  bool let_go();          // False if it has died. It then stays held.

 private:
  explicit Qemu(Await await) : await_(std::move(await)) {}

  Status start(const Machine& machine, std::vector<std::string> flags, int arena,
               const Fittings& fittings);
  std::string hear_complaints();
  int await_trap() const;  // Gives the signal that is on its way to it, if any.
  Status post(std::string_view command, const Json& arguments = Json::object(), int fd = -1);
  Result<Json> next_message();
  Result<Json> next_reply();
  Status migrate(std::string_view command, const Fd& stream);

  const Await await_;
  int pid_ = 0;
  Fd process_;
  Fd monitor_;
  Fd console_;
  Fd network_;
  Fd shim_;
  Fd ram_;
  Fd guest_agent_;
  std::optional<DiskServer> disk_server_;
  bool held_ = false;
  Fd state_;            // Where it saves its devices. It shares our offset.
  Fd state_to_load_;    // The same file, as it reads that.
  Fd complaints_;       // Its standard error. With ours it could forge the log, or fill the disk.
  std::string unread_;  // From the monitor.
  bool migrated_ = false;
  bool was_reset_ = false;
};

}  // namespace caravan::qemu
