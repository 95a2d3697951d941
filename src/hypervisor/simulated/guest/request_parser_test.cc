#include "hypervisor/simulated/guest/request_parser.h"

#include <gmock/gmock.h>

namespace caravan {
namespace {

using testing::ElementsAre;

std::vector<Request> parse_in_pieces(std::string_view text, size_t piece_bytes) {
  RequestParser parser;
  std::vector<Request> requests;
  for (size_t at = 0; at < text.size(); at += piece_bytes) {
    std::string_view piece = text.substr(at, piece_bytes);
    while (std::optional<Request> request = parser.parse(piece)) {
      requests.push_back(*request);
      if (!request->violation.empty()) return requests;
    }
  }
  return requests;
}

TEST(RequestParser, TakesBothFormsCutAnywhere) {
  const std::string text =
      "*3\r\n$3\r\nSET\r\n$0\r\n\r\n$3\r\n\r\n*\r\n\r\n*0\r\n GET\t 7 \n*1\r\n$1";
  for (size_t piece_bytes = 1; piece_bytes <= text.size(); ++piece_bytes) {
    const std::vector<Request> requests = parse_in_pieces(text, piece_bytes);
    ASSERT_EQ(requests.size(), 2);
    EXPECT_THAT(requests[0].words, ElementsAre("SET", "", "\r\n*"));
    EXPECT_THAT(requests[1].words, ElementsAre("GET", "7"));
  }
}

TEST(RequestParser, DropsWhatNoCommandNeedsAndStaysInStep) {
  std::string text = "*1000\r\n$1000000\r\n" + std::string(1'000'000, 'x') + "\r\n";
  for (int i = 1; i < 1000; ++i) text += "$1\r\ny\r\n";
  const std::vector<Request> requests = parse_in_pieces(text + "PING\r\n", 1000);
  ASSERT_EQ(requests.size(), 2);
  EXPECT_TRUE(requests[0].oversized);
  EXPECT_THAT(requests[0].words, ElementsAre(std::string(kPageBytes, 'x'), "y", "y", "y", "y"));
  EXPECT_THAT(requests[1].words, ElementsAre("PING"));
}

TEST(RequestParser, ReportsViolations) {
  for (const std::string& text : std::vector<std::string>{
           "*x\r\n", "*9999999999\r\n", "*1\r\n+PING\r\n", "*1\r\n\r\n", "*1\r\n$-1\r\n",
           "*1\r\n$9999999999\r\n", "*1\r\n$1\r\nab\r\n", std::string(100'000, 'x')}) {
    const std::vector<Request> requests = parse_in_pieces(text, 100);
    ASSERT_EQ(requests.size(), 1);
    EXPECT_NE(requests[0].violation, "");
  }
}

}  // namespace
}  // namespace caravan
