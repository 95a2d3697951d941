#include "agent/templates/template_image.h"

#include <algorithm>
#include <array>

#include "base/random.h"
#include "migration/transfer/message.h"

namespace caravan {
namespace {

// A group that brought part of a template may have left holes for the rest (transfer/layout.h).
std::optional<FrameId> hole_for(const TemplateIndex::Entry& partial, uint32_t page) {
  constexpr uint32_t kFarthest = 32;
  for (uint32_t back = 1; back <= std::min(page, kFarthest); ++back) {
    const FrameId frame = partial.frames[PageNumber{page - back}];
    if (frame != kZeroFrame) return FrameId{raw(frame) + back};
  }
  return std::nullopt;
}

bool holds(const Host& host, FrameId frame, std::span<const std::byte> bytes) {
  return std::memcmp(host.store().arena().read(frame).data(), bytes.data(), kPageBytes) == 0;
}

// Pins a frame for the template's next page, and returns it if it has yet to be filled, or else the
// zero frame. Empty if there is none to be had.
std::optional<FrameId> pin_page(const Host& host, const TemplateIdentity& known,
                                std::span<const std::byte> page, Pins& frames,
                                Reservation& reservation) {
  const FramesLocked locked(host.store());
  const TemplateIndex::Entry* const here = host.store().templates().find(known);
  const FrameId existing = here != nullptr ? here->frames.slots()[frames.size()] : kZeroFrame;
  for (const FrameId frame : {kZeroFrame, existing}) {
    if (!holds(host, frame, page)) continue;
    frames.add(frame);
    return kZeroFrame;
  }
  return frames.add_new(reservation,
                        here != nullptr ? hole_for(*here, frames.size()) : std::nullopt);
}

void generate(const api::TemplatePiece::Generated& recipe, uint32_t first, std::string& slice) {
  const auto bytes = std::as_writable_bytes(std::span(slice));
  for (uint32_t i = 0; i < bytes.size() / kPageBytes; ++i) {
    generate_template_page(recipe.seed(), recipe.zero_fraction(), first + i,
                           bytes.subspan(i * kPageBytes, kPageBytes));
  }
}

// A few slices, whose frames are filled and whose digest is taken while the next few are read.
class Batch {
 public:
  // It releases the lock for each slice.
  Status read(Host& host, TemplateImage& image, const TemplateIdentity& known, Pins& frames)
      REQUIRES(host_lock) {
    Reservation unreserved(host.store());
    for (size_ = 0; size_ < slices_.size() && frames.size() < known.pages; ++size_) {
      Slice& slice = slices_[size_];
      ASSIGN_OR_RETURN(slice.bytes,
                       without_lock(host, [&] { return image.next_unhashed(slice.buffer); }));
      slice.to_fill.clear();
      for (size_t at = 0; at < slice.bytes.size(); at += kPageBytes) {
        const std::optional<FrameId> fresh =
            pin_page(host, known, slice.bytes.subspan(at, kPageBytes), frames, unreserved);
        if (!fresh) return out_of_frames();
        slice.to_fill.push_back(*fresh);
      }
    }
    return ok();
  }

  // An upload comes in small pieces, and threads for those would take longer than their work.
  // So they would for pages that need no filling, on a machine that is short of processors.
  bool is_worth_threads() const {
    const auto fills = [](const Slice& slice) {
      return std::ranges::any_of(slice.to_fill, [](FrameId frame) { return frame != kZeroFrame; });
    };
    return slices_[0].to_fill.size() >= TemplateImage::kSlicePages &&
           std::ranges::any_of(std::span(slices_).first(size_), fills);
  }
  // Two threads fill as fast as one hashes. The batch must stay as it is until they have ended.
  std::vector<Thread> start(Host& host, TemplateImage& image) const {
    std::vector<Thread> threads;
    threads.emplace_back(host.platform, "templates", [this, &image] { hash(image); });
    for (const size_t half : {0, 1})
      threads.emplace_back(host.platform, "templates", [this, &host, half] { fill(host, half); });
    return threads;
  }
  void finish_here(const Host& host, TemplateImage& image) const {
    hash(image);
    for (const size_t half : {0, 1}) fill(host, half);
  }

 private:
  struct Slice {
    std::string buffer;
    std::span<const std::byte> bytes;
    std::vector<FrameId> to_fill;
  };

  void hash(TemplateImage& image) const {
    for (size_t i = 0; i < size_; ++i) image.hash(slices_[i].bytes);
  }
  void fill(const Host& host, size_t half) const {
    for (size_t i = half * size_ / 2; i < (half + 1) * size_ / 2; ++i)
      host.store().arena().copy_in(slices_[i].to_fill, slices_[i].bytes);
  }

