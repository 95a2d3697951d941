#include "migration/transfer/message.h"

#include <algorithm>
#include <cstdlib>

#include "base/check.h"

namespace caravan {

void Payload::Free::operator()(std::byte* data) const { std::free(data); }

void Payload::resize(size_t bytes) {
  if (bytes > capacity_) {
    capacity_ = std::max(bytes, 2 * capacity_);
    const size_t alignment = capacity_ < kPageBytes ? alignof(std::max_align_t) : kPageBytes;
    capacity_ = (capacity_ + alignment - 1) / alignment * alignment;
    decltype(data_) larger(static_cast<std::byte*>(std::aligned_alloc(alignment, capacity_)));
    CHECK(larger != nullptr);
    std::copy_n(data_.get(), size_, larger.get());
    data_ = std::move(larger);
  }
  size_ = bytes;
}

Status reject_data(const wire::Header& header) {
  const bool data = header.has_offer() || header.has_map() || header.has_frames() ||
                    header.has_stale() || header.has_fetch() || header.has_handover() ||
                    header.has_checkpoints() || header.has_applied() || header.has_digests() ||
                    header.has_requests() || header.has_last_replies();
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

size_t Message::client_bytes() const {
  if (header.has_requests() || header.has_last_replies()) return wire_bytes();
  size_t bytes = 0;
  for (const wire::Checkpoints::Checkpoint& checkpoint : header.checkpoints().checkpoints())
    bytes += checkpoint.replies().bytes().size();
  return bytes;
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

wire::Excerpt to_wire(Excerpt excerpt) {
  wire::Excerpt encoded;
  encoded.set_offset(excerpt.offset);
  encoded.set_bytes(std::move(excerpt.bytes));
  encoded.set_consumed(excerpt.consumed);
  return encoded;
}

Excerpt from_wire(const wire::Excerpt& excerpt) {
  constexpr uint64_t kMost = uint64_t{1} << 62;  // So that no sum overflows.
  return {std::min(excerpt.offset(), kMost), excerpt.bytes(), std::min(excerpt.consumed(), kMost)};
}

void add_excerpt(wire::Excerpts& list, GuestIndex guest, uint32_t loan, Excerpt excerpt) {
  wire::Excerpts::Guest& added = *list.add_guests();
  added.set_guest(raw(guest));
  added.set_loan(loan);
  *added.mutable_excerpt() = to_wire(std::move(excerpt));
}

}  // namespace caravan
