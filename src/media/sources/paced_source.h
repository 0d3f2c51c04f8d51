#pragma once

#include "media/sources/file_source.h"
#include "media/sources/source.h"
#include "media/ts/pacer.h"
#include "media/ts/packet_framer.h"

namespace braidcast {

// Reads a file or a pipe in real time. After a pause, a file continues where it stopped, and the backlog of a live
// encoder gets the ingest times that it would have had without the pause.
class PacedSource : public Source {
 public:
  PacedSource(const std::string& path, SourceContext context) : PacedSource(FileSource(path), std::move(context)) {}
  PacedSource(FileSource file, SourceContext context)
      : context_(std::move(context)), file_(std::move(file)), pacer_(file_.get_kind() == InputKind::kPipe) {}

  [[nodiscard]] InputKind get_kind() const override { return file_.get_kind(); }
  SourceData read_data(Duration timeout) override;
  void drain_backlog() override { needs_live_edge_ = true; }
  void resume_pacing() override { pacer_.resume_at(now_ = context_.read_clock()); }

 private:
  // Updates now_, and handles a pause if more than `expected_wait` has passed since the previous call.
  void advance_clock(Duration expected_wait);
  void end_probe();
  // Returns the number of discarded bytes.
  std::size_t read_file(Duration timeout);

  SourceContext context_;
  FileSource file_;
  PacketFramer framer_;
  Pacer pacer_;
  std::optional<BacklogProbe> probe_;
  TimePoint now_ = context_.read_clock();
  bool has_started_ = false;
  bool needs_live_edge_ = false;
  bool has_file_ended_ = false;
};

}  // namespace braidcast
