#pragma once

// A template's bytes on their way from a client, a recipe, a file or a peer into a host's frames.

#include <functional>
#include <span>
#include <string>

#include "agent/host/host.h"
#include "base/sha256/sha256.h"
#include "hypervisor/disk/base.h"
#include "proto/agent.pb.h"

namespace caravan {

using TemplateHeader = api::TemplatePiece::Header;

Status check_header(const TemplateHeader& header);
std::optional<disk::Base> disk_of(const TemplateHeader& header);

// Gives the bytes a slice at a time, and takes their digest as it goes. Use it without the lock.
class TemplateImage {
 public:
  static constexpr uint32_t kSlicePages = 256;
  // Fills `slice`, which has room for the next slice, from `page` on. It may resize it.
  using Reader = std::function<Status(uint32_t page, std::string& slice)>;

  // `read` is not called for a template that is generated.
  TemplateImage(TemplateHeader header, Reader read);

  Result<std::span<const std::byte>> next();
  // The same in two steps, which two threads may take side by side. One who wants no digest leaves
  // the second out.
  Result<std::span<const std::byte>> next_unhashed(std::string& buffer);
  void hash(std::span<const std::byte> slice) { digest_.add(slice); }
  // Reads whatever is left first. Call it once.
  Result<std::string> digest();

 private:
  const TemplateHeader header_;
  const Reader read_;
  Sha256 digest_;
  std::string slice_;
  uint32_t page_ = 0;
};

// In these, `frames` has one for each page, and the caller keeps them from changing.
void read_frames(const Host& host, std::span<const FrameId> frames, std::string& slice);
TemplateImage template_image_of(const Host& host, std::span<const FrameId> frames);

// These need the lock.

// Gives what `work` does, and releases the lock meanwhile.
template <typename Work>
auto without_lock(Host& host, Work work) REQUIRES(host_lock) {
  std::invoke_result_t<Work> result;
  host.lock.unlocked([&] { result = work(); });
  return result;
}

// Pins the frame that the host has for each page, or else the zero frame. It yields meanwhile.
void pin_present(Host& host, const TemplateIdentity& identity, Pins& frames) REQUIRES(host_lock);

// Pins a frame for each page, in order, and releases the lock for each slice. Frames of `known`
// that are here already are used again if their bytes are right: for those that came with a
// migration, there is only a peer's word. `filled`, if there is one, is given all that have their
// bytes so far, now and then, on a thread of its own.
using FilledFrames = std::function<void(std::span<const FrameId>)>;
Status import_template(Host& host, TemplateImage& image, const TemplateIdentity& known,
                       Pins& frames, const FilledFrames& filled) REQUIRES(host_lock);
// Makes those frames a held template, unless it is one already.
Status install_template(Host& host, const TemplateIdentity& identity, const Pins& frames)
    REQUIRES(host_lock);
void release_template(Host& host, TemplateSlot slot) REQUIRES(host_lock);

}  // namespace caravan
