#include "migration/transport/greeting.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <vector>

#include "base/own_address.h"
#include "base/threads.h"
#include "base/units.h"
#include "migration/transport/path.h"

namespace caravan {
namespace {

constexpr const char* kConnectedInVain = "caravan/connected-in-vain";

bool is_forward(wire::Hello::Stream kind) {
  return kind == wire::Hello::CONTROL_FORWARD || kind == wire::Hello::BULK_FORWARD;
}

Status add_stream(Link& link, std::unique_ptr<Stream> stream, wire::Hello::Stream kind,
                  Stream::Role role) {
  const bool bulk = kind == wire::Hello::BULK_FORWARD || kind == wire::Hello::BULK_BACK;
  const bool sends = is_forward(kind) == (role == Stream::Role::kDialled);
  // Checkpoints must arrive in order, so the way back is a single stream.
  return link.add(std::move(stream), bulk ? Lane::kBulk : Lane::kControl,
                  sends ? Link::Direction::kSend : Link::Direction::kReceive,
                  kind == wire::Hello::BULK_FORWARD ? Link::kMaxBulkStreams : 1);
}

Status dial_one(Link& link, const Peer& peer, const wire::Hello& hello, const TlsContext& tls,
                Duration patience) {
  ASSIGN_OR_RETURN(std::unique_ptr<Stream> stream, greet(peer, hello, tls, patience));
  return add_stream(link, std::move(stream), hello.stream(), Stream::Role::kDialled);
}

// Cuts a connection off if it is still there when time is up. A stream's patience is only for each
// read, which a caller could satisfy with a byte at a time.
class TimeLimit {
 public:
  TimeLimit(const Fd& socket, Duration limit)
      : socket_(::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0)), watch_([this, limit] {
          if (met_.wait(limit)) ::shutdown(socket_.get(), SHUT_RDWR);
        }) {}
  ~TimeLimit() { met_.close(); }

 private:
  Fd socket_;
  Notifier met_;
  Task watch_;
};

Status vet(const Caller& caller) {
  const wire::Hello& hello = caller.hello;
  if (hello.version() != kWireVersion) {
    return error(Code::kFailedPrecondition,
                 "the source speaks version {} of the wire protocol and the destination version "
                 "{}; upgrade the older agent",
                 hello.version(), kWireVersion);
  }
  RETURN_IF_ERROR(check_name("host", hello.source()));
  if (hello.stream() != wire::Hello::TEMPLATE && hello.stream() != wire::Hello::COMPARISON)
    RETURN_IF_ERROR(check_name("migration", hello.migration()));
  // The ids of its rounds are longer, and must be names too.
  if (hello.migration().size() > kMaxNameBytes / 2)
    return protocol_error("the migration's id is too long");
  if (!wire::Hello::Stream_IsValid(hello.stream()))
    return protocol_error("an unknown kind of stream");
  if (caller.stream->peer_host().value_or(hello.source()) != hello.source()) {
    return error(Code::kPermissionDenied, "{} cannot speak for {}", *caller.stream->peer_host(),
                 hello.source());
  }
  return ok();
}

Result<std::unique_ptr<Stream>> introduce(Fd socket, const Peer& peer, const wire::Hello& hello,
                                          const TlsContext& tls, Duration patience) {
  // A path that drops large packets is best found out just after small ones have got through.
  const bool tests_path =
      hello.stream() == wire::Hello::CONTROL_FORWARD || hello.stream() == wire::Hello::TEMPLATE;
  ASSIGN_OR_RETURN(
      std::unique_ptr<Stream> stream,
      Stream::open(std::move(socket), Stream::Role::kDialled, tls, patience, tests_path));
  if (stream->peer_host().value_or(peer.host) != peer.host) {
    return error(Code::kPermissionDenied, "{} is the address of {}", peer.address.to_string(),
                 *stream->peer_host());
  }
  Status sent = stream->write(hello);
  if (sent.ok()) sent = stream->flush();
  if (absl::IsDeadlineExceeded(sent)) return sent;
  wire::Welcome welcome;  // A peer that has hung up may have said why.
  RETURN_IF_ERROR(stream->read(welcome));
  if (!welcome.refusal().empty()) return error(Code::kPermissionDenied, "{}", welcome.refusal());
  RETURN_IF_ERROR(sent);
  return stream;
}

// The other end gives up about when this one does, so a hang-up may be a timeout as well.
Status explain(const Status& failure, const tcp_info& info, Duration patience) {
  const auto in_vain = [&](const char* cause) {
    Status silence = error(Code::kDeadlineExceeded, "the connection came up, but for {} {}",
                           format_duration(patience), cause);
    silence.SetPayload(kConnectedInVain, {});
    return silence;
  };
  // The start and the end of a connection each count as a byte.
  const bool unanswered = absl::IsUnavailable(failure) && info.tcpi_bytes_received <= 1;
  if (!unanswered && !absl::IsDeadlineExceeded(failure)) return failure;
  if ((info.tcpi_bytes_acked <= 1 && info.tcpi_total_retrans > 1) || info.tcpi_rcv_ooopack > 0)
    return in_vain("a large packet was lost again and again; check the path's MTU");
  // The kernel of an agent that stands still acknowledges all the same.
  if (!unanswered) return in_vain("its greeting was not answered; the agent there may be frozen");
  return error(Code::kUnavailable,
               "{} before any answer; the agent there has ended, or only one of the two runs with "
               "--insecure",
               message_of(failure));
}

}  // namespace

