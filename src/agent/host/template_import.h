#pragma once

#include <string>

#include "agent/host/template_file.h"

namespace caravan {

// Pins a frame for each page, in order, as `pin_pages` does, and fills it. `frames` must be empty.
// It gives the pages to `file` too, if there is one, and returns their digest.
//
// It releases the lock for each slice. SHA-256 cannot be shared out, so it gets a thread to itself,
// and the reading, the filling and the writing go on beside it.
Result<std::string> import_template(Host& host, TemplateImage& image, const TemplateIdentity& known,
                                    Pins& frames, TemplateFileWriter* file) REQUIRES(host_lock);

}  // namespace caravan
