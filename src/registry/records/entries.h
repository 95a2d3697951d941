#pragma once

// What the registry and those who ask it have in common.

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/outcome.h"
#include "migration/evidence/states.h"
#include "proto/records.pb.h"
#include "registry/records/account.h"

namespace caravan {

inline constexpr Duration kAliveInterval = 1500ms;  // Between an agent's signs of life.
inline constexpr Duration kLongestSilence = 5s;     // After that a host is not alive.
inline constexpr size_t kMaxGroup = 1000;           // The VMs that one write can hold.
// What a revival adds to a VM's epoch. It is more moves than a VM makes.
inline constexpr uint64_t kRevivalLeap = 1'000'000;

struct HostEntry {
  records::Host record;
  bool alive = false;  // A sign of life. It never decides who owns anything.
  bool cordoned = false;
  std::string cordoned_by;
  std::string cordon_reason;
  bool held = false;  // A roll's hook may reinstall it, so its copies stand in for no others.
  api::Host figures;  // As its agent last published them.
};

// A roll cordons in the name of its operator, followed by this and its id.
inline constexpr const char* kForRoll = ", for roll ";
// Whether a roll that services the host will lift such a cordon.
inline bool is_only_a_rolls(std::string_view by, std::string_view reason) {
  return by.find(kForRoll) != std::string_view::npos && reason.empty();
}

// An agent's standing in the registry. Its writes fail with ABORTED once a later one has its name.
struct Incarnation {
  std::string host;
  uint64_t number = 0;
};

struct MigrationEntry : Decision {
  bool open = false;  // Not closed yet: `record.status` is not final.
  // With its rounds. Once it is closed, that is only the state and the VMs that were confirmed.
  Account account;
  // The source's final status, while copies in quarantine keep the record open.
  // Or the one that a command has heard, of a migration that the source could not close.
  std::optional<api::Migration> ending;
  // If the destination has put copies in quarantine, the only ones that it may still have.
  std::optional<std::vector<std::string>> kept;
  // Looked up only while the record may be open for its source's sake.
  bool source_deleted = false;

  // Nobody waits for a source that has been deleted. So it has ended, whoever closes its record, as
  // soon as the destination has had its say and keeps no copy.
  bool is_over_without_source() const;
  // Its final status if the source says no more. No copy is left in quarantine there.
  api::Migration end_without_source() const;
};

// What some keys must hold, by their names for keys::proviso. An empty value means no key.
using Provisos = std::map<std::string, std::string>;

struct TemplateVerdict {
  records::Holding holding;  // As reported, but with each copy tagged or not as it should be.
  bool conflicted = false;
};

struct TemplateCopies {
  std::map<std::string, records::Holding> by_host;  // Whether that is alive or not.
  bool conflicted = false;
};

// In a recovery, bytes may be copied once a host has reported them. A VM is made from them only
// when no awaited host could still dispute the name.
enum class TemplateUse { kCopy, kNewVm };

// Asks a host whether its file of a template is sound.
using Vouches = std::function<bool(const std::string& host, const records::Template&)>;

}  // namespace caravan
