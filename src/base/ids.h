#pragma once

// What things are known by: numbers that must not be mixed up, and names.

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <type_traits>

#include "base/status.h"

namespace caravan {

// A frame's place in its host's arena. Frames are reused, so this alone is not an identity.
enum class FrameId : uint32_t {};
// A page's place in its guest's memory.
enum class PageNumber : uint32_t {};
// A guest's place in the group that it migrates with.
enum class GuestIndex : uint32_t {};
// Tells a VM from an earlier one of the same name.
enum class VmId : uint64_t {};
// Counts a VM's committed moves.
enum class Epoch : uint64_t {};

template <typename Id>
requires std::is_enum_v<Id>
constexpr auto raw(Id id) { return static_cast<std::underlying_type_t<Id>>(id); }

inline constexpr size_t kPageBytes = 4096;
using PageView = std::span<const std::byte, kPageBytes>;
using MutablePageView = std::span<std::byte, kPageBytes>;

// Every host has one frame of zeros. It takes no memory and is never counted.
inline constexpr FrameId kZeroFrame{0};

inline constexpr uint32_t kMaxGuestPages = 1 << 26;  // 256 GiB.
inline constexpr size_t kMaxNameBytes = 63;

// Names go into etcd keys, file names and certificates, so they are kept plain: letters, digits,
// '-', '_' and '.', starting with a letter or a digit. `kind` is for the message, such as "host".
Status check_name(std::string_view kind, std::string_view name);

// Such as "m-1f3a9c0b77d2".
inline std::string migration_id(uint64_t seed) { return fmt::format("m-{:012x}", seed >> 16); }

}  // namespace caravan
