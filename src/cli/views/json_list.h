#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/batches.h"
#include "base/json/json.h"
#include "control/client/parallel.h"

namespace caravan {

// The same as to_text(as_json(messages)), for a list that may be a whole fleet's. It is made in
// pieces, side by side, since the tree of it all would take ten times the memory of the text.
template <typename Message>
std::string json_text_of(const std::vector<Message>& messages) {
  constexpr size_t kOfAPiece = 256;
  if (messages.size() <= kOfAPiece) return to_text(as_json(messages));
  const std::vector<std::string> pieces =
      map_in_parallel(batches_of(std::span(messages), kOfAPiece), [](const auto& some) {
        Json array = Json::array();
        for (const Message& message : some) array.push_back(as_json(message));
        return to_text(array);
      });
  constexpr std::string_view kEnd = "\n]\n";
  std::string text;
  text.reserve(pieces.size() * pieces.front().size());
  for (const std::string& piece : pieces)
    text.append(text.empty() ? "[" : ",").append(piece, 1, piece.size() - 1 - kEnd.size());
  return std::move(text.append(kEnd));
}

}  // namespace caravan
