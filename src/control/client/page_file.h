#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/file.h"
#include "base/ids.h"
#include "base/status.h"
#include "control/client/agent_client.h"
#include "hypervisor/simulated/scenario/scenario.h"

namespace caravan {

// A file as the pages of a template. A last partial page is padded with zeros.
class PageFile {
 public:
  static Result<PageFile> open(const std::filesystem::path& path);

  uint64_t pages() const { return (bytes_ + kPageBytes - 1) / kPageBytes; }

  // The pages of the template `spec`: this file's, over and over, apart from its share of zero
  // pages. This object must outlive the source.
  AgentClient::PageSource source_for(const TemplateSpec& spec) const;

 private:
  PageFile(Fd file, uint64_t bytes, std::string path)
      : file_(std::move(file)), bytes_(bytes), path_(std::move(path)) {}

  // Stops short at the end of the file.
  Result<std::string> read(uint64_t first_page, uint64_t most_pages) const;

  Fd file_;
  uint64_t bytes_;
  std::string path_;
};

}  // namespace caravan
