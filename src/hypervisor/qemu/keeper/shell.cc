#include "hypervisor/qemu/keeper/shell.h"

#include <elf.h>

#include <array>
#include <cstddef>
#include <span>

#include "base/random.h"
#include "hypervisor/qemu/keeper/prompt.h"

namespace caravan::qemu {
namespace {

// What is written to /dev/urandom shows in its output only when Linux next reseeds, which can be a
// minute later. Only an ioctl hastens that, and no shell can make one. So that an image need not
// bring a program for it, this one is typed in. It takes /dev/urandom as its standard input.
struct [[gnu::packed]] Reseeder {
  static constexpr uint64_t kAddress = 0x400000;

  Elf64_Ehdr header = {
      .e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64, ELFDATA2LSB, EV_CURRENT},
      .e_type = ET_EXEC,
      .e_machine = EM_X86_64,
      .e_version = EV_CURRENT,
      .e_entry = kAddress + sizeof(Elf64_Ehdr) + sizeof(Elf64_Phdr),
      .e_phoff = sizeof(Elf64_Ehdr),
      .e_phentsize = sizeof(Elf64_Phdr),
      .e_phnum = 1};
  Elf64_Phdr segment = {.p_type = PT_LOAD,
                        .p_flags = PF_R | PF_X,
                        .p_vaddr = kAddress,
                        .p_filesz = sizeof(Reseeder),
                        .p_memsz = sizeof(Reseeder)};
  // clang-format off
  std::array<uint8_t, 35> code = {
      0x31, 0xff,                    // edi = 0
      0x68, 0x00, 0x01, 0x00, 0x00,  // push 256
      0x54, 0x5a,                    // rdx = rsp
      0xbe, 0x01, 0x52, 0x04, 0x40,  // esi = RNDADDTOENTCNT, since an unseeded kernel won't reseed
      0x6a, 0x10, 0x58, 0x0f, 0x05,  // ioctl
      0xbe, 0x07, 0x52, 0x00, 0x00,  // esi = RNDRESEEDCRNG
      0x6a, 0x10, 0x58, 0x0f, 0x05,  // ioctl
      0x97,                          // edi = its result
      0x6a, 0x3c, 0x58, 0x0f, 0x05,  // exit
  };
  // clang-format on
};

std::string for_printf(const Reseeder& program) {
  std::string text;
  for (const std::byte byte : std::as_bytes(std::span(&program, 1)))
    text += fmt::format("\\{:o}", static_cast<unsigned>(byte));
  return text;
}

}  // namespace

// It must stay under the 1,024 bytes that busybox allows a line. The link goes down meanwhile,
// so that IPv6 derives a new link-local address from the new MAC.
std::string renewal(Mac mac) {
  return fmt::format(
      "for n in /sys/class/net/e*; do for a in down 'address {}' up; do ip link set ${{n##*/}} $a; "
      "done; done; "
      "echo {:x}{:x}{:x}{:x} >/dev/urandom; "
      "(for f in /tmp /run /dev; do f=$f/.caravan; printf '{}' >$f && chmod +x $f && "
      "$f </dev/urandom; r=$?; rm -f $f; [ $r = 0 ] && echo reseeded=$r && break; done)",
      to_string(mac), fresh_seed(), fresh_seed(), fresh_seed(), fresh_seed(), for_printf({}));
}

Status check_renewed(std::string_view printed) {
  if (printed.find("reseeded=0") != printed.npos) return ok();
  return invalid("the VM's randomness cannot be renewed: it needs root, and a writable /tmp");
}

Endpoint address_in(std::string_view printed) {
  constexpr std::string_view kBefore = " inet ";
  const size_t at = printed.find(kBefore);
  if (at == printed.npos) return {};
  printed.remove_prefix(at + kBefore.size());
  return Endpoint::parse(fmt::format("{}:0", printed.substr(0, printed.find_first_of("/ "))))
      .value_or(Endpoint{});
}

Status Shell::renew(Mac mac, bool is_fork) {
  constexpr Duration kLimit = 20s;
  ASSIGN_OR_RETURN(const std::string answer, ask(renewal(mac), kLimit));
  RETURN_IF_ERROR(check_renewed(answer));
  if (is_fork) RETURN_IF_ERROR(ask(kDropAddresses, kLimit).status());

  // Busybox's `date` takes only whole seconds, so it is typed as one begins.
  const Duration time_of_day = std::chrono::system_clock::now().time_since_epoch();
  const auto second = std::chrono::ceil<std::chrono::seconds>(time_of_day);
  for (const Instant due = Clock::now() + (second - time_of_day); Clock::now() < due;)
    RETURN_IF_ERROR(wait_(due));
  return ask(fmt::format("date -s @{} >/dev/null", second.count()), kLimit).status();
}

Endpoint Shell::address() { return address_in(ask(kAddressQuery, 5s).value_or("")); }

// Gives what the console has printed by the time that the shell has run the command.
Result<std::string> Shell::ask(std::string_view command, Duration limit) {
  uint64_t position = printed_.end();
  const std::string done = fmt::format("{:x}", fresh_seed());
  RETURN_IF_ERROR(tell(fmt::format("{}; echo is''-{}", command, done), "is-" + done, limit));
  return printed_.read(position);
}

Status Shell::tell(const std::string& command, std::string_view answer, Duration limit) {
  Prompt prompt(answer, command);
  uint64_t position = printed_.end();
  keys_ += command + "\n";
  for (const Instant until = Clock::now() + limit; !prompt.hear(printed_.read(position));) {
    if (Clock::now() > until) {
      return invalid("the console has not printed '{}' after {}; it must be a shell of root's",
                     answer, format_duration(limit));
    }
    RETURN_IF_ERROR(wait_(until));
  }
  return ok();
}

}  // namespace caravan::qemu
