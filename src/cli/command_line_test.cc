#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include <cstdlib>

#include "cli/command.h"
#include "cli/flags.h"
#include "cli/views/vocabulary.h"
#include "registry/records/labels.h"

namespace caravan {
namespace {

using testing::HasSubstr;

// Why the real commands refuse these words. None of them gets to act.
std::string refusal_of(const Words& path, const Words& more = {}) {
  Program program;
  add_all_commands(program);
  std::vector<const char*> argv = {"caravan"};
  for (const Words* const words : {&path, &more}) {
    for (const std::string& word : *words) argv.push_back(word.c_str());
  }
  const Status parsed = program.parse(static_cast<int>(argv.size()), argv.data()).status();
  return parsed.ok() ? "accepted" : message_of(parsed);
}

using Visit = std::function<void(const Words& path, const CLI::Option&)>;

int walk(CLI::App& command, const Words& path, const Visit& visit) {
  int visited = 0;
  for (const std::string& name : subcommands_of(command)) {
    Words longer = path;
    longer.push_back(name);
    visited += walk(*command.get_subcommand(name), longer, visit);
  }
  if (visited > 0) return visited;
  for (const CLI::Option* const option : options_of(command)) {
    SCOPED_TRACE(absl::StrJoin(path, " ") + " " + option->get_name());
    visit(path, *option);
    ++visited;
  }
  return visited;
}

void for_each_option(const Visit& visit) {
  Program program;
  add_all_commands(program);
  EXPECT_GT(walk(program.root(), {}, visit), 400);
}

TEST(CommandLine, NoFlagOfAnyCommandTakesAnEmptyValueOrAnotherFlag) {
  for_each_option([](const Words& path, const CLI::Option& option) {
    const std::string flag = "--" + option.get_single_name();
    if (option.get_positional()) {
      EXPECT_THAT(refusal_of(path, {""}), HasSubstr("is empty"));
      return;
    }
    EXPECT_THAT(refusal_of(path, {flag + "=", "--insecure"}), HasSubstr(flag + " is empty"));
    if (option.get_items_expected_max() == 0) return;
    EXPECT_THAT(refusal_of(path, {flag, ""}), HasSubstr(flag + " is empty"));
    EXPECT_THAT(refusal_of(path, {flag, "--insecure"}), HasSubstr(flag + " has no value"));
  });
}

TEST(CommandLine, NoFlagOfAnyCommandTakesAKeyTwiceOrAControlCharacter) {
  for_each_option([](const Words& path, const CLI::Option& option) {
    const auto refusal = [&](const Words& values) {
      Words words;
      for (const std::string& value : values) {
        if (!option.get_positional()) words.push_back(option.get_name());
        words.push_back(value);
      }
      return refusal_of(path, words);
    };
    if (option.get_type_name() == "NAME") {
      EXPECT_THAT(refusal({"a\r"}), testing::ContainsRegex("not a valid|control character"));
    }
    if (!option.get_type_name().ends_with("KEY=VALUE")) return;
    EXPECT_THAT(refusal({"site=x", "site=y"}), HasSubstr("twice"));
    EXPECT_THAT(refusal({"site=x\r"}), HasSubstr("control character"));
    EXPECT_THAT(refusal({"\ufeffsite=x"}), HasSubstr("byte order mark"));
    EXPECT_THAT(refusal({"site="}), HasSubstr("is not KEY=VALUE"));
  });
}

TEST(CommandLine, OtherFormsOfNothingAreRefusedToo) {
  for (const char* const nothing : {" ", "\r", ",", "[]", "{}"}) {
    EXPECT_THAT(refusal_of({"vm", "delete", "v", std::string("--force=") + nothing}),
                HasSubstr("is empty"));
    EXPECT_THAT(refusal_of({"fleet", "retry", nothing}), HasSubstr("is empty"));
  }
  EXPECT_THAT(refusal_of({"drain", "a", "--except", "v1,"}), HasSubstr("is empty"));
  EXPECT_THAT(refusal_of({"fleet", "roll", "--exec", "-y"}), HasSubstr("has no value"));
}

TEST(CommandLine, ASwitchIsPlainlyOnOrOff) {
  EXPECT_THAT(refusal_of({"vm", "delete", "v", "--force=2x"}), HasSubstr("true or false"));
  EXPECT_THAT(refusal_of({"drain", "a", "--dry-run", "--dry-run=no"}), HasSubstr("both"));
}

TEST(CommandLine, LabelsReadBackAsTheyArePrinted) {
  const Labels labels = {{"licence", "usb"}, {"note", "a=b, or c"}, {"tier", "1"}};
  Labels read;
  EXPECT_TRUE(parse_labels(format_labels(labels), read).ok());
  EXPECT_EQ(read, labels);
}

TEST(CommandLine, ALabelIsRemovedByItsKey) {
  EXPECT_THAT(refusal_of({"vm", "label", "v", "--remove", "role=db"}), HasSubstr("is not a key"));
}

TEST(CommandLine, WhatMeansOneThingIsAccepted) {
  EXPECT_EQ(refusal_of({"vm", "delete", "v", "--force=false"}), "accepted");
  EXPECT_EQ(refusal_of({"fleet", "roll", "-yojson", "--exec=--odd", "--no-restart"}), "accepted");
  EXPECT_EQ(refusal_of({"fleet", "roll", "--exec", "a --b=\nc", "--selector", "a=1"}), "accepted");
  EXPECT_EQ(refusal_of({"host", "cordon", "--reason", "- RAM, again", "--", "a"}), "accepted");
}

TEST(CommandLine, AnEmptyVariableIsRefusedUnlessAFlagTakesItsPlace) {
  for (const std::string variable : {"CARAVAN_ETCD", "CARAVAN_CERTS", "CARAVAN_HOME"}) {
    for (const char* const nothing : {"", " "}) {
      ::setenv(variable.c_str(), nothing, 1);
      EXPECT_THAT(refusal_of({"vm", "delete", "v"}), HasSubstr(variable + " is empty"));
    }
    EXPECT_EQ(refusal_of({"vm", "list", "--etcd=e", "--certs=c"}) == "accepted",
              variable != "CARAVAN_HOME");
    ::unsetenv(variable.c_str());
  }
}

}  // namespace
}  // namespace caravan
