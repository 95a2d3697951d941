#include "agent/templates/template_file.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>

namespace caravan {
namespace {

struct FirstPage {
  uint16_t length;
  std::array<char, kPageBytes - sizeof(length)> label;
};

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

// Release 0.1.0 called a file NAME. One whose name stood for other bytes was NAME~refused or
// NAME~DIGEST~refused, and an empty NAME~disputed said that the first of those might yet be right.
constexpr const char* kRefused = "~refused";
constexpr const char* kDisputed = "~disputed";

std::string template_of(const std::string& file) {
  return file.substr(0, file.find_first_of("@~"));
}

// What a file's name says of it, if it is a template's.
std::optional<TemplateFile> by_name(const std::string& name, std::span<const std::string> all) {
  const std::string stem = template_of(name);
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
  file.note_failure(label.ok() ? error(Code::kDataLoss, "it is another template's")
                               : label.status());
}

// Of two files with one label, leaves `kept`, with the bytes of whichever is sound. A failure
// leaves both, for the next look.
void merge(Folder& folder, TemplateFile& kept, const TemplateFile& twin) {
  const Status first = check_template_file(folder, kept, ok);
  if (first.ok()) return folder.remove(twin.name).IgnoreError();
  Status second = check_template_file(folder, twin, ok);
  if (second.ok()) second = folder.rename(twin.name, kept.name);
  if (!second.ok()) kept.note_failure(absl::IsDataLoss(first) ? second : first);
}

}  // namespace

void TemplateFile::note_failure(const Status& why) {
  const bool damaged = absl::IsDataLoss(why);
  state = damaged ? State::kDamaged : State::kUnreadable;
  problem =
      fmt::format("its file {}: {}", damaged ? "is damaged" : "cannot be read", message_of(why));
}

std::string TemplateFile::proper_name() const {
  return fmt::format("{}@{}{}", label.header().name(), label.digest(), tagged ? "" : kUntagged);
}

Result<TemplateListing> list_template_files(Folder& folder) {
  ASSIGN_OR_RETURN(std::vector<std::string> names, folder.list());
  std::ranges::sort(names);
  TemplateListing listing;
  for (const std::string& name : names) {
    if (by_name(name, {}) || name.ends_with(kDisputed)) listing[template_of(name)].push_back(name);
  }
  return listing;
}

// Each step is one change to the folder, after which it reads as it did before.
std::vector<TemplateFile> find_template_files(Folder& folder, std::span<const std::string> names) {
  std::vector<TemplateFile> found;
  for (const std::string& name : names) {
    const std::optional<TemplateFile> file = by_name(name, names);
    if (!file) continue;
    // A link to another name of the template would pass for its twin, which may be removed.
    const auto is_sibling = [&](const std::string& other) {
      return by_name(other, {}) && template_of(other) == template_of(name);
    };
    const Result<std::vector<std::string>> behind = folder.behind(name);
    if (!behind.ok()) {
      found.emplace_back(*file).note_failure(behind.status());
    } else if (std::ranges::none_of(*behind, is_sibling)) {
      read_label_into(folder, found.emplace_back(*file));
    }
  }
  std::ranges::stable_sort(found, {},
                           [](auto& file) { return std::pair(!file.usable(), !file.tagged); });

  std::vector<TemplateFile> files;
  for (const TemplateFile& file : found) {
    const auto kept = std::ranges::find_if(files, [&](const TemplateFile& other) {
      return other.label.digest() == file.label.digest();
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

TemplateDraft::TemplateDraft(Folder& folder, const api::TemplateFile& label, const Arena& arena)
    : arena_(arena),
      has_pages_(!label.header().has_generated()),
      draft_(folder.begin(TemplateFile{.label = label}.proper_name())) {}

void TemplateDraft::catch_up(std::span<const FrameId> frames) {
  if (!has_pages_ || !written_.ok()) return;
  std::vector<Folder::Extent> extents;
  for (size_t page = pages_written_, end = page + 1; page < frames.size(); page = end++) {
    if (frames[page] == kZeroFrame) continue;
    while (end < frames.size() && raw(frames[end]) == raw(frames[end - 1]) + 1) ++end;
    extents.push_back(
        {offset_of(page), {arena_.read(frames[page]).data(), (end - page) * kPageBytes}});
  }
  pages_written_ = frames.size();
  if (!extents.empty()) written_ = draft_->write(extents);
}

Result<TemplateFile> TemplateDraft::finish(const api::TemplateFile& label,
                                           std::span<const FrameId> frames) {
  TemplateFile file{.label = label, .state = TemplateFile::State::kSound};
  file.label.set_frames(frames.size() - std::ranges::count(frames, kZeroFrame));
  file.name = file.proper_name();
  FirstPage first{.length = static_cast<uint16_t>(file.label.ByteSizeLong())};
  CHECK(file.label.SerializeToArray(first.label.data(), first.label.size()));
  const Folder::Extent label_page{0, std::as_bytes(std::span(&first, 1))};

  catch_up(frames);
  RETURN_IF_ERROR(written_);
  RETURN_IF_ERROR(draft_->write({&label_page, 1}));
  RETURN_IF_ERROR(draft_->finish(file.name, offset_of(has_pages_ ? frames.size() : 0)));
  return file;
}

TemplateImage template_image_in(Folder& folder, const TemplateFile& file) {
  return {file.label.header(), [&folder, name = file.name](uint32_t page, std::string& slice) {
            return folder.read(name, offset_of(page), std::as_writable_bytes(std::span(slice)));
          }};
}

Status check_digest(TemplateImage& image, const std::string& digest) {
  ASSIGN_OR_RETURN(const std::string found, image.digest());
  return found == digest ? ok() : error(Code::kDataLoss, "its bytes do not match its digest");
}

Status glance_at_template_file(Folder& folder, const TemplateFile& file) {
  const api::TemplateFile& label = file.label;
  ASSIGN_OR_RETURN(const api::TemplateFile found, read_label(folder, file.name));
  if (found.SerializeAsString() != label.SerializeAsString()) {
    // The label of one that has never been read has only what the registry knows.
    if (file.state == TemplateFile::State::kUnreadable && identity_of(found) == identity_of(label))
      return error(Code::kNotFound, "it has not been found in a listing of its folder");
    return error(Code::kDataLoss, "its first page has changed");
  }
  if (label.header().has_generated()) return ok();
  std::array<std::byte, kPageBytes> last{};
  return folder.read(file.name, offset_of(label.header().pages() - 1), last);
}

Status check_template_file(Folder& folder, const TemplateFile& file,
                           const std::function<Status()>& progress) {
  RETURN_IF_ERROR(folder.uncache(file.name));
  RETURN_IF_ERROR(glance_at_template_file(folder, file));
  // A recipe that has given the right bytes once will again, and the label has all of it.
  if (file.state == TemplateFile::State::kSound && file.label.header().has_generated()) return ok();
  TemplateImage image = template_image_in(folder, file);
  for (uint64_t page = 0; page < file.label.header().pages(); page += TemplateImage::kSlicePages) {
    RETURN_IF_ERROR(image.next().status());
    RETURN_IF_ERROR(progress());
  }
  return check_digest(image, file.label.digest());
}

bool file_matches_frames(Host& host, Folder& folder, const TemplateFile& file,
                         std::span<const FrameId> frames) {
  constexpr size_t kOtherReaders = 3;
  constexpr size_t kPagesAtOnce = 1024;
  if (!folder.uncache(file.name).ok() || !glance_at_template_file(folder, file).ok()) return false;
  std::atomic<size_t> next_page = 0;
  std::atomic<bool> matches = true;
  const auto compare = [&] {
    std::vector<std::byte> bytes;
    for (size_t page = 0; matches && (page = next_page.fetch_add(kPagesAtOnce)) < frames.size();) {
      const auto some = frames.subspan(page, std::min(kPagesAtOnce, frames.size() - page));
      bytes.resize(some.size() * kPageBytes);
      if (!folder.read(file.name, offset_of(page), bytes).ok()) matches = false;
      host.store().arena().visit(some, [&](size_t i, PageView held) {
        if (std::memcmp(held.data(), &bytes[i * kPageBytes], kPageBytes) != 0) matches = false;
      });
    }
  };
  std::vector<Thread> others;
  while (others.size() < std::min(kOtherReaders, frames.size() / kPagesAtOnce))
    others.emplace_back(host.platform, "templates", compare);
  compare();
  others.clear();
  return matches;
}

}  // namespace caravan
