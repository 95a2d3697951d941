#include "hypervisor/simulated/guest/commands.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <cstring>
#include <span>

#include "base/number.h"
#include "base/random.h"
#include "hypervisor/simulated/scenario/layout.h"

namespace caravan {
namespace {

// Its clients know nothing of brackets around an IPv6 address.
std::string as_redis_writes(Endpoint address) {
  return fmt::format("{}:{}", address.ip(), address.port());
}

using Words = std::span<const std::string>;

constexpr int64_t kLength = kPageBytes;  // Of every value.
constexpr char kOk[] = "+OK\r\n";

Reply bulk(std::string_view bytes) { return {fmt::format("${}\r\n{}\r\n", bytes.size(), bytes)}; }

template <typename... Args>
Reply refusal(fmt::format_string<Args...> format, Args&&... args) {
  return {fmt::format("-ERR {}\r\n", fmt::format(format, std::forward<Args>(args)...))};
}

// A client's word, made safe to repeat inside a one-line reply.
std::string printable(std::string_view word) {
  std::string text(word.substr(0, 32));
  std::ranges::replace_if(
      text, [](unsigned char c) { return std::isprint(c) == 0; }, '?');
  return text;
}

bool is_word(std::string_view word, std::string_view capitals) {
  return std::ranges::equal(word, capitals,
                            [](unsigned char a, char b) { return std::toupper(a) == b; });
}

ReplyOrFault read_range(Mmu& memory, std::string_view key, int64_t first, int64_t last) {
  const std::optional<uint32_t> page = parse_number<uint32_t>(key);
  if (!page || *page >= memory.pages()) {
    return refusal("'{}' is not a page: try 0 to {}", printable(key), memory.pages() - 1);
  }
  if (first > last) return bulk("");
  std::array<char, kPageBytes> bytes;
  if (!memory.copy(PageNumber{*page}, std::as_writable_bytes(std::span(bytes)))) {
    return Fault{Access::kRead, PageNumber{*page}};
  }
  return bulk({&bytes[first], static_cast<size_t>(last - first + 1)});
}

// Never Access::kReplace: the guest could be moved after it was given zeros and before it wrote.
ReplyOrFault write_range(Mmu& memory, std::string_view key, size_t offset, std::string_view value,
                         Reply done) {
  const std::optional<uint32_t> number = parse_number<uint32_t>(key);
  if (!number || *number >= kClientPages) {
    return refusal("'{}' is not a client page: try 0 to {}", printable(key), kClientPages - 1);
  }
  const PageNumber page{*number};
  std::byte* const bytes = memory.writable(page);
  if (bytes == nullptr) return Fault{Access::kWrite, page};
  std::memcpy(bytes + offset, value.data(), value.size());
  memory.mark_written(page);
  return done;
}

ReplyOrFault get(Words words, Mmu& memory) { return read_range(memory, words[1], 0, kLength - 1); }

ReplyOrFault get_range(Words words, Mmu& memory) {
  const std::optional<int64_t> first = parse_number<int64_t>(words[2]);
  const std::optional<int64_t> last = parse_number<int64_t>(words[3]);
  if (!first || !last) return refusal("value is not an integer or out of range");
  if (*first < 0 && *first > *last) return read_range(memory, words[1], 1, 0);
  const auto from_start = [](int64_t at) { return at < 0 ? std::max(at + kLength, 0L) : at; };
  return read_range(memory, words[1], from_start(*first), std::min(from_start(*last), kLength - 1));
}

ReplyOrFault set(Words words, Mmu& memory) {
  std::string padded = words[2];
  padded.resize(kPageBytes);
  return write_range(memory, words[1], 0, padded, {kOk});
}

std::optional<size_t> offset_of_range(Words words) {
  const std::optional<size_t> offset = parse_number<size_t>(words[2]);
  return offset && *offset <= kPageBytes - words[3].size() ? offset : std::nullopt;
}

ReplyOrFault set_range(Words words, Mmu& memory) {
  const std::optional<size_t> offset = offset_of_range(words);
  if (!offset) {
    return refusal("offset '{}' is out of range: {} bytes fit a page at 0 to {}",
                   printable(words[2]), words[3].size(), kPageBytes - words[3].size());
  }
  return write_range(memory, words[1], *offset, words[3], {fmt::format(":{}\r\n", kLength)});
}

ReplyOrFault ping(Words words, Mmu&) {
  return words.size() == 1 ? Reply{"+PONG\r\n"} : bulk(words[1]);
}

// Redis' tools and libraries send the rest when they connect.

Reply select(Words words) {
  return words[1] == "0" ? Reply{kOk} : refusal("a VM has only database 0");
}

Reply client(Words words) {
  if (is_word(words[1], "SETNAME") || is_word(words[1], "SETINFO")) return Reply{kOk};
  return refusal("unknown subcommand '{}'", printable(words[1]));
}

Reply config(Words words) {
  if (!is_word(words[1], "GET")) return refusal("a VM has no settings");
  return Reply{"*2\r\n" + bulk(words[2]).bytes + bulk("").bytes};
}

struct Command {
  std::string_view name;
  size_t least_words;
  size_t most_words;
  ReplyOrFault (*run)(Words, Mmu&);
  std::string_view key_access;      // In Redis' words. Empty unless its second word is a key.
  Reply (*greet)(Words) = nullptr;  // In place of `run`. An old address answers it too.

