// A tc ingress program that hands each frame back to its device until the monotonic time in the frame's payload. The
// circulating frame keeps its core's backlog scheduled, so RPS sends that core no inter-processor interrupt.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
// After the kernel's types.
#include <bpf/bpf_helpers.h>

// The pause leaves the backlog's lock to the server core.
enum { kPauseNs = 30000, kMaxSpinCount = 2000 };

SEC("tc") int circulate_frame(struct __sk_buff* frame) {
  __u64 end_time_ns = 0;
  bpf_skb_load_bytes(frame, ETH_HLEN, &end_time_ns, sizeof end_time_ns);
  const __u64 resume_time_ns = bpf_ktime_get_ns() + kPauseNs;
  for (int spin_count = 0; spin_count < kMaxSpinCount; ++spin_count) {
    if (bpf_ktime_get_ns() >= resume_time_ns) break;
  }
  return resume_time_ns < end_time_ns ? (int)bpf_redirect(frame->ifindex, BPF_F_INGRESS) : TC_ACT_SHOT;
}
