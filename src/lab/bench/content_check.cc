#include "lab/bench/content_check.h"

#include <unistd.h>

#include <vector>

#include "base/check.h"
#include "base/random.h"

namespace caravan {

Status check_contents(const std::string& guest, const Fd& frames, const PageMap& map,
                      std::span<const uint64_t> twin_digests, const ClientValues& client_values) {
  CHECK(map.size() == twin_digests.size());
  std::vector<size_t> wrong;
  std::string bytes(kPageBytes, '\0');
  for (size_t page = 0; page < map.size(); ++page) {
    const auto offset = static_cast<off_t>(raw(map[page]) * kPageBytes);
    if (::pread(frames.get(), bytes.data(), bytes.size(), offset) != std::ssize(bytes)) {
      return os_error("cannot read frame {}, for page {} of {}", raw(map[page]), page, guest);
    }
    if (page >= kClientPages) {
      if (hash_text(bytes) != twin_digests[page]) wrong.push_back(page);
    } else if (!page_holds(bytes, client_values[page])) {
      return error(Code::kDataLoss, "client page {} of {} has lost the acknowledged write '{}'",
                   page, guest, client_values[page]);
    }
  }
  if (wrong.empty()) return ok();
  return error(Code::kDataLoss, "{} differs from its twin in {} of {} pages, first in page {}",
               guest, wrong.size(), map.size(), wrong.front());
}

}  // namespace caravan
