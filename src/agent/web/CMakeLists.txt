caravan_library(web
  USES caravan::http caravan::json caravan::plan caravan::fleet_proto PkgConfig::prometheus)

# The files of web/ become string literals, so that the program needs nothing beside it.
file(GLOB files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
foreach(file IN LISTS files)
  cmake_path(GET file FILENAME name)
  file(READ ${file} text)
  string(APPEND entries "{\"${name}\", R\"caravan(${text})caravan\"},\n")
endforeach()
configure_file(files.cc.in ${PROJECT_BINARY_DIR}/web_files.cc @ONLY)
target_sources(caravan_web PRIVATE ${PROJECT_BINARY_DIR}/web_files.cc)
