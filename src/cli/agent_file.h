#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "base/status.h"

namespace caravan {

// An agent's file of settings, to which those that it lacks are added. No line of it is changed.
class AgentFile {
 public:
  static Result<AgentFile> open(const std::filesystem::path& path);  // It need not exist.

  // Gives the file's value of a key such as "label.site". If there is none it adds `given`, or
  // failing that the usual one. It is an error if the file has another value than the given one.
  Result<std::string> settle(const std::string& key, const std::string& given,
                             const std::function<Result<std::string>()>& usual);
  Status save() const;

 private:
  std::filesystem::path path_;
  std::string text_;
  std::string added_;
};

}  // namespace caravan
