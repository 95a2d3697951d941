#include "agent/host/template_file.h"

#include <algorithm>
#include <array>

namespace caravan {
namespace {

struct FirstPage {
  uint16_t length;
  std::array<char, kPageBytes - sizeof(length)> label;
};

uint64_t offset_of(uint64_t page) { return sizeof(FirstPage) + page * kPageBytes; }

}  // namespace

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

Status write_template_file(Folder& folder, const api::TemplateFile& label, const Arena& arena,
                           std::span<const FrameId> frames) {
  FirstPage first{.length = static_cast<uint16_t>(label.ByteSizeLong())};
  CHECK(label.SerializeToArray(first.label.data(), first.label.size()));
  if (label.header().has_generated()) frames = {};

  std::vector<Folder::Extent> extents = {{0, std::as_bytes(std::span(&first, 1))}};
  for (size_t page = 0, end = 1; page < frames.size(); page = end++) {
    if (frames[page] == kZeroFrame) continue;
    while (end < frames.size() && raw(frames[end]) == raw(frames[end - 1]) + 1) ++end;
    extents.push_back(
        {offset_of(page), {arena.read(frames[page]).data(), (end - page) * kPageBytes}});
  }
  return folder.write(label.header().name(), offset_of(frames.size()), extents);
}

Result<api::TemplateFile> read_template_label(Folder& folder, const std::string& file) {
  FirstPage first{};
  RETURN_IF_ERROR(folder.read(file, 0, std::as_writable_bytes(std::span(&first, 1))));
  api::TemplateFile label;
  if (first.length > first.label.size() ||
      !label.ParseFromArray(first.label.data(), first.length) ||
      !check_header(label.header()).ok() || label.digest().size() != TemplateIdentity::kDigestBytes)
    return error(Code::kDataLoss, "its first page does not describe a template");
  return label;
}

TemplateImage template_image_in(Folder& folder, const api::TemplateFile& label) {
  return {label.header(),
          [&folder, file = label.header().name()](uint32_t page, std::string& slice) {
            return folder.read(file, offset_of(page), std::as_writable_bytes(std::span(slice)));
          }};
}

Status check_digest(TemplateImage& image, const std::string& digest) {
  ASSIGN_OR_RETURN(const std::string found, image.digest());
  return found == digest ? ok() : error(Code::kDataLoss, "its bytes do not match its digest");
}

Status glance_at_template_file(Folder& folder, const api::TemplateFile& label) {
  const std::string& file = label.header().name();
  ASSIGN_OR_RETURN(const api::TemplateFile found, read_template_label(folder, file));
  if (found.SerializeAsString() != label.SerializeAsString())
    return error(Code::kDataLoss, "its first page has changed");
  if (label.header().has_generated()) return ok();
  std::array<std::byte, kPageBytes> last{};
  return folder.read(file, offset_of(label.header().pages() - 1), last);
}

Status check_template_file(Folder& folder, const api::TemplateFile& label,
                           const std::function<Status()>& progress) {
  RETURN_IF_ERROR(glance_at_template_file(folder, label));
  TemplateImage image = template_image_in(folder, label);
  for (uint64_t page = 0; page < label.header().pages(); page += TemplateImage::kSlicePages) {
    RETURN_IF_ERROR(image.next().status());
    RETURN_IF_ERROR(progress());
  }
  return check_digest(image, label.digest());
}

}  // namespace caravan
