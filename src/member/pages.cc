#include "member/pages.h"

#include <endian.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <set>
#include <string>
#include <string_view>

#include "proto/etcd.pb.h"
#include "proto/generation.pb.h"
#include "registry/records/keys.h"

namespace caravan::member {
namespace {

// The database is a file of bbolt: a B+tree whose values are trees themselves, called buckets.
struct Header {
  uint64_t id;
  uint16_t kind;
  uint16_t elements;
  uint32_t more_pages;
};
struct Meta {
  Header header;
  uint32_t magic, version, page_bytes, flags;
  uint64_t root, sequence, free_list, pages, transaction;
};
struct Branch {
  uint32_t offset, key_bytes;
  uint64_t child;
};
struct Leaf {
  uint32_t is_bucket, offset, key_bytes, value_bytes;
};
struct Bucket {
  uint64_t root, sequence;  // Without a root, its one page follows.
};
constexpr uint16_t kBranch = 1;
constexpr uint16_t kLeaf = 2;
constexpr int kDeepest = 64;

template <typename Struct>
Struct take(std::string_view bytes, size_t offset = 0) {
  Struct value{};
  if (offset + sizeof value <= bytes.size()) std::memcpy(&value, &bytes[offset], sizeof value);
  return value;
}

class Walk {
 public:
  explicit Walk(const std::filesystem::path& database)
      : file_(database, std::ios::binary | std::ios::ate), size_(file_.tellg()) {}

  bool run() {
    meta_ = take<Meta>(read(0, sizeof meta_));
    const auto other = take<Meta>(read(meta_.page_bytes, sizeof meta_));
    if (other.magic == meta_.magic && other.transaction > meta_.transaction) meta_ = other;
    Tree top;
    return meta_.page_bytes >= sizeof meta_ && meta_.pages <= size_ / meta_.page_bytes &&
           visit(meta_.root, top, 0);
  }

  History history;

 private:
  struct Tree {
    bool has_keys = false;  // It is etcd's bucket of keys, by revision.
    std::string last;
  };

  std::string read(uint64_t offset, uint64_t count) {
    std::string bytes(count, '\0');
    file_.seekg(static_cast<std::streamoff>(offset));
    return file_.read(bytes.data(), static_cast<std::streamsize>(count)) ? bytes : "";
  }

  bool visit(uint64_t id, Tree& tree, int depth) {
    if (id >= meta_.pages || !seen_.insert(id).second) return false;
    const auto header = take<Header>(read(id * meta_.page_bytes, sizeof(Header)));
    const uint64_t pages = uint64_t{header.more_pages} + 1;
    return header.id == id && id + pages <= meta_.pages &&
           check_page(read(id * meta_.page_bytes, pages * meta_.page_bytes), tree, depth);
  }

  bool check_page(std::string_view page, Tree& tree, int depth) {
    const auto header = take<Header>(page);
    if (depth > kDeepest || (header.kind != kBranch && header.kind != kLeaf)) return false;
    for (size_t i = 0; i < header.elements; ++i) {
      const size_t at = sizeof header + i * sizeof(Leaf);
      if (header.kind == kBranch ? !visit(take<Branch>(page, at).child, tree, depth + 1)
                                 : !check_leaf(page, at, tree, depth + 1))
        return false;
    }
    return true;
  }

  bool check_leaf(std::string_view page, size_t at, Tree& tree, int depth) {
    const auto leaf = take<Leaf>(page, at);
    if (at + leaf.offset + leaf.key_bytes + leaf.value_bytes > page.size()) return false;
    const std::string_view key = page.substr(at + leaf.offset, leaf.key_bytes);
    const std::string_view value = page.substr(at + leaf.offset + key.size(), leaf.value_bytes);
    if (key <= tree.last) return false;
    tree.last = key;
    if (leaf.is_bucket != 0) {
      Tree inner{key == "key"};
      const uint64_t root = take<Bucket>(value).root;
      if (root != 0) return visit(root, inner, depth);
      return value.size() > sizeof(Bucket) &&
             check_page(value.substr(sizeof(Bucket)), inner, depth);
    }
    // A compaction drops the record of a last write that was an erasure.
    if (key == "scheduledCompactRev") note_revision(value);
    if (key == "consistent_index") history.applied = be64toh(take<uint64_t>(value));
    return !tree.has_keys || note_record(key, value);
  }

  void note_revision(std::string_view bytes) {
    history.revision =
        std::max(history.revision, static_cast<int64_t>(be64toh(take<uint64_t>(bytes))));
  }

  bool note_record(std::string_view revision, std::string_view bytes) {
    etcd::KeyValue record;
    if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return false;
    note_revision(revision);
    if (records::Run run; record.key() == keys::run() && run.ParseFromString(record.value()))
      history.run = run.id();
    if (record.key().starts_with(keys::ended_run()))
      history.ended_runs[record.key()] = record.mod_revision();  // An erasure has none.
    return !record.key().empty();
  }

  std::ifstream file_;
  const uint64_t size_;
  Meta meta_{};
  std::set<uint64_t> seen_;
};

}  // namespace

bool History::includes(const History& earlier) const {
  if (run == earlier.run) return revision >= earlier.revision;
  const auto end = ended_runs.find(keys::ended_run(std::to_string(earlier.run)));
  return end != ended_runs.end() && end->second > earlier.revision;
}

std::optional<History> read_pages(const std::filesystem::path& database) {
  Walk walk(database);
  return walk.run() ? std::optional(walk.history) : std::nullopt;
}

}  // namespace caravan::member
