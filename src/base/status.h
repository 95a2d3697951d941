#pragma once

// Expected failures are values. Their messages are written for the operator who will read them.

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/core.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

namespace caravan {

using Status = absl::Status;
using Code = absl::StatusCode;
template <typename T>
using Result = absl::StatusOr<T>;

inline Status ok() { return {}; }

template <typename... Args>
Status error(Code code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

// Bad input, from a user or a peer.
template <typename... Args>
Status invalid(fmt::format_string<Args...> format, Args&&... args) {
  return error(Code::kInvalidArgument, format, std::forward<Args>(args)...);
}

Status with_errno(int number, const std::string& doing);
// That of the failed system call behind `failure`. Zero if there is none.
int errno_of(const Status& failure);

// A failed system call: what was being done, then errno's text.
template <typename... Args>
Status os_error(fmt::format_string<Args...> format, Args&&... args) {
  const int number = errno;
  return with_errno(number, fmt::format(format, std::forward<Args>(args)...));
}

inline std::string message_of(const Status& status) { return std::string(status.message()); }

// The same failure, put down to the input: a file that a user named and that is not there, say.
// One that says nothing about the path, such as a disk's error or a shortage, stays as it is.
Status as_invalid(const Status& failure);

}  // namespace caravan

#define RETURN_IF_ERROR(expression)                                              \
  do {                                                                           \
    if (::caravan::Status failure = (expression); !failure.ok()) return failure; \
  } while (false)

#define CARAVAN_PASTE_(a, b) a##b
#define CARAVAN_PASTE(a, b) CARAVAN_PASTE_(a, b)
#define CARAVAN_ASSIGN_OR_RETURN(result, target, expression) \
  auto result = (expression);                                \
  if (!result.ok()) return result.status();                  \
  target = *std::move(result)  // NOLINT(bugprone-macro-parentheses): it may be a declaration.

#define ASSIGN_OR_RETURN(target, expression) \
  CARAVAN_ASSIGN_OR_RETURN(CARAVAN_PASTE(result_, __COUNTER__), target, expression)
