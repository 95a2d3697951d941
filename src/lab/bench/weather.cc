#include "lab/bench/weather.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/number.h"
#include "base/units.h"

namespace caravan {
namespace {

Result<Cut> parse_cut(std::string_view text) {
  if (text == "silent") return Cut::kSilent;
  if (text == "reset") return Cut::kReset;
  return invalid("'{}' is not a kind of cut: use silent or reset", text);
}

Status parse_start(std::string_view text, Spell& spell) {
  if (!text.ends_with('%')) {
    ASSIGN_OR_RETURN(spell.start, parse_duration(text));
    return ok();
  }
  const std::optional<double> percent = parse_number<double>(text.substr(0, text.size() - 1));
  if (!percent || *percent < 0 || *percent > 1000)
    return invalid("'{}' is not from 0% to 1000%", text);
  spell.start_share_of_floor = *percent / 100;
  return ok();
}

Status parse_setting(std::string_view key, std::string_view value, Spell& spell) {
  const std::map<std::string_view, double Conditions::*> rates = {
      {"there", &Conditions::there_bits_per_s},
      {"back", &Conditions::back_bits_per_s},
      {"tenants-there", &Conditions::tenants_there_bits_per_s},
      {"tenants-back", &Conditions::tenants_back_bits_per_s}};
  const std::map<std::string_view, Cut Conditions::*> cuts = {
      {"link", &Conditions::link},
      {"source-etcd", &Conditions::source_etcd},
      {"destination-etcd", &Conditions::destination_etcd}};
  const auto set = [&](auto field, auto to) {
    spell.changes.emplace_back([=](Conditions& conditions) { conditions.*field = to; });
  };

  if (key == "at") return parse_start(value, spell);
  if (key == "for" || key == "every") {
    std::optional<Duration>& time = key == "for" ? spell.length : spell.period;
    ASSIGN_OR_RETURN(time, parse_duration(value));
  } else if (rates.contains(key)) {
    ASSIGN_OR_RETURN(const uint64_t bits_per_s, parse_bits_per_s(value));
    set(rates.at(key), static_cast<double>(bits_per_s));
  } else if (cuts.contains(key)) {
    ASSIGN_OR_RETURN(const Cut cut, parse_cut(value));
    set(cuts.at(key), cut);
  } else {
    return invalid("'{}' is none of {}, {}, at, for and every", key,
                   fmt::join(std::views::keys(rates), ", "),
                   fmt::join(std::views::keys(cuts), ", "));
  }
  return ok();
}

// The start of the spell's latest turn, or of its first if that is yet to come.
Duration turn_at(const Spell& spell, Duration time) {
  if (!spell.period || time < spell.start) return spell.start;
  return time - (time - spell.start) % *spell.period;
}

bool holds(const Spell& spell, Duration time) {
  return time >= spell.start && (!spell.length || time < turn_at(spell, time) + *spell.length);
}

std::optional<Duration> next_change_of(const Spell& spell, Duration time) {
  if (time < spell.start) return spell.start;
  const std::optional<Duration> after = holds(spell, time) ? spell.length : spell.period;
  if (!after) return std::nullopt;
  return turn_at(spell, time) + *after;
}

}  // namespace

Result<Spell> Spell::parse(std::string_view text) {
  Spell spell{.text = std::string(text)};
  while (!text.empty()) {
    const std::string_view setting = text.substr(0, text.find(','));
    text.remove_prefix(std::min(setting.size() + 1, text.size()));
    const size_t equals = setting.find('=');
    if (equals == setting.npos) return invalid("'{}' is not KEY=VALUE", setting);
    RETURN_IF_ERROR(parse_setting(setting.substr(0, equals), setting.substr(equals + 1), spell));
  }
  if (spell.changes.empty()) return invalid("'{}' sets no condition", spell.text);
  if (spell.period && spell.length.value_or(*spell.period) >= *spell.period)
    return invalid("`every` needs a `for` that is shorter");
  return spell;
}

Weather::Weather(std::vector<Spell> spells, double clear_bits_per_s, uint64_t footprint_bytes)
    : spells_(std::move(spells)),
      clear_bits_per_s_(clear_bits_per_s),
      footprint_bits_(static_cast<double>(footprint_bytes) * 8) {
  if (clear_bits_per_s == 0) return;
  const double clear_floor_s = footprint_bits_ / goodput_of(clear_bits_per_s);
  for (Spell& spell : spells_)
    spell.start += from_seconds(spell.start_share_of_floor * clear_floor_s);
}

Conditions Weather::at(Duration time) const {
  Conditions conditions = clear();
  for (const Spell& spell : spells_) {
    if (!holds(spell, time)) continue;
    for (const auto& change : spell.changes) change(conditions);
  }
  return conditions;
}

std::optional<Duration> Weather::next_change(Duration time) const {
  std::optional<Duration> first;
  for (const Spell& spell : spells_) {
    if (const auto next = next_change_of(spell, time); next && (!first || *next < *first))
      first = next;
  }
  return first;
}

std::optional<Duration> Weather::floor(Duration drain_time) const {
  constexpr Duration kHorizon = 24h;
  const auto is_cut = [](const Conditions& conditions) { return conditions.link != Cut::kNone; };
  const double outages_s = mean(is_cut, drain_time) * to_seconds(drain_time);

  double bits_left = footprint_bits_;
  double sending_s = 0;
  for (Duration time{}; time < kHorizon;) {
    const Conditions now = at(time);
    const Duration end = next_change(time).value_or(kHorizon);
    const double span_s = to_seconds(end - std::exchange(time, end));
    if (is_cut(now)) continue;
    if (now.there_bits_per_s == 0) break;
    const double free =
        std::max(goodput_of(now.there_bits_per_s) - now.tenants_there_bits_per_s, 0.0);
    if (free * span_s > bits_left) return from_seconds(sending_s + bits_left / free + outages_s);
    bits_left -= free * span_s;
    sending_s += span_s;
  }
  return std::nullopt;
}

double Weather::mean(const std::function<double(const Conditions&)>& figure, Duration end) const {
  double mean = 0;
  for (Duration time{}; time < end;) {
    const Duration until = std::min(next_change(time).value_or(end), end);
    mean += figure(at(time)) * to_seconds(until - time) / to_seconds(end);
    time = until;
  }
  return mean;
}

}  // namespace caravan
