#include "migration/audit_report.h"

#include <algorithm>

namespace caravan {

std::string report_mismatch(const Mismatch& mismatch, const Sender& sender,
                            api::Migration& status) {
  api::Migration::Mismatch found;
  found.set_vm(status.vms(static_cast<int>(raw(mismatch.guest))));
  found.set_first_page(raw(mismatch.first_page));
  found.set_last_page(raw(mismatch.last_page));
  for (uint32_t page = found.first_page(); page <= found.last_page() && !found.shared(); ++page)
    found.set_shared(sender.is_shared(mismatch.guest, PageNumber{page}));
  if (std::ranges::count(status.mismatches(), found.vm(), &api::Migration::Mismatch::vm) == 0)
    *status.add_mismatches() = found;

  return fmt::format(
      "the audit failed: the memory of guest {} differs between {} and {}, {}", found.vm(),
      status.source(), status.destination(),
      found.first_page() == found.last_page()
          ? fmt::format("in page {}", found.first_page())
          : fmt::format("within pages {} to {}", found.first_page(), found.last_page()));
}

void name_suspects(api::Migration& status) {
  for (const std::string& vm : status.committed_vms()) {
    const auto concerns = [&](const api::Migration::Mismatch& found) {
      return found.shared() || found.vm() == vm;
    };
    if (std::ranges::any_of(status.mismatches(), concerns)) status.add_suspect_vms(vm);
  }
}

}  // namespace caravan
