#include "migration/transport/stream.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <future>

#include "base/random.h"
#include "migration/transport/testing.h"

namespace caravan {
namespace {

constexpr auto kDialled = Stream::Role::kDialled;
constexpr auto kAccepted = Stream::Role::kAccepted;

class Streams : public testing::TestWithParam<bool> {
 protected:
  TlsContext tls_of(const std::string& host) const {
    return GetParam() ? must(make_tls_context(authority_.of_host(host))) : nullptr;
  }

  TestAuthority authority_;
  LoopbackPort port_;
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, Streams, testing::Bool());

TEST_P(Streams, CarryMessagesOfAnySizeInOrder) {
  constexpr std::array<size_t, 5> kSizes = {0, 1, kPageBytes, (4 << 20) + 1, 7};
  std::vector<std::byte> noise(std::ranges::max(kSizes));
  fill_with_noise(noise, 1);
  const auto sending = std::async(std::launch::async, [&, tls = tls_of("a")] {
    const auto stream = must(Stream::open(port_.connect(), kDialled, tls, kTestPatience));
    wire::Header header;
    for (const size_t size : kSizes) {
      header.mutable_frames()->set_stamp(size);
      must(stream->write(header, std::span(noise).first(size)));
    }
    must(stream->flush());
  });

  const auto stream = must(Stream::open(port_.accept(), kAccepted, tls_of("b"), kTestPatience));
  EXPECT_EQ(stream->peer_host().value_or("nobody"), GetParam() ? "a" : "nobody");
  Message message;
  for (const size_t size : kSizes) {
    must(stream->read(message.header, &message.payload));
    EXPECT_EQ(message.header.frames().stamp(), size);
    EXPECT_TRUE(std::ranges::equal(message.payload.bytes(), std::span(noise).first(size)));
  }
  EXPECT_THAT(stream->read(message.header, &message.payload),
              FailsWith(Code::kUnavailable, "closed"));
}

TEST_P(Streams, DoNotAwaitAMessageThatCameWithTheLast) {
  auto dialling = std::async(std::launch::async, [&, tls = tls_of("a")] {
    return must(Stream::open(port_.connect(), kDialled, tls, kTestPatience));
  });
  const auto stream = must(Stream::open(port_.accept(), kAccepted, tls_of("b"), kTestPatience));
  const auto sender = dialling.get();
  Message message;
  for (int i = 0; i < 2; ++i) must(sender->write(message.header));
  must(sender->flush());
  sender->shut_down();
  for (int i = 0; i < 2; ++i) {
    ASSERT_EQ(stream->await_arrival().status(), ok());
    must(stream->read(message.header, &message.payload));
  }
  EXPECT_THAT(stream->await_arrival().status(), FailsWith(Code::kUnavailable, "closed"));
}

// What a read makes of these words, if nothing follows them.
Status read_words(const std::vector<uint32_t>& words, bool greeting = false) {
  const LoopbackPort port;
  const Fd caller = port.connect();
  CHECK(::write(caller.get(), words.data(), words.size() * sizeof words[0]) >= 0);
  const auto stream = must(Stream::open(port.accept(), kAccepted, nullptr, 200ms));
  Message message;
  return stream->read(message.header, greeting ? nullptr : &message.payload);
}

TEST(Stream, RefusesLengthsPastTheLimitBeforeReadingOn) {
  const auto refused = FailsWith(Code::kInvalidArgument, "a message of");
  EXPECT_THAT(read_words({Message::kMaxPartBytes + 1, 0}), refused);
  EXPECT_THAT(read_words({0, Message::kMaxPartBytes + 1}), refused);
  EXPECT_THAT(read_words({5000, 0}, /*greeting=*/true), refused);
  EXPECT_THAT(read_words({0, 1}, /*greeting=*/true), refused);
}

// What the last of a peer's streams makes of a message that each of them carries.
Status read_on_each(size_t streams, const wire::Header& header,
                    std::span<const std::byte> packed = {}) {
  const LoopbackPort port;
  const auto allowance = std::make_shared<Allowance>();
  std::vector<std::unique_ptr<Stream>> open;
  Status last;
  while (open.size() < streams) {
    const auto sender = must(Stream::open(port.connect(), kDialled, nullptr, kTestPatience));
    const auto sending = std::async(std::launch::async, [&] {
      must(sender->write(header, packed, !packed.empty()));
      must(sender->flush());
    });
    open.push_back(must(Stream::open(port.accept(), kAccepted, nullptr, kTestPatience)));
    open.back()->draw_on(allowance);
    Message message;
    last = open.back()->read(message.header, &message.payload);
  }
  return last;
}

TEST(Stream, RefusesToDecodeMoreThanItsPeersAllowance) {
  wire::Header hollow;
  for (int i = 0; i < 1'200'000; ++i) hollow.mutable_offer()->add_guests();
  EXPECT_TRUE(read_on_each(1, hollow).ok());
  EXPECT_THAT(read_on_each(2, hollow), FailsWith(Code::kInvalidArgument, "of memory"));
}

TEST(Stream, RefusesToDecompressMoreThanItsPeersAllowance) {
  Compressor compressor;
  const auto packed = compressor.compress(std::vector<std::byte>(Message::kMaxPartBytes)).value();
  EXPECT_TRUE(read_on_each(3, {}, packed).ok());
  EXPECT_THAT(read_on_each(4, {}, packed), FailsWith(Code::kInvalidArgument, "of memory"));
}

TEST(Stream, RefusesWhatIsNotAMessage) {
  EXPECT_THAT(read_words({4, 0, UINT32_MAX}), FailsWith(Code::kInvalidArgument, "decoded"));
}

TEST(Stream, GivesUpOnHalfAMessage) {
  EXPECT_THAT(read_words({0, 8, 0}), FailsWith(Code::kDeadlineExceeded, "nothing moved"));
}

}  // namespace
}  // namespace caravan