  std::array<Slice, 8> slices_;
  size_t size_ = 0;
};

}  // namespace

std::optional<disk::Base> disk_of(const TemplateHeader& header) {
  if (header.disk_digest().empty()) return std::nullopt;
  return disk::Base{header.disk_digest(), header.disk_bytes()};
}

Status check_header(const TemplateHeader& header) {
  if (const std::optional<disk::Base> base = disk_of(header)) RETURN_IF_ERROR(base->check());
  RETURN_IF_ERROR(check_name("template", header.name()));
  if (header.pages() == 0 || header.pages() > kMaxGuestPages) {
    return invalid("a template has 1 to {} pages, not {}", kMaxGuestPages, header.pages());
  }
  if (const double zeros = header.generated().zero_fraction(); !(zeros >= 0 && zeros <= 1)) {
    return invalid("the zero fraction must be between 0 and 1, not {}", zeros);
  }
  return ok();
}

TemplateImage::TemplateImage(TemplateHeader header, Reader read)
    : header_(std::move(header)), read_(std::move(read)) {}

Result<std::span<const std::byte>> TemplateImage::next() {
  ASSIGN_OR_RETURN(const std::span<const std::byte> bytes, next_unhashed(slice_));
  hash(bytes);
  return bytes;
}

Result<std::span<const std::byte>> TemplateImage::next_unhashed(std::string& buffer) {
  buffer.resize(std::min<uint64_t>(kSlicePages, header_.pages() - page_) * kPageBytes);
  if (header_.has_generated()) {
    generate(header_.generated(), page_, buffer);
  } else {
    RETURN_IF_ERROR(read_(page_, buffer));
  }
  const std::span<const std::byte> bytes = std::as_bytes(std::span(buffer));
  if (bytes.empty() || bytes.size() % kPageBytes != 0 ||
      page_ + bytes.size() / kPageBytes > header_.pages()) {
    return invalid("a template's bytes must come in whole pages, {} in all", header_.pages());
  }
  page_ += bytes.size() / kPageBytes;
  return bytes;
}

Result<std::string> TemplateImage::digest() {
  while (page_ < header_.pages()) RETURN_IF_ERROR(next().status());
  return digest_.finish();
}

void read_frames(const Host& host, std::span<const FrameId> frames, std::string& slice) {
  for (size_t i = 0; i < slice.size() / kPageBytes; ++i)
    std::memcpy(&slice[i * kPageBytes], host.store().arena().read(frames[i]).data(), kPageBytes);
}

TemplateImage template_image_of(const Host& host, std::span<const FrameId> frames) {
  TemplateHeader header;
  header.set_pages(frames.size());
  return {header, [&host, frames](uint32_t page, std::string& slice) {
            read_frames(host, frames.subspan(page), slice);
            return ok();
          }};
}

void pin_present(Host& host, const TemplateIdentity& identity, Pins& frames) {
  frames.reserve(identity.pages);
  for (; frames.size() < identity.pages; host.lock.yield()) {
    const FramesLocked locked(host.store());
    const TemplateIndex::Entry* const here = host.store().templates().find(identity);
    const size_t end = std::min<size_t>(frames.size() + kSliceEntries, identity.pages);
    while (frames.size() < end)
      frames.add(here != nullptr ? here->frames.slots()[frames.size()] : kZeroFrame);
  }
}

Status import_template(Host& host, TemplateImage& image, const TemplateIdentity& known,
                       Pins& frames, const FilledFrames& filled) {
  frames.reserve(known.pages);  // Other threads read them while more are added.
  std::array<Batch, 2> batches;
  std::vector<Thread> threads;  // At the batch before.
  for (size_t turn = 0; frames.size() < known.pages; ++turn) {
    Batch& batch = batches[turn % batches.size()];
    const std::span<const FrameId> earlier = frames.frames();
    const Status read = batch.read(host, image, known, frames);
    host.lock.unlocked([&] {
      threads.clear();
      if (!read.ok()) return;
      if (frames.size() == known.pages || !batch.is_worth_threads())
        return batch.finish_here(host, image);
      threads = batch.start(host, image);
      if (filled)
        threads.emplace_back(host.platform, "templates", [&filled, earlier] { filled(earlier); });
    });
    if (read == out_of_frames()) {
      frames.drop(frames.size());
      return host.out_of_memory(fmt::format("template {}", known.name), known.pages);
    }
    RETURN_IF_ERROR(read);
  }
  return ok();
}

Status install_template(Host& host, const TemplateIdentity& identity, const Pins& frames) {
  const FramesLocked locked(host.store());
  TemplateIndex& index = host.store().templates();
  const std::optional<TemplateSlot> slot = index.open(identity);
  if (slot && index.held(*slot)) return ok();
  if (!slot || index.count_held() >= TemplateIndex::kMaxHeld) {
    return error(Code::kResourceExhausted,
                 "host {} has {} templates, which is the most; delete one", host.name(),
                 slot ? TemplateIndex::kMaxHeld : TemplateIndex::kMaxTemplates);
  }
  const TemplateIndex::Entry& entry = index.entries().at(*slot);
  for (uint32_t page = 0; page < identity.pages; ++page) {
    const FrameId indexed = entry.frames[PageNumber{page}];
    if (indexed != frames[page] && !holds(host, indexed, host.store().arena().read(frames[page])))
      index.erase(indexed);
    if (frames[page] != kZeroFrame) index.insert({*slot, PageNumber{page}}, frames[page]);
  }
  for (const FrameId frame : entry.frames.slots()) host.store().retain(frame);
  index.set_held(*slot, true);
  return ok();
}

void release_template(Host& host, TemplateSlot slot) {
  const FramesLocked locked(host.store());
  TemplateIndex& index = host.store().templates();
  index.set_held(slot, false);
  for (const FrameId frame : index.entries().at(slot).frames.slots()) host.store().release(frame);
}

}  // namespace caravan
