#include "registry/signatures.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <limits>

#include "base/ids.h"
#include "base/number.h"

namespace caravan {
namespace {

// Names hold neither spaces nor line ends, so no two orders have one text.

std::string text_of_tombstone(const records::Vm& vm, uint64_t epoch) {
  return fmt::format("tombstone {} {} {} {}", vm.host(), vm.uid(), vm.name(), epoch);
}

std::string text_of_bequest(const records::Vm& vm) {
  return fmt::format("bequest {} {} {} {}", vm.host(), vm.uid(), vm.name(), vm.epoch());
}

std::string text_of_move(const records::Migration& move) {
  const api::Migration& status = move.status();
  std::string text = fmt::format("{} {} {}", status.id(), status.source(), status.destination());
  for (const records::Vm& vm : move.vms())
    text += fmt::format("\n{} {} {}", vm.uid(), vm.name(), vm.epoch());
  return text;
}

std::string text_of_word(const records::Migration& move, const records::Word& word) {
  return fmt::format("word {}\nalive {}\nrefused {}", text_of_move(move),
                     fmt::join(word.alive(), " "), fmt::join(word.refused(), " "));
}

std::string text_of_revival(const std::string& id, const records::Vm& vm) {
  return fmt::format("revival {} {} {}", id, vm.uid(), vm.name());
}

std::string text_of_abort(const records::Migration& move) { return "abort " + text_of_move(move); }

std::string text_of_takeover(const std::string& host, int64_t revision) {
  return fmt::format("takeover {} {}", host, revision);
}

std::string_view next_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(text.size(), line.size() + 1));
  return line;
}

std::string sha256(const std::string& text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), hash.data());
  return {hash.begin(), hash.end()};
}

std::string text_of_retraction(const records::Migration& move, uint32_t attempt) {
  return fmt::format("retraction {} {}", attempt, text_of_move(move));
}

}  // namespace

std::string Signatures::tombstone(const records::Vm& vm) {
  return fmt::format("{}\n{}\n{}", vm.name(), vm.epoch(), sign(text_of_tombstone(vm, vm.epoch())));
}

bool Signatures::is_tombstone(std::string_view value, const records::Vm& vm) {
  const std::optional<Certificate> signer = signer_of_tombstone(value, vm);
  return signer && (!notary_ || signer->check_dates().ok());
}

std::optional<Certificate> Signatures::signer_of_tombstone(std::string_view value,
                                                           const records::Vm& vm) {
  if (next_line(value) != vm.name()) return std::nullopt;
  // One of an earlier release has the name alone.
  const uint64_t epoch = parse_number<uint64_t>(next_line(value)).value_or(vm.epoch());
  if (vm.epoch() > epoch) return std::nullopt;
  if (!notary_) return Certificate{};
  const Result<Certificate> signer = notary_->past_signer_of(text_of_tombstone(vm, epoch), value);
  if (!signer.ok() || (signer->holder.role != Principal::Role::kOperator &&
                       signer->holder != Principal{Principal::Role::kHost, vm.host()}))
    return std::nullopt;
  return *signer;
}

int64_t Signatures::term_of_tombstone(std::string_view value, const records::Vm& vm) {
  if (next_line(value) != vm.name()) return 0;
  const uint64_t epoch = parse_number<uint64_t>(next_line(value)).value_or(vm.epoch());
  const std::string text = text_of_tombstone(vm, epoch);
  if (notary_ && epoch < vm.epoch()) {
    const Result<Certificate> signer = notary_->any_signer_of(text, value);
    if (!signer.ok() || signer->holder.role != Principal::Role::kOperator) return 0;
  }
  return term_of(vm.host(), text, value);
}

void Signatures::read_tombstone(std::string_view value, records::Vm& vm) {
  vm.set_name(std::string(next_line(value)));
  vm.set_epoch(parse_number<uint64_t>(next_line(value)).value_or(0));
}

records::Word Signatures::sign(const records::Migration& move, records::Word word) {
  word.set_signature(sign(text_of_word(move, word)));
  return word;
}

bool Signatures::is_word_of(const std::string& host, const records::Migration& move,
                            const records::Word& word) {
  return signed_by(host, Operators::kNot, text_of_word(move, word), word.signature());
}

std::string Signatures::revival(const std::string& id, const records::Vm& vm) {
  return sign(text_of_revival(id, vm));
}

