pkg_check_modules(webtransport_libraries REQUIRED IMPORTED_TARGET GLOBAL gnutls libnghttp3)

# Debian 12 has only ngtcp2 0.12, and no binary package has the private headers that quic_client_internals.c needs.
# The upstream version is pinned, and Debian's security fixes to it still apply.
fetch_debian_source(trixie ngtcp2 1.11.0)
file(GLOB ngtcp2_sources ${ngtcp2_DIRECTORY}/lib/*.c)
add_library(ngtcp2 STATIC ${ngtcp2_sources} ${ngtcp2_DIRECTORY}/crypto/shared.c
            ${ngtcp2_DIRECTORY}/crypto/gnutls/gnutls.c quic_client_internals.c)
target_compile_definitions(ngtcp2 PRIVATE HAVE_ARPA_INET_H HAVE_NETINET_IN_H HAVE_UNISTD_H HAVE_ENDIAN_H
                           HAVE_BYTESWAP_H HAVE_DECL_BE64TOH HAVE_DECL_BSWAP_64 HAVE_EXPLICIT_BZERO)
target_include_directories(ngtcp2 SYSTEM PUBLIC ${ngtcp2_DIRECTORY}/lib/includes ${ngtcp2_DIRECTORY}/crypto/includes
                           PRIVATE ${ngtcp2_DIRECTORY}/lib ${ngtcp2_DIRECTORY}/crypto)
target_link_libraries(ngtcp2 PUBLIC PkgConfig::webtransport_libraries)

# Private, so that the compile commands of other modules do not depend on these libraries.
add_module(webtransport braidcast_protocol)
target_link_libraries(braidcast_webtransport PRIVATE ngtcp2)
if(BUILD_TESTING)
  target_link_libraries(webtransport_test PRIVATE ngtcp2 braidcast_serve)
endif()

# For packet_cipher.cpp.
set(renamed_functions aead_ctx_encrypt_init aead_ctx_decrypt_init aead_ctx_free encrypt decrypt)
list(TRANSFORM renamed_functions REPLACE .+ ngtcp2_crypto_\\0=portable_\\0)
set_property(SOURCE ${ngtcp2_DIRECTORY}/crypto/gnutls/gnutls.c PROPERTY COMPILE_DEFINITIONS ${renamed_functions})
target_link_libraries(ngtcp2 INTERFACE $<LINK_ONLY:braidcast_webtransport>)

# For aes_ciphers.cpp. The library exists only for x86-64.
find_library(ipsec_mb_library libIPSec_MB.a)
if(ipsec_mb_library)
  target_compile_definitions(braidcast_webtransport PRIVATE BRAIDCAST_HAS_IPSEC_MB)
  target_link_libraries(braidcast_webtransport PRIVATE ${ipsec_mb_library})
endif()
