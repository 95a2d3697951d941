#pragma once

// One template on its way from one host to another: proto/templates.proto. Call both ends without
// the host's lock.

#include <functional>

#include "agent/templates/templates.h"
#include "migration/transport/greeting.h"

namespace caravan {

using Fetched = std::optional<api::Template>;

struct TemplateOrder {
  TemplateIdentity identity;
  uint64_t bandwidth_bits_per_s = 0;  // 0 is no limit.
  // Uses the frames that the host has already, or the template's recipe, in place of sent pages.
  bool thrifty = true;
  std::function<bool()> called_off;
};

// The fetcher's end, which gives nothing if the holder is busy. Nothing that the holder says is
// believed: DATA_LOSS if the bytes turn out to have another digest, and NOT_FOUND if they cannot be
// had from it. Any other failure is this host's own.
Result<Fetched> receive_template(Host& host, Templates& templates, const TemplateOrder& order,
                                 const Peer& holder, const TlsContext& tls);

// The holder's end.
Status send_template(Host& host, Templates& templates, Stream& stream, bool busy);

// OK only if `holder` has just read its file, and found those bytes.
Status ask_to_vouch(const std::string& self, const Peer& holder, const records::Template& record,
                    const TlsContext& tls);

}  // namespace caravan
