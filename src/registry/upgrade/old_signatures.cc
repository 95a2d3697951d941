// Under release 0.1.0 any host could write these keys, so what ended a copy of a VM was signed.

#include "registry/upgrade/old_signatures.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/number.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "security/notary.h"

namespace caravan {
namespace {

using Role = Principal::Role;

// Its value has the VM's name, the epoch and the signature, a line each. One whose signer has since
// expired or been revoked may have been true, so it is kept for epoch 0. That stops the VM's copy,
// and does not end it.
std::optional<std::string> vetted_tombstone(Notary& notary, const std::string& host,
                                            const std::string& uid, const std::string& value) {
  const std::vector<std::string> lines = absl::StrSplit(value, absl::MaxSplits('\n', 2));
  if (lines.size() != 3) return std::nullopt;
  const std::string text = fmt::format("tombstone {} {} {} {}", host, uid, lines[0], lines[1]);
  const Result<Certificate> signer = notary.any_signer_of(text, lines[2]);
  if (!signer.ok() ||
      (signer->holder.role != Role::kOperator && signer->holder != Principal{Role::kHost, host}))
    return std::nullopt;
  return notary.signer_of(text, lines[2]).ok() ? value : lines[0] + "\n0";
}

// What `vetted_tombstone` has made on an earlier run. Anybody may have written the same.
bool only_stops(const std::string& value) { return value.ends_with("\n0"); }

bool is_word_of(Notary& notary, const std::string& host, const records::Migration& move,
                const records::Word& word) {
  const api::Migration& status = move.status();
  std::string text =
      fmt::format("word {} {} {}", status.id(), status.source(), status.destination());
  for (const records::Vm& vm : move.vms())
    text += fmt::format("\n{} {} {}", vm.uid(), vm.name(), vm.epoch());
  text += fmt::format("\nalive {}\nrefused {}", fmt::join(word.alive(), " "),
                      fmt::join(word.refused(), " "));
  const Result<Certificate> signer = notary.past_signer_of(text, word.signature());
  return signer.ok() && signer->holder == Principal{Role::kHost, host};
}

class Vetting {
 public:
  Vetting(Store& store, const Keyring& keyring) : store_(store), notary_(keyring) {}

  Status vet_tombstones() {
    ASSIGN_OR_RETURN(const Snapshot hosts, store_.read({KeyRange::under(keys::hosts())}));
    for (const std::string& host : names_under(hosts, keys::hosts())) {
      const std::string prefix = keys::tombstone(host);
      for (const auto& [key, entry] : hosts.within(KeyRange::under(prefix))) {
        const auto vetted = vetted_tombstone(notary_, host, key.substr(prefix.size()), entry.value);
        if (vetted == entry.value || (!vetted && only_stops(entry.value))) continue;
        RETURN_IF_ERROR(replace(key, entry.value, vetted));
      }
    }
    return ok();
  }

  // A copy in quarantine keeps its migration open, and the other host's word would end it.
  Status vet_words() {
    ASSIGN_OR_RETURN(const Snapshot open, store_.read({KeyRange::under(keys::open())}));
    std::set<std::string> wholes;
    for (const auto& [key, end] : open.entries)
      wholes.insert(migration_of(key.substr(key.rfind('/') + 1)));
    for (const std::string& whole : wholes) {
      ASSIGN_OR_RETURN(const Snapshot all, store_.read({KeyRange::under(keys::migration(whole)),
                                                        KeyRange::under(keys::rounds(whole))}));
      for (const std::string& id : names_under(all, keys::migrations()))
        RETURN_IF_ERROR(vet_words_of(id, all));
    }
    return ok();
  }

  std::vector<std::string> dropped;

 private:
  Status vet_words_of(const std::string& id, const Snapshot& all) {
    const auto move = decode<records::Migration>(all, keys::migration_record(id));
    for (const std::string& host : names_under(all, keys::word(id))) {
      const std::string key = keys::word(id, host);
      const auto word = decode<records::Word>(all, key);
      if (!move.ok() || !word.ok() || !is_word_of(notary_, host, *move, *word))
        RETURN_IF_ERROR(replace(key, all.value_of(key), std::nullopt));
    }
    return ok();
  }

  Status replace(const std::string& key, const std::string& old, std::optional<std::string> value) {
    if (!value) dropped.push_back(key);
    return store_.transact({{Condition::equals(key, old)}, {{key, std::move(value)}}}).status();
  }

  Store& store_;
  Notary notary_;
};

}  // namespace

Result<std::vector<std::string>> drop_unsigned_orders(Store& store, const Security& security) {
  if (!security) return std::vector<std::string>();
  Vetting vetting(store, *security);
  RETURN_IF_ERROR(vetting.vet_tombstones());
  RETURN_IF_ERROR(vetting.vet_words());
  return vetting.dropped;
}

}  // namespace caravan
