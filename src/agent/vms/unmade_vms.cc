#include "agent/vms/unmade_vms.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/number.h"
#include "registry/store/backoff.h"

namespace caravan {
namespace {

// A note holds the VMs' uids. It is named after the first of them, a dot, and their number.
Result<std::string> write_note(Folder& folder, const std::vector<records::Vm>& records) {
  std::vector<uint64_t> uids(records.size());
  std::ranges::transform(records, uids.begin(), &records::Vm::uid);
  const std::string note = fmt::format("{}.{}", uids.front(), uids.size());
  const Folder::Extent all{0, std::as_bytes(std::span(uids))};
  RETURN_IF_ERROR(folder.write(note, all.bytes.size(), {&all, 1}));
  return note;
}

Status obey_note(Host& host, const std::string& note) {
  const size_t count = parse_number<size_t>(note.substr(note.find('.') + 1)).value_or(0);
  if (count == 0 || count > kMaxGroup) return error(Code::kDataLoss, "{} is not a note", note);
  std::vector<uint64_t> uids(count);
  RETURN_IF_ERROR(host.unmade->read(note, 0, std::as_writable_bytes(std::span(uids))));
  ASSIGN_OR_RETURN(std::vector<records::Vm> records, host.registry.own_vms());
  std::erase_if(records,
                [&](const records::Vm& vm) { return std::ranges::count(uids, vm.uid()) == 0; });
  RETURN_IF_ERROR(host.registry.remove_vms(records));
  return host.unmade->remove(note);
}

// A note that is damaged is passed over, since it will stay so.
Status obey_notes(Host& host) {
  const Result<std::vector<std::string>> notes = host.unmade->list();
  if (!notes.ok()) return absl::IsNotFound(notes.status()) ? ok() : notes.status();
  Status all;
  for (const std::string& note : *notes) {
    Status obeyed = obey_note(host, note);
    if (absl::IsUnavailable(obeyed)) return obeyed;
    if (absl::IsDataLoss(obeyed)) {
      spdlog::warn("VMs that were never made may be listed as lost: {}", message_of(obeyed));
    } else {
      all.Update(obeyed);
    }
  }
  return all;
}

}  // namespace

Status take_back_records(Host& host, const std::vector<records::Vm>& records) {
  if (!absl::IsUnavailable(host.registry.remove_vms(records))) return ok();
  const Result<std::string> note = host.unmade != nullptr ? write_note(*host.unmade, records) : "";
  host.platform.spawn("unrecord", [&host, records, note = note.value_or("")] {
    while (absl::IsUnavailable(host.registry.remove_vms(records))) host.platform.sleep(250ms);
    if (!note.empty()) host.unmade->remove(note).IgnoreError();  // A second reading does no harm.
  });
  return note.status();
}

// No write of an earlier agent can land any more.
Status take_back_noted_records(Host& host) {
  if (host.unmade == nullptr) return ok();
  Status obeyed = obey_notes(host);
  if (obeyed.ok() || absl::IsUnavailable(obeyed)) return obeyed;
  spdlog::warn("VMs that were never made may be listed as lost for now: {}", message_of(obeyed));
  host.platform.spawn("unrecord", [&host] {
    for (Backoff pauses(1s, 1min); !obey_notes(host).ok();) host.platform.sleep(pauses.next());
  });
  return ok();
}

}  // namespace caravan
