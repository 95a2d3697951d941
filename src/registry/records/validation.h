#pragma once

// What comes out of etcd is input, since it may be old or damaged. Every record passes through
// `decode`, and so no other code meets a name that is not one, or text that could steer a terminal.

#include <google/protobuf/message.h>

#include <string>
#include <string_view>

#include "base/status.h"
#include "proto/records.pb.h"
#include "registry/store/store.h"

namespace caravan {

// Valid UTF-8 of a bounded length, without control characters.
std::string printable(std::string_view text);

// Whether it is the whole of an id that `migration_id` could have made.
inline bool is_migration_id(std::string_view id) {
  return id.size() == 14 && id.starts_with("m-") &&
         id.find_first_not_of("0123456789abcdef", 2) == std::string_view::npos;
}

// Makes all of a message's text printable and all of its numbers finite, at any depth. A value that
// its enum lacks is an error, which does not stop the rest from being done.
Status sanitize(google::protobuf::Message& message);

// Whether a record's names, addresses and sizes are well formed, and it belongs under `key`. A host
// may write its own keys, so what is under them must not be able to speak for another.
Status validate(const records::Host& host, const std::string& key);
Status validate(const api::Host& figures, const std::string& key);
Status validate(const records::Roster& roster, const std::string& key);
Status validate(const records::Ports& ports, const std::string& key);
Status validate(const records::Template& record, const std::string& key);
Status validate(const records::Holding& holding, const std::string& key);
Status validate(const records::TemplateTag& tag, const std::string& key);
Status validate(const records::Vm& vm, const std::string& key);
Status validate(const records::Finding& finding, const std::string& key);
Status validate(const records::Arrivals& arrivals, const std::string& key);
Status validate(const records::Word& word, const std::string& key);
Status validate(const records::Migration& move, const std::string& key);
Status validate(const api::Migration& status, const std::string& key);
Status validate(const api::Event& event, const std::string& key);

// With the one copy of a record of release 0.1.0 among its `copies`.
records::Holding upgraded(records::Holding holding);

// DATA_LOSS, with what is wrong with the key.
Status damaged(const std::string& key, const Status& flaw);

template <typename Record>
using Validator = Status (*)(const Record&, const std::string& key);

// The record under `key`. DATA_LOSS if it is missing or malformed: that is an error for whoever
// needs this very record, and a list passes over it.
template <typename Record>
Result<Record> decode(const std::string& key, const std::string& value,
                      Validator<Record> validator = validate) {
  Record record;
  if (!record.ParseFromString(value))
    return damaged(key, invalid("it does not hold a {}", Record::descriptor()->name()));
  Status sound = validator(record, key);
  sound.Update(sanitize(record));
  if (!sound.ok()) return damaged(key, sound);
  return record;
}

template <typename Record>
Result<Record> decode(const Snapshot& snapshot, const std::string& key,
                      Validator<Record> validator = validate) {
  const Snapshot::Entry* const entry = snapshot.find(key);
  if (entry == nullptr) return damaged(key, invalid("it is missing"));
  return decode(key, entry->value, validator);
}

}  // namespace caravan
