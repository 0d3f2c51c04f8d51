// A link trace, and a queue that an accepted one drives.
#include "fuzz/fuzz_support.h"
#include "testbed/link/bottleneck.h"

namespace braidcast {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ignore_user_error([&] {
    Bottleneck bottleneck;
    bottleneck.set_trace({std::make_shared<LinkTrace>(parse_link_trace(view_text(data, size), "trace")), 1s, {6000}});
    for (LinkTime now = 0s; now < 3s; now += 37ms)
      assert_invariant(bottleneck.enqueue_packet(now, DataSize{1200}) >= now, "no packet leaves before it arrives");
  });
  return 0;
}

}  // namespace braidcast
