#include "member/snapshot.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <memory>

#include "base/check.h"
#include "base/draft.h"
#include "base/random.h"
#include "base/units.h"
#include "member/database.h"
#include "member/folder.h"
#include "member/pages.h"

namespace caravan::member {
namespace {

namespace fs = std::filesystem;

constexpr size_t kHeadBytes = 20;

// Those of a bbolt database end with its magic number.
bool is_head_of_snapshot(std::string_view head) {
  return head.size() == kHeadBytes && head.ends_with("\xed\xda\x0c\xed");
}

class Sha256 {
 public:
  Sha256() { CHECK(EVP_DigestInit(state_.get(), EVP_sha256()) == 1); }
  void add(std::string_view bytes) { EVP_DigestUpdate(state_.get(), bytes.data(), bytes.size()); }
  std::string finish() {
    std::string digest(SHA256_DIGEST_LENGTH, '\0');
    EVP_DigestFinal(state_.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
    return digest;
  }

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> state_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
};

Source contents_of(const fs::path& path) {
  return [path](const Sink& sink) -> Status {
    const Result<Fd> file = open_file(path, O_RDONLY);
    if (!file.ok()) return as_invalid(file.status());
    std::string buffer(kMiB, '\0');
    while (const ssize_t count = ::read(file->get(), buffer.data(), buffer.size())) {
      if (count < 0) return as_invalid(os_error("cannot read {}", path.string()));
      RETURN_IF_ERROR(sink({buffer.data(), static_cast<size_t>(count)}));
    }
    return ok();
  };
}

// Passes the bytes on, and fails at their end unless they were a whole snapshot.
Result<Saved> copy_checked(const std::string& what, const Source& source, const Sink& sink) {
  Saved saved;
  Sha256 hash;
  std::string head;
  std::string tail;
  RETURN_IF_ERROR(source([&](std::string_view bytes) {
    saved.bytes += bytes.size();
    head += bytes.substr(0, kHeadBytes - head.size());
    tail += bytes;
    const size_t body = tail.size() - std::min<size_t>(tail.size(), SHA256_DIGEST_LENGTH);
    hash.add({tail.data(), body});
    tail.erase(0, body);
    return sink(bytes);
  }));
  if (!is_head_of_snapshot(head))
    return invalid("{} is not a snapshot; `caravan etcd snapshot` makes one", what);
  if (hash.finish() != tail) {
    return invalid("{} is damaged or cut short: its {} bytes do not end with their checksum", what,
                   saved.bytes);
  }
  saved.sha256 = absl::BytesToHexString(tail);
  return saved;
}

Result<Saved> save(const fs::path& file, const std::string& what, const Source& source,
                   const std::function<Status(const fs::path&)>& check) {
  Result<Draft> draft = Draft::of(file, 0600);
  if (!draft.ok()) return as_invalid(draft.status());
  const auto write = [&](std::string_view bytes) { return draft->append(bytes); };
  ASSIGN_OR_RETURN(const Saved saved, copy_checked(what, source, write));
  RETURN_IF_ERROR(check(draft->path()));
  RETURN_IF_ERROR(draft->publish());
  return saved;
}

constexpr const char* kFromMember = "what the member has";

Result<History> check_usable(const fs::path& snapshot, const Trial& is_usable) {
  const std::optional<History> history = read_pages(snapshot);
  ASSIGN_OR_RETURN(const bool usable, history&& is_usable ? is_usable(snapshot) : true);
  if (history && usable) return *history;
  return error(Code::kDataLoss, "the member's database is damaged, so no snapshot was made");
}

// A pipe can take nothing back, so it gets no byte before the whole has been checked.
Result<Saved> pipe_snapshot(const Source& source, const Trial& is_usable) {
  ASSIGN_OR_RETURN(const Fd held, create_memory_file("caravan-snapshot", 0));
  const auto writer_to = [](int file, const char* name) {
    return [=](std::string_view bytes) { return write_all(file, bytes, name); };
  };
  ASSIGN_OR_RETURN(const Saved saved,
                   copy_checked(kFromMember, source, writer_to(held.get(), "to memory")));
  RETURN_IF_ERROR(check_usable(path_of(held), is_usable).status());
  RETURN_IF_ERROR(contents_of(path_of(held))(writer_to(STDOUT_FILENO, "to standard output")));
  return saved;
}

}  // namespace

Result<std::string> check_snapshot(const fs::path& file) {
  const auto ignore = [](std::string_view) { return ok(); };
  ASSIGN_OR_RETURN(const Saved saved, copy_checked(file, contents_of(file), ignore));
  return saved.sha256;
}

Result<Saved> save_snapshot(const fs::path& file, const Source& source, const Trial& is_usable) {
  if (file == kStandardOutput) return pipe_snapshot(source, is_usable);
  std::error_code failure;
  const fs::path target = fs::weakly_canonical("." / file, failure);
  if (failure) return invalid("cannot write {}: {}", file.string(), failure.message());
  if (fs::exists(target, failure)) {
    if (!fs::is_regular_file(target, failure))
      return invalid("{} is not a plain file", file.string());
    ASSIGN_OR_RETURN(const std::string head, read_file(target, kHeadBytes));
    if (!head.empty() && !is_head_of_snapshot(head))
      return invalid("{} is there, and is not a snapshot; choose another name", file.string());
  }
  fs::path kept;
  const auto check = [&](const fs::path& part) -> Status {
    ASSIGN_OR_RETURN(const History history, check_usable(part, is_usable));
    const std::optional<History> earlier = read_pages(target);
    if (!earlier || history.includes(*earlier)) return ok();
    kept = fmt::format("{}.{:x}", target.string(), fresh_seed());
    return move_file(target, kept);
  };
  ASSIGN_OR_RETURN(Saved saved, save(target, kFromMember, source, check));
  saved.earlier = kept;
  return saved;
}

Source snapshot_of_database(const fs::path& database) {
  return [database](const Sink& sink) -> Status {
    Sha256 hash;
    RETURN_IF_ERROR(contents_of(database)([&](std::string_view bytes) {
      hash.add(bytes);
      return sink(bytes);
    }));
    return sink(hash.finish());
  };
}

Result<Restored> restore_snapshot(const fs::path& file, const fs::path& data_dir) {
  RETURN_IF_ERROR(check_snapshot(file).status());  // Before anything has changed.
  ASSIGN_OR_RETURN(const Folder folder, Folder::open(data_dir));
  const fs::path copy = folder.run() / Folder::kScratchName;
  Restored restored;
  const auto check = [&](const fs::path& part) -> Status {
    ASSIGN_OR_RETURN(const bool usable, can_unpack(part, folder));
    if (usable) return ok();
    return invalid("{} is damaged, so that etcd cannot unpack it; restore an earlier one",
                   file.string());
  };
  ASSIGN_OR_RETURN(restored.snapshot, save(copy, file, contents_of(file), check));
  ASSIGN_OR_RETURN(restored.old_data, folder.begin_with(copy));
  return restored;
}

}  // namespace caravan::member
