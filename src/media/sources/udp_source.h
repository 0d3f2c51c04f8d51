#pragma once

#include "common/file_descriptor.h"
#include "media/sources/input_url.h"
#include "media/sources/network_source.h"

namespace braidcast {

// Receives udp:// and rtp://, unicast or multicast, in datagrams of any size.
class UdpSource : public NetworkSource {
 public:
  UdpSource(const InputUrl& url, SourceContext context);

 private:
  std::optional<SenderMessage> receive_message(Duration timeout) override;
  void renew_membership();

  InputUrl url_;
  ResolvedAddress address_;
  std::string destination_;  // See SenderMessage.
  FileDescriptor socket_;
  TimePoint activity_time_;  // Of the latest datagram or renewal.
  Bytes buffer_ = Bytes(UINT16_MAX);
  std::uint32_t drop_count_ = 0;
  ResolvedAddress last_sender_;
  std::string last_sender_name_;
};

}  // namespace braidcast
