#pragma once

#include <filesystem>
#include <string_view>

#include "base/file.h"

namespace caravan {

// Writes all of `bytes`. `name` is for the error.
Status write_all(int file, std::string_view bytes, const std::string& name);

// A file that is being written. It has no name until it is whole, so nothing is left of it however
// this process ends. On a file system that cannot do that, such as NFS, it has a name of its own.
class Draft {
 public:
  static Result<Draft> of(const std::filesystem::path& target, int mode);
  Draft(Draft&&) = default;
  ~Draft();

  Status append(std::string_view bytes) const { return write_all(file_.get(), bytes, target_); }
  // Where it can be read meanwhile, by another process too.
  std::filesystem::path path() const;
  // Replaces the target, durably.
  Status publish();

 private:
  explicit Draft(const std::filesystem::path& target);

  std::filesystem::path target_;
  std::filesystem::path name_;  // Beside the target.
  Fd file_;
  bool named_ = false;
};

// Where any process of this user can open `file`, for as long as this one has it open.
std::filesystem::path path_of(const Fd& file);

}  // namespace caravan
