caravan_library(bench
  USES caravan::cluster caravan::json absl::strings absl::synchronization PkgConfig::hiredis
       OpenSSL::Crypto)

add_executable(caravan-delay-line main.cc)
target_link_libraries(caravan-delay-line PRIVATE caravan::bench CLI11::CLI11)
