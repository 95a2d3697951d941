#pragma once

#include <list>
#include <optional>

#include "agent/saves/crew.h"
#include "migration/save/save_contents.h"
#include "migration/transfer/audit.h"
#include "migration/transfer/sender.h"

namespace caravan {

// Writes a group to a file, as one more destination of a Sender. Call it with the lock, which it
// releases. The guests run on when it is destroyed, unless something else stops them by then.
//
// One thread does the work, and may hang with the disk. Another looks after the guests meanwhile.
class SaveWriter {
 public:
  enum class Manner {
    kLive,    // The guests run until most has been written.
    kStill,   // They stop first, so that no page is written twice.
    kDryRun,  // It writes for the `trial` at most, to learn the disk's speed.
  };

  // A hundredth is for the tables, and for what the guests write meanwhile.
  static uint64_t bytes_for(uint64_t frames) { return frames * (kPageBytes + kPageBytes / 100); }

  // The `roster` has all that is not about the guests or the file.
  SaveWriter(Host& host, SaveFolder& folder, Group group, saved::Roster roster) REQUIRES(host_lock);

  // The work. If it succeeds, and was no dry run, the guests are stopped for good, and the file is
  // durable and has passed the audit.
  Status write(const std::string& file, Manner manner, Duration trial) REQUIRES(host_lock);

  // Call this ten times a second meanwhile, and `give_up` if it fails.
  Status tend() REQUIRES(host_lock);
  // From here on it leaves the guests alone, although `write` may take long to return.
  void give_up(const Status& why);

  void describe(api::Migration& status) const;
  Instant forecast_end() const { return forecast_end_; }   // After a dry run.
  bool admitted() const { return file_.has_value(); }      // The disk has room.
  const std::string& culprit() const { return culprit_; }  // The VM to blame for a failure, if any.

 private:
  using Buffers = Crew::Buffers;
  struct Mark {
    Instant at;
    uint64_t frames_written;
  };

  Status survey() REQUIRES(host_lock);
  Status create(const std::string& file) REQUIRES(host_lock);
  Status rehearse(Duration trial, Duration survey_time) REQUIRES(host_lock);
  Status copy_ahead(const std::function<bool()>& enough) REQUIRES(host_lock);
  bool is_time_to_stop() const;
  Status finish() REQUIRES(host_lock);

  void harvest();
  Status write_pages(int coolest, int hottest, const std::function<bool()>& enough)
      REQUIRES(host_lock);
  Status write_block(Buffers& buffers, uint32_t number) REQUIRES(host_lock);
  Status write_image(GuestIndex guest) REQUIRES(host_lock);
  Status write_index();
  bool disk_is_busy() const { return file_->writes_under_way() >= folder_.depth(); }
  double seconds_left(Mark since) const;  // At the rate since then.
  double seconds_left() const { return seconds_left({created_at_, 0}); }

  Status stop_guests() REQUIRES(host_lock);
  Status check_guests() REQUIRES(host_lock);
  void prolong_stops() REQUIRES(host_lock);
  Status blame(const Vm& vm, std::string_view why);

  Host& host_;
  SaveFolder& folder_;
  const Group group_;
  const uint64_t hash_seed_ = host_.platform.fresh_seed();
  Sender sender_;
  Audit audit_;
  Status given_up_;
  Crew crew_;

  wire::Offer offer_;
  saved::Head head_;
  saved::Roster roster_;
  saved::Index index_;
  uint64_t needed_bytes_ = 0;
  uint64_t free_bytes_ = 0;
  std::optional<SaveFile> file_;
  std::optional<SaveContents> contents_;
  uint32_t blocks_begun_ = 0;
  std::vector<std::string> blocks_;  // Encoded.
  uint64_t frames_written_ = 0;
  uint64_t pages_verified_ = 0;

  Instant created_at_;
  Instant forecast_end_;
  Instant harvested_at_;
  Instant prolonged_at_;
  std::optional<Instant> stopped_at_;
  std::list<Vm::Stop> stops_;
  bool finished_ = false;
  std::string culprit_;
};

}  // namespace caravan
