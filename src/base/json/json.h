#pragma once

#include <google/protobuf/generated_enum_reflection.h>
#include <google/protobuf/message.h>

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace caravan {

using Json = nlohmann::ordered_json;

// Unlike Protobuf's own mapping, this is made for scripts: every field is there under its own name,
// 64-bit numbers are numbers, and enums are lower case.
Json as_json(const google::protobuf::Message& message);

template <typename Message>
Json as_json(const std::vector<Message>& messages) {
  Json array = Json::array();
  for (const Message& message : messages) array.push_back(as_json(message));
  return array;
}

// Ends in a newline. Bytes that are not UTF-8, as an error may quote, are replaced.
std::string to_text(const Json& json);
// The same with no spaces and no newline.
std::string to_line(const Json& json);

// "ready" for READY.
std::string enum_name(const google::protobuf::EnumDescriptor& type, int number);
template <typename Enum>
std::string enum_name(Enum value) {
  return enum_name(*google::protobuf::GetEnumDescriptor<Enum>(), value);
}

}  // namespace caravan
