#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim/move.h"
#include "sim/network.h"

namespace caravan::sim {

struct World;

// Checks P12, of migrations that have a deadline.
//
// A guest never waits behind one of lower priority. This goes by the wire alone: the maps and the
// stale lists say what each guest lacks, and the stamps say in which order the source chose.
//
// What is reported as moved survives the source's death at any instant. So by the time that it is
// reported, the destination must hold all of it and need nothing more from the source.
class Priorities final : Tap {
 public:
  explicit Priorities(World& world);

  // Call it with whatever anybody reports.
  void hear(const Move& move, const std::string& speaker, const api::Migration& status);

 private:
  struct Lack {
    std::set<uint32_t> pages;
    std::map<uint32_t, uint32_t> shares;  // By page.
  };
  struct Ledger {
    std::vector<Lack> guests;
    std::vector<int64_t> priorities;
    std::map<uint32_t, int64_t> share_priorities;
    google::protobuf::RepeatedPtrField<wire::Offer::Template> templates;
    wire::Claim claim;
    std::set<uint32_t> shares_sent;  // And those that the destination had.
    uint32_t next_stamp = 1;         // 0 is whichever comes next.
    uint32_t built_by = UINT32_MAX;  // The stamp of the first private page.
    // Streams overtake each other, so these wait for the stamps before them.
    std::map<uint32_t, std::pair<Lane, wire::Header>> early;
    std::set<std::string> reported;
  };

  void sent(const Crossing& crossing) override;
  void delivered(const Crossing& crossing) override;
  static void note_linked(Ledger& ledger, const wire::Accept& accept);
  static void enter(Ledger& ledger, const wire::Map& map);
  void check(const Move& move, Ledger& ledger, const wire::Frames& frames, Lane lane);

  World& world_;
  std::map<std::string, Ledger> ledgers_;  // By migration.
};

}  // namespace caravan::sim
