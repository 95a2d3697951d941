#pragma once

// How the streams of a link come to be. The source dials all of them.

#include <functional>
#include <memory>
#include <string>

#include "base/socket.h"
#include "migration/transport/link.h"
#include "proto/wire.pb.h"

namespace caravan {

// Agents talk only to agents of the same version of the wire protocol.
inline constexpr uint32_t kWireVersion = 8;

struct Peer {
  std::string host;
  Endpoint address;
};

// Opens one stream, and returns it once the peer has welcomed it.
Result<std::unique_ptr<Stream>> greet(const Peer& peer, wire::Hello hello, const TlsContext& tls,
                                      Duration patience);

// Whether a greeting failed because its connection came up, and then carried nothing.
bool connected_in_vain(const Status& failure);

// Opens every stream at once, and adds them to `link`. `hello` says which migration they are for.
Status dial(Link& link, const Peer& peer, const wire::Hello& hello, size_t bulk_streams,
            const TlsContext& tls, Duration patience);

// A connection whose Hello has been read, and whose source is who it says it is.
struct Caller {
  std::unique_ptr<Stream> stream;
  wire::Hello hello;

  Status join(Link& link);
};

// Takes no longer than `patience` in all. A caller that is who it says is put to `admit`, and is
// told why if that refuses it.
Result<Caller> answer(Fd socket, const TlsContext& tls, Duration patience,
                      const std::function<Status(const wire::Hello&)>& admit = {});

}  // namespace caravan
