#include "agent/host/template_marks.h"

#include <algorithm>
#include <array>

#include "hypervisor/memory/template_index.h"

namespace caravan {
namespace {

// A name's file, which outlives the template.
struct History {
  std::array<char, TemplateIdentity::kDigestBytes> latest_digest;
  std::array<uint64_t, 500> marks;  // The latest first, and then zeros.
};

History history_of(Folder& folder, const std::string& name) {
  History history{};
  const Status read = folder.read(name, 0, std::as_writable_bytes(std::span(&history, 1)));
  return read.ok() ? history : History{};
}

}  // namespace

Status TemplateMarks::note(const std::string& name, const std::string& digest, uint64_t mark) {
  History history = history_of(folder_, name);
  history.latest_digest = {};
  digest.copy(history.latest_digest.data(), history.latest_digest.size());
  std::shift_right(history.marks.begin(), history.marks.end(), 1);
  history.marks.front() = mark;
  const Folder::Extent all{0, std::as_bytes(std::span(&history, 1))};
  return folder_.write(name, sizeof history, {&all, 1});
}

bool TemplateMarks::has_led_to(const std::string& name, uint64_t mark,
                               const std::string& digest) const {
  const History history = history_of(folder_, name);
  return mark != 0 && std::ranges::count(history.marks, mark) > 0 &&
         std::ranges::equal(history.latest_digest, digest);
}

}  // namespace caravan
