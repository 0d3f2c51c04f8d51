// The metrics and the health of the publisher and of a seeder. docs/monitoring.md lists them.
#pragma once

#include "publisher/publisher.h"
#include "runtime/host/node_host.h"
#include "runtime/monitoring/monitor_server.h"
#include "seeder/seeder.h"

namespace braidcast {

MonitorSnapshot make_publisher_snapshot(const PublisherStatistics& statistics, const SocketStatistics& socket);
MonitorSnapshot make_seeder_snapshot(const SeederStatistics& statistics, const SocketStatistics& socket);
void add_socket_metrics(const SocketStatistics& statistics, MonitorSnapshot& snapshot);

}  // namespace braidcast
