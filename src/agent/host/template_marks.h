#pragma once

#include <cstdint>
#include <string>

#include "agent/host/folder.h"

namespace caravan {

// What a host has told the registry about each template's name. It shows which is out of date, if
// the host's record and its file differ.
//
// Each write of a record has a random mark, which is noted here once the write has been made. So a
// folder knows only the marks of its own past, whatever becomes of etcd's revisions or the clocks.
// A mark that is missing proves nothing. Call it without the host's lock, and for one name at most
// once at a time.
class TemplateMarks {
 public:
  explicit TemplateMarks(Folder& folder) : folder_(folder) {}

  // The registry has just recorded the name for these bytes, with this mark.
  Status note(const std::string& name, const std::string& digest, uint64_t mark);
  // Whether the host wrote the record with this mark, and its latest record was of these bytes.
  bool has_led_to(const std::string& name, uint64_t mark, const std::string& digest) const;

 private:
  Folder& folder_;
};

}  // namespace caravan
