#include "member/wal.h"

#include <cstring>
#include <set>
#include <utility>

#include "base/file.h"

namespace caravan::member {
namespace {

namespace fs = std::filesystem;
using Position = std::pair<uint64_t, uint64_t>;  // A term and an index.

// Each record has its length before it, whose top byte counts the padding after it.
bool take_record(std::string_view& bytes, WalRecord& record) {
  uint64_t frame = 0;
  if (bytes.size() < sizeof frame) return false;
  std::memcpy(&frame, bytes.data(), sizeof frame);
  bytes.remove_prefix(sizeof frame);
  const uint64_t length = frame << 8 >> 8;
  const uint64_t padded = length + (frame >> 56 & 7);
  if (length == 0 || padded > bytes.size()) return false;
  const char* const start = bytes.data();
  bytes.remove_prefix(padded);
  return record.ParseFromArray(start, static_cast<int>(length));
}

std::string framed(const WalRecord& record) {
  const uint64_t length = record.ByteSizeLong();
  const uint64_t padding = -length % 8;
  const uint64_t frame = length | (padding == 0 ? 0 : (0x80 | padding) << 56);
  return std::string(reinterpret_cast<const char*>(&frame), sizeof frame) +
         record.SerializeAsString() + std::string(padding, '\0');
}

uint32_t extend_crc(uint32_t crc, std::string_view bytes) {
  constexpr uint32_t kCastagnoli = 0x82f63b78;
  crc = ~crc;
  for (const unsigned char byte : bytes) {
    crc ^= byte;
    for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ (crc & 1) * kCastagnoli;
  }
  return ~crc;
}

using Files = std::set<fs::path, std::greater<>>;

Result<Files> files_in(const fs::path& folder) {
  Files latest_first;
  const Result<std::vector<fs::path>> files = list_folder(folder);
  if (!files.ok()) return as_invalid(files.status());
  for (const fs::path& file : *files) {
    if (file.extension() == ".wal") latest_first.insert(file);
  }
  return latest_first;
}

Result<std::string> read_whole(const fs::path& file) {
  std::error_code failure;
  const uintmax_t size = fs::file_size(file, failure);
  if (failure) return as_invalid(with_errno(failure.value(), "cannot read " + file.string()));
  return read_file(file, size);
}

}  // namespace

Result<Disk> read_wal(const fs::path& folder) {
  ASSIGN_OR_RETURN(const Files latest_first, files_in(folder));
  Disk disk;
  Position entry_at;
  Position snapshot_at;
  for (const fs::path& file : latest_first) {
    ASSIGN_OR_RETURN(const std::string contents, read_whole(file));
    std::string_view rest = contents;
    WalRecord record;
    WalRecord::Metadata metadata;
    WalRecord::Entry entry;
    WalRecord::Snapshot snapshot;
    while (take_record(rest, record)) {
      if (record.type() == WalRecord::METADATA && metadata.ParseFromString(record.data()))
        disk.set_cluster_id(metadata.cluster_id());
      // A later record replaces any of its index or above.
      if (record.type() == WalRecord::ENTRY && entry.ParseFromString(record.data()))
        entry_at = {entry.term(), entry.index()};
      if (record.type() == WalRecord::SNAPSHOT && snapshot.ParseFromString(record.data()))
        snapshot_at = std::max(snapshot_at, {snapshot.term(), snapshot.index()});
    }
    if (entry_at != Position()) break;
  }
  disk.set_holds(disk.cluster_id() != 0 ? Disk::LOG : Disk::RUIN);
  disk.set_term(std::max(entry_at, snapshot_at).first);
  disk.set_index(std::max(entry_at, snapshot_at).second);
  return disk;
}

Result<bool> commit_whole_wal(const fs::path& folder) {
  ASSIGN_OR_RETURN(const Files latest_first, files_in(folder));
  if (latest_first.empty()) return true;
  const fs::path& last = *latest_first.begin();
  ASSIGN_OR_RETURN(std::string contents, read_whole(last));
  uint32_t crc = 0;
  size_t sound = 0;
  WalRecord record;
  for (std::string_view rest = contents; take_record(rest, record);) {
    if (record.type() != WalRecord::CHECKSUM && extend_crc(crc, record.data()) != record.crc())
      break;
    crc = record.crc();
    sound = contents.size() - rest.size();
  }
  const bool whole = contents.find_first_not_of('\0', sound) == std::string::npos;
  contents.resize(sound);
  RETURN_IF_ERROR(replace_file(last, contents, 0600));

  ASSIGN_OR_RETURN(const Disk end, read_wal(folder));
  WalRecord::State state;
  state.set_term(end.term());
  state.set_commit(end.index());
  record.set_type(WalRecord::STATE);
  record.set_data(state.SerializeAsString());
  record.set_crc(extend_crc(crc, record.data()));
  RETURN_IF_ERROR(replace_file(last, contents + framed(record), 0600));
  return whole;
}

}  // namespace caravan::member
