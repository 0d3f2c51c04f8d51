#pragma once

#include "common/time.h"

namespace braidcast {

// Reads CLOCK_BOOTTIME, which advances during a suspend and is the same for all processes of a machine.
TimePoint read_clock();

// The time since the Unix epoch.
Duration read_unix_time();

// The processor time that the calling thread has used.
Duration read_thread_cpu_time();

// Unix time minus read_clock().
Duration read_unix_time_offset();

}  // namespace braidcast
