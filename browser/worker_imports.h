// The functions that site/viewer_core.js gives the WebAssembly module.
#pragma once

#include <cstddef>

extern "C" {

[[clang::import_name("sendDatagram")]] void send_datagram(const char* address, std::size_t address_size,
                                                          const void* payload, std::size_t payload_size);
// `json` is an object with a "type". Only a played segment has a `record`.
[[clang::import_name("postEvent")]] void post_event(const char* json, std::size_t json_size, const void* record,
                                                    std::size_t record_size);
[[clang::import_name("readClockMs")]] double read_clock_ms();
[[clang::import_name("fillRandom")]] void fill_random(void* output, std::size_t size);
[[noreturn, clang::import_name("throwError")]] void throw_error(const char* message, std::size_t message_size);
}