bool Signatures::is_revival_by(const std::string& host, const std::string& id,
                               const records::Vm& vm, std::string_view signature) {
  return signed_by(host, Operators::kNot, text_of_revival(id, vm), signature);
}

// As with a tombstone, the reader's own key gets no grace once it is revoked.
int64_t Signatures::term_of_revival(const std::string& host, const std::string& id,
                                    const records::Vm& vm, std::string_view signature,
                                    const std::string& reader) {
  const std::string text = text_of_revival(id, vm);
  if (!notary_) return term_of(host, text, signature);
  const Result<Certificate> signer = notary_->any_signer_of(text, signature);
  if (!signer.ok() || signer->holder != Principal{Principal::Role::kHost, host}) return 0;
  const std::optional<int64_t> revoked = notary_->revoked_by_unix_ms(*signer);
  if (revoked && host == reader) return 0;
  return std::min(signer->expires_unix_ms, revoked.value_or(signer->expires_unix_ms));
}

std::string Signatures::abort(const records::Migration& move) { return sign(text_of_abort(move)); }

bool Signatures::is_abort(std::string_view signature, const records::Migration& move) {
  return signed_by(move.status().source(), Operators::kNot, text_of_abort(move), signature);
}

std::string Signatures::takeover(const std::string& host, Revision revision) {
  return fmt::format("{}\n{}", raw(revision), sign(text_of_takeover(host, raw(revision))));
}

bool Signatures::is_takeover_since(std::string_view value, const std::string& host,
                                   Revision revision) {
  const std::optional<int64_t> taken_at = parse_number<int64_t>(next_line(value));
  return taken_at && *taken_at > raw(revision) &&
         signed_by(host, Operators::kToo, text_of_takeover(host, *taken_at), value);
}

std::string Signatures::host_record(const std::string& record) { return sign("host " + record); }

bool Signatures::is_host_record(std::string_view signature, const std::string& host,
                                const std::string& record) {
  if (!notary_) return true;
  const Result<Certificate> signer = notary_->past_signer_of("host " + record, signature);
  return signer.ok() && signer->holder == Principal{Principal::Role::kHost, host};
}

std::string Signatures::proof(const std::string& host, const std::string& secret) {
  return sha256(fmt::format("proof {} {}", host, secret));
}

std::string Signatures::bequest(const records::Vm& vm) { return sign(text_of_bequest(vm)); }

bool Signatures::is_bequest(std::string_view signature, const records::Vm& vm) {
  return signed_by(vm.host(), Operators::kToo, text_of_bequest(vm), signature);
}

int64_t Signatures::term_of_bequest(std::string_view signature, const records::Vm& vm) {
  return term_of(vm.host(), text_of_bequest(vm), signature);
}

std::string Signatures::retraction(const records::Migration& move, uint32_t attempt) {
  return sign(text_of_retraction(move, attempt));
}

bool Signatures::is_retraction(std::string_view signature, const records::Migration& move,
                               uint32_t attempt) {
  return signed_by(move.status().source(), Operators::kNot, text_of_retraction(move, attempt),
                   signature);
}

std::string Signatures::digest(const records::Migration& move) {
  return sha256(text_of_move(move));
}

// A host whose key is revoked cannot look until it has another, so the old key gets no such grace.
int64_t Signatures::term_of(const std::string& host, const std::string& text,
                            std::string_view signature) {
  if (!notary_) return std::numeric_limits<int64_t>::max();
  const Result<Certificate> signer = notary_->any_signer_of(text, signature);
  if (!signer.ok()) return 0;
  const std::optional<int64_t> revoked = notary_->revoked_by_unix_ms(*signer);
  if (signer->holder.role == Principal::Role::kOperator)
    return std::min(signer->expires_unix_ms, revoked.value_or(signer->expires_unix_ms));
  return signer->holder == Principal{Principal::Role::kHost, host} && !revoked
             ? signer->expires_unix_ms
             : 0;
}

bool Signatures::signed_by(const std::string& host, Operators operators, const std::string& text,
                           std::string_view signature) {
  if (!notary_) return true;
  const Result<Principal> signer = notary_->signer_of(text, signature);
  if (!signer.ok()) return false;
  if (signer->role == Principal::Role::kOperator) return operators == Operators::kToo;
  return signer->role == Principal::Role::kHost && signer->name == host;
}

}  // namespace caravan
