#pragma once

// A template's bytes on their way from a client, a recipe, a file or a peer into a host's frames.

#include <functional>
#include <span>
#include <string>

#include "agent/host/host.h"
#include "proto/agent.pb.h"

namespace caravan {

using TemplateHeader = api::TemplatePiece::Header;

Status check_header(const TemplateHeader& header);

// Gives the bytes a slice at a time. Use it without the lock.
class TemplateImage {
 public:
  static constexpr uint32_t kSlicePages = 256;
  // Fills `slice`, which has room for the next slice, from `page` on. It may resize it.
  using Reader = std::function<Status(uint32_t page, std::string& slice)>;

  // `read` is not called for a template that is generated.
  TemplateImage(TemplateHeader header, Reader read);

  const TemplateHeader& header() const { return header_; }
  // Reads the next slice into `buffer`.
  Result<std::span<const std::byte>> next(std::string& buffer);
  // Reads all of it instead. Call it once.
  Result<std::string> digest(const std::function<Status()>& after_each_slice = ok);

 private:
  const TemplateHeader header_;
  const Reader read_;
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

// Pins a frame for each of the template's next pages. Those of `known` that are here already are
// used again if their bytes are right: for those that came with a migration, there is only a peer's
// word. Returns the frame that each page has yet to be copied to, or else the zero frame; or
// nothing, if the host is full.
std::optional<std::vector<FrameId>> pin_pages(Host& host, const TemplateIdentity& known,
                                              std::span<const std::byte> pages, Pins& frames)
    REQUIRES(host_lock);
// Makes those frames a held template, unless it is one already.
Status install_template(Host& host, const TemplateIdentity& identity, const Pins& frames)
    REQUIRES(host_lock);
void release_template(Host& host, TemplateSlot slot) REQUIRES(host_lock);

}  // namespace caravan
