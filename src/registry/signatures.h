#pragma once

// Whoever can reach etcd may have written any key, so nothing that is read there ends a copy of a
// VM unless somebody who is entitled to order that has signed it. There are five such orders.
//
//   order      ends                      is signed over                 by
//   tombstone  a deleted VM              its host, uid, name and epoch  that host or an operator
//   word       the other host's copies   the move, and the word         the host that gives it
//   revival    the other host's copy     the move's id and the VM       the host that revives
//   abort      the destination's copies  the move                       a source that has every VM
//   retraction those of one attempt      the move and the attempt       likewise
//
// Likewise an agent whose record is intact gives up its host's name only to an operator, or another
// agent of that host, who has signed that they took it later.
//
// None of them ever ceases to be true, so it does no harm to replay one. A forger can choose what a
// host reads, so a host signs only what it knows from its own guests, or would obey as it stands.
//
// A signature's *term* ends when its certificate expires or is revoked. After that it ends no copy.
// But a host that has not looked since must allow that the order was given in good time.

#include <optional>
#include <string>

#include "proto/records.pb.h"
#include "registry/store.h"
#include "security/notary.h"

namespace caravan {

// Without a keyring it signs nothing and believes everything. Make one for each batch of work.
class Signatures {
 public:
  explicit Signatures(const Security& security) {
    if (security) notary_.emplace(*security);
  }

  // The value of the tombstone's key. It does not hold for a later epoch, which is that of a copy
  // that has been revived elsewhere and has come back.
  std::string tombstone(const records::Vm& vm);
  bool is_tombstone(std::string_view value, const records::Vm& vm);
  // The certificate under which it was signed, if that is all it takes but may have expired.
  std::optional<Certificate> signer_of_tombstone(std::string_view value, const records::Vm& vm);
  // When its term ends. It is 0 for a forgery. An operator's counts whatever epoch it is for, since
  // a restored etcd gives an old one. A host ends its guest itself, so its own for an earlier epoch
  // is a replay.
  int64_t term_of_tombstone(std::string_view value, const records::Vm& vm);
  // Gives `vm` the name and the epoch that a tombstone's value says.
  static void read_tombstone(std::string_view value, records::Vm& vm);

  records::Word sign(const records::Migration& move, records::Word word);
  bool is_word_of(const std::string& host, const records::Migration& move,
                  const records::Word& word);

  std::string revival(const std::string& id, const records::Vm& vm);
  bool is_revival_by(const std::string& host, const std::string& id, const records::Vm& vm,
                     std::string_view signature);
  // When its term ends, for `reader`. It is 0 for a forgery.
  int64_t term_of_revival(const std::string& host, const std::string& id, const records::Vm& vm,
                          std::string_view signature, const std::string& reader);

  std::string abort(const records::Migration& move);
  bool is_abort(std::string_view signature, const records::Migration& move);

  std::string retraction(const records::Migration& move, uint32_t attempt);
  bool is_retraction(std::string_view signature, const records::Migration& move, uint32_t attempt);

  // The value of keys::taken. A forger cannot turn etcd's revision back, so no earlier one will do.
  std::string takeover(const std::string& host, Revision revision);
  bool is_takeover_since(std::string_view value, const std::string& host, Revision revision);

  // It holds after its certificate has expired, since it orders nothing.
  std::string host_record(const std::string& record);
  bool is_host_record(std::string_view signature, const std::string& host,
                      const std::string& record);

  // That `host` knows a VM's secret. It is of no use to any other host.
  static std::string proof(const std::string& host, const std::string& secret);

  // That the deletion of its host has recorded the VM on another. It ends nothing.
  std::string bequest(const records::Vm& vm);
  bool is_bequest(std::string_view signature, const records::Vm& vm);
  int64_t term_of_bequest(std::string_view signature, const records::Vm& vm);

  // Of all that a signature covers of a move.
  static std::string digest(const records::Migration& move);

 private:
  enum class Operators { kToo, kNot };

  std::string sign(const std::string& text) { return notary_ ? notary_->sign(text) : ""; }
  bool signed_by(const std::string& host, Operators operators, const std::string& text,
                 std::string_view signature);
  int64_t term_of(const std::string& host, const std::string& text, std::string_view signature);

  std::optional<Notary> notary_;
};

}  // namespace caravan
