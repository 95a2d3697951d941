#include "registry/records/template_tag.h"

#include <algorithm>

namespace caravan {
namespace {

constexpr int kMostMeanings = 8;
constexpr int kMostReplaced = 32;
constexpr int kMostDeleted = 2000;  // More than a roll has in hand at once.

bool is_decided(const records::TemplateTag& tag, GenerationId generation) {
  return tag.decided() && GenerationId{tag.generation()} == generation;
}

bool means(const records::TemplateTag& tag, const records::Template& copy) {
  return std::ranges::any_of(tag.meanings(), [&](auto& each) { return same_bytes(each, copy); });
}

bool was_replaced(const records::TemplateTag& tag, const records::Template& copy) {
  return std::ranges::count(tag.replaced(), copy.digest()) > 0;
}

}  // namespace

bool same_bytes(const records::Template& one, const records::Template& other) {
  return one.digest() == other.digest() && one.pages() == other.pages();
}

records::TemplateTag decide_tag(records::TemplateTag tag, GenerationId generation,
                                const records::Template& meaning,
                                std::span<const records::Template> copies) {
  const auto replace = [&](const records::Template& other) {
    if (!was_replaced(tag, other)) tag.add_replaced(other.digest());
  };
  std::ranges::for_each(copies, replace);
  std::ranges::for_each(tag.meanings(), replace);
  auto& replaced = *tag.mutable_replaced();
  replaced.erase(std::remove(replaced.begin(), replaced.end(), meaning.digest()), replaced.end());
  replaced.DeleteSubrange(0, std::max(0, replaced.size() - kMostReplaced));

  tag.clear_meanings();
  (*tag.add_meanings() = meaning).clear_untagged();
  tag.set_generation(static_cast<uint64_t>(generation));
  tag.set_decided(true);
  return tag;
}

records::TemplateTag hear_report(records::TemplateTag tag, GenerationId generation,
                                 const records::Holding& report) {
  auto tagged = report.copies() | std::views::filter([](auto& copy) { return !copy.untagged(); });
  if (is_decided(tag, generation) || tagged.empty()) return tag;
  if (GenerationId{tag.generation()} != generation) {
    // The tag is from a snapshot, so it yields, unless it shows that the host may be older still.
    if (std::ranges::none_of(tagged, [&](auto& copy) { return was_replaced(tag, copy); }))
      tag.clear_meanings();
    tag.set_generation(static_cast<uint64_t>(generation));
    tag.set_decided(false);
  }
  for (const records::Template& copy : tagged) {
    if (!means(tag, copy) && tag.meanings_size() < kMostMeanings) *tag.add_meanings() = copy;
  }
  return tag;
}

records::TemplateTag note_deletion(records::TemplateTag tag, const std::string& host,
                                   const records::Holding& holding, const std::string& deleted) {
  constexpr size_t kLongestDigest = 128;
  if (!deleted.empty() && deleted.size() <= kLongestDigest && !was_deleted(tag, host, deleted))
    tag.add_deleted(host + "@" + deleted);
  auto& all = *tag.mutable_deleted();
  for (const records::Template& copy : holding.copies())
    all.erase(std::remove(all.begin(), all.end(), host + "@" + copy.digest()), all.end());
  all.DeleteSubrange(0, std::max(0, all.size() - kMostDeleted));
  return tag;
}

bool was_deleted(const records::TemplateTag& tag, const std::string& host,
                 const std::string& digest) {
  return std::ranges::any_of(tag.deleted(), [&](const std::string& each) {
    return digest.empty() ? each.starts_with(host + "@") : each == host + "@" + digest;
  });
}

bool is_tagged(const records::TemplateTag& tag, GenerationId generation,
               const records::Template& copy) {
  return is_decided(tag, generation) ? means(tag, copy) : !copy.untagged();
}

}  // namespace caravan
