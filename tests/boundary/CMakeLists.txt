# It is not linked with the simulated guest, so a migration cannot be leaning on that.
caravan_test(boundary_test SOURCES audit_test.cc boundary_test.cc heap_guest.cc transfer_test.cc
  USES caravan::migration)
target_include_directories(boundary_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)

add_test(NAME Boundary.NothingElseIncludesTheProcessGuest
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_includes.py)
