#include "registry/signatures.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "base/number.h"

namespace caravan {
namespace {

// Names hold neither spaces nor line ends, so no two orders have one text.

std::string text_of_tombstone(const records::Vm& vm, uint64_t epoch) {
  return fmt::format("tombstone {} {} {} {}", vm.host(), vm.uid(), vm.name(), epoch);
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

}  // namespace

std::string Signatures::tombstone(const records::Vm& vm) {
  return fmt::format("{}\n{}\n{}", vm.name(), vm.epoch(), sign(text_of_tombstone(vm, vm.epoch())));
}

bool Signatures::is_tombstone(std::string_view value, const records::Vm& vm) {
  const auto next_line = [&] {
    const std::string_view line = value.substr(0, value.find('\n'));
    value.remove_prefix(std::min(value.size(), line.size() + 1));
    return line;
  };
  if (next_line() != vm.name()) return false;
  // One of an earlier release has the name alone.
  const uint64_t epoch = parse_number<uint64_t>(next_line()).value_or(vm.epoch());
  return vm.epoch() <= epoch &&
         signed_by(vm.host(), Operators::kToo, text_of_tombstone(vm, epoch), value);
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

std::string Signatures::abort(const records::Migration& move) { return sign(text_of_abort(move)); }

bool Signatures::is_abort(std::string_view signature, const records::Migration& move) {
  return signed_by(move.status().source(), Operators::kNot, text_of_abort(move), signature);
}

std::string Signatures::digest(const records::Migration& move) {
  const std::string text = text_of_move(move);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), hash.data());
  return {hash.begin(), hash.end()};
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
