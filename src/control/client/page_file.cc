#include "control/client/page_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>

#include "base/units.h"
#include "hypervisor/simulated/scenario/permutation.h"

namespace caravan {

Result<PageFile> PageFile::open(const std::filesystem::path& path) {
  std::error_code failure;
  const uint64_t bytes = std::filesystem::file_size(path, failure);
  if (failure) {
    const Status unread = as_invalid(with_errno(failure.value(), "cannot read " + path.string()));
    return absl::IsInvalidArgument(unread)
               ? invalid("{}; it must be a regular file", message_of(unread))
               : unread;
  }
  if (bytes == 0) return invalid("{} is empty, so it has no pages to give", path.string());
  Result<Fd> file = open_file(path, O_RDONLY);
  if (!file.ok()) return as_invalid(file.status());
  return PageFile(*std::move(file), bytes, path);
}

Result<std::string> PageFile::read(uint64_t first_page, uint64_t most_pages) const {
  const uint64_t offset = first_page * kPageBytes;
  std::string data(std::min(most_pages, pages() - first_page) * kPageBytes, '\0');
  const uint64_t wanted = std::min<uint64_t>(data.size(), bytes_ - offset);
  const ssize_t got = ::pread(file_.get(), data.data(), wanted, static_cast<off_t>(offset));
  if (got < 0) return os_error("cannot read {}", path_);
  if (static_cast<uint64_t>(got) < wanted) return invalid("{} shrank while it was read", path_);
  return data;
}

AgentClient::PageSource PageFile::source_for(const TemplateSpec& spec) const {
  static constexpr uint64_t kPagesAPiece = kMiB / kPageBytes;
  const auto zero_pages = static_cast<uint64_t>(std::llround(spec.zero_fraction * spec.pages));
  return [this, zero_pages, total = spec.pages, shuffle = Permutation(spec.pages, spec.seed),
          next = uint64_t{0}]() mutable -> Result<std::string> {
    ASSIGN_OR_RETURN(std::string piece, read(next % pages(), std::min(kPagesAPiece, total - next)));
    for (size_t at = 0; at < piece.size(); at += kPageBytes) {
      if (shuffle(next++) < zero_pages) std::fill_n(&piece[at], kPageBytes, '\0');
    }
    return piece;
  };
}

}  // namespace caravan
