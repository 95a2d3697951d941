// The main function of every program of C++ tests.

#include <gmock/gmock.h>

#include "base/exit.h"
#include "project.h"

std::string caravan::project_file(std::string_view relative) {
  return CARAVAN_SOURCE_DIR "/" + std::string(relative);
}

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  caravan::exit_without_handlers(RUN_ALL_TESTS());
}
