#pragma once

#include <string>
#include <string_view>

namespace caravan {

// The path of a file of this checkout. Only main.cc knows where that is, so that the compiler's
// cache can serve the tests of every checkout.
std::string project_file(std::string_view relative);

}  // namespace caravan
