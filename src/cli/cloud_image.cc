#include "cli/cloud_image.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <endian.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/process.h"
#include "hypervisor/disk/base.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSectorBytes = 512;

uint64_t number_at(std::string_view header, size_t offset) {
  uint64_t number = 0;
  std::memcpy(&number, &header[offset], sizeof number);
  return be64toh(number);
}

// `qemu-img` is always told the format, since by itself it would take the image's word, and would
// copy in any file that the image names. It is not even asked about those, as that may open them.
Result<std::string> format_of(const fs::path& image) {
  constexpr size_t kVersionEnd = 7;
  constexpr size_t kBackingFile = 8;
  constexpr size_t kIncompatibleFeatures = 72;
  constexpr uint64_t kExternalDataFile = 4;
  std::error_code ignored;
  if (!fs::is_regular_file(image, ignored))
    return invalid("{} is not a regular file", image.string());
  ASSIGN_OR_RETURN(std::string header, read_file(image, kSectorBytes));
  header.resize(kSectorBytes);
  if (!header.starts_with("QFI\xfb")) return "raw";
  if (number_at(header, kBackingFile) != 0 ||
      (header[kVersionEnd] != 2 &&
       (number_at(header, kIncompatibleFeatures) & kExternalDataFile) != 0)) {
    return invalid(
        "{} names another file, as its backing file or its data file; if you trust it, make one "
        "image of them with `qemu-img convert`",
        image.string());
  }
  return "qcow2";
}

// A conversion takes whatever is missing from the file for zeros.
Status check_qcow2(const fs::path& image) {
  constexpr int kOnlyLeaks = 3;
  const SpawnOptions quiet{std::vector(3, SpawnOptions::kDevNull)};
  ASSIGN_OR_RETURN(const pid_t check,
                   spawn({"qemu-img", "check", "-f", "qcow2", fs::absolute(image)}, quiet));
  if (const int code = wait_for_exit(check); code == 0 || code == kOnlyLeaks) return ok();
  return invalid("{} is cut short or damaged; see `qemu-img check`", image.string());
}

Status check_bootable(const std::string& raw, const fs::path& image) {
  constexpr size_t kBootCodeBytes = 440;
  ASSIGN_OR_RETURN(const std::string sector, read_file(raw, kSectorBytes));
  if (sector.size() != kSectorBytes || !sector.ends_with("\x55\xaa")) {
    return invalid(
        "{} is not a bootable qcow2 or raw image; unpack it if it is compressed, or change its "
        "format with `qemu-img convert`",
        image.string());
  }
  if (sector.find_first_not_of('\0') >= kBootCodeBytes)
    return invalid("{} has no boot loader for a BIOS, and guests have no UEFI", image.string());
  return ok();
}

}  // namespace

std::string shared_path_of(const Fd& file) {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), file.get());
}

Result<Fd> unpack_image(const fs::path& image, const fs::path& folder) {
  ASSIGN_OR_RETURN(const std::string format, format_of(image));
  ASSIGN_OR_RETURN(Fd raw, open_file(folder, O_TMPFILE | O_RDWR));
  const Result<std::string> converted = output_of(
      {"qemu-img", "convert", "-f", format, "-O", "raw", fs::absolute(image), shared_path_of(raw)});
  if (!converted.ok()) {
    return invalid("qemu-img, of the package qemu-utils, has not unpacked {} into {}: {}",
                   image.string(), folder.string(), message_of(converted.status()));
  }
  if (format == "qcow2") RETURN_IF_ERROR(check_qcow2(image));
  RETURN_IF_ERROR(check_bootable(shared_path_of(raw), image));
  ASSIGN_OR_RETURN(const uint64_t bytes, disk::size_of(raw));
  if (bytes > disk::kMaxBytes)
    return invalid("a disk has at most {}", format_bytes(disk::kMaxBytes));
  const uint64_t whole = (bytes + disk::kChunkBytes - 1) / disk::kChunkBytes * disk::kChunkBytes;
  if (::ftruncate(raw.get(), static_cast<off_t>(whole)) != 0)
    return os_error("cannot write in {}", folder.string());
  return raw;
}

Result<std::string> read_user_data(const fs::path& path) {
  constexpr std::array kOpenings = {"#cloud-",       "#!",           "#include",
                                    "#part-handler", "## template:", "Content-Type:",
                                    "MIME-Version:"};
  ASSIGN_OR_RETURN(const std::string bytes, read_file(path, kMiB + 1));
  if (bytes.size() > kMiB) return invalid("{} has over 1 MiB", path.string());
  if (bytes.starts_with("\x1f\x8b")) return bytes;  // gzip
  const std::string text = absl::StrReplaceAll(
      absl::StripLeadingAsciiWhitespace(absl::StripPrefix(bytes, "\xef\xbb\xbf")),
      {{"\r\n", "\n"}});
  const auto opens = [&](const char* opening) { return absl::StartsWithIgnoreCase(text, opening); };
  if (std::ranges::any_of(kOpenings, opens)) return text;
  return invalid(
      "cloud-init would ignore {}: save it as UTF-8, with `#cloud-config` or a script's `#!` as "
      "its "
      "first line",
      path.string());
}

}  // namespace caravan
