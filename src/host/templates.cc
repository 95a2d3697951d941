#include "host/templates.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/random.h"
#include "transfer/parcel.h"

namespace caravan {
namespace {

constexpr uint32_t kPagesPerSlice = 256;

class Sha256 {
 public:
  Sha256() { CHECK(EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr) == 1); }
  void add(std::span<const std::byte> bytes) {
    EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size());
  }
  std::string finish() {
    std::array<unsigned char, TemplateIdentity::kDigestBytes / 2> digest{};
    EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr);
    return fmt::format("{:02x}", fmt::join(digest, ""));
  }

 private:
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_{EVP_MD_CTX_new(),
                                                                   EVP_MD_CTX_free};
};

// The bytes of a template that is being made, a slice at a time.
class Image {
 public:
  Image(api::TemplatePiece first, const std::function<bool(api::TemplatePiece&)>& read)
      : header_(first.header()), piece_(std::move(first)), read_(read) {}

  Result<std::span<const std::byte>> next(uint32_t page) {
    if (header_.has_generated()) {
      generate(page);
    } else if (page > 0 || piece_.data().empty()) {
      if (!read_(piece_))
        return invalid("the template's bytes end after {} of its {} pages", page, header_.pages());
    }
    const std::span<const std::byte> bytes = std::as_bytes(std::span(piece_.data()));
    if (bytes.empty() || bytes.size() % kPageBytes != 0 ||
        page + bytes.size() / kPageBytes > header_.pages()) {
      return invalid("a template's bytes must come in whole pages, {} in all", header_.pages());
    }
    digest_.add(bytes);
    return bytes;
  }

  std::string digest() { return digest_.finish(); }

 private:
  void generate(uint32_t first) {
    const uint32_t count = std::min<uint32_t>(kPagesPerSlice, header_.pages() - first);
    piece_.mutable_data()->resize(count * kPageBytes);
    const auto bytes = std::as_writable_bytes(std::span(*piece_.mutable_data()));
    for (uint32_t i = 0; i < count; ++i) {
      generate_template_page(header_.generated().seed(), header_.generated().zero_fraction(),
                             first + i, bytes.subspan(i * kPageBytes, kPageBytes));
    }
  }

  const api::TemplatePiece::Header header_;
  api::TemplatePiece piece_;
  const std::function<bool(api::TemplatePiece&)>& read_;
  Sha256 digest_;
};

bool holds(const Host& host, FrameId frame, std::span<const std::byte> bytes) {
  return std::memcmp(host.store().arena().read(frame).data(), bytes.data(), kPageBytes) == 0;
}

// Pins a frame for each page, in order. Frames of `known` that are here already are used again if
// their bytes are right: for those that came with a migration, there is only a peer's word.
Status import(Host& host, Image& image, TemplateIdentity known, Pins& frames) {
  Reservation unreserved(host.store());
  while (frames.size() < known.pages) {
    const auto first = static_cast<uint32_t>(frames.size());
    Result<std::span<const std::byte>> bytes;
    host.lock.unlocked([&] { bytes = image.next(first); });
    RETURN_IF_ERROR(bytes.status());

    const TemplateIndex::Entry* const here = host.store().templates().find(known);
    std::vector<FrameId> to_fill(bytes->size() / kPageBytes);
    for (size_t i = 0; i < to_fill.size(); ++i) {
      const FrameId existing = here != nullptr ? here->frames.slots()[first + i] : kZeroFrame;
      const std::span<const std::byte> page = bytes->subspan(i * kPageBytes, kPageBytes);
      if (holds(host, kZeroFrame, page)) {
        frames.add(kZeroFrame);
      } else if (holds(host, existing, page)) {
        frames.add(existing);
      } else if (const std::optional<FrameId> fresh = frames.add_new(unreserved)) {
        to_fill[i] = *fresh;
      } else {
        frames.drop(frames.size());
        return host.out_of_memory(fmt::format("template {}", known.name), known.pages);
      }
    }
    host.lock.unlocked([&] { copy_in(host.store().arena(), to_fill, *bytes); });
  }
  return ok();
}

records::Template record_of(const TemplateIdentity& identity) {
  records::Template record;
  record.set_name(identity.name);
  record.set_digest(identity.digest);
  record.set_pages(identity.pages);
  return record;
}

}  // namespace

Result<api::Template> Templates::create(const std::function<bool(api::TemplatePiece&)>& read) {
  api::TemplatePiece first;
  if (!read(first)) return invalid("a template needs a header");
  const api::TemplatePiece::Header header = first.header();
  RETURN_IF_ERROR(check_name("template", header.name()));
  if (header.pages() == 0 || header.pages() > kMaxGuestPages) {
    return invalid("a template has 1 to {} pages, not {}", kMaxGuestPages, header.pages());
  }
  if (const double zeros = header.generated().zero_fraction(); !(zeros >= 0 && zeros <= 1)) {
    return invalid("the zero fraction must be between 0 and 1, not {}", zeros);
  }
  const Result<records::Template> known = host_.registry.find_template(header.name());
  if (known.status().code() != Code::kNotFound) RETURN_IF_ERROR(known.status());
  TemplateIdentity identity{header.name(), known.ok() ? known->digest() : "",
                            static_cast<uint32_t>(header.pages())};
  const auto conflict = [&] {
    return error(Code::kAlreadyExists,
                 "the fleet already has a template named '{}' with other bytes; choose another "
                 "name, or delete that one from every host",
                 header.name());
  };
  if (known.ok() && known->pages() != header.pages()) return conflict();

  const Locked locked(host_.lock);
  Image image(std::move(first), read);
  Pins frames(host_.store());
  RETURN_IF_ERROR(import(host_, image, identity, frames));
  identity.digest = image.digest();
  if (known.ok() && known->digest() != identity.digest) return conflict();
  return hold(identity, frames);
}

