// caravan events.

#include <absl/strings/str_join.h>

#include <atomic>
#include <thread>

#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/views/table.h"
#include "control/client/short_ids.h"

namespace caravan {
namespace {

constexpr size_t kUsualLimit = 100;
constexpr Duration kFollowInterval = 250ms;

struct EventsFlags {
  EventFilter filter;
  std::optional<Duration> since;
  bool follow = false;
};

std::atomic<bool> leaving = false;

Row row_of(const api::Event& event) {
  constexpr int kMostHostsNamed = 3;
  std::string what = event.what();
  if (!event.migration().empty()) what += fmt::format(" ({})", event.migration());
  if (!event.error().empty()) what += "; failed: " + event.error();
  return {format_utc(event.time_unix_ms()), event.who(), event.action(),
          event.hosts_size() > kMostHostsNamed ? count_of(event.hosts_size(), "host")
          : event.hosts().empty()              ? "-"
                                               : absl::StrJoin(event.hosts(), ","),
          what};
}

// The widths of later rows are not known, so these are ones that most will fit.
std::string line_of(const Row& row) {
  return fmt::format("{:20}  {:10}  {:19}  {:11}  {}\n", row[0], row[1], row[2], row[3], row[4]);
}

Status print(const std::string& text) {
  if (std::fputs(text.c_str(), stdout) >= 0 && std::fflush(stdout) == 0) return ok();
  return os_error("cannot write to standard output");
}

// In JSON it is still one value: an array, with an event on each line, that ends with the command.
Result<Report> follow(EventReader& reader, std::vector<api::Event> events, const Row& titles,
                      bool json) {
  on_interrupt([](int) { leaving = true; });
  RETURN_IF_ERROR(print(json ? "[\n" : line_of(titles)));
  const char* separator = " ";
  Status trouble;
  while (!leaving) {
    for (const api::Event& event : std::exchange(events, {})) {
      RETURN_IF_ERROR(print(json ? std::exchange(separator, ",") + to_line(as_json(event)) + "\n"
                                 : line_of(row_of(event))));
    }
    std::this_thread::sleep_for(kFollowInterval);
    Result<std::vector<api::Event>> news = reader.next();
    if (trouble.ok() && !news.ok())
      tell(fmt::format("caravan: {}; still trying\n", message_of(news.status())));
    trouble = news.status();
    if (news.ok()) events = *std::move(news);
  }
  return Report{std::nullopt, json ? "]\n" : ""};
}

Result<Report> show(const Client& client, EventsFlags flags, bool json) {
  if (std::string& id = flags.filter.migration; !id.empty()) id = with_letter("migration", id);
  if (flags.since) flags.filter.since_unix_ms = unix_ms() - *flags.since / 1ms;
  if (!flags.since && flags.filter.limit == 0) flags.filter.limit = kUsualLimit;
  EventReader reader(client.store(), flags.filter);
  ASSIGN_OR_RETURN(const std::vector<api::Event> events, reader.next());
  std::vector<Row> rows = {{"TIME", "WHO", "ACTION", "HOSTS", "WHAT"}};
  if (flags.follow) return follow(reader, events, rows.front(), json);
  std::ranges::transform(events, std::back_inserter(rows), row_of);
  return Report{as_json(events), format_table(rows)};
}

}  // namespace

void add_events_command(Program& program) {
  CLI::App& command =
      add_command(program.root(), "events", "Show who did what, across the fleet, oldest first",
                  "caravan events --follow\n"
                  "caravan events --host h1 --since 24h");
  EventsFlags& flags =
      program.on<EventsFlags>(command, [&](const Client& client, const EventsFlags& given) {
        return show(client, given, program.wants_json());
      });
  // This shows events as they come; the gain was not measured. It is off because the command then
  // never ends. Turn it on to watch a drain or a roll. See journal/events.md.
  command.add_flag("-f,--follow", flags.follow, "Go on showing new ones, until interrupted");
  add_name(command, "--host", "host", flags.filter.host, "Only those that concern this host");
  add_name(command, "--who", "operator", flags.filter.who, "Only this operator's, or this agent's");
  add_name(command, "--migration", "migration", flags.filter.migration, "Only this migration's");
  add_parsed(command, "--since", "TIME", flags.since, parse_duration, "Only those this recent");
  add_count(command, "--limit", flags.filter.limit, 1,
            fmt::format("Only the newest so many (default: {}, or all with --since)", kUsualLimit));
}

}  // namespace caravan
