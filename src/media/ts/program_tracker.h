#pragma once

#include <map>
#include <set>
#include <string_view>

#include "media/ts/packet.h"

namespace braidcast {

enum class StreamKind : std::uint8_t { kOther, kAudio, kMpeg2Video, kH264Video, kHevcVideo, kOtherVideo };

struct ElementaryStream {
  std::uint16_t pid = kNullPid;
  StreamKind kind = StreamKind::kOther;
  std::string_view codec_name;

  [[nodiscard]] bool is_video() const { return kind != StreamKind::kOther && kind != StreamKind::kAudio; }
  bool operator==(const ElementaryStream&) const = default;
};

struct Program {
  std::uint16_t number = 0;
  std::uint16_t pmt_pid = kNullPid;
  std::uint16_t pcr_pid = kNullPid;
  std::vector<ElementaryStream> streams;
  std::vector<Bytes> pmt_entries;  // For each of `streams`, with its descriptors.
  // Only in the selected program: the first video stream, else the first audio stream, else the first stream.
  ElementaryStream boundary_stream;

  bool operator==(const Program&) const = default;
};

// Follows the PAT and the PMTs (ITU-T H.222.0, Section 2.4.4). It compares their contents, not their version numbers,
// which a restarted encoder repeats.
class ProgramTracker {
 public:
  // Returns whether the selected program changed.
  bool read_packet(TsPacket packet);

  // Marks all listed streams but `active_pids` as silent, unless none would remain. Returns as read_packet does.
  bool set_active_pids(const std::set<std::uint16_t>& active_pids);
  // Marks one stream as not silent. Returns as read_packet does.
  bool add_active_pid(std::uint16_t pid);

  // The lowest-numbered program with video, else with audio, else with any stream, where silent streams do not count.
  // It has no streams until a PMT arrives.
  [[nodiscard]] const Program& get_program() const { return selected_program_; }
  // The stream that would set the boundaries if it were not silent.
  [[nodiscard]] const std::optional<ElementaryStream>& get_silent_stream() const { return silent_stream_; }
  [[nodiscard]] bool lists_stream(const ElementaryStream& stream) const;
  // The programs whose PMT has arrived, by number.
  [[nodiscard]] const std::map<std::uint16_t, Program>& get_programs() const { return programs_; }
  [[nodiscard]] std::size_t get_program_count() const { return pmt_pids_.size(); }
  // The packets of the latest PAT, then those of the latest PMT on each PID.
  [[nodiscard]] Bytes get_table_packets() const;

 private:
  struct SectionBuffer {
    Bytes sections;
    Bytes packets;        // Since the last one that started a section.
    Bytes valid_packets;  // The value of `packets` when the last valid section ended.
  };

  bool select_program();
  void append_payload(std::uint16_t pid, SectionBuffer& buffer, ByteView payload);
  bool parse_pat(std::uint8_t* section);
  bool parse_pmt(std::uint16_t pid, std::uint8_t* section);

  std::map<std::uint16_t, SectionBuffer> buffers_{{0, {}}};  // By PID.
  std::map<std::uint16_t, std::uint16_t> pmt_pids_;          // By program number.
  std::map<std::uint16_t, Program> programs_;                // By program number.
  Program selected_program_;
  std::set<std::uint16_t> silent_pids_;
  std::optional<ElementaryStream> silent_stream_;
};

}  // namespace braidcast
