#include "media/outputs/table_cache.h"

#include <algorithm>
#include <bitset>

namespace braidcast {

// A copy of the segment's first tables is a legal duplicate (ITU-T H.222.0, Section 2.4.3.3), so a player sees no
// continuity error.
SharedBytes TableCache::find_missing_tables(ByteView media) {
  ProgramTracker tracker;
  std::bitset<kPidCount> earlier_pids;
  std::size_t known_program_count = 0;
  bool are_tables_late = false;
  for (; media.size() >= kTsPacketSize; media = media.subspan(kTsPacketSize)) {
    const TsPacket packet(media.data());
    if (packet.starts_unit()) earlier_pids.set(packet.get_pid());
    tracker.read_packet(packet);
    if (tracker.get_programs().size() <= known_program_count) continue;
    known_program_count = tracker.get_programs().size();
    program_ = tracker.get_program();
    tables_ = std::make_shared<const Bytes>(tracker.get_table_packets());
    are_tables_late = earlier_pids[program_.boundary_stream.pid];
    if (known_program_count == tracker.get_program_count()) break;
  }
  has_new_tables_ = known_program_count > 0;
  return !has_new_tables_ || are_tables_late ? tables_ : nullptr;
}

}  // namespace braidcast
