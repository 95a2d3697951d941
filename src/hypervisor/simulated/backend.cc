#include "hypervisor/simulated/backend.h"

#include "base/process.h"
#include "hypervisor/process/instance.h"
#include "hypervisor/process/lending.h"
#include "hypervisor/process/output.h"
#include "hypervisor/simulated/guest/line_log.h"
#include "hypervisor/simulated/scenario/layout.h"
#include "hypervisor/simulated/scenario/workload_spec.h"

namespace caravan {
namespace {

class SimulatedLending final : public RedoLending {
 public:
  using RedoLending::RedoLending;

  Checkpoint take_checkpoint() override {
    Checkpoint checkpoint = RedoLending::take_checkpoint();
    const LineLog log(region_);
    for (const PageNumber page : checkpoint.written) checkpoint.lines.push_back(log[page]);
    for (const PageNumber page : checkpoint.written) log[page] = 0;
    return checkpoint;
  }
};

class SimulatedGuest final : public ProcessGuest {
 public:
  SimulatedGuest(Hypervisor& host, GuestRegion region)
      : ProcessGuest(std::move(region)),
        execution_(host.environment(), *region_),
        memory_(host.store(), *region_, execution_, region_->pages()),
        output_(*region_, execution_),
        lending_(host.store(), *region_, execution_, memory_.address_space()) {}

  ProcessExecution& execution() override { return execution_; }
  ArenaMemory& memory() override { return memory_; }
  Output& output() override { return output_; }
  // A guest that an earlier release started has no queue for its requests.
  Lending* lending() override { return region_->queue() != nullptr ? &lending_ : nullptr; }

 private:
  ProcessExecution execution_;
  ArenaMemory memory_;
  ProcessOutput output_;
  SimulatedLending lending_;
};

class SimulatedKind final : public GuestKind {
  bool made(PageView) const override { return true; }
  bool runs(std::string_view) const override { return true; }

  // A guest that cannot boot only exits, and its caller would not hear why.
  Result<std::string> boot_for(PageView, const GuestWishes& wishes) const override {
    RETURN_IF_ERROR(parse_boot_string(wishes.workload).status());
    if (wishes.pages < kMinGuestPages) {
      return invalid("a VM needs at least {} pages, and its template has {}", kMinGuestPages,
                     wishes.pages);
    }
    if (wishes.init.empty()) return wishes.workload;
    return invalid(
        "--init needs a template that was made with --qemu; a simulated VM has no console");
  }

  Result<std::unique_ptr<ProcessGuest>> create(Hypervisor& host,
                                               const GuestSpec& spec) const override {
    ASSIGN_OR_RETURN(GuestRegion region,
                     GuestRegion::create(spec.pages, spec.boot, LineLog::kBytes));
    return reopen(host, std::move(region));
  }
  std::unique_ptr<ProcessGuest> reopen(Hypervisor& host, GuestRegion region) const override {
    return std::make_unique<SimulatedGuest>(host, std::move(region));
  }
  std::vector<std::string> command() const override { return {guest_program()}; }
};

}  // namespace

std::shared_ptr<const GuestKind> simulated_kind() { return std::make_shared<SimulatedKind>(); }

}  // namespace caravan
