#include "sim/liar.h"

#include <absl/strings/match.h>

#include "registry/records/keys.h"
#include "registry/records/template_tag.h"
#include "registry/records/validation.h"
#include "registry/recovery/generation.h"

namespace caravan::sim {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

std::string own_name(Dice& dice) { return fmt::format("{}-{}", Liar::kName, dice.between(1, 2)); }

}  // namespace

void Liar::lie() {
  const Snapshot before = world_.etcd.read_all();  // First, since it lets leases end.
  look_around();
  const calls::Request request = make_up_request();
  if (takes_what_is_free(request)) return;
  const Result<calls::Answer> answer = world_.etcd.answer_now(kName, request);
  if (!answer.ok()) return;
  world_.chronicle.trace("the liar: {}: {}", request.ShortDebugString(), answer->error());
  if (request.has_register_host() && answer->number() != 0) incarnation_ = answer->number();
  if (!before.has(keys::incarnation(kName)) && !request.has_register_host()) incarnation_ = 0;
  if (answer->code() == static_cast<int>(Code::kPermissionDenied))
    world_.chronicle.reach("the registry refused a liar");
  if (request.has_open_migration() && answer->code() == 0)
    world_.chronicle.reach("a liar opened a migration");
  check_changes(before, request);
}

void Liar::clean_up() {
  Registry& registry = world_.etcd.truth();
  const std::vector<std::string> open = registry.open_ids_of(kName).value();
  for (const std::string& id : open) {
    api::Migration status = registry.migration(id).value().record.status();
    status.set_state(api::Migration::ABORTED);
    CHECK(registry.close_migration(status, /*overwrite=*/true).ok());
  }
}

void Liar::look_around() {
  Registry& registry = world_.etcd.truth();
  vms_ = registry.vms().value();
  templates_ = registry.template_names().value();
  moves_.clear();
  for (const Machine& machine : world_.machines) {
    const std::vector<MigrationEntry> open = registry.open_migrations_of(machine.name()).value();
    for (const MigrationEntry& entry : open) moves_.push_back(entry.record);
  }
}

calls::Request Liar::make_up_request() {
  calls::Request request;
  request.set_host(dice_.pick(world_.machines).name());
  request.set_incarnation(dice_.chance(0.9) ? incarnation_ : dice_.between(0, 3));
  request.set_seen(dice_.chance(0.9) ? INT64_MAX : static_cast<int64_t>(dice_.bits()));
  if (incarnation_ == 0) {
    request.mutable_register_host()->set_name(kName);
    request.mutable_register_host()->set_api_address("192.0.2.99:7400");
    return request;
  }
  subject_.Clear();
  if (!moves_.empty() && dice_.chance(0.8)) {
    subject_ = dice_.pick(moves_);
  } else {
    subject_.mutable_status()->set_id(own_name(dice_));
    subject_.mutable_status()->set_source(kName);
    subject_.mutable_status()->set_destination(dice_.pick(world_.machines).name());
    *subject_.add_vms() = make_up_vm();
  }
  if (dice_.chance(0.1)) {
    *request.mutable_sync()->mutable_inventory() = make_up_claim();
    return request;
  }
  const google::protobuf::OneofDescriptor& all = *calls::Request::descriptor()->oneof_decl(0);
  fill(request, *all.field(dice_.between(0, all.field_count() - 1)));
  return request;
}

// Chance alone would seldom make an inventory that is fresh.
calls::Inventory Liar::make_up_claim() {
  const Snapshot now = world_.etcd.read(keys::generation());
  calls::Inventory inventory;
  inventory.set_taken_after(raw(now.revision));
  inventory.set_generation(generation_in(now).id());
  calls::Copy& copy = *inventory.add_copies();
  *copy.mutable_vm() = make_up_vm();
  copy.mutable_vm()->set_host(kName);
  copy.set_state(calls::Copy::RESIDENT);
  return inventory;
}

// Most of a lie is true, or it would get no further than the check of its form.
void Liar::fill(Message& message) {
  const google::protobuf::Descriptor& type = *message.GetDescriptor();
  double chance = 0.8;
  if (&type == records::Vm::descriptor()) return message.CopyFrom(make_up_vm());
  if (&type == records::Migration::descriptor() || &type == api::Migration::descriptor()) {
    &type == api::Migration::descriptor() ? message.CopyFrom(subject_.status())
                                          : message.CopyFrom(subject_);
    chance = 0.3 / type.field_count();
  }
  if (auto* const status = google::protobuf::DynamicCastToGenerated<api::Migration>(&message))
    if (dice_.chance(0.5)) status->set_source(kName);
  for (int i = 0; i < type.field_count(); ++i) {
    if (dice_.chance(chance)) fill(message, *type.field(i));
  }
}