Result<api::Template> Templates::hold(const TemplateIdentity& identity, const Pins& frames) {
  std::unique_lock changing(changing_, std::defer_lock);
  Status recorded;
  host_.lock.unlocked([&] {
    changing.lock();
    recorded = host_.registry.hold_template(host_.self, record_of(identity));
  });
  RETURN_IF_ERROR(recorded);

  TemplateIndex& index = host_.store().templates();
  const std::optional<TemplateSlot> slot = index.open(identity);
  if (!slot) {
    host_.lock.unlocked(
        [&] { host_.registry.drop_template(host_.self, identity.name).IgnoreError(); });
    return error(Code::kResourceExhausted,
                 "host {} has {} templates, which is the most; delete one", host_.name(),
                 TemplateIndex::kMaxTemplates);
  }
  if (!index.held(*slot)) {
    for (uint32_t page = 0; page < identity.pages; ++page) {
      const FrameId indexed = index.entries().at(*slot).frames[PageNumber{page}];
      if (indexed != frames[page] &&
          !holds(host_, indexed, host_.store().arena().read(frames[page])))
        index.erase(indexed);
      if (frames[page] != kZeroFrame) index.insert({*slot, PageNumber{page}}, frames[page]);
    }
    for (const FrameId frame : index.entries().at(*slot).frames.slots())
      host_.store().retain(frame);
    index.set_held(*slot, true);
  }
  report_holding();
  return describe(*slot);
}

api::Template Templates::describe(TemplateSlot slot) const {
  const TemplateIndex& index = host_.store().templates();
  const TemplateIndex::Entry& entry = index.entries().at(slot);
  api::Template description;
  description.set_name(entry.identity.name);
  description.set_host(host_.name());
  description.set_digest(entry.identity.digest);
  description.set_pages(entry.identity.pages);
  description.set_frames(entry.present);
  description.set_held(index.held(slot));
  return description;
}

api::TemplateList Templates::list() const {
  const Locked locked(host_.lock);
  const TemplateIndex& index = host_.store().templates();
  api::TemplateList list;
  for (const auto& [slot, entry] : index.entries()) {
    if (entry.present > 0 || index.held(slot)) *list.add_templates() = describe(slot);
  }
  return list;
}

Status Templates::remove(const std::string& name) {
  const std::lock_guard changing(changing_);
  const Locked locked(host_.lock);
  const std::optional<TemplateSlot> slot = host_.store().templates().held_as(name);
  if (!slot) {
    return error(Code::kNotFound,
                 "host {} does not hold a template named '{}'; frames that arrived with a "
                 "migration go when nothing maps them",
                 host_.name(), name);
  }
  Status dropped;
  host_.lock.unlocked([&] { dropped = host_.registry.drop_template(host_.self, name); });
  if (dropped.ok()) release(*slot);
  report_holding();
  return dropped;
}

void Templates::release(TemplateSlot slot) {
  TemplateIndex& index = host_.store().templates();
  index.set_held(slot, false);
  for (const FrameId frame : index.entries().at(slot).frames.slots()) host_.store().release(frame);
}

void Templates::report_holding() {
  const TemplateIndex& index = host_.store().templates();
  const bool any = std::ranges::any_of(index.entries(),
                                       [&](const auto& entry) { return index.held(entry.first); });
  host_.lock.unlocked([&] { holding_(any); });
}

Status Templates::reconcile() {
  ASSIGN_OR_RETURN(const std::vector<std::string> recorded,
                   host_.registry.templates_held_by(host_.name()));
  std::vector<std::string> lost;
  std::vector<records::Template> forgotten;
  {
    const Locked locked(host_.lock);
    const TemplateIndex& index = host_.store().templates();
    std::ranges::copy_if(recorded, std::back_inserter(lost),
                         [&](const std::string& name) { return !index.held_as(name); });
    for (const auto& [slot, entry] : index.entries()) {
      if (index.held(slot) && std::ranges::count(recorded, entry.identity.name) == 0)
        forgotten.push_back(record_of(entry.identity));
    }
    report_holding();
  }
  for (const std::string& name : lost)
    RETURN_IF_ERROR(host_.registry.drop_template(host_.self, name));
  for (const records::Template& record : forgotten) {
    const Status held = host_.registry.hold_template(host_.self, record);
    if (held.code() != Code::kAlreadyExists) RETURN_IF_ERROR(held);
    spdlog::warn("template {} is {}", record.name(),
                 held.ok()
                     ? "recorded again, because etcd had forgotten it"
                     : "kept, but etcd gives its name to other bytes; delete one or the other");
  }
  return ok();
}

}  // namespace caravan
