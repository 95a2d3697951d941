#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "security/certificate.h"
#include "security/revocations.h"

namespace caravan {

// An identity, and the authority that peers' identities must come from. All three are PEM text.
struct Credentials {
  std::string authority;
  std::string certificate;
  std::string key;

  bool operator==(const Credentials&) const = default;
};

// A process's credentials and what it knows to be revoked, both of which change while it runs.
// Whoever makes a connection asks for them afresh. Thread-safe.
class Keyring {
 public:
  // How often a process that runs for long looks for new files, and for news in etcd.
  static constexpr Duration kLookInterval = 5s;

  // These fail, saying what to do, unless the files in `directory` are an identity of the right
  // role and name, signed by the authority beside them and matching their key. A person's must also
  // be valid now. A host's need not be, because its VMs need their agent regardless.
  static Result<std::shared_ptr<Keyring>> of_person(const std::filesystem::path& directory);
  static Result<std::shared_ptr<Keyring>> of_host(const std::filesystem::path& directory,
                                                  std::string_view host);
  static Result<std::shared_ptr<Keyring>> of_member(const std::filesystem::path& directory);

  explicit Keyring(const Credentials& credentials);

  const Principal& holder() const { return holder_; }
  // The same pointer for as long as they are the same.
  std::shared_ptr<const Credentials> credentials() const;
  // All that it has been offered. Two copies of the authority's folder may have signed lists of
  // which neither includes the other, and `pem` is then one after the other.
  Revocations revocations() const;
  size_t count_revocations() const;  // It is cheap, and grows with each that is news.

  // Who shows this certificate, whose signature TLS has checked. PERMISSION_DENIED if it has been
  // revoked, or has expired, as it may have since the handshake. A host that cannot read a list of
  // revocations, and has had no other, refuses all but the members.
  Result<Principal> vet(std::string_view certificate_pem) const;
  Status admit(const Certificate& certificate) const;  // The same, and cheap.
  // For a call or a connection that is under way, which may outlive its certificate's term but not
  // a revocation. It is cheap.
  Status check_unrevoked(const Certificate& certificate) const;
  // Those that this process depends on: its own, the authority's, and etcd's once that is known.
  std::vector<Certificate> certificates() const;
  // What is wrong with those, or soon will be, and what to do.
  std::vector<std::string> warnings() const;
  Status check_lists() const;  // Fails while a file of revocations cannot be used.
  // A connection outlives a renewal. So a member sends its certificate's `term` with each answer,
  // under this key, and that overrules the dates of the handshake.
  static constexpr const char* kTermKey = "caravan-certificate-term";
  std::string term() const;
  void note_etcd(std::string_view certificate_pem, std::string_view term = "");

  // Takes up files that have changed. After a failure it goes on with what it had.
  Status reload();
  // For the process's own copy of `revocations`. If it cannot be used, `reload` tries again.
  void read_revocations(const std::filesystem::path& file);
  // Takes each list in the text that the authority has signed, and fails unless that is all of it.
  Status take_lists(std::string_view pem);
  // These believe only the authority's signature, so the text may come from anywhere. They say
  // whether it was news: a list with a new entry, or a certificate for the same key that is
  // valid now, and lasts longer than one that is.
  bool offer_revocations(std::string_view pem);
  bool offer_certificate(std::string_view pem);

 private:
  static Result<std::shared_ptr<Keyring>> open(const std::filesystem::path& directory,
                                               const IdentityFiles& files);
  void take(Credentials credentials) REQUIRES(mutex_);
  Status reload_identity();
  bool take_if_better(std::string_view certificate_pem) REQUIRES(mutex_);

  const Principal holder_;
  std::filesystem::path directory_;
  IdentityFiles files_;

  mutable Mutex mutex_;
  std::shared_ptr<const Credentials> credentials_ GUARDED_BY(mutex_);
  std::vector<Certificate> own_and_authority_ GUARDED_BY(mutex_);
  std::vector<Revocations> lists_ GUARDED_BY(mutex_);  // None of them includes another.
  Revocations revocations_ GUARDED_BY(mutex_);         // Their sum.
  size_t news_ GUARDED_BY(mutex_) = 0;
  bool has_list_ GUARDED_BY(mutex_) = false;  // An empty one counts.
  std::map<std::filesystem::path, Status> unusable_lists_ GUARDED_BY(mutex_);
  std::string list_taken_ GUARDED_BY(mutex_);
  std::string etcd_noted_ GUARDED_BY(mutex_);
  std::optional<Certificate> etcd_ GUARDED_BY(mutex_);
  std::string files_taken_
      GUARDED_BY(mutex_);  // Their text, which is cheaper to read than to check.
};

// Plain text, asked for with --insecure, is the absence of a keyring.
using Security = std::shared_ptr<Keyring>;
inline constexpr const char* kAnonymous = "anonymous";  // Every operator's name, without one.

}  // namespace caravan
