#include "tamper.h"

#include <google/protobuf/reflection.h>

#include <bit>
#include <cstdint>
#include <string>

namespace caravan {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Mistakes live near what was honest, near zero, and near the powers of two.
uint64_t pick_number(uint64_t honest, FuzzedDataProvider& input) {
  const auto small = static_cast<uint64_t>(input.ConsumeIntegralInRange<int64_t>(-4, 19));
  switch (input.ConsumeIntegralInRange(0, 3)) {
    case 0:
      return honest + small;
    case 1:
      return small;
    case 2:
      return (uint64_t{1} << input.ConsumeIntegralInRange(0, 63)) + small;
    default:
      return input.ConsumeIntegral<uint64_t>();
  }
}

template <typename T>
T pick(T honest, const FieldDescriptor& field, FuzzedDataProvider& input) {
  if constexpr (std::is_same_v<T, std::string>) {
    if (input.ConsumeBool()) honest.resize(pick_number(honest.size(), input) % 2048, 'a');
    // The decoder lets only bytes, and not strings, be anything but UTF-8.
    const int most = field.type() == FieldDescriptor::TYPE_BYTES ? 255 : 127;
    if (!honest.empty()) {
      honest[input.ConsumeIntegralInRange<size_t>(0, honest.size() - 1)] =
          static_cast<char>(input.ConsumeIntegralInRange(0, most));
    }
    return honest;
  } else if constexpr (std::is_same_v<T, double>) {
    const uint64_t number = pick_number(0, input);
    return input.ConsumeBool() ? std::bit_cast<double>(number) : static_cast<double>(number);
  } else {
    return static_cast<T>(pick_number(honest, input));
  }
}

template <typename T>
using Getter = T (google::protobuf::Reflection::*)(const Message&, const FieldDescriptor*) const;
template <typename T>
using Setter = void (google::protobuf::Reflection::*)(Message*, const FieldDescriptor*, T) const;

// `index` is that of an element of a repeated field, or its size for a new one.
template <typename T>
void tamper_value(Message& message, const FieldDescriptor& field, int index, Getter<T> get,
                  Setter<T> set, FuzzedDataProvider& input) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  if (!field.is_repeated()) {
    return (reflection.*set)(&message, &field,
                             pick((reflection.*get)(message, &field), field, input));
  }
  const auto list = reflection.GetMutableRepeatedFieldRef<T>(&message, &field);
  if (index == list.size()) list.Add(T());
  list.Set(index, pick(list.Get(index), field, input));
}

Message& submessage(Message& message, const FieldDescriptor& field, int index) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  if (!field.is_repeated()) return *reflection.MutableMessage(&message, &field);
  if (index == reflection.FieldSize(message, &field)) {
    Message& added = *reflection.AddMessage(&message, &field);
    if (index > 0) added.CopyFrom(reflection.GetRepeatedMessage(message, &field, index - 1));
  }
  return *reflection.MutableRepeatedMessage(&message, &field, index);
}

}  // namespace

void tamper(Message& message, FuzzedDataProvider& input) {
  using R = google::protobuf::Reflection;
  const google::protobuf::Descriptor& type = *message.GetDescriptor();
  const R& reflection = *message.GetReflection();
  if (type.field_count() == 0) return;

  // A message mostly stays of its kind.
  const FieldDescriptor* chosen = nullptr;
  if (type.oneof_decl_count() > 0 && input.ConsumeIntegralInRange(0, 7) < 7) {
    chosen = reflection.GetOneofFieldDescriptor(message, type.oneof_decl(0));
  }
  const FieldDescriptor& field =
      chosen != nullptr ? *chosen
                        : *type.field(input.ConsumeIntegralInRange(0, type.field_count() - 1));

  const int size = field.is_repeated() ? reflection.FieldSize(message, &field) : 0;
  const int index = input.ConsumeIntegralInRange(0, size > 0 ? size + 1 : 0);
  if (index > size) return reflection.RemoveLast(&message, &field);
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return tamper(submessage(message, field, index), input);
    case FieldDescriptor::CPPTYPE_UINT32:
      return tamper_value(message, field, index, &R::GetUInt32, &R::SetUInt32, input);
    case FieldDescriptor::CPPTYPE_UINT64:
      return tamper_value(message, field, index, &R::GetUInt64, &R::SetUInt64, input);
    case FieldDescriptor::CPPTYPE_INT64:
      return tamper_value(message, field, index, &R::GetInt64, &R::SetInt64, input);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return tamper_value(message, field, index, &R::GetDouble, &R::SetDouble, input);
    case FieldDescriptor::CPPTYPE_BOOL:
      return tamper_value(message, field, index, &R::GetBool, &R::SetBool, input);
    case FieldDescriptor::CPPTYPE_STRING:
      return tamper_value<std::string>(message, field, index, &R::GetString, &R::SetString, input);
    default:
      return reflection.ClearField(&message, &field);
  }
}

}  // namespace caravan
