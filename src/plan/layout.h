#pragma once

// What a move of VMs would do to the figures and the surveys of its two hosts. Plans of several
// moves are played on this. It does no I/O.
//
// A survey does not say which of a pool's frames each guest maps, so guests are taken to have
// chosen theirs independently.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "proto/model.pb.h"

namespace caravan {

// Both are by the hosts' names.
using Fleet = std::map<std::string, api::Host>;
using Surveys = std::map<std::string, api::Census>;

using VmNames = std::set<std::string>;
// Indexes into a survey's guests, in ascending order.
using GuestNumbers = std::vector<int>;

VmNames names_in(const api::Census& group);
// The survey that these guests would have by themselves.
api::Census part_of(const api::Census& group, const GuestNumbers& guests);
api::Census part_of(const api::Census& group, const VmNames& vms);

// Sets of guests that share no frame with each other. A *family* is such a set if templates' frames
// are left out of account.
enum class Kinship { kTemplate, kFamily };
std::vector<GuestNumbers> kin_of(const api::Census& group, Kinship kinship);

// The frames that `host`, whose survey is `group`, frees when these guests leave.
uint64_t frames_freed(const api::Host& host, const api::Census& group, const GuestNumbers& guests);

// Takes VMs off a host and its survey, and gives their own survey.
api::Census depart(api::Host& host, api::Census& group, const VmNames& vms);
void arrive(api::Host& host, const api::Census& part);
void arrive(api::Host& host, api::Census& group, const api::Census& part);

}  // namespace caravan
