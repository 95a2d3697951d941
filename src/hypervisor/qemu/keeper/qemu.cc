#include "hypervisor/qemu/keeper/qemu.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <iostream>

#include "base/process.h"
#include "hypervisor/qemu/abi/annex.h"

namespace caravan::qemu {
namespace {

// A saved state starts with a magic number and a version, as a migration does.
constexpr size_t kPreambleBytes = 8;
constexpr size_t kLongestQuote = 4 * kKiB;
// A sealed QEMU can open no path. By this name it finds descriptors that it was given earlier.
constexpr int kStateSet = 1000;
constexpr const char* kStatePath = "/dev/fdset/1000";

std::string path_of(int fd) { return fmt::format("/proc/self/fd/{}", fd); }

// The same on every host, since a state loads only into the machine that saved it. Each device has
// been tried through moves and rollbacks.
std::vector<std::string> flags_for(const Machine& machine) {
  const uint64_t mib = machine.ram_pages * kPageBytes / kMiB;
  // clang-format off
  return {
      "-nodefaults", "-no-user-config", "-display", "none", "-no-reboot", "-S",
      "-accel", machine.accelerator == Accelerator::kKvm ? "kvm" : "tcg,tb-size=32",
      "-machine", fmt::format("{},memory-backend=ram,smm=off,suppress-vmdesc=on", kMachineType),
      "-global", "apic.vapic=off", "-global", "migration.send-configuration=off",
      // With asynchronous faults, a load can leave a processor waiting for one that has ended.
      "-cpu", "qemu64,kvm-asyncpf=off", "-smp", std::to_string(machine.cpus),
      "-m", std::to_string(mib),
      "-object", fmt::format("memory-backend-file,id=ram,share=on,size={}M,mem-path={}", mib, path_of(kRamFd)),
      "-netdev", fmt::format("dgram,id=net,local.type=fd,local.str={}", int{kNetworkFd}),
      // The keeper announces the guest. If QEMU could, a reset after a load would crash it.
      "-device", "virtio-net-pci,id=nic,netdev=net,romfile=,guest_announce=off",
      "-chardev", fmt::format("socket,id=monitor,fd={}", int{kMonitorFd}), "-mon", "monitor,mode=control",
      "-chardev", fmt::format("socket,id=console,fd={}", int{kConsoleFd}), "-serial", "chardev:console"};
  // clang-format on
}

// With a geometry, QEMU reads nothing until the guest runs. It never stops the guest for an error,
// so no state has a request in it.
std::vector<std::string> flags_for_disk() {
  return {"-blockdev", fmt::format("nbd,node-name=disk,server.type=fd,server.str={}", int{kDiskFd}),
          "-device",
          "virtio-blk-pci,drive=disk,cyls=16383,heads=16,secs=63,werror=report,rerror=report,"
          "num-queues=1,ioeventfd=off,discard=off,write-zeroes=off"};
}

// Gives the far end.
Result<Fd> connect_pair(Fd& near, int type) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return os_error("cannot make a socket for QEMU");
  near = Fd(ends[0]);
  return Fd(ends[1]);
}

Result<std::string> contents_of(const Fd& file) {
  return read_file(path_of(file.get()), Annex::kMaxStateBytes);
}

Status overwrite(const Fd& file, std::string_view bytes) {
  if (::ftruncate(file.get(), 0) == 0 &&
      ::pwrite(file.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes))
    return ok();
  return os_error("cannot pass a state to QEMU");
}

Status exited() { return error(Code::kInternal, "QEMU has exited"); }

// Whether we can make a process another user's, and then still read it and end it. A container's
// root often cannot.
bool is_full_root() {
  constexpr uint32_t kNeeded = 1 << CAP_SETUID | 1 << CAP_SETGID | 1 << CAP_KILL |
                               1 << CAP_SYS_PTRACE | 1 << CAP_DAC_OVERRIDE;
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> held{};
  ::syscall(SYS_capget, &header, held.data());
  uid_t first = 0;
  uid_t users = 0;
  std::ifstream("/proc/self/uid_map") >> first >> first >> users;
  return ::geteuid() == 0 && (held[0].effective & kNeeded) == kNeeded && users == UINT32_MAX;
}

// Makes QEMU's words fit for a log or a terminal.
std::string printable(std::string said) {
  said.resize(std::min(said.size(), kLongestQuote));
  std::ranges::replace_if(
      said, [](char letter) { return letter < ' ' || letter > '~'; }, ' ');
  return said;
}

// Leaves out whatever lies so deep that to copy it could overflow the stack.
Qemu::Json parse_shallow(std::string_view text) {
  constexpr int kDeepest = 32;
  return Qemu::Json::parse(
      text, [](int depth, auto, const auto&) { return depth <= kDeepest; },
      /*allow_exceptions=*/false);
}

}  // namespace

