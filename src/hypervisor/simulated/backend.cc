#include "hypervisor/simulated/backend.h"

#include <bit>
#include <cstring>

#include "base/process.h"
#include "hypervisor/process/instance.h"

namespace caravan {
namespace {

static_assert(std::endian::native == std::endian::little, "CpuState crosses the wire as it is");

// Its CpuState is all of its state. A clone takes none of that over.
class SimulatedExecution final : public ProcessExecution {
 public:
  SimulatedExecution(const Environment& environment, const GuestRegion& region, bool mortal)
      : ProcessExecution(environment, region), mortal_(mortal) {}

  bool memory_outlives_process() const override { return !mortal_; }
  std::string save_state() const override {
    return {reinterpret_cast<const char*>(&control().cpu), sizeof(CpuState)};
  }
  Status check_state(std::string_view state) const override {
    if (state.size() == sizeof(CpuState)) return ok();
    return invalid("a state of {} bytes is not a CPU's", state.size());
  }
  CpuState store_state(std::string_view state) override {
    CpuState cpu;
    std::memcpy(&cpu, state.data(), sizeof cpu);
    return cpu;
  }

 private:
  const bool mortal_;
};

// It keeps a ReadSet on loan.
class SimulatedLending final : public RedoLending {
 public:
  using RedoLending::RedoLending;

  void begin(uint64_t seed) override {
    RedoLending::begin(seed);
    region_.read_set().take([](PageNumber) {});
    region_.control().hash_seed = seed;
    region_.control().tracks_reads = true;
  }

  Checkpoint take_checkpoint() override {
    Checkpoint checkpoint = RedoLending::take_checkpoint();
    const ReadSet read_set = region_.read_set();
    // A write fault marks a page too, and the guest may not have touched it yet.
    for (const PageNumber page : checkpoint.written)
      read_set.add(page, store_.arena().read(region_.page_table().get(page).frame));
    Checkpoint::Reads& reads = checkpoint.reads.emplace();
    reads.found = read_set.take([&](PageNumber page) { reads.pages.push_back(page); });
    return checkpoint;
  }

  void end() override { region_.control().tracks_reads = false; }
};

class SimulatedGuest final : public ProcessGuest {
 public:
  SimulatedGuest(Hypervisor& host, GuestRegion region, bool mortal)
      : ProcessGuest(std::move(region)),
        execution_(host.environment(), *region_, mortal),
        memory_(host.store(), *region_, execution_, region_->pages()),
        output_(*region_, execution_),
        lending_(host.store(), *region_, execution_, memory_) {}

  ProcessExecution& execution() override { return execution_; }
  ArenaMemory& memory() override { return memory_; }
  Output& output() override { return output_; }
  RedoLending* lending() override { return &lending_; }

 private:
  SimulatedExecution execution_;
  ArenaMemory memory_;
  ProcessOutput output_;
  SimulatedLending lending_;
};

class SimulatedKind final : public GuestKind {
 public:
  explicit SimulatedKind(bool mortal) : mortal_(mortal) {}

 private:
  bool made(PageView) const override { return true; }
  bool runs(std::string_view) const override { return true; }

  Result<std::string> boot_for(PageView, const GuestWishes& wishes) const override {
    if (wishes.init.empty()) return wishes.workload;
    return invalid(
        "--init needs a template that was made with --qemu; a simulated VM has no console");
  }
  Result<std::unique_ptr<ProcessGuest>> create(Hypervisor& host,
                                               const GuestSpec& spec) const override {
    ASSIGN_OR_RETURN(GuestRegion region, GuestRegion::create(spec.pages, spec.boot));
    return reopen(host, std::move(region));
  }
  std::unique_ptr<ProcessGuest> reopen(Hypervisor& host, GuestRegion region) const override {
    return std::make_unique<SimulatedGuest>(host, std::move(region), mortal_);
  }
  std::vector<std::string> command() const override { return {guest_program()}; }

  const bool mortal_;
};

}  // namespace

const GuestKind& simulated_kind(bool mortal) {
  static const SimulatedKind kUsual(false);
  static const SimulatedKind kMortal(true);
  return mortal ? kMortal : kUsual;
}

}  // namespace caravan
