#include "hypervisor/qemu/keeper/qemu.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <poll.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <iostream>

#include "base/process.h"
#include "base/socket.h"
#include "hypervisor/qemu/abi/annex.h"
#include "hypervisor/qemu/keeper/hearsay.h"

namespace caravan::qemu {
namespace {

// A saved state starts with a magic number and a version, as a migration does.
constexpr size_t kPreambleBytes = 8;
// A sealed QEMU can open no path. By this name it finds descriptors that it was given earlier.
constexpr int kStateSet = 1000;
constexpr const char* kStatePath = "/dev/fdset/1000";

std::string path_of(int fd) { return fmt::format("/proc/self/fd/{}", fd); }

// The levels of x86-64's ABI, which QEMU has no names for. Each runs on Intel, on AMD and under
// TCG. Linux hangs under TCG with xsave but no xsaveopt. With `enforce`, QEMU refuses a model that
// it cannot give in full.
std::string cpu_for(const Machine& machine) {
  const std::string v2 = "qemu64,+cx16,+lahf-lm,+popcnt,+pni,+ssse3,+sse4.1,+sse4.2";
  const std::string v3 =
      v2 + ",+abm,+avx,+avx2,+bmi1,+bmi2,+f16c,+fma,+movbe,+xsave,+xsaveopt,+aes,+pclmulqdq";
  const std::string name = machine.cpu();
  // An asynchronous fault that is open at a stop would never end in another QEMU.
  return (name == "x86-64-v2" ? v2 : name == "x86-64-v3" ? v3 : name) + ",enforce,kvm-asyncpf=off";
}

// The same on every host, since a state loads only into the machine that saved it. Each device has
// been tried through moves.
std::vector<std::string> flags_for(const Machine& machine) {
  const uint64_t mib = machine.ram_pages * kPageBytes / kMiB;
  // clang-format off
  return {
      "-nodefaults", "-no-user-config", "-display", "none", "-S",
      "-accel", machine.accelerator == Accelerator::kKvm ? "kvm" : "tcg,tb-size=32",
      "-machine", fmt::format("{},memory-backend=ram,smm=off,suppress-vmdesc=on", kMachineType),
      "-global", "apic.vapic=off", "-global", "migration.send-configuration=off",
      "-cpu", cpu_for(machine), "-smp", std::to_string(machine.cpus),
      "-m", std::to_string(mib),
      "-object", fmt::format("memory-backend-file,id=ram,share=on,size={}M,mem-path={}", mib, path_of(kRamFd)),
      "-netdev", fmt::format("dgram,id=net,local.type=fd,local.str={}", int{kNetworkFd}),
      // The keeper announces the guest.
      "-device", "virtio-net-pci,id=nic,netdev=net,romfile=,guest_announce=off",
      "-chardev", fmt::format("socket,id=monitor,fd={}", int{kMonitorFd}), "-mon", "monitor,mode=control",
      "-chardev", fmt::format("socket,id=console,fd={}", int{kConsoleFd}), "-serial", "chardev:console"};
  // clang-format on
}

std::vector<std::string> flags_for(const Fittings& fittings) {
  if (fittings.disk == nullptr) return {"-no-reboot"};
  const std::string seed = fittings.seed.empty()
                               ? "null-co,read-zeroes=on,size=1474560"
                               : "vvfat,floppy=on,label=CIDATA,dir=" +
                                     absl::StrReplaceAll(fittings.seed.string(), {{",", ",,"}});
  // clang-format off
  return {
      "-global", "virtio-net-pci.mac=" + fittings.mac,
      "-smbios", "type=1,serial=ds=nocloud",  // So cloud-init tries no other source.
      "-blockdev", fmt::format("nbd,node-name=disk,server.type=fd,server.str={}", int{kDiskFd}),
      "-device", "virtio-blk-pci,addr=4,drive=disk,bootindex=0,werror=enospc,rerror=report,num-queues=1,ioeventfd=off,discard=off,write-zeroes=off",
      "-blockdev", seed + ",node-name=seed,read-only=on",
      "-device", "virtio-blk-pci,addr=5,drive=seed,num-queues=1,ioeventfd=off",
      "-chardev", fmt::format("socket,id=agent,fd={}", int{kGuestAgentFd}),
      "-device", "virtio-serial-pci,addr=6,max_ports=2",
      "-device", "virtserialport,chardev=agent,name=org.qemu.guest_agent.0"};
  // clang-format on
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

}  // namespace

Result<std::unique_ptr<Qemu>> Qemu::boot(const Machine& machine, std::vector<std::string> flags,
                                         Await await, const Fittings& fittings) {
  std::unique_ptr<Qemu> qemu(new Qemu(std::move(await)));
  RETURN_IF_ERROR(qemu->start(machine, std::move(flags), SpawnOptions::kDevNull, fittings));
  return qemu;
}

Result<std::unique_ptr<Qemu>> Qemu::boot(const Machine& machine, const Fd& arena, Await await,
                                         const Fittings& fittings) {
  std::unique_ptr<Qemu> qemu(new Qemu(std::move(await)));
  RETURN_IF_ERROR(qemu->start(machine, {}, arena.get(), fittings));
  return qemu;
}

Result<std::unique_ptr<Qemu>> Qemu::stand_by(const Machine& machine, const Fd& arena, Await await,
                                             const Fittings& fittings) {
  std::unique_ptr<Qemu> qemu(new Qemu(std::move(await)));
  RETURN_IF_ERROR(qemu->start(machine, {"-incoming", "defer"}, arena.get(), fittings));
  return qemu;
}

Status Qemu::start(const Machine& machine, std::vector<std::string> flags, int arena,
                   const Fittings& fittings) {
  ASSIGN_OR_RETURN(const std::filesystem::path program, find_qemu());
  const std::string shim_file = own_program().replace_filename("caravan-shim.so");
  std::vector<std::string> command = {"/usr/bin/env", "-i", "LD_PRELOAD=" + shim_file, program};
  std::ranges::move(flags, std::back_inserter(command));
  std::ranges::move(flags_for(machine), std::back_inserter(command));
  std::ranges::move(flags_for(fittings), std::back_inserter(command));
  {
    ASSIGN_OR_RETURN(const Fd monitor, connect_pair(monitor_, SOCK_STREAM));
    ASSIGN_OR_RETURN(const Fd console, connect_pair(console_, SOCK_STREAM));
    // From a socket for datagrams, QEMU could send to any other on the host.
    ASSIGN_OR_RETURN(const Fd network, connect_pair(network_, SOCK_SEQPACKET));
    ASSIGN_OR_RETURN(const Fd complaints, connect_pair(complaints_, SOCK_STREAM | SOCK_NONBLOCK));
    ASSIGN_OR_RETURN(const Fd shim, connect_pair(shim_, SOCK_SEQPACKET));
    ASSIGN_OR_RETURN(ram_, create_memory_file("caravan-ram", machine.ram_pages * kPageBytes));
    ASSIGN_OR_RETURN(state_, create_memory_file("caravan-state", 0));
    Fd disk;
    Fd guest_agent;
    if (fittings.disk != nullptr) {
      Fd served;
      ASSIGN_OR_RETURN(disk, connect_pair(served, SOCK_STREAM));
      disk_server_.emplace(*fittings.disk, std::move(served));
      ASSIGN_OR_RETURN(guest_agent, connect_pair(guest_agent_, SOCK_STREAM));
    }
    // After the first three, in the order of QemuFd.
    ASSIGN_OR_RETURN(pid_, spawn(std::move(command),
                                 {{SpawnOptions::kDevNull, SpawnOptions::kDevNull, complaints.get(),
                                   monitor.get(), console.get(), network.get(), ram_.get(),
                                   shim.get(), arena, disk.get(), guest_agent.get()}}));
  }
  process_ = watch_process(pid_).value_or(Fd());
  if (!process_) return exited();
  RETURN_IF_ERROR(call("qmp_capabilities").status());
  ASSIGN_OR_RETURN(state_, open_file(path_of(state_.get()), O_WRONLY));
  ASSIGN_OR_RETURN(state_to_load_, open_file(path_of(state_.get()), O_RDONLY));
  for (const int file : {state_.get(), state_to_load_.get()}) {
    RETURN_IF_ERROR(post("add-fd", {{"fdset-id", kStateSet}}, file));
    RETURN_IF_ERROR(next_reply().status());
  }
  RETURN_IF_ERROR(call("migrate-set-parameters", {{"announce-rounds", 0}}).status());
  const auto on = [](const char* name) { return Json{{"capability", name}, {"state", true}}; };
  // The second keeps RAM out of migrations.
  return call("migrate-set-capabilities", {{"capabilities", {on("events"), on("x-ignore-shared")}}})
      .status();
}

Qemu::~Qemu() {
  if (!process_) return;
  ::syscall(SYS_pidfd_send_signal, process_.get(), SIGKILL, nullptr, 0);
  while (held_ && !wait_for(process_.get(), POLLIN, 0s)) {
    await_trap();
    held_ = ::ptrace(PTRACE_DETACH, pid_, nullptr, nullptr) != 0;
  }
  wait_for(process_.get(), POLLIN, 1min);
  const std::string said = hear_complaints();
  if (!said.empty()) std::cerr << fmt::format("QEMU {} said: {}\n", pid_, said);
}

std::string Qemu::hear_complaints() {
  std::string said(kLongestQuote, '\0');
  said.resize(std::max<ssize_t>(::read(complaints_.get(), said.data(), said.size()), 0));
  return printable(said);
}

Status Qemu::exited() {
  const std::string said = hear_complaints();
  // It has a line for each feature that it lacks, which ends like this: `CPUID.07H:EBX.avx2 [bit
  // 5]`.
  std::string lacking;
  for (size_t end = 0; (end = said.find(" [bit ", end + 1)) != std::string::npos;) {
    const size_t start = said.rfind(':', end) + 1;
    const std::string feature = said.substr(start, end - start);
    lacking += " " + feature.substr(feature.find('.') + 1);
  }
  if (!lacking.empty()) {
    return error(Code::kFailedPrecondition,
                 "the processor here lacks{}; a template's --cpu can ask for less", lacking);
  }
  return error(Code::kInternal, "QEMU has exited{}{}", said.empty() ? "" : ": ", said);
}

void Qemu::freeze() {
  ::syscall(SYS_pidfd_send_signal, process_.get(), SIGSTOP, nullptr, 0);
  disk_server_.reset();
}

bool Qemu::hold() {
  held_ = ::ptrace(PTRACE_SEIZE, pid_, nullptr, PTRACE_O_TRACEEXIT) == 0;
  return held_;
}

bool Qemu::has_died() const {
  siginfo_t trap{};
  return held_ && ::ptrace(PTRACE_GETSIGINFO, pid_, nullptr, &trap) == 0 &&
         (trap.si_code >> 8 == PTRACE_EVENT_EXIT || trap.si_signo == SIGTERM);
}

// Only a thread that stands at a trap can be let go. A kill moves it from one trap to the last.
int Qemu::await_trap() const {
  ::ptrace(PTRACE_INTERRUPT, pid_, nullptr, nullptr);
  siginfo_t trap{};
  while (::ptrace(PTRACE_GETSIGINFO, pid_, nullptr, &trap) != 0) {
    if (::waitid(P_PID, pid_, &trap, WSTOPPED | WEXITED | WNOWAIT) != 0 ||
        trap.si_code != CLD_TRAPPED)
      return 0;
  }
  return trap.si_code >> 8 > 0 ? 0 : trap.si_signo;
}

bool Qemu::let_go() {
  while (held_) {
    const long signal = await_trap();
    if (has_died()) return false;
    held_ = ::ptrace(PTRACE_DETACH, pid_, nullptr, signal) != 0 &&
            !wait_for(process_.get(), POLLIN, 0s);
  }
  return true;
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
  was_reset_ |= message["event"] == "RESET";
  if (message["event"] == "MIGRATION" && message["data"].is_object()) {
    const Json& status = message["data"]["status"];
    if (status == "failed") return error(Code::kInternal, "QEMU could not migrate its devices");
    migrated_ |= status == "completed";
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

Result<uint64_t> Qemu::order(Order::Kind kind, std::span<const Order::Run> runs, int64_t clock_ns) {
  int64_t answer = 0;
  do {
    Order order{.kind = kind, .clock_ns = clock_ns};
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

// Linux takes a leap of 20 s for a hung processor. That much is a pause by an operator, or hosts
// that disagree about the time.
Status Qemu::make_up_for_stop(Duration& epoch, bool is_new) {
  constexpr Duration kLongestLeap = 15s;
  const Duration time_of_day = std::chrono::system_clock::now().time_since_epoch();
  ASSIGN_OR_RETURN(const uint64_t clock_ns, order(Order::kAdvanceClock));
  const Duration clock(clock_ns);
  if (is_new || std::chrono::abs(time_of_day - epoch - clock) > kLongestLeap)
    epoch = time_of_day - clock;
  return order(Order::kAdvanceClock, {}, (time_of_day - epoch).count()).status();
}

// State.

Result<std::string> Qemu::stop() {
  ::lseek(state_.get(), 0, SEEK_SET);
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
  while (!migrated_) RETURN_IF_ERROR(next_message().status());
  return ok();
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
  const std::string bytes = fmt::format("{}{}", roms, devices);
  ASSIGN_OR_RETURN(const Fd stream, create_memory_file("caravan-state", 0));
  if (::pwrite(stream.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes))
    return os_error("cannot pass a state to QEMU");
  return migrate("migrate-incoming", stream);
}

// A state leaves out whatever has its default value, so the devices are reset first.
Status Qemu::replace_state(std::string_view devices) {
  was_reset_ = false;
  RETURN_IF_ERROR(call("set-action", {{"reboot", "reset"}}).status());
  RETURN_IF_ERROR(call("system_reset").status());
  while (!was_reset_) RETURN_IF_ERROR(next_message().status());
  // One with a disk may reboot.
  if (!disk_server_) RETURN_IF_ERROR(call("set-action", {{"reboot", "shutdown"}}).status());
  if (::pwrite(state_.get(), devices.data(), devices.size(), 0) != std::ssize(devices) ||
      ::ftruncate(state_.get(), std::ssize(devices)) != 0)
    return os_error("cannot pass a state to QEMU");
  ::lseek(state_to_load_.get(), 0, SEEK_SET);
  RETURN_IF_ERROR(order(Order::kAllowLoad).status());
  return call("xen-load-devices-state", {{"filename", kStatePath}}).status();
}

}  // namespace caravan::qemu
