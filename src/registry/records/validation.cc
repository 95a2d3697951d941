#include "registry/records/validation.h"

#include <google/protobuf/stubs/common.h>

#include <cmath>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/per_guest.h"
#include "base/socket.h"
#include "registry/records/keys.h"
#include "registry/records/ownership.h"
#include "registry/records/template_tag.h"

namespace caravan {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;
using Names = google::protobuf::RepeatedPtrField<std::string>;

constexpr size_t kMaxTextBytes = 16 * 1024;

bool is_utf8(std::string_view text) {
  return google::protobuf::internal::IsStructurallyValidUTF8(text.data(),
                                                             static_cast<int>(text.size()));
}

Status sanitize_repeated(Message& message, const FieldDescriptor* field) {
  const Reflection& access = *message.GetReflection();
  Status sound;
  for (int i = 0; i < access.FieldSize(message, field); ++i) {
    if (field->type() == FieldDescriptor::TYPE_MESSAGE) {
      sound.Update(sanitize(*access.MutableRepeatedMessage(&message, field, i)));
    } else if (field->type() == FieldDescriptor::TYPE_STRING) {
      access.SetRepeatedString(&message, field, i,
                               printable(access.GetRepeatedString(message, field, i)));
    }
  }
  return sound;
}

Status sanitize_single(Message& message, const FieldDescriptor* field) {
  const Reflection& access = *message.GetReflection();
  switch (field->type()) {
    case FieldDescriptor::TYPE_MESSAGE:
      return sanitize(*access.MutableMessage(&message, field));
    case FieldDescriptor::TYPE_STRING:
      access.SetString(&message, field, printable(access.GetString(message, field)));
      return ok();
    case FieldDescriptor::TYPE_DOUBLE:
      if (!std::isfinite(access.GetDouble(message, field))) access.ClearField(&message, field);
      return ok();
    case FieldDescriptor::TYPE_ENUM: {
      const int value = access.GetEnumValue(message, field);
      if (field->enum_type()->FindValueByNumber(value) != nullptr) return ok();
      return invalid("{} is not a valid {}", value, field->name());
    }
    default:
      return ok();
  }
}

Status check_names(std::string_view kind, const Names& names) {
  for (const std::string& name : names) RETURN_IF_ERROR(check_name(kind, name));
  return ok();
}

Status check_name_if_any(std::string_view kind, const std::string& name) {
  return name.empty() ? ok() : check_name(kind, name);
}

Status check_pages(uint64_t pages) {
  return pages <= kMaxGuestPages ? ok() : invalid("{} pages are too many", pages);
}

Status check_place(bool belongs, const std::string& name) {
  return belongs ? ok() : invalid("the record of '{}' does not belong there", name);
}

Status check_vm(const records::Vm& vm) {
  RETURN_IF_ERROR(check_name("VM", vm.name()));
  RETURN_IF_ERROR(check_name("host", vm.host()));
  if (!vm.template_name().empty()) RETURN_IF_ERROR(check_name("template", vm.template_name()));
  return check_pages(vm.pages());
}

}  // namespace

std::string printable(std::string_view text) {
  const auto byte = [&](size_t i) { return static_cast<unsigned char>(text[i]); };
  const auto continues = [&](size_t i) { return i < text.size() && (byte(i) & 0xc0) == 0x80; };
  const bool utf8 = is_utf8(text);
  std::string shown;
  for (size_t i = 0; i < text.size() && (i < kMaxTextBytes || (utf8 && continues(i))); ++i) {
    if (utf8 && byte(i) == 0xc2 && byte(i + 1) < 0xa0) {  // The controls U+0080 to U+009F.
      shown += '?';
      ++i;
    } else if (text[i] == '\n' || text[i] == '\t') {
      shown += ' ';
    } else {
      shown += byte(i) < 0x20 || byte(i) == 0x7f || (!utf8 && byte(i) >= 0x80) ? '?' : text[i];
    }
  }
  return shown;
}

Status sanitize(Message& message) {
  std::vector<const FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  Status sound;
  for (const FieldDescriptor* const field : fields) {
    sound.Update(field->is_repeated() ? sanitize_repeated(message, field)
                                      : sanitize_single(message, field));
  }
  return sound;
}

Status validate(const records::Host& host, const std::string& key) {
  RETURN_IF_ERROR(check_name("host", host.name()));
  RETURN_IF_ERROR(Endpoint::parse(host.api_address()).status());
  if (!host.data_address().empty()) RETURN_IF_ERROR(Endpoint::parse(host.data_address()).status());
  return check_place(key == keys::host_record(host.name()), host.name());
}

