#pragma once

// A template as a file. The first page holds an api::TemplateFile, after two bytes of length, and
// ends with a checksum of the pages, which is 0 in the files of release 0.1.0. The
// template's pages follow, with holes for zeros, unless it is generated: then its recipe is enough.
// Call everything here without the host's lock.

#include <span>
#include <string>
#include <vector>

#include "agent/host/folder.h"
#include "agent/host/template_image.h"

namespace caravan {

struct TemplateFile {
  enum class State {
    kUnchecked,  // Only its first page has been read.
    kSound,
    kDamaged,
  };

  bool usable() const { return state != State::kDamaged; }
  // NAME@DIGEST, or NAME@DIGEST~untagged.
  std::string proper_name() const;

  // Nothing that it says can be trusted before its digest has been checked.
  api::TemplateFile label;
  std::string name;    // In its folder. It differs from the proper one until it has been renamed.
  bool tagged = true;  // False once an operator has given the template's name to other bytes.
  State state = State::kUnchecked;
  std::string problem;  // For the operator: why it is not in memory.
};

TemplateIdentity identity_of(const api::TemplateFile& label);
api::TemplateFile label_of(const TemplateIdentity& identity);

// All of a folder's, with those that release 0.1.0 has named. No two have the same name and digest.
Result<std::vector<TemplateFile>> find_template_files(Folder& folder);

// Writes a file while its pages are still coming. The caller keeps the frames from changing.
class TemplateFileWriter {
 public:
  TemplateFileWriter(Folder& folder, const Arena& arena) : draft_(folder.draft()), arena_(arena) {}

  // The next pages, of a template that is not generated. A failure shows in `finish`.
  void add(std::span<const FrameId> frames);
  Result<TemplateFile> finish(const api::TemplateFile& label, std::span<const FrameId> all_frames);

 private:
  const std::unique_ptr<Folder::Draft> draft_;
  const Arena& arena_;
  std::vector<Folder::Extent> unwritten_;
  uint32_t pages_ = 0;
  uint32_t pages_written_ = 0;
  uint64_t checksum_ = 0;
  Status written_;
};

TemplateImage template_image_in(Folder& folder, const TemplateFile& file);
// DATA_LOSS unless that is the digest which was found.
Status check_digest(const Result<std::string>& found, const std::string& digest);

// Whether the file still has its label and its last page. It reads nothing else.
Status glance_at_template_file(Folder& folder, const TemplateFile& file);
// Whether it has its label and those bytes. `progress` is called for each slice, and may end it.
Status check_template_file(Folder& folder, const TemplateFile& file,
                           const std::function<Status()>& progress);
// The same. It is many times quicker for a file that matches its checksum.
Status check_template_file(Platform& platform, Folder& folder, const TemplateFile& file,
                           const std::function<Status()>& progress);

}  // namespace caravan
