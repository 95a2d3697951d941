#include "lab/bench/twins.h"

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/process.h"
#include "control/client/page_file.h"

namespace caravan {

Result<Twins> Twins::prepare(const BenchOptions& options) {
  const Scenario& scenario = options.scenario;
  Twins twins;
  for (const TemplateSpec& image : scenario.templates) {
    RETURN_IF_ERROR(twins.add_template(image, options));
  }
  for (const GuestSet& set : scenario.sets) {
    for (uint32_t i = 0; i < set.count; ++i) {
      if (std::ranges::count(scenario.sets, set.guest_name(i), &GuestSet::clone_of) == 0) continue;
      RETURN_IF_ERROR(twins.add_parent(set, i, options.scratch));
    }
  }
  return twins;
}

Status Twins::add_template(const TemplateSpec& image, const BenchOptions& options) {
  if (!image.file_content) {
    template_origins_[image.name] = {fmt::format("--pages={}", image.pages),
                                     fmt::format("--template-seed={}", image.seed),
                                     fmt::format("--zero-fraction={}", image.zero_fraction)};
    return ok();
  }
  const std::string path = options.scratch / (image.name + ".template");
  template_origins_[image.name] = {"--origin", path};
  ASSIGN_OR_RETURN(const PageFile content, PageFile::open(options.content_file));
  const AgentClient::PageSource next_pages = content.source_for(image);
  std::ofstream file(path, std::ios::binary);
  while (true) {
    ASSIGN_OR_RETURN(const std::string pages, next_pages());
    if (pages.empty()) return file.flush() ? ok() : os_error("cannot write {}", path);
    file << pages;
  }
}

// Clones are made before any guest takes a step.
Status Twins::add_parent(const GuestSet& set, uint32_t index,
                         const std::filesystem::path& directory) {
  const std::string name = set.guest_name(index);
  const std::string path = directory / (name + ".parent");
  parent_origins_[name] = {"--origin", path};
  ASSIGN_OR_RETURN(parents_at_start_[name], run(set, index, {"--steps=0", "--image", path}));
  return ok();
}

Result<Twins::Pages> Twins::run(const GuestSet& set, uint32_t index, const Arguments& more) const {
  Arguments command = {guest_program(),
                       "--replay",
                       "--boot",
                       to_boot_string(set.guest(index)),
                       fmt::format("--index={}", index),
                       fmt::format("--count={}", set.count)};
  const Arguments& origin = set.clone_of.empty() ? template_origins_.at(set.template_name)
                                                 : parent_origins_.at(set.clone_of);
  command.insert(command.end(), origin.begin(), origin.end());
  command.insert(command.end(), more.begin(), more.end());
  ASSIGN_OR_RETURN(const std::string output, output_of(command));

  Pages pages(set.pages);
  if (output.size() != pages.size() * sizeof(ReplayedPage)) {
    return error(Code::kInternal, "the twin of {} gave {} bytes for {} pages",
                 set.guest_name(index), output.size(), pages.size());
  }
  std::memcpy(pages.data(), output.data(), output.size());
  return pages;
}

Result<TwinMemory> Twins::replay(const GuestSet& set, uint32_t index, uint64_t steps) const {
  ASSIGN_OR_RETURN(const Pages pages, run(set, index, {fmt::format("--steps={}", steps)}));
  // Only a parent shares the pages that it prepared, so only its later writes to them matter.
  const auto parent = parents_at_start_.find(set.guest_name(index));
  const Pages& at_start = parent == parents_at_start_.end() ? pages : parent->second;
  TwinMemory twin;
  for (size_t i = 0; i < pages.size(); ++i) {
    twin.digests.push_back(pages[i].digest);
    twin.written.push_back(pages[i].first_write == 0
                               ? pages[i].digest != at_start[i].digest
                               : pages[i].first_write != ReplayedPage::kNeverWritten);
  }
  return twin;
}

}  // namespace caravan
