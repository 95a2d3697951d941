#pragma once

// A template as a file. The first page holds an api::TemplateFile, after two bytes of length. The
// template's pages follow, with holes for zeros, unless it is generated: then its recipe is enough.
// Call everything here without the host's lock.

#include <span>
#include <string>
#include <vector>

#include <map>
#include "agent/host/folder.h"
#include "agent/templates/template_image.h"

namespace caravan {

struct TemplateFile {
  enum class State {
    kUnchecked,  // Only its first page has been read.
    kSound,
    kDamaged,     // Its bytes have been read, and were wrong.
    kUnreadable,  // It could not be read or found, so it may be sound.
  };

  bool usable() const { return state == State::kUnchecked || state == State::kSound; }
  bool has_label() const { return label.header().pages() > 0; }
  // A look at the file has failed.
  void note_failure(const Status& why);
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

// The names of a folder's files, by template, with those that release 0.1.0 has named.
using TemplateListing = std::map<std::string, std::vector<std::string>>;
Result<TemplateListing> list_template_files(Folder& folder);
// Reads the labels of one template's files, and gives those their proper names. No two of the
// result have the same digest.
std::vector<TemplateFile> find_template_files(Folder& folder, std::span<const std::string> names);

// A template's file, which can be written while its pages are still coming. `frames` has one for
// each page from the first on, and the caller keeps them from changing.
class TemplateDraft {
 public:
  // The label may lack its digest.
  TemplateDraft(Folder& folder, const api::TemplateFile& label, const Arena& arena);

  // Writes those that it has not had yet. `finish` reports a failure.
  void catch_up(std::span<const FrameId> frames);
  Result<TemplateFile> finish(const api::TemplateFile& label, std::span<const FrameId> frames);

 private:
  const Arena& arena_;
  const bool has_pages_;
  const std::unique_ptr<Folder::Draft> draft_;
  size_t pages_written_ = 0;
  Status written_;
};

TemplateImage template_image_in(Folder& folder, const TemplateFile& file);
// Reads what is left of `image`. DATA_LOSS unless it had that digest.
Status check_digest(TemplateImage& image, const std::string& digest);

// Whether the file still has its label and its last page. It reads nothing else.
Status glance_at_template_file(Folder& folder, const TemplateFile& file);
// Whether the disk has its label and those bytes. `progress` is called for each slice, and may end
// it.
Status check_template_file(Folder& folder, const TemplateFile& file,
                           const std::function<Status()>& progress);
// Whether the disk has its label and the bytes of these frames, which is many times quicker to
// learn. False says nothing of which is wrong.
bool file_matches_frames(Host& host, Folder& folder, const TemplateFile& file,
                         std::span<const FrameId> frames);

}  // namespace caravan
