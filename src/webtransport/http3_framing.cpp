#include "webtransport/http3_framing.h"

#include <nghttp3/nghttp3.h>

#include <memory>
#include <new>

namespace braidcast {
namespace {

constexpr std::uint64_t kConnectProtocolSetting = 8;  // RFC 9220.
// Browsers implement different drafts of WebTransport over HTTP/3.
constexpr std::uint64_t kDraft2EnableSetting = 0x2B603742;
constexpr std::uint64_t kDraft7MaxSessionsSetting = 0xC671706A;
constexpr std::uint64_t kDraft13MaxSessionsSetting = 0x14E9CD29;  // A value above 1 would need flow control settings.
constexpr std::uint64_t kDraft15EnableSetting = 0x2C7CF000;

// With valid arguments, the callers' functions fail only for lack of memory.
void check_allocation(int status) {
  if (status != 0) throw std::bad_alloc();
}

std::uint8_t* get_pointer(const std::string& text) {
  return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
}

std::string release_text(nghttp3_rcbuf* buffer) {
  const nghttp3_vec bytes = nghttp3_rcbuf_get_buf(buffer);
  std::string text(bytes.base, bytes.base + bytes.len);
  nghttp3_rcbuf_decref(buffer);
  return text;
}

}  // namespace

std::optional<Http3Frame> take_frame(ByteView& input) {
  ByteView rest = input;
  const std::optional<std::uint64_t> type = take_quic_integer(rest);
  const std::optional<std::uint64_t> size = take_quic_integer(rest);
  if (!type || !size || *size > rest.size()) return std::nullopt;
  input = rest.subspan(*size);
  return Http3Frame{*type, rest.first(*size)};
}

void append_quic_integer(Bytes& output, std::uint64_t value) {
  if (value < 0x40) return output.push_back(value);
  int exponent = 1;
  while (value >> ((8 << exponent) - 2) != 0) ++exponent;
  const std::size_t first_index = output.size();
  for (int shift = (8 << exponent) - 8; shift >= 0; shift -= 8) output.push_back(value >> shift);
  output[first_index] |= exponent << 6;
}

void append_frame(Bytes& output, const Http3Frame& frame) {
  append_quic_integer(output, frame.type);
  append_quic_integer(output, frame.payload.size());
  output.insert(output.end(), frame.payload.begin(), frame.payload.end());
}

Bytes encode_control_stream() {
  Bytes settings;
  for (const auto id : {kConnectProtocolSetting, kDatagramSetting, kDraft2EnableSetting, kDraft7MaxSessionsSetting,
                        kDraft13MaxSessionsSetting, kDraft15EnableSetting}) {
    append_quic_integer(settings, id);
    append_quic_integer(settings, 1);
  }
  Bytes output;
  append_quic_integer(output, kControlStreamType);
  append_frame(output, {kSettingsFrame, settings});
  return output;
}

// The map's order puts pseudo-headers first, as RFC 9114, Section 4.3 requires.
Bytes encode_headers_frame(const HttpFields& fields) {
  std::vector<nghttp3_nv> pairs;
  for (const auto& [name, value] : fields) {
    pairs.push_back({get_pointer(name), get_pointer(value), name.size(), value.size()});
  }
  const nghttp3_mem* memory = nghttp3_mem_default();
  nghttp3_qpack_encoder* encoder = nullptr;
  check_allocation(nghttp3_qpack_encoder_new(&encoder, 0, memory));
  nghttp3_buf prefix{};
  nghttp3_buf lines{};
  nghttp3_buf table_updates{};  // Stays empty.
  const int status =
      nghttp3_qpack_encoder_encode(encoder, &prefix, &lines, &table_updates, 0, pairs.data(), pairs.size());
  nghttp3_qpack_encoder_del(encoder);
  Bytes payload;
  for (nghttp3_buf* buffer : {&prefix, &lines, &table_updates}) {
    payload.insert(payload.end(), buffer->pos, buffer->last);
    nghttp3_buf_free(buffer, memory);
  }
  check_allocation(status);
  Bytes output;
  append_frame(output, {kHeadersFrame, payload});
  return output;
}

std::optional<HttpFields> decode_fields(ByteView payload) {
  if (payload.empty()) return std::nullopt;
  nghttp3_qpack_decoder* decoder = nullptr;
  check_allocation(nghttp3_qpack_decoder_new(&decoder, 0, 0, nghttp3_mem_default()));
  const std::shared_ptr<nghttp3_qpack_decoder> decoder_owner(decoder, nghttp3_qpack_decoder_del);
  nghttp3_qpack_stream_context* context = nullptr;
  check_allocation(nghttp3_qpack_stream_context_new(&context, 0, nghttp3_mem_default()));
  const std::shared_ptr<nghttp3_qpack_stream_context> context_owner(context, nghttp3_qpack_stream_context_del);

  HttpFields fields;
  while (true) {
    nghttp3_qpack_nv pair{};
    std::uint8_t flags = 0;
    const nghttp3_ssize size =
        nghttp3_qpack_decoder_read_request(decoder, context, &pair, &flags, payload.data(), payload.size(), 1);
    if (size < 0) return std::nullopt;
    if ((flags & NGHTTP3_QPACK_DECODE_FLAG_FINAL) != 0) return fields;
    if ((flags & NGHTTP3_QPACK_DECODE_FLAG_EMIT) == 0) return std::nullopt;
    fields.emplace(release_text(pair.name), release_text(pair.value));
    payload = payload.subspan(size);
  }
}

}  // namespace braidcast
