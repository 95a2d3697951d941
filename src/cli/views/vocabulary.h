#pragma once

// The words that may stand on a command line, for completing one and for correcting one. They come
// from the parser's own tree of commands and from the registry, so they cannot go stale.

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "cli/command.h"

namespace caravan {

using Words = std::vector<std::string>;

// The command that parsing has picked, or as much of it as was understood.
CLI::App& chosen_command(CLI::App& root);

Words subcommands_of(const CLI::App& command);
// With the program's own, which may follow any command.
std::vector<CLI::Option*> options_of(CLI::App& command);
Words flags_of(CLI::App& command);
// Its choices, or the names of the things of its kind. No agent is asked, since one may be silent.
Words values_of(CLI::Option& option, const Program& program);

// "did you mean 'x'?" if `word` looks like a slip for any of `known`, or else nothing.
std::string suggestion_for(const std::string& word, const Words& known);

}  // namespace caravan
