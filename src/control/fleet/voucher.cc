#include "control/fleet/voucher.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <memory>

#include "base/number.h"
#include "control/fleet/hook.h"
#include "registry/access.h"
#include "security/notary.h"

namespace caravan {
namespace {

constexpr const char* kPinned = "pinned";

std::string folder(const std::string& id) { return "/caravan/roll/vouchers/" + id + "/"; }
std::string voucher_key(const std::string& id) { return folder(id) + "voucher"; }
// The pin that vouches for the roll's `write`th state.
std::string pin_key(const std::string& id, uint64_t write) {
  return fmt::format("{}pin-{}", folder(id), write % 2);
}

// The roll as it will be once it has been stored and read again.
std::string statement(api::Roll roll, Revision pinned) {
  const std::string hook = roll.options().exec();
  sanitize(roll).IgnoreError();
  roll.mutable_options()->set_exec(hook);
  roll.clear_runner_alive();
  return fmt::format("caravan roll\n{}\n{}", static_cast<int64_t>(pinned), bytes_of(roll));
}

// One's own key is trusted under any of its certificates, since a roll may outlast a renewal.
bool is_signed_by_an_operator(const std::string& text, const std::string& signature,
                              const std::string& pem, const Keyring& keyring) {
  const std::shared_ptr<const Credentials> own = keyring.credentials();
  const OpenSsl<X509> certificate = parse_certificate(pem);
  if (!certificate || !signed_by(parse_certificate(own->authority).get(), certificate.get()))
    return false;
  const Result<Principal> signer =
      is_key_of(*parse_key(own->key), *certificate) ? keyring.holder() : keyring.vet(pem);
  return signer.ok() && signer->role == Principal::Role::kOperator &&
         is_signature_of(text, signature, *certificate);
}

}  // namespace

KeyRange keys_of_voucher(const std::string& id) { return KeyRange::under(folder(id)); }

std::vector<Write> void_vouchers(const std::string& id) {
  return {{pin_key(id, 0), kPinned}, {pin_key(id, 1), kPinned}};
}

std::vector<Write> vouch_for(const api::Roll& roll, Revision before, const Keyring& keyring) {
  const std::shared_ptr<const Credentials> signer = keyring.credentials();
  const std::string signature =
      absl::Base64Escape(signature_of(statement(roll, before), *parse_key(signer->key)));
  return {{voucher_key(roll.id()),
           fmt::format("{}\n{}\n{}", static_cast<int64_t>(before), signature, signer->certificate)},
          {pin_key(roll.id(), roll.writes() - 1), kPinned}};
}

Result<bool> is_vouched_for(Store& store, const Snapshot& snapshot, const api::Roll& roll,
                            const Keyring& keyring) {
  const std::vector<std::string> lines =
      absl::StrSplit(snapshot.value_of(voucher_key(roll.id())), absl::MaxSplits('\n', 2));
  std::string signature;
  if (lines.size() != 3 || !absl::Base64Unescape(lines[1], &signature)) return false;
  const Revision pinned{parse_number<int64_t>(lines[0]).value_or(0)};
  if (!is_signed_by_an_operator(statement(roll, pinned), signature, lines[2], keyring))
    return false;
  const std::string pin = pin_key(roll.id(), roll.writes());
  return try_write(store,
                   {.conditions = {Condition::equals(pin, kPinned),
                                   Condition::not_written_since(KeyRange::only(pin), pinned)},
                    .ordered = true});
}

}  // namespace caravan
