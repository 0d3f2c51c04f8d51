// Which segments a viewer fetches if its home link is the limit, over any transport. See journal/fading-links.md.
#pragma once

#include <functional>

#include "fetch/schedule/segment_forecast.h"

namespace braidcast {

// What a transport expects of the home link.
struct LinkForecast {
  DataRate rate;       // At which new packets arrive.
  Duration reserve{};  // For a segment's request and for the repairs of its last packets.
  // The packets of a job that are ahead of any new request.
  std::function<int(const Path&, const PendingJob&)> count_queued_packets;
};

// Each segment is judged as if it were the next, because the rate will have changed by its turn. The link never idles,
// so it is always measured: if no segment is feasible, it gets the one that needs the lowest rate.
[[nodiscard]] SegmentForecasts select_by_link_rate(TimePoint now, const FetchState& state,
                                                   const SegmentForecasts& forecasts, const LinkForecast& link);

}  // namespace braidcast
