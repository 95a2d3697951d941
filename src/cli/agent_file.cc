#include "cli/agent_file.h"

#include <absl/strings/ascii.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "base/draft.h"
#include "base/units.h"
#include "hypervisor/simulated/scenario/table_reader.h"

namespace caravan {
namespace {

// Where the line after the section's heading begins, if the text has that heading.
size_t body_of(const std::string& section, const std::string& text) {
  for (size_t start = 0, end = 0; (end = text.find('\n', start)) != std::string::npos;
       start = end + 1) {
    std::string line = text.substr(start, end - start);
    std::erase_if(line, absl::ascii_isspace);
    if (line.starts_with("[" + section + "]")) return end + 1;
  }
  return std::string::npos;
}

}  // namespace

Result<AgentFile> AgentFile::open(const std::filesystem::path& path) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  AgentFile file;
  file.path_ = path;
  if (std::error_code unknown; exists(path, unknown)) {
    ASSIGN_OR_RETURN(file.text_, read_file(path, kMiB));
  }
  if (file.text_.starts_with(kByteOrderMark)) file.text_.erase(0, kByteOrderMark.size());
  if (!file.text_.empty() && !file.text_.ends_with('\n')) file.text_ += '\n';
  RETURN_IF_ERROR(in_file(path, parse_toml(file.text_).status()));
  return file;
}

Result<std::string> AgentFile::settle(const std::string& key, const std::string& given,
                                      const std::function<Result<std::string>()>& usual) {
  ASSIGN_OR_RETURN(const toml::table table, parse_toml(text_));
  const size_t dot = key.find('.');
  const std::string section = dot == std::string::npos ? "" : key.substr(0, dot);
  const std::string name = key.substr(dot + 1);  // A label's may have dots of its own.
  if (const auto node = section.empty() ? table[name] : table[section][name]) {
    const std::string has =
        node.is_array() ? TableReader(table, "").list(key) : node.value_or(std::string());
    if (given.empty() || given == has) return has;
    return invalid("{} gives {} as '{}', and not '{}'; change it there, or leave the flag out",
                   path_.string(), key, has, given);
  }
  ASSIGN_OR_RETURN(const std::string value, given.empty() ? usual() : given);
  std::ostringstream line;
  line << toml::table{{name, value}} << '\n';
  const size_t body = section.empty() ? std::string::npos : body_of(section, text_);
  if (body != std::string::npos) {
    text_.insert(body, line.str());
  } else {
    added_ += (section.empty() ? "" : section + ".") + line.str();
  }
  if (parse_toml(added_ + text_).ok()) return value;
  return invalid("{} cannot be added to {} as that is written; add it there", key, path_.string());
}

// At the end, they would fall into the file's last section.
Status AgentFile::save() const {
  const std::string whole = added_ + (added_.empty() || text_.empty() ? "" : "\n") + text_;
  if (read_file(path_, kMiB).value_or("") == whole) return ok();
  struct stat old {};
  const bool exists = ::stat(path_.c_str(), &old) == 0;
  ASSIGN_OR_RETURN(Draft draft, Draft::of(path_, exists ? 0600 : 0644));
  RETURN_IF_ERROR(draft.append(whole));
  if (exists && (::chown(draft.path().c_str(), old.st_uid, old.st_gid) != 0 ||
                 ::chmod(draft.path().c_str(), old.st_mode & 0777) != 0))
    return os_error("cannot keep the owner of {}", path_.string());
  return draft.publish();
}

}  // namespace caravan