Result<std::unique_ptr<Qemu>> Qemu::boot(const Machine& machine,
                                         const std::vector<std::string>& flags,
                                         const DiskServer* disk, Await await) {
  std::unique_ptr<Qemu> qemu(new Qemu(std::move(await)));
  std::vector<std::string> command = {kProgram};
  command.insert(command.end(), flags.begin(), flags.end());
  RETURN_IF_ERROR(qemu->start(machine, std::move(command), SpawnOptions::kDevNull, disk));
  return qemu;
}

Result<std::unique_ptr<Qemu>> Qemu::stand_by(const Machine& machine, const Fd& arena,
                                             const DiskServer* disk, Await await) {
  std::unique_ptr<Qemu> qemu(new Qemu(std::move(await)));
  const std::string preload =
      "LD_PRELOAD=" + own_program().replace_filename("caravan-shim.so").string();
  RETURN_IF_ERROR(qemu->start(
      machine,
      {"env", "-i", preload, find_program(kProgram).value_or(kProgram), "-incoming", "defer"},
      arena.get(), disk));
  return qemu;
}

Status Qemu::start(const Machine& machine, std::vector<std::string> command, int arena,
                   const DiskServer* disk) {
  std::ranges::move(flags_for(machine), std::back_inserter(command));
  if (disk != nullptr) std::ranges::move(flags_for_disk(), std::back_inserter(command));
  {
    ASSIGN_OR_RETURN(const Fd monitor, connect_pair(monitor_, SOCK_STREAM));
    ASSIGN_OR_RETURN(const Fd console, connect_pair(console_, SOCK_STREAM));
    // From a socket for datagrams, QEMU could send to any other on the host.
    ASSIGN_OR_RETURN(const Fd network, connect_pair(network_, SOCK_SEQPACKET));
    ASSIGN_OR_RETURN(const Fd complaints, connect_pair(complaints_, SOCK_STREAM | SOCK_NONBLOCK));
    ASSIGN_OR_RETURN(const Fd shim, connect_pair(shim_, SOCK_SEQPACKET));
    ASSIGN_OR_RETURN(ram_, create_memory_file("caravan-ram", machine.ram_pages * kPageBytes));
    ASSIGN_OR_RETURN(state_, create_memory_file("caravan-state", 0));
    const int served = disk != nullptr ? disk->far_end().get() : SpawnOptions::kDevNull;
    // After the first three, in the order of QemuFd.
    ASSIGN_OR_RETURN(
        pid_, spawn(std::move(command), {{SpawnOptions::kDevNull, SpawnOptions::kDevNull,
                                          complaints.get(), monitor.get(), console.get(),
                                          network.get(), ram_.get(), shim.get(), arena, served}}));
  }
  ASSIGN_OR_RETURN(process_, watch_process(pid_));
  RETURN_IF_ERROR(call("qmp_capabilities").status());
  ASSIGN_OR_RETURN(saving_, offer_state(O_WRONLY));
  ASSIGN_OR_RETURN(loading_, offer_state(O_RDONLY));
  RETURN_IF_ERROR(call("migrate-set-parameters", {{"announce-rounds", 0}}).status());
  const auto on = [](const char* name) { return Json{{"capability", name}, {"state", true}}; };
  // The second keeps RAM out of migrations.
  return call("migrate-set-capabilities", {{"capabilities", {on("events"), on("x-ignore-shared")}}})
      .status();
}

Qemu::~Qemu() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  wait_for_exit(pid_);
  std::string said(kLongestQuote, '\0');
  said.resize(std::max<ssize_t>(::read(complaints_.get(), said.data(), said.size()), 0));
  if (!said.empty()) std::cerr << fmt::format("QEMU {} said: {}\n", pid_, printable(said));
}

Status Qemu::seal() {
  if (is_full_root()) RETURN_IF_ERROR(order(Order::kLeaveRoot).status());
  return order(Order::kSeal).status();
}

// The monitor.

Status Qemu::post(std::string_view command, const Json& arguments, int fd) {
  std::string text = Json{{"execute", command}, {"arguments", arguments}}.dump();
  iovec bytes{text.data(), text.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof fd)> control{};
  msghdr message{.msg_iov = &bytes, .msg_iovlen = 1};
  if (fd >= 0) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* const rights = CMSG_FIRSTHDR(&message);
    *rights = {.cmsg_len = CMSG_LEN(sizeof fd), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), &fd, sizeof fd);
  }
  return ::sendmsg(monitor_.get(), &message, MSG_NOSIGNAL | MSG_DONTWAIT) == std::ssize(text)
             ? ok()
             : exited();
}

