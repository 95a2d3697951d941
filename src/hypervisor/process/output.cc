#include "hypervisor/process/output.h"

namespace caravan {

void ProcessOutput::redirect(Endpoint to, Span span) {
  control_.may_have_moved_at = span.since;
  const bool lapsed = execution_.has_passed(control_.moved_until.exchange(span.until));
  if (control_.may_move_to.exchange(control_.moved_to_ipv6.word_for(to)) == 0 || lapsed)
    execution_.ring();
}

void ProcessOutput::redirect_now() {
  if (control_.may_move_to == 0) return;
  control_.moved_to = control_.may_move_to.load();
  execution_.ring();
}

Instant ProcessOutput::redirects_until() const {
  const Instant until = control_.moved_until;
  return redirected() && until != Instant{} ? until : kNever;
}

void ProcessOutput::prolong_redirect(Instant until) {
  control_.moved_until = until;
  execution_.ring();
}

}  // namespace caravan
