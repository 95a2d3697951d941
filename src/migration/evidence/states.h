#pragma once

#include "proto/model.pb.h"

namespace caravan {

inline bool is_final(api::Migration::State state) {
  return state == api::Migration::COMMITTED || state == api::Migration::ABORTED ||
         state == api::Migration::REFUSED || state == api::Migration::FITS;
}
inline bool is_final(const api::Migration& status) { return is_final(status.state()); }

}  // namespace caravan