  bool takes(Words words) const {
    return words.size() >= least_words && words.size() <= most_words;
  }
};

constexpr Command kCommands[] = {
    {"GET", 2, 2, get, "readonly"},
    {"GETRANGE", 4, 4, get_range, "readonly"},
    {"SET", 3, 3, set, "write"},
    {"SETRANGE", 4, 4, set_range, "write"},
    {"PING", 1, 2, ping},
    {"ECHO", 2, 2, ping},
    {"QUIT", 1, 1, nullptr},
    {"SELECT", 2, 2, nullptr, {}, select},
    {"CLIENT", 2, 4, nullptr, {}, client},
    {"CONFIG", 3, 4, nullptr, {}, config},
};

const Command* command_of(const Request& request) {
  if (!request.violation.empty()) return nullptr;
  const auto* const found = std::ranges::find_if(
      kCommands, [&](const Command& command) { return is_word(request.words[0], command.name); });
  return found == std::end(kCommands) ? nullptr : found;
}

// Each command's name, its number of words, its flags, and where its keys are.
Reply list_commands() {
  std::string list = fmt::format("*{}\r\n", std::size(kCommands));
  for (const Command& command : kCommands) {
    std::string name(command.name);
    for (char& letter : name) letter = static_cast<char>(std::tolower(letter));
    const auto least = static_cast<int>(command.least_words);
    const bool keyed = !command.key_access.empty();
    list += fmt::format("*6\r\n{0}:{1}\r\n*1\r\n+{2}\r\n:{3}\r\n:{3}\r\n:{3}\r\n", bulk(name).bytes,
                        command.least_words == command.most_words ? least : -least,
                        keyed ? command.key_access : "fast", keyed ? 1 : 0);
  }
  return {list};
}

// To a client of Redis Cluster, a guest is a cluster of one node that has every slot. After a
// redirection such a client asks the node that it knows for the layout, so old addresses answer
// too.
std::optional<Reply> describe_cluster(const Request& request, Endpoint node) {
  if (request.oversized) return std::nullopt;
  const Words words = request.words;
  if (is_word(words[0], "INFO")) return bulk("# Cluster\r\ncluster_enabled:1\r\n");
  if (words.size() == 1 && is_word(words[0], "COMMAND")) return list_commands();
  if (words.size() != 2 || !is_word(words[0], "CLUSTER")) return std::nullopt;
  const std::string id = fmt::format("{:040x}", hash_text(node.to_string()));
  if (is_word(words[1], "INFO")) return bulk("cluster_state:ok\r\n");
  if (is_word(words[1], "NODES")) {
    return bulk(fmt::format("{} {}@0 myself,master - 0 0 0 connected 0-16383\n", id,
                            as_redis_writes(node)));
  }
  if (!is_word(words[1], "SLOTS")) return std::nullopt;
  return Reply{fmt::format("*1\r\n*3\r\n:0\r\n:16383\r\n*3\r\n{}:{}\r\n{}", bulk(node.ip()).bytes,
                           node.port(), bulk(id).bytes)};
}

Reply reject(const Request& request) {
  return {.bytes = refusal("Protocol error: {}", request.violation).bytes, .last = true};
}

// What any of the guest's addresses answers, if it takes the guest to be at `node`.
std::optional<Reply> answer_anywhere(const Request& request, Endpoint node) {
  if (!request.violation.empty()) return reject(request);
  const Command* const command = command_of(request);
  const bool greets = command != nullptr && command->greet != nullptr &&
                      command->takes(request.words) && !request.oversized;
  return greets ? command->greet(request.words) : describe_cluster(request, node);
}

}  // namespace

std::optional<Reply> answer_without_guest(const Request& request, Endpoint address) {
  if (std::optional<Reply> reply = answer_anywhere(request, address)) return reply;
  if (request.oversized) return refusal("a value has at most {} bytes, one page", kPageBytes);
  const Words words = request.words;
  const Command* const command = command_of(request);
  if (command == nullptr) {
    return refusal("unknown command '{}': try PING, GET, GETRANGE, SET or SETRANGE",
                   printable(words[0]));
  }
  if (!command->takes(words))
    return refusal("wrong number of arguments for '{}' command", words[0]);
  if (command->name == "QUIT") return Reply{.bytes = kOk, .last = true};
  return std::nullopt;
}

ReplyOrFault execute(const Request& request, Mmu& memory, Endpoint address) {
  if (std::optional<Reply> reply = answer_without_guest(request, address)) return *std::move(reply);
  return command_of(request)->run(request.words, memory);
}

std::string to_bytes(const Request& request) {
  std::string bytes = "*" + std::to_string(request.words.size()) + "\r\n";
  for (const std::string& word : request.words) {
    bytes.append("$").append(std::to_string(word.size())).append("\r\n");
    bytes.append(word).append("\r\n");
  }
  return bytes;
}

std::optional<uint32_t> page_written_by(const Request& request) {
  if (!has_key(request) || command_of(request)->key_access != "write") return std::nullopt;
  const std::optional<uint32_t> page = parse_number<uint32_t>(request.words[1]);
  return page && *page < kClientPages ? page : std::nullopt;
}

std::string start_of_reply(const Request& write) {
  if (answer_without_guest(write, {})) return "-ERR ";
  if (command_of(write)->run == set) return "+OK\r";
  return offset_of_range(write.words) ? fmt::format(":{}\r", kLength) : "-ERR ";
}

size_t bytes_read_by(const Request& request) {
  const Command* const command = command_of(request);
  if (command == nullptr || command->key_access != "readonly") return 0;
  if (command->run != get_range || !command->takes(request.words)) return kPageBytes;
  const std::optional<uint32_t> first = parse_number<uint32_t>(request.words[2]);
  const std::optional<uint32_t> last = parse_number<uint32_t>(request.words[3]);
  if (!first || !last) return kPageBytes;
  return std::clamp<int64_t>(int64_t{*last} - *first + 1, 0, kLength);
}

bool has_key(const Request& request) {
  const Command* const command = command_of(request);
  return command != nullptr && !command->key_access.empty() && request.words.size() > 1;
}

Reply redirect(const Request& request, Endpoint address) {
  return answer_anywhere(request, address)
      .value_or(Reply{.bytes = redirection(address), .sends_on = true});
}

std::string redirection(Endpoint address, uint16_t slot) {
  return fmt::format("-MOVED {} {}\r\n", slot, as_redis_writes(address));
}

bool ends_discovery(const Request& request) {
  return request.words.size() == 1 && is_word(request.words[0], "COMMAND");
}

std::optional<Reply> TransactionFilter::refuse(const Request& request, bool more) {
  if (!request.violation.empty()) return std::nullopt;
  const auto is = [&](std::string_view name) { return is_word(request.words[0], name); };
  if (is("MULTI")) place_ = Place::kInside;
  if (place_ == Place::kOutside || is("QUIT")) return std::nullopt;
  if (place_ == Place::kBehind || is("EXEC") || is("DISCARD"))
    place_ = more ? Place::kBehind : Place::kOutside;
  const auto say = [](const char* bytes) { return Reply{bytes}; };
  if (is("MULTI")) return say("-ERR a VM has no transactions\r\n");
  if (is("EXEC")) return say("-EXECABORT a VM has no transactions, so nothing was executed\r\n");
  if (is("DISCARD")) return say(kOk);
  return say("-ERR not executed: it is behind MULTI, which lasts until DISCARD is answered\r\n");
}

}  // namespace caravan
