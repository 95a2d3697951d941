#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "hypervisor/qemu/abi/machine.h"
#include "hypervisor/qemu/keeper/disk_server.h"
#include "hypervisor/qemu/shim/orders.h"

namespace caravan::qemu {

// One QEMU process, which starts stopped and is killed when this is destroyed.
//
// Nearly anything that it is asked may touch the guest's RAM, and so wait for a fault to be served.
// Its owner therefore does the waiting.
class Qemu {
 public:
  // Returns once the descriptor is readable, or fails if that is no longer worth waiting for.
  using Await = std::function<Status(int fd)>;
  using Json = nlohmann::json;

  // With either of these, `disk` serves the guest's disk, and is null if it has none.

  // One that boots, and runs without the shim.
  static Result<std::unique_ptr<Qemu>> boot(const Machine& machine,
                                            const std::vector<std::string>& flags,
                                            const DiskServer* disk, Await await);
  // One that waits for `resume_from`. Its shim may map frames of this file until it is sealed.
  static Result<std::unique_ptr<Qemu>> stand_by(const Machine& machine, const Fd& arena,
                                                const DiskServer* disk, Await await);
  Qemu(const Qemu&) = delete;
  Qemu& operator=(const Qemu&) = delete;
  ~Qemu();

  int pid() const { return pid_; }
  const Fd& process() const { return process_; }  // Readable once it has exited.
  const Fd& console() const { return console_; }
  const Fd& network() const { return network_; }  // A frame to a packet.
  const Fd& ram() const { return ram_; }

  Result<Json> call(std::string_view command, const Json& arguments = Json::object());
  Result<uint64_t> order(Order::Kind kind, std::span<const Order::Run> runs = {});
  // Takes away all that it does not need for running the guest (shim/seal.h). Until then it has
  // seen nothing of the guest's and is trusted. From then on it may say anything.
  Status seal();

  // Stops the guest, and gives the state of its processors and devices.
  Result<std::string> stop();
  // What a state leaves out: the start of an ordinary migration, which has the ROMs.
  Result<std::string> save_roms(std::string_view devices);
  // These leave it stopped. The first is for one that stands by, and the second for any time after.
  Status resume_from(std::string_view roms, std::string_view devices);
  Status roll_back_to(std::string_view devices);

 private:
  explicit Qemu(Await await) : await_(std::move(await)) {}

  Status start(const Machine& machine, std::vector<std::string> command, int arena,
               const DiskServer* disk);
  Status post(std::string_view command, const Json& arguments = Json::object(), int fd = -1);
  Result<Json> next_message();
  Result<Json> next_reply();
  Status await_event(const std::string& event);
  Result<Fd> offer_state(int access);
  Status migrate(std::string_view command, const Fd& stream);

  const Await await_;
  int pid_ = 0;
  Fd process_;
  Fd monitor_;
  Fd console_;
  Fd network_;
  Fd shim_;
  Fd ram_;
  Fd state_;   // Where it saves its devices, and loads them from.
  Fd saving_;  // These are the same file. QEMU shares their offsets.
  Fd loading_;
  Fd complaints_;       // Its standard error. With ours it could forge the log, or fill the disk.
  std::string unread_;  // From the monitor.
  std::set<std::string> events_;  // Those that anybody may wait for.
};

}  // namespace caravan::qemu
