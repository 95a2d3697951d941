#pragma once

// What a template's name means. Hosts report their copies, and these pure functions judge them
// against the name's tag. journal/templates-by-digest.md gives the reasons.

#include <span>

#include "proto/records.pb.h"
#include "registry/recovery/generation.h"

namespace caravan {

namespace keys {
// A records::TemplateTag. It stays when the name is free.
inline std::string template_tag(const std::string& name = "") {
  return "/caravan/template-tags/" + name;
}
}  // namespace keys

bool same_bytes(const records::Template& one, const records::Template& other);

// An operator has said what the name means, by creating the template or by picking it. The tag's
// other meanings, and the `copies` that have other bytes, are replaced.
records::TemplateTag decide_tag(records::TemplateTag tag, GenerationId generation,
                                const records::Template& meaning,
                                std::span<const records::Template> copies = {});

// A host has these copies. No report changes what an operator has decided in this generation.
// Otherwise the name means whatever hosts have under it, and is conflicted if that differs.
records::TemplateTag hear_report(records::TemplateTag tag, GenerationId generation,
                                 const records::Holding& report);

// The host has `holding` now, and any copy with the digest `deleted` has gone by an operator's
// order.
records::TemplateTag note_deletion(records::TemplateTag tag, const std::string& host,
                                   const records::Holding& holding, const std::string& deleted);
// Whether that is why the host lacks those bytes. An empty `digest` is any.
bool was_deleted(const records::TemplateTag& tag, const std::string& host,
                 const std::string& digest);

// Whether the name stands for that copy, or may if it is conflicted.
bool is_tagged(const records::TemplateTag& tag, GenerationId generation,
               const records::Template& copy);

}  // namespace caravan
