#pragma once

// A template as a file that has its name. The first page holds an api::TemplateFile, after two
// bytes of length. The template's pages follow, with holes for zeros, unless it is generated: then
// its recipe is enough. Call everything here without the host's lock.

#include <span>
#include <string>

#include "agent/host/folder.h"
#include "agent/host/template_image.h"

namespace caravan {

TemplateIdentity identity_of(const api::TemplateFile& label);
api::TemplateFile label_of(const TemplateIdentity& identity);

// `frames` has one for each page, and the caller keeps them from changing.
Status write_template_file(Folder& folder, const api::TemplateFile& label, const Arena& arena,
                           std::span<const FrameId> frames);
// Nothing that it says can be trusted before its digest has been checked.
Result<api::TemplateFile> read_template_label(Folder& folder, const std::string& file);
TemplateImage template_image_in(Folder& folder, const api::TemplateFile& label);
// Reads what is left of `image`. DATA_LOSS unless it had that digest.
Status check_digest(TemplateImage& image, const std::string& digest);

// Whether the file still has that label and its last page. It reads nothing else.
Status glance_at_template_file(Folder& folder, const api::TemplateFile& label);
// Whether it has that label and those bytes. `progress` is called for each slice, and may end it.
Status check_template_file(Folder& folder, const api::TemplateFile& label,
                           const std::function<Status()>& progress);

}  // namespace caravan
