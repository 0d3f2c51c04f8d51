#pragma once

#include "media/sources/input_url.h"

namespace braidcast {

bool is_multicast_address(const ResolvedAddress& address);

// Joins `address` if it is a multicast group, on the interface and from the sources that `url` names, and keeps the
// groups that other sockets have joined away from `socket`. Call it before bind. Throws UserError.
void configure_multicast(int socket, const InputUrl& url, const ResolvedAddress& address);

}  // namespace braidcast
