#include "lab/bench/page_maps.h"

#include <cstring>

#include "control/client/parallel.h"
#include "lab/bench/patience.h"

namespace caravan {
namespace {

Result<std::string> download(const BenchHost& host, const std::string& guest) {
  std::string bytes;
  RETURN_IF_ERROR(host.agent.get_page_map(guest, [&](std::string_view more) {
    bytes += more;
    return ok();
  }));
  return bytes;
}

// No call gives a template's frames, but a guest that has written nothing maps exactly those.
Result<PageMap> page_map_of(const BenchHost& host, const TemplateSpec& image) {
  const WorkloadSpec probe{.name = "template.probe", .private_fraction = 0};
  api::CreateVmsRequest request;
  request.set_template_name(image.name);
  request.set_paused(true);
  api::CreateVmsRequest::Guest& guest = *request.add_guests();
  guest.set_name(probe.name);
  guest.set_boot(to_boot_string(probe));
  RETURN_IF_ERROR(host.agent.create_vms(request).status());
  ASSIGN_OR_RETURN(PageMap map, page_map_of(host, probe.name, image.pages));
  RETURN_IF_ERROR(host.agent.delete_vms({{probe.name, 0}}));
  return map;
}

Result<PageMaps> page_maps_of(const Testbed& testbed, const std::vector<BenchGuest>& guests) {
  auto results = map_in_parallel(guests, [&](const BenchGuest& guest) {
    return page_map_of(testbed.first_host_of(guest), guest.name(), guest.set->pages);
  });
  PageMaps maps;
  for (size_t i = 0; i < guests.size(); ++i) {
    ASSIGN_OR_RETURN(maps[guests[i].name()], std::move(results[i]));
  }
  return maps;
}

}  // namespace

Result<PageMap> page_map_of(const BenchHost& host, const std::string& guest, uint32_t pages) {
  ASSIGN_OR_RETURN(const std::string bytes, patiently([&] { return download(host, guest); }));
  if (bytes.size() != pages * sizeof(uint64_t)) {
    return error(Code::kDataLoss, "{} has {} pages, but its map has {} bytes", guest, pages,
                 bytes.size());
  }
  PageMap map(pages);
  for (size_t page = 0; page < map.size(); ++page) {
    uint64_t frame = 0;
    std::memcpy(&frame, &bytes[page * sizeof frame], sizeof frame);
    if (frame > host.cap_bytes / kPageBytes) {
      return error(Code::kDataLoss,
                   "page {} of {} maps frame {}, which is beyond the cap of the {}", page, guest,
                   frame, host.name());
    }
    map[page] = static_cast<FrameId>(frame);
  }
  return map;
}

Result<Baseline> take_baseline(const Testbed& testbed) {
  Baseline baseline;
  ASSIGN_OR_RETURN(baseline.guests, page_maps_of(testbed, testbed.guests()));
  for (const TemplateSpec& image : testbed.options().scenario.templates) {
    ASSIGN_OR_RETURN(baseline.templates[Testbed::kSource][image.name],
                     page_map_of(testbed.source(), image));
    if (!image.on_destination) continue;
    ASSIGN_OR_RETURN(baseline.templates[Testbed::kDestination][image.name],
                     page_map_of(testbed.destination(), image));
  }
  return baseline;
}

Result<Footprint> measure_footprint(const Testbed& testbed, const Baseline& baseline) {
  std::vector<bool> paid_for(testbed.source().cap_bytes / kPageBytes + 1);
  paid_for[raw(kZeroFrame)] = true;
  for (const auto& [name, ignored] : baseline.templates[Testbed::kDestination]) {
    const PageMap& held = baseline.templates[Testbed::kSource].at(name);
    for (const FrameId frame : held) paid_for[raw(frame)] = true;
  }

  std::vector<BenchGuest> movers = testbed.guests();
  std::erase_if(movers, [](const BenchGuest& guest) { return !guest.set->moves(); });
  ASSIGN_OR_RETURN(const PageMaps maps, page_maps_of(testbed, movers));
  Footprint footprint;
  for (const auto& [name, map] : maps) {
    for (const FrameId frame : map) {
      if (!paid_for[raw(frame)]) footprint.bytes += kPageBytes;
      paid_for[raw(frame)] = true;
    }
    footprint.unshared_bytes += map.size() * kPageBytes;
  }
  return footprint;
}

}  // namespace caravan
