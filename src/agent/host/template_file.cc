#include "agent/host/template_file.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "base/random.h"
#include "base/units.h"

namespace caravan {
namespace {

struct FirstPage {
  uint16_t length;
  std::array<char, kPageBytes - sizeof(length) - sizeof(uint64_t)> label;
  uint64_t checksum;
};
static_assert(sizeof(FirstPage) == kPageBytes);

constexpr const char* kUntagged = "~untagged";

// A digest becomes part of a path.
bool is_digest(const std::string& text) {
  return text.size() == TemplateIdentity::kDigestBytes &&
         text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

uint64_t offset_of(uint64_t page) { return sizeof(FirstPage) + page * kPageBytes; }

Result<api::TemplateFile> read_label(Folder& folder, const std::string& file) {
  FirstPage first{};
  RETURN_IF_ERROR(folder.read(file, 0, std::as_writable_bytes(std::span(&first, 1))));
  api::TemplateFile label;
  if (first.length > first.label.size() ||
      !label.ParseFromArray(first.label.data(), first.length) ||
      !check_header(label.header()).ok() || !is_digest(label.digest()))
    return error(Code::kDataLoss, "its first page does not describe a template");
  return label;
}

// A file's is the sum of these, so its pages may be read in any order.
uint64_t checksum_of(uint64_t page, std::span<const std::byte> bytes) {
  return mix(hash_bytes(bytes), page);
}

Result<bool> matches_checksum(Platform& platform, Folder& folder, const TemplateFile& file,
                              const std::function<Status()>& progress) {
  constexpr size_t kOtherReaders = 3;
  FirstPage first{};
  RETURN_IF_ERROR(folder.read(file.name, 0, std::as_writable_bytes(std::span(&first, 1))));
  if (first.checksum == 0 || file.label.header().has_generated()) return false;

  const uint64_t pages = file.label.header().pages();
  std::atomic<uint64_t> next_page = 0;
  std::atomic<uint64_t> checksum = 0;
  const auto read_slices = [&](const std::function<Status()>& after_each) {
    std::vector<std::byte> slice;
    for (uint64_t page = 0; (page = next_page.fetch_add(TemplateImage::kSlicePages)) < pages;) {
      slice.resize(std::min<uint64_t>(TemplateImage::kSlicePages, pages - page) * kPageBytes);
      RETURN_IF_ERROR(folder.read(file.name, offset_of(page), slice));
      uint64_t sum = 0;
      for (size_t at = 0; at < slice.size(); at += kPageBytes)
        sum += checksum_of(page++, std::span(slice).subspan(at, kPageBytes));
      checksum += sum;
      RETURN_IF_ERROR(after_each());
    }
    return ok();
  };
  std::vector<Thread> others;  // A slice that one of them cannot read is missing from the sum.
  while (others.size() < std::min(kOtherReaders, (pages - 1) / TemplateImage::kSlicePages))
    others.emplace_back(platform, "template", [&] { read_slices(ok).IgnoreError(); });
  const Status read = read_slices(progress);
  next_page = pages;
  others.clear();
  RETURN_IF_ERROR(read);
  return checksum == first.checksum;
}

// Release 0.1.0 called a file NAME. One whose name stood for other bytes was NAME~refused or
// NAME~DIGEST~refused, and an empty NAME~disputed said that the first of those might yet be right.
constexpr const char* kRefused = "~refused";
constexpr const char* kDisputed = "~disputed";

// What a file's name says of it, if it is a template's.
std::optional<TemplateFile> by_name(const std::string& name, std::span<const std::string> all) {
  const std::string stem = name.substr(0, name.find_first_of("@~"));
  if (!check_name("template", stem).ok()) return std::nullopt;
  TemplateFile file{.name = name, .tagged = !name.ends_with(kUntagged)};
  file.label.mutable_header()->set_name(stem);
  if (name.starts_with(stem + '@')) {
    file.label.set_digest(name.substr(stem.size() + 1, TemplateIdentity::kDigestBytes));
    const bool proper = is_digest(file.label.digest()) && name == file.proper_name();
    return proper ? std::optional(file) : std::nullopt;
  }
  if (name != stem && !name.ends_with(kRefused)) return std::nullopt;
  file.tagged =
      name == stem || (name == stem + kRefused && std::ranges::count(all, stem + kDisputed) > 0);
  return file;
}

void read_label_into(Folder& folder, TemplateFile& file) {
  const Result<api::TemplateFile> label = read_label(folder, file.name);
  if (label.ok() && label->header().name() == file.label.header().name() &&
      (file.label.digest().empty() || label->digest() == file.label.digest())) {
    file.label = *label;
    return;
  }
  file.state = TemplateFile::State::kDamaged;
  file.problem = "its file is damaged: " +
                 (label.ok() ? "it is another template's" : message_of(label.status()));
}

// Of two files with one label, leaves `kept`, with the bytes of whichever is sound. A failure
// leaves both, for the next agent.
void merge(Folder& folder, const TemplateFile& kept, const TemplateFile& twin) {
  if (check_template_file(folder, kept, ok).ok()) {
    folder.remove(twin.name).IgnoreError();
  } else if (check_template_file(folder, twin, ok).ok()) {
    folder.rename(twin.name, kept.name).IgnoreError();
  }
}

}  // namespace

std::string TemplateFile::proper_name() const {
  return fmt::format("{}@{}{}", label.header().name(), label.digest(), tagged ? "" : kUntagged);
}

// Each step is one change to the folder, after which it reads as it did before.
Result<std::vector<TemplateFile>> find_template_files(Folder& folder) {
  ASSIGN_OR_RETURN(std::vector<std::string> names, folder.list());
  std::ranges::sort(names);
  std::vector<TemplateFile> found;
  for (const std::string& name : names) {
    if (auto file = by_name(name, names)) read_label_into(folder, found.emplace_back(*file));
  }
  std::ranges::stable_sort(found, {},
                           [](auto& file) { return std::pair(!file.usable(), !file.tagged); });

  std::vector<TemplateFile> files;
  for (const TemplateFile& file : found) {
    const auto kept = std::ranges::find_if(files, [&](const TemplateFile& other) {
      return other.label.header().name() == file.label.header().name() &&
             other.label.digest() == file.label.digest();
    });
    if (kept == files.end()) {
      files.push_back(file);
    } else {
      merge(folder, *kept, file);
    }
  }
  for (TemplateFile& file : files) {
    const std::string proper = file.proper_name();
    if (file.usable() && file.name != proper && folder.rename(file.name, proper).ok())
      file.name = proper;
  }
  for (const std::string& name : names) {
    const std::string refused = name.substr(0, name.find('~')) + kRefused;
    if (name.ends_with(kDisputed) && std::ranges::count(files, refused, &TemplateFile::name) == 0)
      folder.remove(name).IgnoreError();
  }
  return files;
}

TemplateIdentity identity_of(const api::TemplateFile& label) {
  return {label.header().name(), label.digest(), static_cast<uint32_t>(label.header().pages())};
}

api::TemplateFile label_of(const TemplateIdentity& identity) {
  api::TemplateFile label;
  label.mutable_header()->set_name(identity.name);
  label.mutable_header()->set_pages(identity.pages);
  label.set_digest(identity.digest);
  return label;
}

void TemplateFileWriter::add(std::span<const FrameId> frames) {
  constexpr uint32_t kPagesPerWrite = 16 * kMiB / kPageBytes;
  FrameId last = kZeroFrame;
  for (const FrameId frame : frames) {
    if (pages_ - pages_written_ == kPagesPerWrite) {
      if (written_.ok()) written_ = draft_->add(unwritten_);
      unwritten_.clear();
      pages_written_ = pages_;
      last = kZeroFrame;
    }
    const PageView bytes = arena_.read(frame);
    if (last != kZeroFrame && raw(frame) == raw(last) + 1) {
      std::span<const std::byte>& run = unwritten_.back().bytes;
      run = {run.data(), run.size() + kPageBytes};
    } else if (frame != kZeroFrame) {
      unwritten_.push_back({offset_of(pages_), bytes});
    }
    checksum_ += checksum_of(pages_++, bytes);
    last = frame;
  }
}

Result<TemplateFile> TemplateFileWriter::finish(const api::TemplateFile& label,
                                                std::span<const FrameId> all_frames) {
  if (!label.header().has_generated()) add(all_frames.subspan(pages_));
  RETURN_IF_ERROR(written_);
  TemplateFile file{.label = label, .state = TemplateFile::State::kSound};
  file.label.set_frames(all_frames.size() - std::ranges::count(all_frames, kZeroFrame));
  file.name = file.proper_name();
  FirstPage first{.length = static_cast<uint16_t>(file.label.ByteSizeLong()),
                  .checksum = checksum_};
  CHECK(file.label.SerializeToArray(first.label.data(), first.label.size()));
  unwritten_.push_back({0, std::as_bytes(std::span(&first, 1))});
  RETURN_IF_ERROR(draft_->finish(file.name, offset_of(pages_), unwritten_));
  return file;
}

TemplateImage template_image_in(Folder& folder, const TemplateFile& file) {
  return {file.label.header(), [&folder, name = file.name](uint32_t page, std::string& slice) {
            return folder.read(name, offset_of(page), std::as_writable_bytes(std::span(slice)));
          }};
}

Status check_digest(const Result<std::string>& found, const std::string& digest) {
  RETURN_IF_ERROR(found.status());
  return *found == digest ? ok() : error(Code::kDataLoss, "its bytes do not match its digest");
}

Status glance_at_template_file(Folder& folder, const TemplateFile& file) {
  const api::TemplateFile& label = file.label;
  ASSIGN_OR_RETURN(const api::TemplateFile found, read_label(folder, file.name));
  if (found.SerializeAsString() != label.SerializeAsString())
    return error(Code::kDataLoss, "its first page has changed");
  if (label.header().has_generated()) return ok();
  std::array<std::byte, kPageBytes> last{};
  return folder.read(file.name, offset_of(label.header().pages() - 1), last);
}

Status check_template_file(Folder& folder, const TemplateFile& file,
                           const std::function<Status()>& progress) {
  RETURN_IF_ERROR(glance_at_template_file(folder, file));
  return check_digest(template_image_in(folder, file).digest(progress), file.label.digest());
}

// The checksum may be all that is damaged, so only the digest can condemn a file.
Status check_template_file(Platform& platform, Folder& folder, const TemplateFile& file,
                           const std::function<Status()>& progress) {
  RETURN_IF_ERROR(glance_at_template_file(folder, file));
  ASSIGN_OR_RETURN(const bool matches, matches_checksum(platform, folder, file, progress));
  return matches ? ok() : check_template_file(folder, file, progress);
}

}  // namespace caravan
