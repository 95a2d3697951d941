#include "control/client/apply.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "base/random.h"
#include "control/client/parallel.h"
#include "hypervisor/simulated/scenario/layout.h"
#include "registry/records/keys.h"
#include "registry/records/ownership.h"

namespace caravan {
namespace {

using Vms = AgentClient::Vms;

// One of the scenario's two hosts, and what has been made there so far.
struct Side {
  AgentClient agent;
  std::set<std::string> templates_held_before;
  std::vector<std::string> new_templates;
  AgentClient::Uids new_vms;
};

Result<Side> side_of(const Client& client, const std::string& host) {
  ASSIGN_OR_RETURN(AgentClient agent, client.agent(host));
  ASSIGN_OR_RETURN(const api::Host figures, agent.get_host());
  Side side{std::move(agent)};
  for (const api::Template& image : figures.templates()) {
    if (image.held() || (image.on_disk() && !image.untagged()))
      side.templates_held_before.insert(image.name());
  }
  return side;
}

std::vector<WorkloadSpec> guests_of(const GuestSet& set) {
  std::vector<WorkloadSpec> guests;
  for (uint32_t i = 0; i < set.count; ++i) guests.push_back(set.guest(i));
  return guests;
}

// A host makes only so many VMs at a time. Those that share merged pages must be made together.
std::vector<api::CreateVmsRequest> split(api::CreateVmsRequest whole) {
  const size_t most = whole.pool().frames() > 0 ? whole.guests().size() : Registry::kMaxGroup;
  auto guests = std::exchange(*whole.mutable_guests(), {});
  std::vector<api::CreateVmsRequest> parts;
  for (size_t i = 0; api::CreateVmsRequest::Guest & guest : guests) {
    if (i++ % most == 0) parts.push_back(whole);
    *parts.back().add_guests() = std::move(guest);
  }
  return parts;
}

AgentClient::Names guest_names(const Scenario& scenario) {
  AgentClient::Names names;
  for (const GuestSet& set : scenario.sets) {
    for (uint32_t i = 0; i < set.count; ++i) names.push_back(set.guest_name(i));
  }
  return names;
}

// One run of apply_scenario. Each step does all that it can at once, records what it made even if
// some of it failed, and gives the first failure.
class Builder {
 public:
  // `new_names` are those of the scenario's templates that the fleet does not have.
  Builder(const Scenario& scenario, std::set<std::string> new_names, Side source, Side destination)
      : scenario_(scenario),
        new_names_(std::move(new_names)),
        sides_{std::move(source), std::move(destination)} {}

  Status make_templates(const PageFile* content);
  Status make_guests();
  Status resume_guests();
  // Gives `failure`, with a word on anything that could not be removed.
  Status undo(Registry& registry, const Status& failure);

  const api::Vm& vm(const std::string& name) const { return vms_.at(name); }

 private:
  Side& side(bool destination) { return sides_[destination ? 1 : 0]; }
  Status make_sets(const std::vector<const GuestSet*>& sets);