Result<Qemu::Json> Qemu::next_message() {
  constexpr size_t kLongestMessage = 64 * kKiB;
  size_t end = 0;
  while ((end = unread_.find('\n')) == std::string::npos && unread_.size() < kLongestMessage) {
    RETURN_IF_ERROR(await_(monitor_.get()));
    std::array<char, 4096> buffer;
    const ssize_t bytes = ::recv(monitor_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (bytes <= 0) return exited();
    unread_.append(buffer.data(), bytes);
  }
  Json message = end == std::string::npos ? Json() : parse_shallow({unread_.data(), end});
  if (!message.is_object()) return error(Code::kInternal, "QEMU's monitor talks nonsense");
  unread_.erase(0, end + 1);
  if (message["event"] == "RESET") events_.insert("reset");
  if (message["event"] == "MIGRATION" && message["data"].is_object()) {
    const Json& status = message["data"]["status"];
    if (status == "failed") return error(Code::kInternal, "QEMU could not migrate its devices");
    if (status == "completed") events_.insert("migrated");
  }
  return message;
}

Result<Qemu::Json> Qemu::next_reply() {
  while (true) {
    ASSIGN_OR_RETURN(const Json message, next_message());
    if (message.contains("return")) return message["return"];
    if (message.contains("error"))
      return error(Code::kInternal, "QEMU refused: {}", printable(message["error"].dump()));
  }
}

Result<Qemu::Json> Qemu::call(std::string_view command, const Json& arguments) {
  RETURN_IF_ERROR(post(command, arguments));
  return next_reply();
}

Status Qemu::await_event(const std::string& event) {
  while (events_.erase(event) == 0) RETURN_IF_ERROR(next_message().status());
  return ok();
}

Result<uint64_t> Qemu::order(Order::Kind kind, std::span<const Order::Run> runs) {
  int64_t answer = 0;
  do {
    Order order{.kind = kind};
    order.count = std::min(runs.size(), order.runs.size());
    std::copy_n(runs.begin(), order.count, order.runs.begin());
    runs = runs.subspan(order.count);
    if (::send(shim_.get(), &order, order.bytes(), MSG_NOSIGNAL | MSG_DONTWAIT) < 0)
      return exited();
    RETURN_IF_ERROR(await_(shim_.get()));
    if (::recv(shim_.get(), &answer, sizeof answer, MSG_DONTWAIT) != sizeof answer) return exited();
    errno = static_cast<int>(-std::max<int64_t>(answer, -EHWPOISON));
    if (answer < 0) return os_error("QEMU's shim failed at order {}", static_cast<int>(kind));
  } while (!runs.empty());
  return answer;
}

// State.

Result<Fd> Qemu::offer_state(int access) {
  ASSIGN_OR_RETURN(Fd file, open_file(path_of(state_.get()), access));
  RETURN_IF_ERROR(post("add-fd", {{"fdset-id", kStateSet}}, file.get()));
  RETURN_IF_ERROR(next_reply().status());
  return file;
}

Result<std::string> Qemu::stop() {
  ::lseek(saving_.get(), 0, SEEK_SET);
  RETURN_IF_ERROR(post("stop"));
  RETURN_IF_ERROR(post("xen-save-devices-state", {{"filename", kStatePath}, {"live", false}}));
  RETURN_IF_ERROR(next_reply().status());
  RETURN_IF_ERROR(next_reply().status());
  return contents_of(state_);
}

Status Qemu::migrate(std::string_view command, const Fd& stream) {
  RETURN_IF_ERROR(post("getfd", {{"fdname", "stream"}}, stream.get()));
  RETURN_IF_ERROR(next_reply().status());
  RETURN_IF_ERROR(call(command, {{"uri", "fd:stream"}}).status());
  return await_event("migrated");
}

Result<std::string> Qemu::save_roms(std::string_view devices) {
  ASSIGN_OR_RETURN(const Fd stream, create_memory_file("caravan-roms", 0));
  RETURN_IF_ERROR(migrate("migrate", stream));
  ASSIGN_OR_RETURN(std::string roms, contents_of(stream));
  // The devices follow the ROMs, from the heading of the first.
  constexpr size_t kHeadingBytes = 11;
  const size_t end = roms.rfind(devices.substr(kPreambleBytes, kHeadingBytes));
  if (end == std::string::npos) return error(Code::kInternal, "QEMU's migration has no devices");
  roms.resize(end);
  return roms;
}

Status Qemu::resume_from(std::string_view roms, std::string_view devices) {
  devices.remove_prefix(std::min(kPreambleBytes, devices.size()));
  RETURN_IF_ERROR(overwrite(state_, fmt::format("{}{}", roms, devices)));
  return migrate("migrate-incoming", loading_);
}

// A state leaves out whatever has its default value, so the devices are reset first.
Status Qemu::roll_back_to(std::string_view devices) {
  RETURN_IF_ERROR(call("set-action", {{"reboot", "reset"}}).status());
  RETURN_IF_ERROR(call("system_reset").status());
  RETURN_IF_ERROR(await_event("reset"));
  RETURN_IF_ERROR(call("set-action", {{"reboot", "shutdown"}}).status());
  RETURN_IF_ERROR(overwrite(state_, devices));
  ::lseek(loading_.get(), 0, SEEK_SET);
  RETURN_IF_ERROR(order(Order::kAllowLoad).status());
  return call("xen-load-devices-state", {{"filename", kStatePath}}).status();
}

}  // namespace caravan::qemu
