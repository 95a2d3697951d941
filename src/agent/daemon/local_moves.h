#pragma once

// Migrations that need no member. journal/local.md has the design.
//
// The destination keeps an Arbiter (registry/arbiter.h) for each, and the source asks that over the
// data port. Both reach it through a HostRegistry, so the rest of the agent treats it as it does
// etcd.

#include <atomic>
#include <map>
#include <memory>
#include <string>

#include "agent/daemon/move_file.h"
#include "agent/daemon/site_file.h"
#include "agent/host/arbiters.h"
#include "agent/host/migrations.h"
#include "proto/local.pb.h"
#include "registry/arbiter.h"

namespace caravan {

// Thread-safe. Call its own methods without the host's lock.
class LocalMoves final : public Arbiters {
 public:
  // It must last as long as the process.
  LocalMoves(Host& host, Migrations& migrations, SiteFile& site, std::filesystem::path folder,
             TlsContext tls, Endpoint data_address);

  void recover();  // Takes up those of the last agent. It does not wait for their peers.
  Result<api::Migration> start(const api::LocalDrainRequest& request, const std::string& by);
  // Runs the copies among these that a local move keeps stopped, though its other end may run them.
  Result<std::vector<std::string>> force_home(const std::vector<std::string>& vms);
  Status serve(const Caller& source);            // An ARBITER stream.
  Status serve_base(const Caller& destination);  // For an agent that serves no templates yet.

  bool any() const { return !all().empty(); }
  bool under_way() const;
  SiteFile& site() const { return site_; }
  // Gives the registry the endings of those from this host, and drops old notes.
  void tend();

  std::shared_ptr<HostRegistry> of(const std::string& id) override;
  std::vector<calls::Deed> deeds() const override;
  void forget(const calls::Deed& deed) override;

 private:
  struct Move {
    Move(LocalMoves& moves, const calls::LocalMove& note);

    const std::string id;
    const std::string source;
    const std::string destination;
    const uint64_t incarnation;
    MoveFile file;
    HostRegistry registry;
    std::optional<Arbiter> arbiter;  // On the destination.

    // On the source.
    bool dry_run = false;
    bool ignore_rules = false;
    std::atomic<bool> noted = false;  // This agent has had the file written.
    std::atomic<Instant> needed_at = Clock::now();
  };
  using Moves = std::vector<std::shared_ptr<Move>>;

  std::shared_ptr<Move> find(const std::string& id) const;
  Moves all() const;
  bool holds_copies(const Move& move) const;

  // The source's side.
  Result<calls::Answer> ask(Move& move, const calls::Request& request);
  Status prepare_opening(const Move& move, calls::Plea& plea) const;
  void sign_leave(Move& move, calls::Plea& plea);
  Result<calls::Answer> send(Move& move, const calls::Plea& plea) const;
  Status give_up_arbiter(const std::string& id);

  // The destination's side.
  Result<calls::Answer> hear(const wire::Hello& hello, const calls::Plea& plea);
  Status admit(const calls::Plea& plea) const;
  Status open(const calls::Plea& plea);

  Host& host_;
  Migrations& migrations_;
  SiteFile& site_;
  const std::filesystem::path folder_;
  const TlsContext tls_;
  const std::string address_;
  mutable Mutex mutex_;             // Taken after the host's lock.
  Moves moves_ GUARDED_BY(mutex_);  // Oldest first.
};

// Unless the note has one of the same move.
void add_deed(calls::LocalMove& note, const calls::Deed& deed);

}  // namespace caravan
