#include "host/nbd/uri.h"

#include "tests/support/simulator/assertions.h"

namespace handoff::nbd {
namespace {

TEST(UriTest, EncodesAndDecodesReservedCharacters) {
  const Uri uri{"disk 1/a?b#%", "/run/a&b=\xc3\xa9+.sock"};
  const std::string text = "nbd+unix:///disk%201/a%3Fb%23%25?socket=/run/a%26b%3D%C3%A9%2B.sock";
  EXPECT_EQ(format_uri(uri), text);
  EXPECT_EQ(parse_uri(text).value(), uri);
  EXPECT_EQ(parse_uri("nbd+unix:///?socket=%2fa").value(), (Uri{"", "/a"}));
}

TEST(UriTest, RejectsMalformedUris) {
  for (const char* text :
       {"", "nbd://host/disk", "nbd+unix://host/disk?socket=a", "nbd+unix:///disk",
        "nbd+unix:///disk?socket=", "nbd+unix:///%4?socket=a", "nbd+unix:///%4g?socket=a",
        "nbd+unix:///disk?socket=a%00", "nbd+unix:///disk?socket=a%", "nbd+unix:///disk?socket=a&tls=on"}) {
    EXPECT_ERROR(parse_uri(text), ErrorCode::kInvalidArgument) << text;
  }
}

}  // namespace
}  // namespace handoff::nbd