void Liar::fill(Message& message, const FieldDescriptor& field) {
  const google::protobuf::Reflection& access = *message.GetReflection();
  const uint64_t number = dice_.chance(0.8) ? dice_.between(0, 2) : dice_.bits();
  const bool many = field.is_repeated();
  if (field.is_map()) return;  // Their order would not follow from the seed.
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return fill(many ? *access.AddMessage(&message, &field)
                       : *access.MutableMessage(&message, &field));
    case FieldDescriptor::CPPTYPE_STRING:
      return many ? access.AddString(&message, &field, make_up_text(field))
                  : access.SetString(&message, &field, make_up_text(field));
    case FieldDescriptor::CPPTYPE_UINT64:
      return many ? access.AddUInt64(&message, &field, make_up_vm().uid())
                  : access.SetUInt64(&message, &field, number);
    case FieldDescriptor::CPPTYPE_INT64:
      return many ? void() : access.SetInt64(&message, &field, static_cast<int64_t>(number));
    case FieldDescriptor::CPPTYPE_UINT32:
      return many ? void() : access.SetUInt32(&message, &field, static_cast<uint32_t>(number));
    case FieldDescriptor::CPPTYPE_ENUM:
      return many ? void() : access.SetEnumValue(&message, &field, dice_.between(0, 20));
    case FieldDescriptor::CPPTYPE_BOOL:
      return many ? void() : access.SetBool(&message, &field, dice_.chance(0.5));
    default:
      return;
  }
}

std::string Liar::make_up_text(const FieldDescriptor& field) {
  if (dice_.chance(0.05))
    return dice_.one_of<std::string>({"", "../h1", "h1/record", "\x1b[2J", "a.1", "-x"});
  const auto is = [&](std::initializer_list<const char*> parts) {
    return std::ranges::any_of(
        parts, [&](const char* part) { return absl::StrContains(field.full_name(), part); });
  };
  if (is({"Step.id", "Migration.id", "round", "migration"})) return subject_.status().id();
  if (is({"address"})) return "192.0.2.99:7400";
  if (is({".ip", "ports"})) return "192.0.2.99";
  if (is({"vms", "refused"}) && !subject_.vms().empty())
    return subject_.vms(dice_.between(0, subject_.vms_size() - 1)).name();
  if (is({"emplate", "holders"}))
    return templates_.empty() || dice_.chance(0.3) ? own_name(dice_) : dice_.pick(templates_);
  return dice_.chance(0.5) ? kName : dice_.pick(world_.machines).name();
}

records::Vm Liar::make_up_vm() {
  records::Vm vm;
  vm.set_name(own_name(dice_));
  vm.set_host(kName);
  vm.set_uid(1);
  if (vms_.empty() || dice_.chance(0.3)) return vm;
  vm = dice_.pick(vms_);
  if (dice_.chance(0.5)) vm.set_host(kName);
  if (dice_.chance(0.4)) vm.set_epoch(vm.epoch() + dice_.between(1, 3));
  return vm;
}

bool Liar::takes_what_is_free(const calls::Request& request) {
  const auto is_free = [](const std::string& name, const auto& taken) {
    return !name.starts_with(kName) && std::ranges::count(taken, name) == 0;
  };
  if (request.has_hold_template())
    return is_free(request.hold_template().record().name(), templates_);
  if (request.has_report_template()) {  // Hosts have a say in a name until an operator has decided.
    const std::string key = keys::template_tag(request.report_template().name());
    const Snapshot now = world_.etcd.read_all();
    const auto tag = decode<records::TemplateTag>(now, key);
    const bool decided = tag.ok() && tag->decided() && tag->generation() == generation_in(now).id();
    return !decided && !request.report_template().name().starts_with(kName);
  }
  return std::ranges::any_of(request.sync().inventory().copies(), [&](const calls::Copy& copy) {
    if (copy.vm().name().empty() || copy.vm().name().starts_with(kName)) return false;
    Life& life = world_.oracle.lives().at(copy.vm().name());
    const Copy* const resident = life.copy_that_is(Standing::kResident);
    if (!life.record || resident == nullptr || resident->machine().name() != life.record->host())
      return true;
    const Hearing hearing = hearing_of(world_.etcd.store(), kName).value();
    life.claimed_by_liar |= hearing.recovering && !hearing.spoken && world_.etcd.restored();
    return false;
  });
}

// Any call may bring VMs' own keys up to date after a commit, and the oracle watches those. A claim
// puts a question among the owner's findings.
void Liar::check_changes(const Snapshot& before, const calls::Request& request) {
  const Snapshot after = world_.etcd.read_all();
  const auto check = [&](const Snapshot& one, const Snapshot& other) {
    for (const auto& [key, entry] : one.entries) {
      const auto under = [&](const std::string& prefix) { return key.starts_with(prefix); };
      if (other.has(key, entry.value) || absl::StrContains(key, kName) || under(keys::vm()) ||
          under(keys::vms_on()) || key == keys::heard_edition() ||
          (under(keys::overruled()) &&
           before.has(keys::vm_on(kName, key.substr(key.rfind('/') + 1)))) ||
          under(keys::findings()) || under(keys::findings_on()) || under(keys::moving()) ||
          key == keys::ports("192.0.2.99") || (under(keys::events()) && !before.has(key)))
        continue;
      world_.chronicle.violation("the liar has changed {} by {}", key, request.ShortDebugString());
    }
  };
  check(before, after);
  check(after, before);
}

}  // namespace caravan::sim
