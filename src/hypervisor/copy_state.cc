#include "hypervisor/copy_state.h"

#include <array>

#include "base/check.h"

namespace caravan::copy_state {
namespace {

// A state as it lies beside a guest.
struct Marks {
  Standing standing;
  bool committed = false;
  bool quarantined = false;
  bool before_leave = false;
  bool runs_ahead = false;
};

Marks marks_of(Creating) { return {Standing::kCreating}; }
Marks marks_of(Resident) { return {Standing::kResident}; }
Marks marks_of(Lent state) {
  return {Standing::kLent, state.committed, /*quarantined=*/false, state.before_leave};
}
Marks marks_of(Ahead state) {
  return {.standing = Standing::kLent, .committed = state.committed, .runs_ahead = true};
}
Marks marks_of(Arriving) { return {Standing::kArriving}; }
Marks marks_of(InDoubt state) { return {Standing::kInDoubt, state.committed}; }
// Even if it was a resident, since a later agent runs every resident that it finds.
Marks marks_of(Quarantined state) {
  return {.standing = state.arrived ? Standing::kInDoubt : Standing::kLent,
          .committed = state.committed,
          .quarantined = true,
          .runs_ahead = state.ran_ahead};
}
Marks marks_of(Gone) { return {Standing::kGone}; }
Marks marks_of(Saved) { return {Standing::kSaved}; }

}  // namespace

State of(const Metadata& metadata) {
  const bool committed = metadata.committed;
  switch (metadata.standing) {
    case Standing::kCreating:
      return Creating{};
    case Standing::kResident:
      return Resident{};
    case Standing::kLent:
      if (metadata.quarantined) return Quarantined{false, metadata.runs_ahead, committed};
      if (metadata.runs_ahead) return Ahead{committed};
      return Lent{metadata.before_leave, committed};
    case Standing::kArriving:
      return Arriving{};
    case Standing::kInDoubt:
      if (metadata.quarantined) return Quarantined{.arrived = true, .committed = committed};
      return InDoubt{committed};
    case Standing::kSaved:
      return Saved{};
    case Standing::kGone:
      break;
  }
  return Gone{};
}

bool may_follow(const State& from, const State& to) {
  // clang-format off
  constexpr std::array<std::array<int, std::variant_size_v<State>>, std::variant_size_v<State>> kTable{{
  //   Creating  Resident  Lent  Ahead  Arriving  InDoubt  Quarantined  Gone  Saved
      {0,        1,        0,    0,     0,        0,       0,           1,    0},  // From Creating.
      {0,        1,        1,    0,     0,        0,       1,           1,    1},  // From Resident.
      {0,        1,        1,    1,     0,        0,       1,           1,    0},  // From Lent.
      {0,        1,        0,    1,     0,        0,       1,           1,    0},  // From Ahead.
      {0,        0,        0,    0,     0,        1,       0,           1,    1},  // From Arriving.
      {0,        1,        0,    0,     1,        1,       1,           1,    0},  // From InDoubt.
      {0,        1,        0,    0,     0,        0,       1,           1,    1},  // From Quarantined.
      {0,        0,        0,    0,     0,        0,       0,           1,    0},  // From Gone.
      {0,        1,        0,    0,     0,        0,       1,           1,    0},  // From Saved.
  }};
  // clang-format on
  return kTable.at(from.index()).at(to.index()) == 1;
}

void change(Metadata& metadata, const State& to) {
  if (metadata.standing == Standing::kGone) return;
  CHECK(may_follow(of(metadata), to));
  const Marks marks = std::visit([](auto state) { return marks_of(state); }, to);
  // The other marks mean nothing beside these two. Those of a copy that is gone say what it was.
  if (marks.standing == Standing::kResident || marks.standing == Standing::kGone)
    metadata.standing = marks.standing;
  if (marks.standing == Standing::kGone) return;
  metadata.quarantined = marks.quarantined;
  metadata.runs_ahead = marks.runs_ahead;
  metadata.before_leave = marks.before_leave;
  metadata.committed = marks.committed;
  metadata.standing = marks.standing;
}

}  // namespace caravan::copy_state
