#pragma once

#include <functional>

namespace caravan::disk {

// In this folder's tests it stands for each `fsync` and `fdatasync`, and says whether that works.
inline std::function<bool(int fd)> on_sync;

}  // namespace caravan::disk
