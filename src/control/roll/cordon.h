#pragma once

// Whose a host's cordon is. Agents go by the key `cordoned`, whoever wrote it.
//
// A roll writes that key, in its own name, only for a host that has no cordon, and lifts only a
// cordon that is still in its name, or an earlier roll's once it has serviced the host. So it never
// lifts an operator's. While it has the host in hand it also has the key `held`, and then nobody
// can lift the cordon, whoever's that is, and no other roll can begin with the host.

#include <string>

#include "control/client/client.h"
#include "proto/fleet.pb.h"

namespace caravan {

// Whether the roll has that host of its own in hand.
bool holds(const api::Roll& roll, const api::RollHost& host);

// What must be written with a change of a host's step. `cordons` has the host's key `cordoned` if
// the change `depends_on_cordon`.
bool depends_on_cordon(const api::RollHost& before, const api::RollHost& after);
std::vector<Transaction> change_of_cordon(const api::Roll& before, const api::Roll& after, int host,
                                          const Snapshot& cordons);

// Whether a roll that services the host will lift its cordon.
bool has_only_a_rolls_cordon(const api::Host& host);

// FAILED_PRECONDITION unless the roll's hold on the host is in etcd.
Status check_held(Store& store, const std::string& host, const std::string& roll);

// For an operator. A cordon that was only a roll's becomes theirs, and so outlasts the roll's.
Status take_cordon(const Client& client, const std::string& host, const std::string& reason = "");
enum class Cordon { kNone, kOfARoll, kOfAnOperator };
Result<Cordon> read_cordon(Store& store, const std::string& host);
// FAILED_PRECONDITION, saying what to do, while a roll holds the host. It erases a hold that no
// roll answers for, and the note of that roll's hook.
Status check_not_held(const Client& client, const std::string& host);

}  // namespace caravan