Result<std::unique_ptr<Stream>> greet(const Peer& peer, wire::Hello hello, const TlsContext& tls,
                                      Duration patience) {
  hello.set_version(kWireVersion);
  const ConnectOptions options{.repeat_every = 50ms,
                               .congestion_control = kShortPathControl,
                               .from = own_addresses().migrations};
  ASSIGN_OR_RETURN(Fd socket, connect_to(peer.address, patience, options));
  const Fd witness(::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
  Result<std::unique_ptr<Stream>> stream = introduce(std::move(socket), peer, hello, tls, patience);
  if (stream.ok()) return stream;
  return explain(stream.status(), info_of(witness.get()), patience);
}

bool connected_in_vain(const Status& failure) {
  return failure.GetPayload(kConnectedInVain).has_value();
}

Status dial(Link& link, const Peer& peer, const wire::Hello& hello, size_t bulk_streams,
            const TlsContext& tls, Duration patience) {
  std::vector kinds = {wire::Hello::CONTROL_FORWARD, wire::Hello::CONTROL_BACK,
                       wire::Hello::BULK_BACK};
  kinds.insert(kinds.end(), bulk_streams, wire::Hello::BULK_FORWARD);

  std::vector<Status> endings(kinds.size());
  std::vector<Task> calls;
  for (size_t i = 0; i < kinds.size(); ++i) {
    calls.emplace_back([&, i] {
      wire::Hello mine = hello;
      mine.set_stream(kinds[i]);
      endings[i] = dial_one(link, peer, mine, tls, patience);
    });
  }
  calls.clear();
  Status first_failure;
  for (const Status& ending : endings) first_failure.Update(ending);
  return first_failure;
}

Result<Caller> answer(Fd socket, const TlsContext& tls, Duration patience,
                      const std::function<Status(const wire::Hello&)>& admit) {
  const TimeLimit deadline(socket, patience);
  Caller caller;
  ASSIGN_OR_RETURN(caller.stream,
                   Stream::open(std::move(socket), Stream::Role::kAccepted, tls, patience));
  RETURN_IF_ERROR(caller.stream->read(caller.hello));
  Status vetted = vet(caller);
  if (vetted.ok() && admit) vetted = admit(caller.hello);
  RETURN_IF_ERROR(caller.stream->welcome(vetted));
  RETURN_IF_ERROR(vetted);
  return caller;
}

Status Caller::join(Link& link) {
  return add_stream(link, std::move(stream), hello.stream(), Stream::Role::kAccepted);
}

}  // namespace caravan
