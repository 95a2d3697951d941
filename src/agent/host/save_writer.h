#pragma once

#include <list>
#include <optional>

#include "agent/host/crew.h"
#include "agent/host/save_file.h"
#include "agent/host/save_ledger.h"
#include "migration/transfer/audit.h"
#include "migration/transfer/sender.h"

namespace caravan {

// Writes a group to a file, as one more destination of a Sender. Call it with the lock, which it
// releases. The guests run on when it is destroyed, unless something else stops them by then.
class SaveWriter {
 public:
  // `progress` is called now and then, and may end the save.
  SaveWriter(Host& host, SaveFolder& folder, const Group& group, const std::string& id,
             std::function<Status()> progress) REQUIRES(host_lock);

  // In this order. The first two fail if the disk is too small.
  Status survey() REQUIRES(host_lock);
  Status create(const std::string& file) REQUIRES(host_lock);
  // Writes what the guests are not writing, while they run. It may be left out.
  Status copy_ahead() REQUIRES(host_lock);
  // Stops them, writes the rest, audits it, and makes the file's bytes durable. From then on their
  // stops do not lapse.
  Status finish() REQUIRES(host_lock);

  void describe(api::Migration& status) const;
  const saved::Roster& roster() const { return roster_; }
  const std::string& culprit() const { return culprit_; }  // The VM to blame for a failure, if any.

 private:
  Status tend() REQUIRES(host_lock);
  Status hold_guests() REQUIRES(host_lock);
  Status blame(const Vm& vm, std::string_view why);
  void harvest();
  Status write_pages(int coolest, int hottest) REQUIRES(host_lock);
  Status write(Message& message) REQUIRES(host_lock);
  Status stop_guests() REQUIRES(host_lock);
  Status write_image(GuestIndex guest, saved::Index::Guest& entry) REQUIRES(host_lock);
  Status write_index(saved::Index index);

  Host& host_;
  SaveFolder& folder_;
  const Group& group_;
  const std::function<Status()> progress_;
  const uint64_t audit_seed_ = host_.platform.fresh_seed();
  Sender sender_;
  Audit audit_;
  Crew crew_;

  saved::Roster roster_;
  saved::Head head_;
  uint64_t needed_bytes_ = 0;
  uint64_t free_bytes_ = 0;
  std::optional<SaveFile> file_;
  std::optional<SaveLedger> ledger_;
  std::vector<std::string> batches_;  // Encoded.
  std::list<Message> spare_messages_;
  Instant harvested_at_;
  std::list<Vm::Stop> stops_;
  std::optional<Instant> stopped_at_;
  uint64_t pages_verified_ = 0;
  std::string culprit_;
};

}  // namespace caravan
