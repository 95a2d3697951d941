#pragma once

// For tests only: matchers for Status, and scratch folders.

#include <gmock/gmock.h>

#include <filesystem>
#include <stdexcept>
#include <string>

#include "base/check.h"
#include "base/file.h"
#include "base/status.h"

namespace caravan {

inline const Status& status_of(const Status& status) { return status; }
template <typename T>
const Status& status_of(const Result<T>& result) {
  return result.status();
}

MATCHER_P2(FailsWith, code, text, "") {
  const Status& status = status_of(arg);
  *result_listener << "its status is " << status;
  return status.code() == code && message_of(status).find(text) != std::string::npos;
}

// For a step that must work. A failure ends the test, from however deep in a helper.
inline void must(const Status& status) {
  if (!status.ok()) throw std::runtime_error(status.ToString());
}
template <typename T>
T must(Result<T> result) {
  must(result.status());
  return *std::move(result);
}

class ScratchFolder {
 public:
  ScratchFolder() = default;
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_ =
      must(make_unique_folder(std::filesystem::temp_directory_path(), "caravan-test-"));
};

}  // namespace caravan
