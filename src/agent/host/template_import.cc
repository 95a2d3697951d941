#include "agent/host/template_import.h"

#include <array>

#include "base/sha256/sha256.h"

namespace caravan {
namespace {

// Slices go round a ring of batches. A batch's thread takes its turn to fill its frames, then at
// the digest, and then at the file. Make it, and call `read_batch`, with the lock.
class Import {
 public:
  Import(Host& host, TemplateImage& image, const TemplateIdentity& known, Pins& frames,
         TemplateFileWriter* file)
      : host_(host), image_(image), known_(known), frames_(frames), file_(file) {
    frames_.reserve(known.pages);  // Threads read the list while it grows.
  }

  Status read_batch() REQUIRES(host_lock) {
    Batch& batch = batches_[batches_read_++ % batches_.size()];
    if (batch.thread) host_.lock.unlocked([&] { batch.thread.reset(); });
    const size_t first_page = frames_.size();
    size_t count = 0;
    for (; count < batch.slices.size() && frames_.size() < known_.pages; ++count)
      RETURN_IF_ERROR(read(batch.slices[count]));
    const std::span frames = frames_.frames().subspan(first_page);
    host_.lock.unlocked([&] { start(batch, count, frames); });
    return ok();
  }

  // Waits for the threads, without the lock. The last batch does that itself.
  void join() {
    for (Batch& batch : batches_) batch.thread.reset();
  }
  std::string digest() { return digest_.finish(); }

 private:
  struct Slice {
    std::string bytes;
    std::vector<FrameId> to_fill;
  };

  struct Batch {
    std::array<Slice, 4> slices;
    std::optional<Thread> thread;
  };

  // A place in a line.
  struct Turn {
    Turn next(Platform& platform) const { return {over, platform.make_wakeup()}; }
    void take(absl::FunctionRef<void()> work) const {
      while (ahead && ahead->wait(1h)) continue;
      work();
      over->close();
    }

    std::shared_ptr<Platform::Wakeup> ahead;
    std::shared_ptr<Platform::Wakeup> over;
  };

  Status read(Slice& slice) REQUIRES(host_lock) {
    ASSIGN_OR_RETURN(const std::span<const std::byte> bytes,
                     without_lock(host_, [&] { return image_.next(slice.bytes); }));
    std::optional<std::vector<FrameId>> to_fill = pin_pages(host_, known_, bytes, frames_);
    if (!to_fill) return out_of_frames();
    slice.to_fill = *std::move(to_fill);
    return ok();
  }

  void start(Batch& batch, size_t slices, std::span<const FrameId> frames) {
    Turn& at_fill = at_fill_[batches_read_ % at_fill_.size()];
    at_fill = at_fill.next(host_.platform);
    at_digest_ = at_digest_.next(host_.platform);
    at_file_ = at_file_.next(host_.platform);
    const auto work = [this, &batch, slices, frames, at_fill, at_digest = at_digest_,
                       at_file = at_file_] {
      const Arena& arena = host_.store().arena();
      at_fill.take([&] {
        for (const Slice& slice : std::span(batch.slices).first(slices))
          arena.copy_in(slice.to_fill, std::as_bytes(std::span(slice.bytes)));
      });
      at_digest.take(
          [&] { arena.visit(frames, [&](size_t, PageView page) { digest_.add(page); }); });
      if (file_ != nullptr) at_file.take([&] { file_->add(frames); });
    };
    if (frames_.size() < known_.pages) {
      batch.thread.emplace(host_.platform, "template", work);
    } else {  // The reader has nothing else left to do.
      work();
      join();
    }
  }

  Host& host_;
  TemplateImage& image_;
  const TemplateIdentity& known_;
  Pins& frames_;
  TemplateFileWriter* const file_;
  Sha256 digest_;
  // The last in each line. Two that fill keep up with the digest, and more only spin in the kernel.
  std::array<Turn, 2> at_fill_;
  Turn at_digest_;
  Turn at_file_;
  size_t batches_read_ = 0;
  std::array<Batch, 8> batches_;
};

}  // namespace

Result<std::string> import_template(Host& host, TemplateImage& image, const TemplateIdentity& known,
                                    Pins& frames, TemplateFileWriter* file) {
  Import job(host, image, known, frames, image.header().has_generated() ? nullptr : file);
  Status read;
  while (read.ok() && frames.size() < known.pages) read = job.read_batch();
  if (read.ok()) return job.digest();
  host.lock.unlocked([&] { job.join(); });
  frames.drop(frames.size());
  if (read != out_of_frames()) return read;
  return host.out_of_memory(fmt::format("template {}", known.name), known.pages);
}

}  // namespace caravan
