#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "agent/daemon/agent.h"
#include "agent/host/host.h"
#include "base/background_writer.h"
#include "proto/arbiter.pb.h"

namespace caravan {

// What a host has last heard of its site, kept in its state folder for a local move: its
// neighbours, the rules that bind its VMs, its cordon, and the ports that are taken. Thread-safe.
class SiteFile {
 public:
  static constexpr Duration kGoodFor = 7 * 24h;

  explicit SiteFile(const AgentOptions& options);

  void hear(const calls::Synced& answer);  // It does not wait for the disk.
  // Asks the registry for any news, and tells it of a local drain's cordon. For one thread.
  void refresh(Host& host);

  calls::Site site() const;
  bool has_neighbours() const { return !site().neighbours().empty(); }
  Status check_recent() const;
  Result<records::Host> neighbour(const std::string& name) const;  // Or else the only one.
  void add(const calls::Binding& binding);                         // Of a VM that is coming.

  Status check_uncordoned() const;
  void note_drain(const std::string& by);
  Status uncordon();  // It cannot lift one that the registry has.

  // `choose`, but what it is shown and what it gives are remembered.
  PortBlocks::Choice remembering(const PortBlocks::Choice& choose);
  void choose_alone(const PortBlocks::Choice& choose);

 private:
  void change(const std::function<void(calls::SiteMemo&)>& edit);
  calls::SiteMemo memo() const;
  void write() const;

  const std::string host_;
  const std::filesystem::path file_;
  Mutex cordoning_;  // Held while the registry is told, and taken first.
  mutable Mutex mutex_;
  calls::SiteMemo memo_ GUARDED_BY(mutex_);
  uint64_t edition_ GUARDED_BY(mutex_) = 0;
  // These two belong to `refresh`.
  std::optional<uint64_t> asked_;  // A digest of all that the last answer rests on.
  Instant next_question_{};
  BackgroundWriter writer_{[this] { write(); }};
};

}  // namespace caravan
