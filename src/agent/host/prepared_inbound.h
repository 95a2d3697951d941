#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "agent/host/host.h"
#include "migration/prepared/store.h"

namespace caravan {

// Another host's prepared copy, from its source's first connection until its frames are free. It
// writes nothing to the registry, and a new agent knows nothing of it.
class PreparedInbound {
 public:
  PreparedInbound(Host& host, const wire::Hello& hello) REQUIRES(host_lock);

  // Takes a link, if it is for this copy and that has not ended.
  bool relink(const wire::Hello& hello, const std::shared_ptr<Carrier>& link) REQUIRES(host_lock);
  // Takes it to its end, in the calling thread.
  void run() EXCLUDES(host_lock);

 private:
  // What the registry says.
  struct News {
    std::optional<bool> ordered;  // Empty if it did not answer.
    std::string refusal;
    bool source_absent = false;
    uint64_t source_incarnation = 0;
  };

  void tend_link() REQUIRES(host_lock);
  void close_link() REQUIRES(host_lock);
  void inquire() REQUIRES(host_lock);
  void hear(const News& news) REQUIRES(host_lock);
  std::string refusal() const REQUIRES(host_lock);
  Carrier::Ports ports();
  Status consume(const Message& message) REQUIRES(host_lock);
  Status on_feed(const wire::Feed& feed) REQUIRES(host_lock);
  void answer(wire::Kept& kept) REQUIRES(host_lock);
  void describe_template(const TemplateIdentity& identity, wire::Offer::Template& there)
      REQUIRES(host_lock);

  Host& host_;
  const std::string id_;
  const std::string source_;
  const std::shared_ptr<PreparedStore> store_;

  wire::Hello hello_ GUARDED_BY(host_lock);  // The newest.
  std::shared_ptr<Carrier> link_ GUARDED_BY(host_lock);
  std::shared_ptr<Carrier> next_link_ GUARDED_BY(host_lock);
  bool link_up_ GUARDED_BY(host_lock) = false;
  bool link_reset_ GUARDED_BY(host_lock) = false;
  Instant heard_at_ GUARDED_BY(host_lock){};
  bool ended_ GUARDED_BY(host_lock) = false;

  std::optional<BackgroundCall<News>> inquiry_ GUARDED_BY(host_lock);
  Instant inquired_at_ GUARDED_BY(host_lock){};
  bool ordered_ GUARDED_BY(host_lock) = false;
  std::string registrys_refusal_ GUARDED_BY(host_lock);
  std::optional<Instant> gave_way_at_ GUARDED_BY(host_lock);

  uint64_t last_copy_ GUARDED_BY(host_lock) = 0;
  uint64_t landed_ GUARDED_BY(host_lock) = 0;
  Instant landed_at_ GUARDED_BY(host_lock){};
  int64_t echo_ns_ GUARDED_BY(host_lock) = 0;
  bool owes_answer_ GUARDED_BY(host_lock) = false;
  // Those that the source has asked about, and how many frames of each it has been told of.
  std::map<TemplateIdentity, std::optional<uint32_t>> templates_ GUARDED_BY(host_lock);
};

}  // namespace caravan