  const uint64_t id_ = fresh_seed() | 1;  // Tells its templates from those of other commands.
  const Scenario& scenario_;
  const std::set<std::string> new_names_;
  std::vector<Side> sides_;
  std::map<std::string, api::Vm> vms_;
};

Status Builder::make_templates(const PageFile* content) {
  std::vector<std::pair<Side*, const TemplateSpec*>> jobs;
  for (const TemplateSpec& spec : scenario_.templates) {
    jobs.emplace_back(&side(false), &spec);
    if (spec.on_destination) jobs.emplace_back(&side(true), &spec);
  }
  const auto results = map_in_parallel(jobs, [&](const auto& job) {
    const auto& [where, spec] = job;
    return make_template(where->agent, *spec, spec->file_content ? content : nullptr, id_).status();
  });
  Status first_failure;
  for (size_t i = 0; i < jobs.size(); ++i) {
    const auto& [where, spec] = jobs[i];
    first_failure.Update(results[i]);
    if (results[i].ok() && !where->templates_held_before.contains(spec->name)) {
      where->new_templates.push_back(spec->name);
    }
  }
  return first_failure;
}

// A generation at a time: clones wait for their parents.
Status Builder::make_guests() {
  std::vector<const GuestSet*> waiting;
  for (const GuestSet& set : scenario_.sets) waiting.push_back(&set);
  while (!waiting.empty()) {
    const auto ready = std::ranges::stable_partition(waiting, [&](const GuestSet* set) {
      return !set->clone_of.empty() && !vms_.contains(set->clone_of);
    });
    if (ready.empty()) return invalid("there is no VM {} to clone", waiting[0]->clone_of);
    RETURN_IF_ERROR(make_sets({ready.begin(), ready.end()}));
    waiting.erase(ready.begin(), ready.end());
  }
  return ok();
}

Status Builder::make_sets(const std::vector<const GuestSet*>& sets) {
  std::vector<std::pair<Side*, api::CreateVmsRequest>> jobs;
  for (const GuestSet* set : sets) {
    api::CreateVmsRequest request = request_for(*set, guests_of(*set));
    request.set_paused(true);
    request.set_template_id(id_);
    for (api::CreateVmsRequest& part : split(std::move(request)))
      jobs.emplace_back(&side(set->on_destination), std::move(part));
  }
  const auto results = map_in_parallel(
      jobs, [](const auto& job) { return job.first->agent.create_with_uids(job.second); });
  Status first_failure;
  for (size_t i = 0; i < jobs.size(); ++i) {
    first_failure.Update(results[i].status());
    if (!results[i].ok()) continue;
    jobs[i].first->new_vms.insert(results[i]->uids.begin(), results[i]->uids.end());
    for (const api::Vm& vm : results[i]->vms) vms_[vm.name()] = vm;
  }
  return first_failure;
}

Status Builder::resume_guests() {
  const auto results = map_in_parallel(sides_, [](const Side& side) -> Result<Vms> {
    return side.new_vms.empty() ? Vms() : side.agent.resume_made(side.new_vms);
  });
  for (const Result<Vms>& running : results) {
    RETURN_IF_ERROR(running.status());
    for (const api::Vm& vm : *running) vms_[vm.name()] = vm;
  }
  return ok();
}

// A host passes over the VMs that it lacks, whether they have been deleted or have moved.
Status check_gone(Registry& registry, const AgentClient::Uids& vms) {
  ASSIGN_OR_RETURN(const std::vector<records::Vm> all, registry.vms());
  for (const records::Vm& vm : all) {
    if (const auto made = vms.find(vm.name()); made != vms.end() && made->second == vm.uid())
      return error(Code::kFailedPrecondition, "VM {} is on host {}", vm.name(), vm.host());
  }
  return ok();
}

Status Builder::undo(Registry& registry, const Status& failure) {
  std::vector<std::string> left;
  const auto note = [&](const Status& removed) {
    if (!removed.ok()) left.push_back(message_of(removed));
  };
  for (const Side& side : sides_) {
    if (!side.new_vms.empty()) {
      const Status deleted = side.agent.delete_vms(side.new_vms, /*if_present=*/true);
      note(deleted.ok() ? check_gone(registry, side.new_vms) : deleted);
    }
    for (const std::string& name : side.new_templates) {
      api::FetchTemplateRequest request;
      request.set_name(name);
      request.set_id(id_);
      request.set_was_new(new_names_.contains(name));
      note(side.agent.undo_fetch(request));
    }
  }
  if (left.empty()) return failure;
  return error(failure.code(), "{}; and some of what was made is still there: {}",
               message_of(failure), absl::StrJoin(left, "; and "));
}

// The agents would notice too, but only after gigabytes had been filled.
Status check_names_are_free(const Client& client, const AgentClient::Names& names) {
  std::vector<KeyRange> keys;
  for (const std::string& name : names) keys.push_back(KeyRange::only(keys::vm(name)));
  ASSIGN_OR_RETURN(const Ownership taken, Ownership::read(client.store(), keys));
  if (taken.vms().empty()) return ok();
  const records::Vm& vm = taken.vms().begin()->second;
  return error(Code::kAlreadyExists,
               "there is a VM {} already, on {}: delete it, or rename the scenario's VMs",
               vm.name(), vm.host());
}

}  // namespace

Result<api::Template> make_template(const AgentClient& agent, const TemplateSpec& spec,
                                    const PageFile* content, uint64_t id) {
  api::TemplatePiece::Header header;
  header.set_name(spec.name);
  header.set_pages(spec.pages);
  if (content != nullptr) return agent.create_template(header, content->source_for(spec), id);
  header.mutable_generated()->set_seed(spec.seed);
  header.mutable_generated()->set_zero_fraction(spec.zero_fraction);
  return agent.create_template(header, {}, id);
}

api::CreateVmsRequest request_for(const GuestSet& set, const std::vector<WorkloadSpec>& guests) {
  api::CreateVmsRequest request;
  if (set.clone_of.empty()) {
    request.set_template_name(set.template_name);
  } else {
    request.set_clone_of(set.clone_of);
  }
  for (uint32_t i = 0; i < set.count; ++i) {
    api::CreateVmsRequest::Guest& guest = *request.add_guests();
    guest.set_name(guests[i].name);
    guest.set_boot(to_boot_string(guests[i]));
    const MergedPages merged = merged_pages(guests[i], set.pages, i, set.count);
    guest.mutable_merged_pages()->Add(merged.pages.begin(), merged.pages.end());
    guest.mutable_merged_frames()->Add(merged.frames.begin(), merged.frames.end());
  }
  const MergedPool pool = merged_pool(guests.front(), set.pages, set.count);
  request.mutable_pool()->set_frames(pool.frames);
  request.mutable_pool()->set_seed(pool.seed);
  request.mutable_pool()->set_from_origin(pool.from_origin);
  return request;
}

Result<Vms> apply_scenario(const Client& client, const Scenario& scenario,
                           const ApplyOptions& options) {
  if (options.source == options.destination) {
    return invalid("{} cannot be both the source and the destination", options.source);
  }
  std::optional<PageFile> content;
  if (scenario.needs_content_file() && options.content_file.empty()) {
    return invalid(
        "the scenario has `content = \"file\"`: name a memory image with --content-file");
  }
  if (!options.content_file.empty()) {
    ASSIGN_OR_RETURN(content, PageFile::open(options.content_file));
  }
  ASSIGN_OR_RETURN(Side source, side_of(client, options.source));
  ASSIGN_OR_RETURN(Side destination, side_of(client, options.destination));
  const AgentClient::Names names = guest_names(scenario);
  RETURN_IF_ERROR(check_names_are_free(client, names));

  std::set<std::string> new_names;
  for (const TemplateSpec& spec : scenario.templates) {
    if (absl::IsNotFound(client.registry().find_template(spec.name).status()))
      new_names.insert(spec.name);
  }
  Builder builder(scenario, std::move(new_names), std::move(source), std::move(destination));
  Status built = builder.make_templates(content ? &*content : nullptr);
  if (built.ok()) built = builder.make_guests();
  if (built.ok() && !options.paused) built = builder.resume_guests();
  if (!built.ok()) return builder.undo(client.registry(), built);

  Vms vms;
  for (const std::string& name : names) vms.push_back(builder.vm(name));
  return vms;
}

}  // namespace caravan
