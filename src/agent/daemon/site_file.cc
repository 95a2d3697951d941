#include "agent/daemon/site_file.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include "agent/daemon/token.h"
#include "base/file.h"
#include "base/random.h"
#include "base/units.h"

namespace caravan {

using calls::SiteMemo;

SiteFile::SiteFile(const AgentOptions& options)
    : host_(options.name), file_(options.state_dir / (host_ + ".site")) {
  const uint64_t fleet = hash_text(key_of_authority(options));
  const Result<Fd> file = open_file(file_, O_RDONLY | O_NONBLOCK);
  if (!file.ok() || !memo_.ParseFromFileDescriptor(file->get()) || memo_.fleet() != fleet)
    memo_.Clear();
  memo_.set_fleet(fleet);
}

SiteMemo SiteFile::memo() const {
  const MutexLock lock(mutex_);
  return memo_;
}

void SiteFile::change(const std::function<void(SiteMemo&)>& edit) {
  const MutexLock lock(mutex_);
  const std::string before = memo_.SerializeAsString();
  edit(memo_);
  if (memo_.SerializeAsString() != before) writer_.request();
}

// Without it, only the next agent cannot move VMs locally, and says why.
void SiteFile::write() const {
  replace_file(file_, memo().SerializeAsString(), 0600).IgnoreError();
}

void SiteFile::hear(const calls::Synced& answer) {
  change([&](SiteMemo& memo) REQUIRES(mutex_) {
    edition_ = answer.site_edition();
    memo.set_cordoned(answer.notices().cordoned());
    if (std::abs(unix_ms() - memo.heard_unix_ms()) > 10min / 1ms) memo.set_heard_unix_ms(unix_ms());
  });
}

void SiteFile::refresh(Host& host) {
  MutexLock lock(mutex_);
  uint64_t question = edition_;
  const bool has_rules = memo_.site().has_rules();
  const bool drained = !memo_.drained_by().empty();
  lock.unlock();
  if (!drained && !has_rules && question == asked_) return;

  std::vector<records::Vm> vms;
  {
    const Locked locked(host.lock);
    if (host.registry_away) return;
    for (const auto& [name, vm] : host.hypervisor.vms()) vms.push_back(host.record_of(*vm));
  }
  if (drained) {
    const MutexLock cordoning(cordoning_);
    if (const std::string by = memo().drained_by(); !by.empty() && host.registry.cordon(by).ok()) {
      change([](SiteMemo& memo) {
        memo.set_cordoned(true);
        memo.clear_drained_by();
      });
    }
  }
  for (const records::Vm& vm : vms) question = has_rules ? mix(question, vm.uid()) : question;
  if (question == asked_ || Clock::now() < next_question_) return;
  const Result<calls::Site> site = host.registry.find_site(vms);
  // All hosts of a site ask at each change in it, so those of a large one ask less often.
  next_question_ = Clock::now() + (site.ok() ? site->neighbours_size() * 100ms : 3s);
  if (!site.ok()) return;
  asked_ = question;
  change([&](SiteMemo& memo) { *memo.mutable_site() = *site; });
}

calls::Site SiteFile::site() const { return memo().site(); }

Status SiteFile::check_recent() const {
  const SiteMemo known = memo();
  if (!known.has_site()) {
    return error(Code::kFailedPrecondition,
                 "host {} knows nothing of its site, since {} is missing and no member has told it",
                 host_, file_.string());
  }
  if (unix_ms() - known.heard_unix_ms() <= kGoodFor / 1ms) return ok();
  return error(Code::kFailedPrecondition,
               "host {} has heard no member since {}, and trusts its rules and revocations for "
               "only {} days; `caravan drain --to-disk` needs neither",
               host_, format_utc(known.heard_unix_ms()), kGoodFor / 24h);
}

Result<records::Host> SiteFile::neighbour(const std::string& name) const {
  RETURN_IF_ERROR(check_recent());
  const calls::Site known = site();
  std::vector<std::string> names;
  for (const records::Host& each : known.neighbours()) {
    if (each.name() == name || (name.empty() && known.neighbours_size() == 1)) return each;
    if (names.size() < 8) names.push_back(each.name());
  }
  if (names.empty())
    return error(Code::kNotFound, "host {} knows of no neighbour; see `--to-disk`", host_);
  if (name.empty()) return invalid("name a neighbour with --to: {}", fmt::join(names, ", "));
  return error(Code::kNotFound, "host {} knows of no neighbour named '{}', but of {}", host_, name,
               fmt::join(names, ", "));
}

void SiteFile::add(const calls::Binding& binding) {
  change([&](SiteMemo& memo) {
    const auto same = [&](const calls::Binding& each) {
      return each.uid() == binding.uid() && each.rule() == binding.rule();
    };
    if (std::ranges::none_of(memo.site().bindings(), same))
      *memo.mutable_site()->add_bindings() = binding;
  });
}

Status SiteFile::check_uncordoned() const {
  const SiteMemo known = memo();
  if (!known.cordoned() && known.drained_by().empty()) return ok();
  return error(Code::kFailedPrecondition,
               "host {0} is cordoned and takes no VMs; see `caravan host uncordon {0}{1}`", host_,
               known.cordoned() ? "" : " --agent IP:PORT");
}

void SiteFile::note_drain(const std::string& by) {
  change([&](SiteMemo& memo) { memo.set_drained_by(by.empty() ? host_ : by); });
  writer_.flush(5s);
}

Status SiteFile::uncordon() {
  const MutexLock cordoning(cordoning_);
  if (memo().cordoned()) {
    return error(
        Code::kFailedPrecondition,
        "the registry has the cordon of {}, so only a member can lift it; leave --agent out",
        host_);
  }
  change(&SiteMemo::clear_drained_by);
  writer_.flush(5s);
  return ok();
}

PortBlocks::Choice SiteFile::remembering(const PortBlocks::Choice& choose) {
  return [this, choose](const PortBlocks& others) {
    PortBlocks own = choose(others);
    std::set<int> all = others.first_ports;
    all.insert(own.first_ports.begin(), own.first_ports.end());
    change([&](SiteMemo& memo) {
      memo.mutable_first_ports()->Assign(all.begin(), all.end());
      memo.set_latest_port(own.latest);
    });
    return own;
  };
}

void SiteFile::choose_alone(const PortBlocks::Choice& choose) {
  const SiteMemo known = memo();
  remembering(choose)(
      {{known.first_ports().begin(), known.first_ports().end()}, known.latest_port()});
  writer_.flush(1s);
}

}  // namespace caravan
