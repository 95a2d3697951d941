#pragma once

// What one drain knows of its source's neighbours: their figures, and how they have answered it.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/client/client.h"
#include "plan/layout.h"
#include "plan/rules.h"
#include "plan/split.h"

namespace caravan {

class Neighbours {
 public:
  Neighbours(const Client& client, std::string source, const RuleMap& rules)
      : client_(client), source_(std::move(source)), rules_(rules) {}

  // Those that can take the whole group and have refused nothing, the best first. `bound` are the
  // group's.
  Result<std::vector<api::Host>> fitting(const api::Census& group, const Bindings& bound);
  // A split in several parts, or none. As a last resort, it gives a part to a host that has found
  // the whole too large.
  Result<Split> divide(const api::Census& group, const Bindings& bound, bool last_resort);

  void note_refusal(const std::string& host, const api::Migration& answer,
                    const api::Census& offered, bool of_a_part);
  // A dry run takes no room, so its later parts must be told of its earlier ones.
  void pretend(const std::string& host, const api::Census& part);

  // Whether any was passed over without an answer.
  bool any_silent() const;
  // Lets those be tried again. Returns whether there were any.
  bool pardon_silent();

  std::vector<api::Host> as_last_seen() const;
  // The candidates, as `fitting` last found them.
  api::Placement describe(bool refusals_first) const;

 private:
  struct Refusal {
    enum class Kind { kSilent, kOfTheWhole, kOfAnything };
    Kind kind;
    api::Placement::Candidate candidate;
  };

  // The best first, without those that have refused, unless it was in a way that is `forgiven`.
  Result<std::vector<api::Host>> read(const api::Census& group,
                                      std::optional<Refusal::Kind> forgiven = {});

  const Client& client_;
  const std::string source_;
  const RuleMap& rules_;
  Fleet seen_;
  std::map<std::string, std::vector<api::Census>> pretended_;
  std::vector<Refusal> refusals_;
  std::vector<api::Placement::Candidate> open_;
  std::vector<api::Placement::Candidate> barred_;  // By a rule.
};

}  // namespace caravan
