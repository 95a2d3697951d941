#pragma once

// What one drain knows of its source's neighbours: their figures, the rules, and how they have
// answered it. It only advises, and admission decides. This does no I/O.

#include <optional>
#include <string>
#include <vector>

#include "plan/layout.h"
#include "plan/rules.h"

namespace caravan {

class SiteView {
 public:
  enum class Refusal { kSilent, kOfTheWhole, kOfAnything };

  SiteView(std::string source, const std::vector<api::Host>& neighbours, RuleMap rules = {});

  const std::string& source() const { return source_; }
  const RuleMap& rules() const { return rules_; }
  const api::Host& host(const std::string& name) const { return hosts_.at(name); }
  Bindings bindings_of(const api::Census& group) const;
  // The best for `group` first, without those that have refused, unless in a way that is
  // `forgiven`.
  std::vector<api::Host> open_to(const api::Census& group,
                                 std::optional<Refusal> forgiven = {}) const;
  bool has(Refusal kind) const;
  std::vector<api::Placement::Candidate> refusers() const;

  void note_refusal(const std::string& host, Refusal kind, const api::Census& offered,
                    const std::string& reason);
  // Admission has found that much.
  void note_room(const std::string& host, uint64_t bytes);
  void note_arrival(const std::string& host, const api::Census& part);
  // Lets the silent be tried again. Returns whether there were any.
  bool pardon_silent();

 private:
  std::string source_;
  Fleet hosts_;
  RuleMap rules_;
  std::vector<std::pair<Refusal, api::Placement::Candidate>> refusals_;
};

// As `assess`, for a host that will not do whatever its figures say.
api::Placement::Candidate ruled_out(const api::Census& group, const api::Host& host,
                                    const std::string& reason);

}  // namespace caravan