Status validate(const api::Host& figures, const std::string& key) {
  for (const api::Template& held : figures.templates()) {
    RETURN_IF_ERROR(check_name("template", held.name()));
    RETURN_IF_ERROR(check_place(key == keys::figures(held.host()), held.host()));
  }
  return check_names("VM", figures.vms_set_aside());
}

Status validate(const records::Roster& roster, const std::string& /*key*/) {
  for (const api::Vm& vm : roster.vms()) RETURN_IF_ERROR(Endpoint::parse(vm.address()).status());
  return ok();
}

Status validate(const records::Ports& ports, const std::string& /*key*/) {
  for (const records::Ports::Holding& holding : ports.holdings())
    RETURN_IF_ERROR(check_name("host", holding.host()));
  return std::in_range<uint16_t>(ports.latest()) ? ok() : invalid("{} is no port", ports.latest());
}

Status validate(const records::Template& record, const std::string& key) {
  RETURN_IF_ERROR(check_name("template", record.name()));
  RETURN_IF_ERROR(check_pages(record.pages()));
  if (record.pages() == 0) return invalid("a template has at least one page");
  if (record.digest().size() > 64) return invalid("a template's digest has at most 64 digits");
  const std::string holders = keys::template_holder(record.name());
  RETURN_IF_ERROR(check_place(key.starts_with(holders), record.name()));
  return check_name("host", key.substr(holders.size()));
}

Status validate(const records::Holding& holding, const std::string& key) {
  const records::Holding whole = upgraded(holding);
  if (whole.copies().empty()) return invalid("it lists no copy");
  for (const records::Template& copy : whole.copies()) RETURN_IF_ERROR(validate(copy, key));
  return check_place(key.starts_with(keys::template_holder(holding.name())), holding.name());
}

Status validate(const records::TemplateTag& tag, const std::string& key) {
  if (tag.meanings().empty()) return invalid("it has no meaning");
  for (const records::Template& meaning : tag.meanings()) {
    RETURN_IF_ERROR(check_place(key == keys::template_tag(meaning.name()), meaning.name()));
    RETURN_IF_ERROR(validate(meaning, keys::template_holder(meaning.name(), "any")));
  }
  return ok();
}

records::Holding upgraded(records::Holding holding) {
  if (holding.copies().empty() && holding.only_pages() != 0) {
    records::Template& copy = *holding.add_copies();
    copy.set_name(holding.name());
    copy.set_digest(holding.only_digest());
    copy.set_pages(holding.only_pages());
  }
  holding.clear_only_digest();
  holding.clear_only_pages();
  return holding;
}

Status validate(const records::Vm& vm, const std::string& key) {
  RETURN_IF_ERROR(check_vm(vm));
  return check_place(key == keys::vm(vm.name()) || key == keys::vm_on(vm.host(), vm.name()),
                     vm.name());
}

Status validate(const records::Finding& finding, const std::string& /*key*/) {
  if (finding.has_record()) RETURN_IF_ERROR(check_vm(finding.record()));
  return finding.has_copy() ? check_vm(finding.copy()) : ok();
}

Status validate(const records::Arrivals& arrivals, const std::string& /*key*/) {
  return check_names("VM", arrivals.vms());
}

Status validate(const records::Word& word, const std::string& /*key*/) {
  RETURN_IF_ERROR(check_names("VM", word.alive()));
  return check_names("VM", word.refused());
}

Status validate(const records::Migration& move, const std::string& key) {
  RETURN_IF_ERROR(validate(move.status(), key));
  RETURN_IF_ERROR(check_name("host", move.status().destination()));
  const std::vector<records::Vm> vms(move.vms().begin(), move.vms().end());
  for (const records::Vm& vm : vms) RETURN_IF_ERROR(check_vm(vm));
  return check_group(move.status().source(), vms, kMaxMigrating);
}

Status validate(const api::Migration& status, const std::string& key) {
  RETURN_IF_ERROR(check_name("migration", status.id()));
  RETURN_IF_ERROR(check_name_if_any("migration", status.round_of()));
  RETURN_IF_ERROR(check_name("host", status.source()));
  RETURN_IF_ERROR(check_name_if_any("host", status.destination()));  // A refusal may have none.
  RETURN_IF_ERROR(check_names("VM", status.vms()));
  RETURN_IF_ERROR(check_names("VM", status.committed_vms()));
  return check_place(key.starts_with(keys::migration(status.id())), status.id());
}

Status validate(const api::Event& event, const std::string& /*key*/) {
  for (const std::string& host : event.hosts()) RETURN_IF_ERROR(check_name("host", host));
  return event.migration().empty() ? ok() : check_name("migration", event.migration());
}

Status damaged(const std::string& key, const Status& flaw) {
  return error(Code::kDataLoss, "etcd's key {} is damaged: {}", printable(key),
               printable(message_of(flaw)));
}

}  // namespace caravan
