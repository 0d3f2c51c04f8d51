#include "runtime/udp/socket_steering.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include "protocol/receive_queue.h"

namespace braidcast {

// The program reads the UDP payload and returns a socket's index in bind order; see socket(7). A load past the end of
// the payload returns 0, which is the control queue of the first thread.
void attach_steering_program(const UdpSocket& socket, std::uint32_t thread_count) {
  const auto to_operand = [](auto value) { return static_cast<std::uint32_t>(value); };
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kMinQuicLongHeaderByte, 15, 0),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kMinQuicShortHeaderByte, 17, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, to_operand(MessageType::kRequest), 7, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, to_operand(MessageType::kCorruptionReport), 6, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, to_operand(MessageType::kHello), 0, 10),
      // In each case, X becomes the queue of a viewer, and A the byte that selects the thread. First a Hello.
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kHelloRoleOffset),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, to_operand(Claims::Role::kSeeder), 8, 0),
      BPF_STMT(BPF_LDX | BPF_IMM, to_operand(ReceiveQueue::kHandshake)),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kHelloThreadOffset),
      BPF_STMT(BPF_JMP | BPF_JA, 11),
      // A message of a connection.
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kConnectionRoleOffset),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, to_operand(Claims::Role::kSeeder), 3, 0),
      BPF_STMT(BPF_LDX | BPF_IMM, to_operand(ReceiveQueue::kViewer)),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kConnectionThreadOffset),
      BPF_STMT(BPF_JMP | BPF_JA, 6),
      BPF_STMT(BPF_RET | BPF_K, 0),
      // QUIC: a long header, then a short one.
      BPF_STMT(BPF_LDX | BPF_IMM, to_operand(ReceiveQueue::kHandshake)),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kQuicLongHeaderIdOffset),
      BPF_STMT(BPF_JMP | BPF_JA, 2),
      BPF_STMT(BPF_LDX | BPF_IMM, to_operand(ReceiveQueue::kViewer)),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kQuicShortHeaderIdOffset),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, thread_count),
      BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, kReceiveQueues.size()),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_RET | BPF_A, 0),
  });
  const sock_fprog program{instructions.size(), instructions.data()};
  check_system_call(setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program),
                    "setsockopt(SO_ATTACH_REUSEPORT_CBPF)");
}

}  // namespace braidcast
