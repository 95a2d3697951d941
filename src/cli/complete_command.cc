// caravan complete: what a shell should offer next. packaging/caravan.bash calls it.

#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "cli/command.h"
#include "cli/flags.h"
#include "cli/views/vocabulary.h"

namespace caravan {
namespace {

// Where a command line has got to.
class Cursor {
 public:
  explicit Cursor(CLI::App& root) : root_(root), command_(&root) {}

  void advance(const std::string& word) {
    if (CLI::Option* const option = std::exchange(pending_, nullptr)) {
      fill(*option, word);
    } else if (word.starts_with('-')) {
      const std::pair<std::string, std::string> parts =
          absl::StrSplit(word, absl::MaxSplits('=', 1));
      take_flag(parts.first, parts.second);
    } else if (const auto named = command_->get_subcommands(
                   [&](CLI::App* each) { return each->check_name(word); });
               !named.empty()) {
      command_ = named.front();
    } else {
      ++positionals_;
    }
  }

  bool wants_value() const { return pending_ != nullptr; }

  // The option or positional that a next word would be the value of, if any.
  CLI::Option* next_slot() const {
    if (pending_ != nullptr) return pending_;
    const auto slots =
        command_->get_options([](CLI::Option* each) { return each->get_positional(); });
    if (positionals_ < slots.size()) return slots[positionals_];
    return !slots.empty() && slots.back()->get_items_expected_max() > 1 ? slots.back() : nullptr;
  }

  CLI::App& command() const { return *command_; }

 private:
  void take_flag(const std::string& flag, const std::string& value) {
    for (CLI::Option* const option : options_of(*command_)) {
      if (!option->check_name(flag)) continue;
      if (option->get_items_expected_min() == 0) return fill(*option, "true");
      if (!value.empty()) return fill(*option, value);
      pending_ = option;
    }
  }

  // The program's own options say which cluster to ask for names.
  void fill(CLI::Option& option, const std::string& value) {
    if (root_.get_option_no_throw(option.get_name()) == &option)
      give(option, {value}).IgnoreError();
  }

  CLI::App& root_;
  CLI::App* command_;
  CLI::Option* pending_ = nullptr;
  size_t positionals_ = 0;
};

Report complete(Program& program, const std::string& line) {
  // As in the shell, the word to complete starts after any '='.
  const size_t start = line.find_last_of(" =") + 1;
  const std::string partial = line.substr(start);
  const Words before = absl::StrSplit(line.substr(0, start), ' ', absl::SkipEmpty());
  Cursor cursor(program.root());
  for (size_t i = 1; i < before.size(); ++i) cursor.advance(before[i]);

  Words candidates = subcommands_of(cursor.command());
  std::string listed;  // The finished items of a list with commas.
  if (partial.starts_with('-') && !cursor.wants_value()) {
    candidates = flags_of(cursor.command());
  } else if (CLI::Option* const slot = cursor.next_slot()) {
    candidates = values_of(*slot, program);
    if (slot->get_delimiter() == ',') listed = partial.substr(0, partial.rfind(',') + 1);
  }

  std::set<std::string> matches;
  for (const std::string& candidate : candidates) {
    if ((listed + candidate).starts_with(partial)) matches.insert(listed + candidate);
  }
  Report report{Json(matches)};
  for (const std::string& match : matches) report.text += match + "\n";
  return report;
}

}  // namespace

void add_complete_command(Program& program) {
  CLI::App& command = add_command(program.root(), "complete", "Finish a command line's last word",
                                  "caravan complete 'caravan drain h1 --mo'");
  std::string& line = program.on<std::string>(
      command,
      [&](const std::string& given) -> Result<Report> { return complete(program, given); });
  command.group("")->add_option("line", line, "The line, up to the cursor")->required();
}

}  // namespace caravan
