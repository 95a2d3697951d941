#pragma once

// Bad memory can change a frame of a template. Its digest says so, and its file has the true bytes.

#include <span>
#include <string>

#include "agent/templates/template_file.h"

namespace caravan {

// Checks `frames`, one for each page, and mends them from `file` if that is sound. It may be null.
// Gives what was wrong and which VMs may have read it, for an operator, or nothing if all was well.
// It releases the lock meanwhile.
std::string scrub_template(Host& host, const TemplateIdentity& identity,
                           std::span<const FrameId> frames, Folder& folder,
                           const TemplateFile* file) REQUIRES(host_lock);

}  // namespace caravan
