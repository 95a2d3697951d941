#pragma once

// A template's disk on its way to a host, from a client or a peer. It always arrives before the
// template's pages, so no host has a template whose disk it never had.

#include <functional>

#include "agent/disks/arriving_disks.h"
#include "agent/templates/template_image.h"
#include "hypervisor/disk/base.h"
#include "migration/transport/stream.h"
#include "proto/templates.pb.h"

namespace caravan {

// Each of these does nothing unless the header names a disk. Keep the hold until the template's
// file is written.

Result<disk::Bases::Hold> take_uploaded_disk(disk::Bases& bases, const TemplateHeader& header,
                                             const std::function<bool(api::TemplatePiece&)>& read);

// It is sent only if the host lacks it. NOT_FOUND if the holder is at fault.
Result<disk::Bases::Hold> fetch_disk(disk::Bases& bases, const TemplateHeader& header,
                                     Stream& stream, const std::function<bool()>& called_off);
Status send_disk(const disk::Bases& bases, const TemplateHeader& header, Stream& stream,
                 uint64_t bandwidth_bits_per_s);

// The two ends for a base alone, which a VM that is moving needs on its destination.
Result<BaseStream> fetch_base(const TlsContext& tls, const Peer& source, const BaseOrder& order);
Status send_base(Host& host, const wire::TemplateRequest& request, Stream& stream);

}  // namespace caravan
