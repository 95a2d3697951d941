#include "agent/templates/template_scrub.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

namespace caravan {
namespace {

// Gives the pages that differed. VMs may be reading them, and see only wrong bytes turn right.
Result<std::vector<uint32_t>> mend(const Arena& arena, std::span<const FrameId> frames,
                                   Folder& folder, const TemplateFile& file) {
  RETURN_IF_ERROR(check_template_file(folder, file, ok));
  TemplateImage image = template_image_in(folder, file);
  std::vector<uint32_t> mended;
  for (uint32_t page = 0; page < frames.size();) {
    ASSIGN_OR_RETURN(std::span<const std::byte> bytes, image.next());
    for (; !bytes.empty(); bytes = bytes.subspan(kPageBytes), ++page) {
      const auto sound = bytes.first<kPageBytes>();
      if (frames[page] == kZeroFrame || std::ranges::equal(sound, arena.read(frames[page])))
        continue;
      std::ranges::copy(sound, arena.write(frames[page]).begin());
      mended.push_back(page);
    }
  }
  return mended;
}

// One that has a page of its own there by now may have copied the damage.
std::string readers_of(Host& host, const std::string& name) REQUIRES(host_lock) {
  std::vector<std::string> names;
  for (const auto& [vm_name, vm] : host.hypervisor.vms()) {
    if (vm->provenance().template_name.str() == name) names.push_back(vm_name);
  }
  if (names.empty()) return "no VM here was made from it";
  return fmt::format("these VMs may have read the damage: {}", fmt::join(names, ", "));
}

}  // namespace

std::string scrub_template(Host& host, const TemplateIdentity& identity,
                           std::span<const FrameId> frames, Folder& folder,
                           const TemplateFile* file) {
  const auto is_sound = [&] {
    TemplateImage image = template_image_of(host, frames);
    return check_digest(image, identity.digest).ok();
  };
  if (without_lock(host, is_sound)) return "";
  const std::string what = without_lock(host, [&]() -> std::string {
    if (file == nullptr) return "it has no file to be mended from";
    const Result<std::vector<uint32_t>> pages = mend(host.store().arena(), frames, folder, *file);
    if (!pages.ok()) return "it cannot be mended from its file: " + message_of(pages.status());
    if (pages->empty() || !is_sound()) return "it does not stay mended";
    return fmt::format("it is mended from its file, in page {}{}", pages->front(),
                       pages->size() > 1 ? fmt::format(" and {} more", pages->size() - 1) : "");
  });
  return fmt::format("the memory of host {} has damaged it; {}; {}", host.name(), what,
                     readers_of(host, identity.name));
}

}  // namespace caravan
