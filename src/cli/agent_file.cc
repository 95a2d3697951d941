#include "cli/agent_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "base/draft.h"
#include "base/units.h"
#include "hypervisor/simulated/scenario/table_reader.h"

namespace caravan {

Result<AgentFile> AgentFile::open(const std::filesystem::path& path) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  AgentFile file;
  file.path_ = path;
  if (std::error_code unknown; exists(path, unknown)) {
    ASSIGN_OR_RETURN(file.text_, read_file(path, kMiB));
  }
  if (file.text_.starts_with(kByteOrderMark)) file.text_.erase(0, kByteOrderMark.size());
  RETURN_IF_ERROR(in_file(path, parse_toml(file.text_).status()));
  return file;
}

Result<std::string> AgentFile::settle(const std::string& key, const std::string& given,
                                      const std::function<Result<std::string>()>& usual) {
  ASSIGN_OR_RETURN(const toml::table table, parse_toml(text_));
  if (const auto node = table.at_path(key)) {
    const std::string has =
        node.is_array() ? TableReader(table, "").list(key) : node.value_or(std::string());
    if (given.empty() || given == has) return has;
    return invalid("{} gives {} as '{}', and not '{}'; change it there, or leave the flag out",
                   path_.string(), key, has, given);
  }
  ASSIGN_OR_RETURN(const std::string value, given.empty() ? usual() : given);
  std::ostringstream line;
  line << key << " = " << toml::value(value) << '\n';
  added_ += line.str();
  if (parse_toml(added_ + text_).ok()) return value;
  return invalid("{} cannot be added to {} as that is written; add it there", key, path_.string());
}

// At the end, they would fall into the file's last section.
Status AgentFile::save() const {
  if (added_.empty()) return ok();
  struct stat old {};
  const bool exists = ::stat(path_.c_str(), &old) == 0;
  ASSIGN_OR_RETURN(Draft draft, Draft::of(path_, exists ? 0600 : 0644));
  RETURN_IF_ERROR(draft.append(added_ + (text_.empty() ? "" : "\n") + text_));
  if (exists && (::chown(draft.path().c_str(), old.st_uid, old.st_gid) != 0 ||
                 ::chmod(draft.path().c_str(), old.st_mode & 0777) != 0))
    return os_error("cannot keep the owner of {}", path_.string());
  return draft.publish();
}

}  // namespace caravan
