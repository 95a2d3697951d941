#include "migration/transfer/states.h"

#include <zstd.h>

#include <memory>

#include "base/units.h"
#include "migration/transfer/message.h"

namespace caravan {
namespace {

constexpr size_t kMostStateBytes = 4 * kMiB;

}  // namespace

// The checksum is of the whole state, so no wrong base can go unnoticed.
std::optional<std::string> pack_state(std::string_view state, std::string_view base) {
  if (state.size() < kPageBytes || state.size() > kMostStateBytes) return std::nullopt;
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size());
  std::string packed(ZSTD_compressBound(state.size()), '\0');
  const size_t size =
      ZSTD_compress2(context.get(), packed.data(), packed.size(), state.data(), state.size());
  if (ZSTD_isError(size) != 0) return std::nullopt;
  packed.resize(size);
  return packed;
}

Result<std::string> unpack_state(std::string_view packed, std::string_view base) {
  // The codes for "unknown" and "malformed" are huge too.
  const unsigned long long size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > kMostStateBytes) return protocol_error("a packed state is too large");
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  std::string state(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), state.data(), size, packed.data(), packed.size()) != size)
    return protocol_error("a state cannot be unpacked");
  return state;
}

void StatePacker::pack(wire::Checkpoints::Checkpoint& checkpoint) {
  std::optional<std::string> packed = pack_state(checkpoint.state(), state_);
  if (!packed) return;
  checkpoint.set_state_base(std::exchange(number_, checkpoint.number()));
  state_ = std::exchange(*checkpoint.mutable_state(), *std::move(packed));
}

Result<std::string_view> StateUnpacker::unpack(const wire::Checkpoints::Checkpoint& checkpoint) {
  if (!checkpoint.has_state_base()) return checkpoint.state();
  if (checkpoint.state_base() == 0) *this = {};
  if (checkpoint.state_base() != number_)
    return error(Code::kNotFound, "checkpoint {} has not come", checkpoint.state_base());
  ASSIGN_OR_RETURN(state_, unpack_state(checkpoint.state(), state_));
  number_ = checkpoint.number();
  return state_;
}

}  // namespace caravan
