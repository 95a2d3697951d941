#include "migration/transfer/message.h"

#include <algorithm>

namespace caravan {

void Payload::resize(size_t bytes) {
  if (bytes > capacity_) {
    capacity_ = std::max(bytes, 2 * capacity_);
    auto larger = std::make_unique_for_overwrite<std::byte[]>(capacity_);
    std::copy_n(data_.get(), size_, larger.get());
    data_ = std::move(larger);
  }
  size_ = bytes;
}

Status reject_data(const wire::Header& header) {
  const bool data = header.has_offer() || header.has_map() || header.has_frames() ||
                    header.has_stale() || header.has_fetch() || header.has_handover() ||
                    header.has_checkpoints() || header.has_applied() || header.has_digests();
  if (!data) return ok();
  return protocol_error("message {} came out of turn", static_cast<int>(header.kind_case()));
}

std::string tidy_text(std::string_view text) {
  constexpr size_t kMostBytes = 2000;
  std::string tidy(text.substr(0, kMostBytes));
  std::ranges::replace_if(
      tidy, [](char c) { return c < ' ' || c > '~'; }, '?');
  return tidy;
}

void Message::fill_with_padding(size_t pages) {
  header.mutable_padding();
  payload.resize(pages * kPageBytes);
  std::ranges::fill(payload.bytes(), std::byte{0});
}

void add_page(google::protobuf::RepeatedPtrField<wire::Pages>& list, GuestIndex guest,
              PageNumber page) {
  if (list.empty() || list.rbegin()->guest() != raw(guest)) list.Add()->set_guest(raw(guest));
  list.rbegin()->add_pages(raw(page));
}

std::vector<PageNumber> to_pages(const google::protobuf::RepeatedField<uint32_t>& numbers) {
  std::vector<PageNumber> pages(numbers.size());
  std::ranges::transform(numbers, pages.begin(), [](uint32_t page) { return PageNumber{page}; });
  return pages;
}

wire::Digest to_wire(const Digest& digest) {
  wire::Digest encoded;
  encoded.set_sum(digest.sum);
  encoded.set_weighted_sum(digest.weighted_sum);
  return encoded;
}

Digest from_wire(const wire::Digest& digest) { return {digest.sum(), digest.weighted_sum()}; }

}  // namespace caravan
