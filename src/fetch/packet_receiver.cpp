#include "fetch/packet_receiver.h"

#include <algorithm>
#include <bit>

namespace braidcast {

PacketReceiver::Result PacketReceiver::receive_packet(TimePoint now, Path& path, const Datagram& datagram) {
  Result result;
  const std::optional<PacketHeader> header = parse_packet_header(datagram.payload);
  if (!header || path.get_reputation().is_corrupt()) return result;
  PendingJob* job = path.record_packet(now, *header);
  result.job = job;
  ++counts_.received;
  last_packet_time_ = now;
  // The Status that ends the burst may be lost.
  if (job != nullptr && job->first_arrival_time == now)
    result.timeout = now + path.get_estimates().get_timeout_margin();

  Download* download = find_download(downloads_, header->segment);
  const PacketMask packet = PacketMask{1} << header->packet_index;
  if (download == nullptr || header->part_index >= download->get_parts().size()) return result;
  PartDownload& part = download->get_part(header->part_index);
  if ((part.requested & packet) == 0) return result;
  if ((part.get_stored_mask() & packet) != 0) {
    ++counts_.duplicate;
    return result;
  }
  // A packet after its job's timeout shows that the timeout is too short for this path, unless it was queued.
  if (job == nullptr && part.senders[header->packet_index] == path.get_id() && !path.is_near_capacity())
    path.get_estimates().add_spurious_timeout(now);

  part.senders[header->packet_index] = path.get_id();
  const PacketMask corrupt_packets = part.assembler.add_packet(*header, datagram.payload, datagram.origin, verifier_);
  bool is_lost = false;
  if ((corrupt_packets & 1) != 0) {
    result.needs_certificate = path.get_reputation().add_invalid_signature(now, verifier_);
    is_lost = path.get_reputation().get_corruption_time() != now;
    counts_.corrupt += is_lost ? 0 : 1;
  } else {
    record_corruption(now, part, corrupt_packets);
  }
  if (corrupt_packets != 0) result.timeout = now;
  if (job != nullptr && (is_lost || path.get_reputation().is_last_resort()))
    job->received &= ~(corrupt_packets & packet);
  if ((part.get_stored_mask() & packet) == 0) return result;

  const Manifest* manifest = part.assembler.get_manifest();
  download->apply_header(*header, manifest != nullptr);
  // An unverified packet is evidence for the next part only, so that a forged one cannot make honest senders look late.
  if (manifest != nullptr || header->part_index == 0 || download->get_known_time(header->part_index - 1) != kNever) {
    download->mark_known(now, header->part_index);
  }
  if (header->packet_index == 0 && manifest != nullptr) result.manifest = manifest;
  if (const PartPointer& complete_part = part.assembler.get_part()) result.part = &complete_part;
  return result;
}

void PacketReceiver::record_corruption(TimePoint now, const PartDownload& part, PacketMask corrupt_packets) {
  for (; corrupt_packets != 0; corrupt_packets &= corrupt_packets - 1) {
    ++counts_.corrupt;
    for (auto& path : paths_) {
      if (path->get_id() == part.senders[std::countr_zero(corrupt_packets)])
        path->get_reputation().add_corrupt_packet(now);
    }
  }
}

}  // namespace braidcast
