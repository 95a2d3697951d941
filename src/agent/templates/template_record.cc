#include "agent/templates/template_record.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace caravan {

Status template_name_taken(const std::string& name) {
  return error(Code::kAlreadyExists,
               "the fleet already has a template named '{}' with other bytes; choose another "
               "name, or delete that one from every host that `caravan template list` shows",
               name);
}

Status TemplateRecord::report() {
  records::Holding holding = shelf_.copies();
  holding.set_partial(misses_files_ || shelf_.unsure());
  const Result<TemplateVerdict> verdict =
      without_lock(host_, [&] { return host_.registry.report_template(holding); });
  settled_ = verdict.ok();
  RETURN_IF_ERROR(verdict.status());
  conflicted_ = verdict->conflicted;
  misses_files_ = false;
  for (const records::Template& copy : verdict->holding.copies()) {
    shelf_.expect(copy);
    if (const Status set = shelf_.set_tagged(copy.digest(), !copy.untagged()); !set.ok())
      warn_of_template(host_, shelf_.name(), "untagged bytes stay in memory: " + message_of(set));
  }
  return ok();
}

Status TemplateRecord::report_and_load() {
  RETURN_IF_ERROR(report());
  const std::optional<TemplateIdentity> meant = shelf_.copy();
  if (conflicted_ || !meant || shelf_.held()) return ok();
  shelf_.load(meant->digest);
  return shelf_.copy(meant->digest) ? ok() : report();
}

Status TemplateRecord::keep(const api::TemplateFile& label, const Pins& frames,
                            TemplateDraft& draft, Origin origin) {
  const TemplateIdentity identity = identity_of(label);
  if (const auto own = shelf_.copy(); own && own != identity)
    return template_name_taken(identity.name);
  const bool is_new = !shelf_.may_have(identity.digest);
  if (is_new) shelf_.arriving = identity.digest;
  const absl::Cleanup arrived = [&]() REQUIRES(host_lock) { shelf_.arriving.clear(); };
  if (const Status written = shelf_.write(label, frames.frames(), draft); !written.ok()) {
    return error(written.code(), "host {} cannot keep template {} on disk: {}", host_.name(),
                 identity.name, message_of(written));
  }
  Status kept =
      without_lock(host_, [&] { return host_.registry.hold_template(record_of(identity)); });
  if (kept.ok()) kept = install_template(host_, identity, frames);
  if (kept.ok()) return ok();

  // A write to etcd that failed may have been made, so the file stays unless the record is gone.
  // Whoever creates a template still has its bytes, but the holder of a fetched one may have died.
  const bool dispensable = origin == Origin::kCreated || absl::IsAlreadyExists(kept);
  if (is_new && withdraw(identity.digest, dispensable).ok() && shelf_.remove(identity.digest).ok())
    return kept;
  settled_ = false;
  if (is_new) {
    shelf_.note_problem(identity.digest,
                        "it is on disk only, so create it again or delete it: " + message_of(kept));
  }
  return kept;
}

Status TemplateRecord::withdraw(const std::string& digest, bool force, bool by_order) {
  records::Holding rest = shelf_.possible_copies();
  auto& copies = *rest.mutable_copies();
  const auto own = std::find_if(copies.begin(), copies.end(),
                                [&](auto& copy) { return copy.digest() == digest; });
  const std::string unreadable = shelf_.why_unreadable(digest);
  if (!force && own != copies.end()) {
    Status dropped = without_lock(
        host_, [&] { return host_.registry.drop_template_unless_last(*own, vouches_); });
    if (!absl::IsFailedPrecondition(dropped) || unreadable.empty()) return dropped;
  }
  if (!force && !unreadable.empty()) {
    return error(Code::kFailedPrecondition,
                 "host {} may have the fleet's last copy of template '{}', but {}; mend that, or "
                 "delete it for good with --force",
                 host_.name(), shelf_.name(), unreadable);
  }
  if (own != copies.end()) {
    if (by_order) rest.set_deleted(digest);  // A damaged file's bytes were lost, and not deleted.
    copies.erase(own);
  }
  return without_lock(host_, [&] { return host_.registry.report_template(rest).status(); });
}

Status TemplateRecord::remove(const std::string& digest, bool force) {
  const Status withdrawn = withdraw(digest, force, /*by_order=*/true);
  if (absl::IsUnavailable(withdrawn)) settled_ = false;
  RETURN_IF_ERROR(withdrawn);
  const Status removed = shelf_.remove(digest);
  if (removed.ok()) return ok();
  report().IgnoreError();
  return error(removed.code(), "host {} keeps template {}, which a reboot would bring back: {}",
               host_.name(), shelf_.name(), message_of(removed));
}

Status TemplateRecord::repair() {
  const auto known = [&]() REQUIRES(host_lock) {
    return std::pair(shelf_.copies().SerializeAsString(), shelf_.unsure());
  };
  const auto before = known();
  Status repaired = shelf_.repair();
  if (!repaired.ok())
    warn_of_template(host_, shelf_.name(), "a reboot would lose it: " + message_of(repaired));
  if (known() != before) report_and_load().IgnoreError();
  return repaired;
}

}  // namespace caravan
