#include "plan/site_view.h"

#include <algorithm>
#include <ranges>

#include "base/ids.h"
#include "plan/placement.h"

namespace caravan {

SiteView::SiteView(std::string source, const std::vector<api::Host>& neighbours, RuleMap rules)
    : source_(std::move(source)), rules_(std::move(rules)) {
  for (const api::Host& host : neighbours) hosts_[host.name()] = host;
  hosts_.erase(source_);
}

Bindings SiteView::bindings_of(const api::Census& group) const {
  const VmNames vms = names_in(group);
  Bindings bound = rules_.on(source_);
  std::erase_if(bound, [&](const Binding& each) { return !vms.contains(each.vm); });
  return bound;
}

std::vector<api::Host> SiteView::open_to(const api::Census& group,
                                         std::optional<Refusal> forgiven) const {
  std::vector<api::Host> open;
  for (const api::Host& host : hosts_ | std::views::values) {
    const auto bars_it = [&](const auto& refusal) {
      return refusal.first != forgiven && refusal.second.host() == host.name();
    };
    if (std::ranges::none_of(refusals_, bars_it)) open.push_back(host);
  }
  rank(open, group, source_);
  return open;
}

bool SiteView::has(Refusal kind) const {
  return std::ranges::count(refusals_ | std::views::keys, kind) > 0;
}

std::vector<api::Placement::Candidate> SiteView::refusers() const {
  const auto candidates = refusals_ | std::views::values;
  return {candidates.begin(), candidates.end()};
}

void SiteView::note_refusal(const std::string& host, Refusal kind, const api::Census& offered,
                            const std::string& reason) {
  refusals_.emplace_back(kind, ruled_out(offered, hosts_.at(host), reason));
}

// Whatever has taken the room is taken to be VMs that may double.
void SiteView::note_room(const std::string& host, uint64_t bytes) {
  api::Host& figures = hosts_.at(host);
  const uint64_t believed = room_bytes(figures);
  const uint64_t taken = (believed - std::min(believed, bytes) + kPageBytes - 1) / kPageBytes;
  figures.set_frames_reserved(figures.frames_reserved() + taken);
  figures.set_vm_pages(figures.vm_pages() + 2 * taken);
}

void SiteView::note_arrival(const std::string& host, const api::Census& part) {
  arrive(hosts_.at(host), part);
}

bool SiteView::pardon_silent() {
  return std::erase_if(refusals_, [](const auto& each) { return each.first == Refusal::kSilent; }) >
         0;
}

api::Placement::Candidate ruled_out(const api::Census& group, const api::Host& host,
                                    const std::string& reason) {
  api::Placement::Candidate candidate = assess(group, host);
  candidate.set_fits(false);
  candidate.set_reason(reason);
  return candidate;
}

}  // namespace caravan
