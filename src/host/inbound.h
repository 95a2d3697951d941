#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "host/driver.h"
#include "migration/destination.h"

namespace caravan {

// A migration to this host, from the source's first connection to its record in the registry.
class Inbound {
 public:
  Inbound(Host& host, std::string id, std::string source);

  const std::string& id() const { return id_; }

  // Each of these takes the migration to its end, in the calling thread.
  void run(std::shared_ptr<Carrier> link);
  // With the guests that an earlier agent left, which may be none.
  void recover(Group adopted);

  // As far as this end knows. Empty for a dry run, which has no record. Thread-safe.
  std::optional<api::Migration> status() const;

 private:
  Destination::Ticket fetch_ticket();
  void read_record();
  void recover_record();
  // With no guests here, only the record waits for the outcome. Returns the status to close it
  // with, which gives `reason` if it has aborted.
  std::optional<api::Migration> settle_record(const std::string& reason);
  void finish();
  void attend();
  void close_record(const api::Migration& status);
  // With the lock.
  api::Migration::State state() const;
  void publish();

  Host& host_;
  const std::string id_;
  const std::string source_;
  std::optional<records::Migration> record_;
  Driver driver_;
  std::optional<Destination> destination_;  // Guarded by the host's lock.

  mutable std::mutex mutex_;  // Taken after the host's lock.
  std::optional<api::Migration> status_;
};

}  // namespace caravan
