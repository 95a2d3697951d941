#include "base/status.h"

#include <absl/strings/cord.h>

#include "base/number.h"

namespace caravan {
namespace {

constexpr const char* kErrno = "caravan/errno";

}  // namespace

Status with_errno(int number, const std::string& doing) {
  Status failure = error(Code::kInternal, "{}: {}", doing, std::generic_category().message(number));
  failure.SetPayload(kErrno, absl::Cord(std::to_string(number)));
  errno = number;
  return failure;
}

int errno_of(const Status& failure) {
  const auto number = failure.GetPayload(kErrno);
  return number ? parse_number<int>(std::string(*number)).value_or(0) : 0;
}

Status as_invalid(const Status& failure) {
  const int number = errno_of(failure);
  for (const int mistake : {0, ENOENT, ENOTDIR, EISDIR, EEXIST, EACCES, EPERM, EROFS, ELOOP,
                            ENAMETOOLONG, ENXIO, ENOTSUP}) {
    if (number != mistake) continue;
    Status blamed(Code::kInvalidArgument, failure.message());
    if (const auto cause = failure.GetPayload(kErrno)) blamed.SetPayload(kErrno, *cause);
    return blamed;
  }
  return failure;
}

}  // namespace caravan
