#pragma once

// A command line means what was typed, or is refused. A script's unset variable leaves a hole in
// one, which the parser would fill with a default or with the next word. These checks know no flag
// by name, so they hold for every command. See journal/bug-command-lines-were-misread.md.

#include <CLI/CLI.hpp>
#include <span>

#include "base/status.h"

namespace caravan {

// Before parsing. It refuses a value that is empty or missing, and a switch that is not plainly on
// or off. `words` lack the program's name.
Status check_words(CLI::App& root, std::span<const char* const> words);

// Before parsing. Has every option of the type FILE or DIR go through `check_path`.
void check_paths(CLI::App& command);

// The rule of `check_words`, for a value from a file of settings.
Status check_setting(const std::string& key, const std::string& value);

// After parsing. It refuses a variable that is set but empty, unless a flag has taken its place.
Status check_variables(const CLI::App& root);

}  // namespace caravan
