find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(CLI11 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(RocksDB REQUIRED)
find_package(ZLIB REQUIRED)
find_package(fmt REQUIRED)
find_package(gRPC CONFIG REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(pugixml REQUIRED)
find_package(spdlog REQUIRED)
find_package(tl-expected REQUIRED)
find_package(tomlplusplus REQUIRED)
find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
<<<<<<< released
pkg_check_modules(mnl REQUIRED IMPORTED_TARGET libmnl)
||||||| 3101ec1
=======
pkg_check_modules(libvirt REQUIRED IMPORTED_TARGET libvirt libvirt-qemu)
>>>>>>> f59c5a9
pkg_check_modules(tcmalloc REQUIRED IMPORTED_TARGET libtcmalloc_minimal)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)
pkg_check_modules(libzstd REQUIRED IMPORTED_TARGET libzstd)

# Debian 12's libspdlog exports its own copy of fmt's functions, in which "{:?}" aborts on a truncated UTF-8
# sequence. Linking libfmt first makes the dynamic linker choose libfmt's copy.
add_link_options(-lfmt)
