// A tc egress program that hands the viewers' packets to the server as a network card would.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
// After the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

SEC("tc") int forward_frame(struct __sk_buff* frame) {
  // A clone has no socket, whose accounting and wakeup the server core would pay for.
  if (frame->mark == 0) {
    frame->mark = 1;
    bpf_clone_redirect(frame, frame->ifindex, 0);
    return TC_ACT_STOLEN;
  }
  // Each of the first ports has its own receive queue.
  struct udphdr header = {};
  bpf_skb_load_bytes(frame, ETH_HLEN + sizeof(struct iphdr), &header, sizeof header);
  const unsigned index = bpf_ntohs(header.dest) - FIRST_SEEDER_PORT;
  if (index < PORT_QUEUE_COUNT) frame->queue_mapping = index + 1;  // The kernel subtracts 1.
  return TC_ACT_OK;
}
