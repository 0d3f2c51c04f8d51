// A tc egress program that gives each seeder's port its own receive queue, as if it had its own network card.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
// After the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

SEC("tc") int select_queue(struct __sk_buff* frame) {
  struct udphdr header = {};
  bpf_skb_load_bytes(frame, ETH_HLEN + sizeof(struct iphdr), &header, sizeof header);
  const unsigned index = bpf_ntohs(header.dest) - FIRST_SEEDER_PORT;
  if (index < SEEDER_COUNT) frame->queue_mapping = index + 1;  // The kernel subtracts 1.
  return TC_ACT_OK;
}
