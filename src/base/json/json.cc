#include "base/json/json.h"

#include <absl/strings/ascii.h>

#include <map>
#include <set>

namespace caravan {
namespace {

using Field = google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

// A migration may lack its timeline, and one that has been timed may not know its stall.
bool is_left_out(const Message& message, const Field& field) {
  const Reflection& reflection = *message.GetReflection();
  if (field.full_name() == "caravan.api.Migration.timeline")
    return !reflection.HasField(message, &field);
  return field.full_name() == "caravan.api.Migration.stall_ms" &&
         !reflection.HasField(message, &field) &&
         reflection.HasField(message, field.containing_type()->FindFieldByName("seconds"));
}

// The field's value or, if it is repeated, its element at `index`.
Json value_of(const Message& message, const Field& field, int index = 0) {
  const Reflection& reflection = *message.GetReflection();
  const auto get = [&](auto singular, auto repeated) {
    return field.is_repeated() ? (reflection.*repeated)(message, &field, index)
                               : (reflection.*singular)(message, &field);
  };
  switch (field.cpp_type()) {
    case Field::CPPTYPE_INT32:
      return get(&Reflection::GetInt32, &Reflection::GetRepeatedInt32);
    case Field::CPPTYPE_INT64:
      return get(&Reflection::GetInt64, &Reflection::GetRepeatedInt64);
    case Field::CPPTYPE_UINT32:
      return get(&Reflection::GetUInt32, &Reflection::GetRepeatedUInt32);
    case Field::CPPTYPE_UINT64:
      return get(&Reflection::GetUInt64, &Reflection::GetRepeatedUInt64);
    case Field::CPPTYPE_DOUBLE:
      return get(&Reflection::GetDouble, &Reflection::GetRepeatedDouble);
    case Field::CPPTYPE_FLOAT:
      return get(&Reflection::GetFloat, &Reflection::GetRepeatedFloat);
    case Field::CPPTYPE_BOOL:
      return get(&Reflection::GetBool, &Reflection::GetRepeatedBool);
    case Field::CPPTYPE_STRING:
      return get(&Reflection::GetString, &Reflection::GetRepeatedString);
    case Field::CPPTYPE_ENUM:
      return enum_name(*field.enum_type(),
                       get(&Reflection::GetEnumValue, &Reflection::GetRepeatedEnumValue));
    case Field::CPPTYPE_MESSAGE:
      if (is_left_out(message, field)) return nullptr;
      return as_json(field.is_repeated() ? reflection.GetRepeatedMessage(message, &field, index)
                                         : reflection.GetMessage(message, &field));
  }
  return nullptr;
}

Json field_of(const Message& message, const Field& field) {
  if (!field.is_repeated()) return value_of(message, field);
  Json elements = Json::array();
  for (int i = 0; i < message.GetReflection()->FieldSize(message, &field); ++i) {
    elements.push_back(value_of(message, field, i));
  }
  if (!field.is_map()) return elements;
  std::map<std::string, Json> sorted;
  for (const Json& entry : elements) sorted.emplace(entry.at("key"), entry.at("value"));
  return sorted;
}

// Only its agent knows a host's figures, and it always gives its pid with them. The list is of the
// fields that are known without it, so that a new one is never taken for 0.
void note_unknown_figures(Json& host) {
  static const std::set<std::string> kKnown = {
      "name",        "state",       "address",       "labels",  "memory_cap_bytes",
      "incarnation", "cordoned_by", "cordon_reason", "version", "pid"};
  Json unknown = Json::array();
  for (const auto& [name, value] : host.items()) {
    const bool given = value != Json(value.type());
    if (host.at("pid") != 0 || given || kKnown.contains(name)) continue;
    unknown.push_back(name);
    if (value.is_number()) value = nullptr;
  }
  host["unknown_figures"] = unknown;
}

}  // namespace

Json as_json(const Message& message) {
  Json object = Json::object();
  const google::protobuf::Descriptor& type = *message.GetDescriptor();
  // It is a vector, which would look for each name, and copy all values whenever it grew.
  auto& fields = object.get_ref<Json::object_t&>();
  fields.reserve(type.field_count());
  for (int i = 0; i < type.field_count(); ++i)
    fields.emplace_back(type.field(i)->name(), field_of(message, *type.field(i)));
  for (const std::string name : object.value("unknown_figures", Json::array())) object.erase(name);
  if (type.full_name() == "caravan.api.Host") note_unknown_figures(object);
  return object;
}

std::string to_text(const Json& json) {
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string to_line(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string enum_name(const google::protobuf::EnumDescriptor& type, int number) {
  const google::protobuf::EnumValueDescriptor* const value = type.FindValueByNumber(number);
  return value != nullptr ? absl::AsciiStrToLower(value->name()) : std::to_string(number);
}

}  // namespace caravan
