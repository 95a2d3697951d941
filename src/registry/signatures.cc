#include "registry/signatures.h"

#include <fmt/format.h>

#include <algorithm>

namespace caravan {
namespace {

// Names hold neither spaces nor line ends, so no two orders have one text.

std::string text_of_tombstone(const records::Vm& vm) {
  return fmt::format("tombstone {} {} {}", vm.host(), vm.uid(), vm.name());
}

std::string text_of_word(const records::Migration& move, const records::Word& word) {
  const api::Migration& status = move.status();
  std::string text = fmt::format("word {} {} {}\nalive {}\nrefused {}", status.id(),
                                 status.source(), status.destination(),
                                 fmt::join(word.alive(), " "), fmt::join(word.refused(), " "));
  for (const records::Vm& vm : move.vms()) text += fmt::format("\n{} {}", vm.uid(), vm.name());
  return text;
}

std::string text_of_revival(const std::string& id, const records::Vm& vm) {
  return fmt::format("revival {} {} {}", id, vm.uid(), vm.name());
}

std::string text_of_abort(const std::string& id) { return "abort " + id; }

}  // namespace

std::string Signatures::tombstone(const records::Vm& vm) {
  return vm.name() + '\n' + sign(text_of_tombstone(vm));
}

bool Signatures::is_tombstone(std::string_view value, const records::Vm& vm) {
  const std::string_view name = value.substr(0, value.find('\n'));
  value.remove_prefix(std::min(value.size(), name.size() + 1));
  return name == vm.name() && signed_by({vm.host()}, Operators::kToo, text_of_tombstone(vm), value);
}

records::Word Signatures::sign(const records::Migration& move, records::Word word) {
  word.set_signature(sign(text_of_word(move, word)));
  return word;
}

bool Signatures::is_word_of(const std::string& host, const records::Migration& move,
                            const records::Word& word) {
  return signed_by({host}, Operators::kNot, text_of_word(move, word), word.signature());
}

std::string Signatures::revival(const std::string& id, const records::Vm& vm) {
  return sign(text_of_revival(id, vm));
}

bool Signatures::is_revival_by(const std::string& host, const std::string& id,
                               const records::Vm& vm, std::string_view signature) {
  return signed_by({host}, Operators::kNot, text_of_revival(id, vm), signature);
}

std::string Signatures::abort(const std::string& id) { return sign(text_of_abort(id)); }

bool Signatures::is_abort(std::string_view signature, const api::Migration& status) {
  return signed_by({status.source(), status.destination()}, Operators::kToo,
                   text_of_abort(status.id()), signature);
}

bool Signatures::signed_by(std::initializer_list<std::string_view> hosts, Operators operators,
                           const std::string& text, std::string_view signature) {
  if (!notary_) return true;
  const Result<Principal> signer = notary_->signer_of(text, signature);
  if (!signer.ok()) return false;
  if (signer->role == Principal::Role::kOperator) return operators == Operators::kToo;
  return signer->role == Principal::Role::kHost && std::ranges::count(hosts, signer->name) > 0;
}

}  // namespace caravan
